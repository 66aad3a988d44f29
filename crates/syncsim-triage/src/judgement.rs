//! The gate's two steps: once for the committed files, and then once for each failing seed.

use syncsim_executor::PlanSource;
use syncsim_gate::{
    Conclusion, FailingSeed, GateError, KnownFailure, SavedFailure, SavedPlanStatus,
    check_saved_failure, judge_seed,
};
use syncsim_runner::failure::Failure;
use syncsim_task::map_concurrently;

use crate::executor::QueueExecutor;

/// How many committed files are checked at once.
const FILE_BATCH_COUNT: usize = 256;

/// The status of a committed file, and the known failure that it stands for if it still fails.
pub type FileCheck = Result<(SavedPlanStatus, Option<KnownFailure>), GateError>;

/// Returns one check for each of `saved_failures`, in their order.
pub fn check_saved_failures(
    executor: &QueueExecutor,
    saved_failures: &[SavedFailure],
) -> Vec<FileCheck> {
    let check_file =
        |saved: &SavedFailure| check_saved_failure(&mut executor.create_sibling(), saved);
    saved_failures
        .chunks(FILE_BATCH_COUNT)
        .flat_map(|batch| map_concurrently(batch, check_file))
        .collect()
}

/// Regenerates the plan of `failure` on the current build, and judges it.
pub fn judge_failure(
    executor: &mut QueueExecutor,
    failure: &Failure,
    is_thorough: bool,
    known_failures: &[KnownFailure],
) -> Result<Conclusion, GateError> {
    let source = PlanSource::Seed(&failure.scenario, failure.seed);
    let seed = FailingSeed {
        key: failure.into(),
        plan: &executor.resolve_plan(source)?,
        violation: &failure.violation,
        shrunk_failure: failure.shrunk_failure.as_ref(),
        is_thorough,
    };
    judge_seed(executor, &seed, known_failures)
}
