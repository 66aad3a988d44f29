//! The gate's two steps: once for the committed files, and then once for each failing seed.

use syncsim_executor::PlanSource;
use syncsim_gate::{
    FailingSeed, FileChecks, GateError, Judgement, KnownFailure, SavedFailure, check_saved_failure,
    judge_seed,
};
use syncsim_generator::estimate_plan_size;
use syncsim_runner::failure::Failure;
use syncsim_task::map_concurrently;

use crate::executor::QueueExecutor;

/// How many committed files are checked at once.
const FILE_BATCH_COUNT: usize = 256;

/// The error is a fault of a host. Any other error is the check of its file.
pub fn check_saved_failures(
    executor: &QueueExecutor,
    saved_failures: &[SavedFailure],
) -> Result<FileChecks, GateError> {
    let check_file =
        |saved: &SavedFailure| check_saved_failure(&mut executor.create_sibling(), saved);
    let mut checks = Vec::new();
    for batch in saved_failures.chunks(FILE_BATCH_COUNT) {
        for result in map_concurrently(batch, check_file) {
            match result {
                Err(error) if error.is_host_fault() => return Err(error),
                result => checks.push(result.map_err(|error| error.to_string())),
            }
        }
    }
    Ok(FileChecks { checks })
}

/// Regenerates the plan of `failure` on the current build, and judges it.
pub fn judge_failure(
    executor: &mut QueueExecutor,
    failure: &Failure,
    is_thorough: bool,
    known_failures: &[KnownFailure],
) -> Result<Judgement, GateError> {
    let queue = executor.get_current_queue().clone();
    let generate_plan = |seed| Ok(queue.resolve_plan(PlanSource::Seed(&failure.scenario, seed))?);
    let seed = FailingSeed {
        key: failure.into(),
        plan: &generate_plan(failure.seed)?,
        violation: &failure.violation,
        shrunk_failure: failure.shrunk_failure.as_ref(),
        generate_plan: &generate_plan,
        estimate_size: &|seed| estimate_plan_size(&failure.scenario, seed).delivery_count,
        is_thorough,
    };
    judge_seed(executor, &seed, known_failures)
}
