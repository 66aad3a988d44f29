//! Tests of the built-in models, without the simulator.

mod differences;
mod edit_kinds;
mod exhaustive;
mod generated;
mod generated_policies;
mod happens_before;
mod harness;
mod large_notebooks;
mod notebook_checks;
mod policies;
mod policy_replica;
mod replica;
mod rich_text;
mod rows;
mod schemas;
