//! The execution of one plan: it runs the engine against the world, and asks the checkers.
//!
//! `stages` is the state machine and `simulation` the event loop. `steps` applies the plan to the world,
//! `inputs` and `client` call the engine, and `settlement`, `recovery` and `probes` follow the barrier.
//! `inspection` reports the state of an execution that has stopped.
//! `checkers` is private to this module, so the world cannot name it.

#[forbid(deprecated, reason = "a checker must not use the world")]
mod checkers;
mod client;
mod deliveries;
mod device_events;
mod evaluation;
mod inputs;
mod inspection;
mod instance;
mod invariants;
mod probes;
mod recovery;
mod settlement;
#[deprecated = "a checker must not use the simulation, which owns the world"]
mod simulation;
mod stages;
mod steps;
mod stream_events;

pub use self::stages::{Execution, execute_plan};
