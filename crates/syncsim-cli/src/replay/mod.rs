//! Executes one plan, for `replay`, `shrink`, `trace`, `check` and the report.

mod bisection;
mod debugger;
mod engine;
mod filter;
mod shrink_progress;
mod subject;
mod text;
mod verification;
mod what_if;

use std::ops::ControlFlow;

use syncsim_executor::PlanSource;
use syncsim_report::diagram::{Diagram, Timeline};
use syncsim_report::explanation::StepExplainer;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_task::TaskQueue;

pub use self::bisection::StatusRule;
pub use self::debugger::debug_event;
pub use self::filter::TraceFilter;
pub use self::shrink_progress::{Pause, ShrinkProgress, open_state_file};
pub use self::subject::{ReplaySubject, SubjectLoader, find_saved_build};
pub use self::text::{format_divergence, format_finding, format_replay, format_replay_line};
pub use self::verification::{DIVERGENCE_ATTEMPT_COUNT, Replay, ReplayJson};
use crate::error::{CliError, CliResult};

/// Traces a shrunk plan into a diagram and into `explainer`.
pub fn draw_failure(
    queue: &TaskQueue,
    shrunk: &ShrunkFailure,
    limits: ExecutionLimits,
    explainer: &mut StepExplainer,
) -> CliResult<Diagram> {
    let mut timeline = Timeline::new(&shrunk.plan, &shrunk.violation);
    let attempt = queue.trace_plan(PlanSource::Plan(&shrunk.plan), limits, &mut |record| {
        timeline.add_record(&record);
        explainer.add_record(&record);
        ControlFlow::Continue(())
    })?;
    match attempt {
        Some(Attempt::Completed(report)) if report.result.trace_hash == shrunk.trace_hash => {
            Ok(Diagram::from_timeline(&timeline))
        }
        Some(Attempt::Failed(attempt)) => Err(CliError::Harness(attempt.message)),
        _ => Err(CliError::Harness(
            "the plan had another trace hash when it was traced, so the build is nondeterministic"
                .to_owned(),
        )),
    }
}
