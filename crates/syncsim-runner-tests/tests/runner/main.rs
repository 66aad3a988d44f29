//! Tests of the executor on real runner processes.
#![cfg(target_os = "linux")]

mod builds;
mod containment;
mod crashes;
mod diagnosis;
mod fixture;
mod leaks;
mod process_tree;
mod processes;
mod reuse;
mod test_helper;
