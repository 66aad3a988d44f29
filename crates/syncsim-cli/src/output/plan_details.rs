//! Traces the simplest plan of each problem on this machine, for the diagrams of a page.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use syncsim_executor::ExecutorError;
use syncsim_report::explanation::StepExplainer;
use syncsim_report::html::{DiagramError, PlanDetail};
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::Failure;

use crate::engine::Engine;
use crate::error::CliResult;
use crate::input::load_failure;
use crate::replay::draw_failure;

/// Bounds the size of the page. Later problems have their steps and states.
const MAX_DIAGRAM_COUNT: usize = 50;
/// After this time no further plan is traced, so that a slow engine cannot hold back its results.
const TRACING_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a detail for each failure file of `paths`. Their build is that of `get_engine`.
pub fn create_plan_details<'a>(
    paths: &[PathBuf],
    get_engine: impl Fn() -> Result<&'a Engine, ExecutorError> + Sync,
    limits: ExecutionLimits,
) -> CliResult<Vec<PlanDetail>> {
    let start = Instant::now();
    let create_detail = |index, failure: Failure| {
        let shrunk = match &failure.shrunk_failure {
            Some(shrunk) if index < MAX_DIAGRAM_COUNT => shrunk,
            _ => return PlanDetail::from_failure(&failure, DiagramError::Limit(MAX_DIAGRAM_COUNT)),
        };
        if start.elapsed() > TRACING_TIMEOUT {
            return PlanDetail::from_failure(&failure, DiagramError::Timeout(TRACING_TIMEOUT));
        }
        let mut explainer = StepExplainer::default();
        let diagram = (get_engine().map_err(Into::into))
            .and_then(|engine| draw_failure(engine, shrunk, limits, &mut explainer))
            .map_err(|error| DiagramError::Execution {
                message: error.to_string(),
            });
        PlanDetail::new(shrunk, explainer, diagram)
    };
    // Unlike `par_iter`, the bridge starts the plans in order, so a timeout spares the first ones.
    let details = (paths.iter().enumerate().par_bridge())
        .map(|(index, path)| Ok((index, create_detail(index, load_failure(path)?))))
        .collect::<CliResult<BTreeMap<_, _>>>()?;
    Ok(details.into_values().collect())
}
