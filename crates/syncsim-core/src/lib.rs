//! Scenarios, plans, simulator, models, oracles and shrinker of syncsim.
//!
//! This crate does no I/O and uses no thread, clock or `HashMap`, so it builds for wasm32 and every
//! function in it is deterministic.

pub mod id;
pub mod result;
pub mod time;
