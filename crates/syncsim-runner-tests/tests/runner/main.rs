//! Tests of the executor on real runner processes.

mod builds;
mod containment;
mod crashes;
mod diagnosis;
mod fixture;
mod leaks;
mod processes;
mod test_helper;
