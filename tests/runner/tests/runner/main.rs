//! Tests of the executor on real runner processes.
#![cfg(target_os = "linux")]

mod builds;
mod cached_builds;
mod confinement;
mod container_filter;
mod containers;
mod containment;
mod crashes;
mod diagnosis;
mod evidence;
mod fixture;
mod hangs;
mod leaks;
mod process_tree;
mod processes;
mod profile;
mod remote_engines;
mod reuse;
mod spreading;
mod startup;
mod tasks;
mod test_helper;
