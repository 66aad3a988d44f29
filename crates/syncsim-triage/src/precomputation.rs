//! The execution of a seed's whole plan on another build, before the seed has failed.

use syncsim_executor::PlanSource;
use syncsim_gate::{BuildRole, GateError, PlanExecutor};
use syncsim_shrink::hash_plan;

use crate::executor::{KnownResult, QueueExecutor};

/// Generates the plan of `source` on the current build, and executes it on `role` as a judgement does.
/// Returns `None` if that build cannot run the plan.
pub fn precompute_result(
    executor: &mut QueueExecutor,
    role: BuildRole,
    source: PlanSource<'_>,
) -> Result<Option<KnownResult>, GateError> {
    let plan = executor.get_current_queue().resolve_plan(source)?;
    let result = executor.execute_plan(role, &plan, None)?;
    Ok(result.map(|result| (hash_plan(&plan), result)))
}
