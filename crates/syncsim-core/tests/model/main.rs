//! Tests of the built-in models, without the simulator.

mod differences;
mod generated;
mod harness;
mod notebook_checks;
mod policies;
mod replica;
mod rows;
