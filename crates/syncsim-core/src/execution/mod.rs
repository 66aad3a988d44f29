//! The execution of one plan: it runs the engine against the world, and asks the checkers.

pub(crate) mod checkers;
pub(crate) mod client;
pub(crate) mod evaluation;
pub(crate) mod inspection;
pub(crate) mod instance;
pub(crate) mod invariants;
pub(crate) mod probes;
pub(crate) mod recovery;
pub(crate) mod settlement;
pub(crate) mod simulation;
pub(crate) mod stages;
pub(crate) mod steps;
pub(crate) mod stream_events;

pub use self::stages::{Execution, execute_plan};
