//! The simulator: executes one plan on one engine.

mod context;

pub use self::context::{Context, FileId, SyncScope};
use crate::engine::Engine;
use crate::plan::Plan;
use crate::result::ExecutionResult;
use crate::trace::Observer;

/// Executes `plan`, settles, and evaluates the oracles. A panic of the engine is not caught here.
pub fn execute_plan<E: Engine>(
    _engine: &E,
    _plan: &Plan,
    _observer: Box<dyn Observer>,
) -> ExecutionResult {
    todo!()
}
