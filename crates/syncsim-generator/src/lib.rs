//! Scenario files, and the generator that turns a scenario and a seed into a plan.
//!
//! Like `syncsim-core`, this crate does no I/O, and every function in it is deterministic.

mod error;
mod generator;
pub mod scenario;
pub mod schema_file;

pub use self::error::GenerationError;
pub use self::generator::{
    DisabledFeatures, PlanSize, estimate_plan_size, generate_plan, is_fault_stated,
    list_disabled_features,
};
