//! Traces the simplest plan of each problem for the diagrams of a page.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use syncsim_executor::ExecutorError;
use syncsim_report::explanation::StepExplainer;
use syncsim_report::html::{DiagramError, PlanDetail};
use syncsim_runner::ExecutionLimits;
use syncsim_task::{TaskQueue, map_concurrently};

use crate::error::CliResult;
use crate::input::load_failure;
use crate::replay::draw_failure;
use crate::task::run_with_progress;

/// Bounds the size of the page. Later problems have their steps and states.
const MAX_DIAGRAM_COUNT: usize = 50;
/// After this time no further plan is traced, so that a slow engine cannot hold back its results.
const TRACING_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a detail for each failure file of `paths`. Their build is that of `queue`.
pub fn create_plan_details(
    paths: &[PathBuf],
    queue: Result<&TaskQueue, ExecutorError>,
    limits: ExecutionLimits,
) -> CliResult<Vec<PlanDetail>> {
    let deadline = Instant::now() + TRACING_TIMEOUT;
    let queue = queue.map(|queue| queue.with_deadline(Some(deadline)));
    let draw_detail = |path: &PathBuf| {
        let failure = load_failure(path)?;
        let Some(shrunk) = &failure.shrunk_failure else {
            return Ok(PlanDetail::from_failure(&failure, DiagramError::NotShrunk));
        };
        let mut explainer = StepExplainer::default();
        let diagram = (queue.clone().map_err(Into::into))
            .and_then(|queue| draw_failure(&queue, shrunk, limits, &mut explainer))
            .map_err(|error| match Instant::now() >= deadline {
                true => DiagramError::Timeout(TRACING_TIMEOUT),
                false => DiagramError::Execution {
                    message: error.to_string(),
                },
            });
        Ok(PlanDetail::new(shrunk, explainer, diagram))
    };
    let (drawn_paths, other_paths) = paths.split_at(paths.len().min(MAX_DIAGRAM_COUNT));
    let draw_details = || map_concurrently(drawn_paths, draw_detail);
    let details = match &queue {
        Ok(queue) => run_with_progress("Drawing diagrams", queue, draw_details),
        Err(_) => draw_details(),
    };
    let create_detail = |path: &PathBuf| {
        let error = DiagramError::Limit(MAX_DIAGRAM_COUNT);
        Ok(PlanDetail::from_failure(&load_failure(path)?, error))
    };
    (details
        .into_iter()
        .chain(other_paths.iter().map(create_detail)))
    .collect()
}
