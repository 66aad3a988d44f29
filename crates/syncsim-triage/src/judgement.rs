//! The gate's two steps: once for the committed files, and then once for each failing seed.

use std::sync::Arc;

use syncsim_executor::PlanSource;
use syncsim_gate::{
    FailingSeed, FileChecks, GateError, Judgement, KnownFailure, SavedFailure, check_saved_failure,
    judge_seed,
};
use syncsim_generator::estimate_plan_size;
use syncsim_runner::failure::Failure;
use syncsim_task::map_concurrently;

use crate::executor::QueueExecutor;
use crate::lookahead::Lookahead;
use crate::progress::SharedProgress;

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

/// Regenerates the plan of `failure` on the current build, and judges it. `event_count` is that of its result, if known.
pub fn judge_failure(
    executor: &mut QueueExecutor,
    failure: &Failure,
    event_count: Option<u64>,
    is_thorough: bool,
    known_failures: &[KnownFailure],
) -> Result<Judgement, GateError> {
    let scenario = &failure.scenario;
    let queue = executor.get_current_queue().clone();
    let plan = queue.resolve_plan(PlanSource::Seed(scenario, failure.seed))?;
    let shrunk_failure = failure.shrunk_failure.as_ref();
    let shrunk_step_count = shrunk_failure.map_or(0, |it| it.plan.steps.len());
    let progress = Arc::new(SharedProgress::new(shrunk_step_count));
    let generate_plan = |seed| {
        let plan = queue.resolve_plan(PlanSource::Seed(scenario, seed))?;
        progress.add_generated_plan(seed, Arc::new(plan.clone()));
        Ok(plan)
    };
    let estimate_size = |seed| estimate_plan_size(scenario, seed).delivery_count;
    // A `FailingSeed` cannot be shared between threads.
    let create_seed = || FailingSeed {
        key: failure.into(),
        plan: &plan,
        violation: &failure.violation,
        event_count,
        shrunk_failure,
        generate_plan: &generate_plan,
        estimate_size: &estimate_size,
        is_thorough,
    };
    let lookahead = Lookahead {
        executor: executor.create_sibling(),
        progress: &progress,
        scenario,
        known_failures,
    };
    std::thread::scope(|scope| {
        let run_lookahead = || lookahead.start_predicted_plans(&create_seed());
        // Without the thread, the judgement executes its plans in turn.
        let thread = std::thread::Builder::new().spawn_scoped(scope, run_lookahead);
        let guard = JudgementGuard::new(executor, progress.clone());
        let judgement = judge_seed(guard.0, &create_seed(), known_failures);
        drop(guard);
        // A panic of a prediction has been printed, and changes no conclusion.
        _ = thread.map(|thread| thread.join());
        judgement
    })
}

/// An executor that reports its progress. Dropping it ends the look-ahead, also after a panic.
struct JudgementGuard<'a>(&'a mut QueueExecutor);

impl<'a> JudgementGuard<'a> {
    fn new(executor: &'a mut QueueExecutor, progress: Arc<SharedProgress>) -> Self {
        executor.progress = Some(progress);
        Self(executor)
    }
}

impl Drop for JudgementGuard<'_> {
    fn drop(&mut self) {
        if let Some(progress) = self.0.progress.take() {
            progress.end_judgement();
        }
    }
}
