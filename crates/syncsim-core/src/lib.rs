//! What runs inside one execution of a plan: the `world`, the `execution` that runs an engine against
//! it, and the checkers and models that judge the result. [`simulator`] has the entry points.
//!
//! This crate does no I/O and uses no thread, clock or `HashMap`, so it builds for wasm32 and every
//! function in it is deterministic.

#![deny(deprecated)]

#[doc(hidden)]
#[allow(deprecated, reason = "it passes an engine's calls to the world")]
pub mod boundary;
#[warn(missing_docs)]
pub mod contract;
pub mod distribution;
#[warn(missing_docs)]
pub mod engine;
#[warn(missing_docs)]
pub mod excuse;
#[warn(missing_docs)]
#[allow(deprecated, reason = "it owns the world")]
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
// Privacy cannot hide two modules from each other while a third sees both. Every item and field of
// `world` inherits this attribute, so only a module that allows the lint `deprecated` can use one.
// The generated `main` of the unit tests names those of the world, so that build is exempt.
#[cfg_attr(not(test), deprecated = "a checker or a model must not use the world")]
#[warn(missing_docs)]
mod world;
