//! What runs inside one execution of a plan: the simulator, the models and the oracles.
//!
//! This crate does no I/O and uses no thread, clock or `HashMap`, so it builds for wasm32 and every
//! function in it is deterministic.

mod activity;
#[warn(missing_docs)]
pub mod contract;
pub mod distribution;
#[warn(missing_docs)]
pub mod engine;
#[warn(missing_docs)]
pub mod excuse;
pub mod id;
pub mod index;
pub mod ledger;
#[warn(missing_docs)]
mod membership;
pub mod model;
mod oracle;
pub mod plan;
mod process_table;
pub mod random;
#[warn(missing_docs)]
pub mod result;
pub mod simulator;
#[warn(missing_docs)]
pub mod stage;
mod stall_log;
mod text_serde;
#[warn(missing_docs)]
pub mod time;
pub mod trace;
pub mod unknown_name;
