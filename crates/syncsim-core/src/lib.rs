//! What runs inside one execution of a plan: the `world`, the `execution` that runs an engine against
//! it, and the checkers and models that judge the result. [`simulator`] has the entry points.
//!
//! This crate does no I/O and uses no thread, clock or `HashMap`, so it builds for wasm32 and every
//! function in it is deterministic.

#[doc(hidden)]
pub mod boundary;
#[warn(missing_docs)]
pub mod contract;
pub mod distribution;
#[warn(missing_docs)]
pub mod engine;
#[warn(missing_docs)]
pub mod excuse;
#[warn(missing_docs)]
mod execution;
#[doc(hidden)]
pub mod http;
pub mod id;
pub mod index;
pub mod ledger;
pub mod model;
mod observation;
pub mod plan;
mod process_table;
pub mod random;
#[warn(missing_docs)]
pub mod result;
pub mod simulator;
#[warn(missing_docs)]
pub mod stage;
mod text_serde;
#[warn(missing_docs)]
pub mod time;
pub mod trace;
pub mod unknown_name;
#[warn(missing_docs)]
mod world;
