//! Executes shrunk plans and their neighbours, and records what each execution did.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Instant;

use rayon::prelude::*;
use syncsim_core::plan::Plan;
use syncsim_core::result::{Outcome, Violation};
use syncsim_core::time::VirtualTime;
use syncsim_executor::{CoverageMap, ExecutorError, ExecutorPool, PlanSource};
use syncsim_report::problem::SavedPlanStatus;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::failure_set::{FailureSet, Origin};
use crate::features::{Feature, list_execution_features};
use crate::symptom::Symptom;

/// A longer plan gives only evenly spaced steps a neighbour.
const MAX_NEIGHBOUR_COUNT: usize = 12;
/// What a plan without steps has executed by this time, every plan does.
const STARTUP_END: VirtualTime = VirtualTime(1_000_000);

pub(crate) struct Evidence {
    pub features: BTreeSet<Feature>,
    pub neighbours: Vec<Neighbour>,
}

/// The execution of a shrunk plan without one of its steps.
pub(crate) struct Neighbour {
    /// `None` if it passes.
    pub symptom: Option<Symptom>,
    pub features: BTreeSet<Feature>,
    /// The step created an item, which most plans need whatever their bug.
    pub lacks_creation: bool,
}

/// Gathers the evidence for a build's failures, once for each.
pub struct Investigator<'a> {
    pub(crate) pool: &'a ExecutorPool,
    pub(crate) limits: ExecutionLimits,
    pub(crate) evidence: BTreeMap<Origin, Evidence>,
    /// Without the lines of an engine's start, whose breakpoints would cost most of the time.
    coverage_map: OnceLock<CoverageMap>,
}

/// What a saved plan does on the investigator's build.
pub struct SavedPlanResult {
    pub status: SavedPlanStatus,
    /// The failure on this build, if the status is `Failing`.
    pub failure: Option<ShrunkFailure>,
}

impl<'a> Investigator<'a> {
    pub fn new(pool: &'a ExecutorPool, limits: ExecutionLimits) -> Self {
        Self {
            pool,
            limits,
            evidence: BTreeMap::new(),
            coverage_map: OnceLock::new(),
        }
    }

    pub(crate) fn list_lines(&self) -> &[SourceFrame] {
        self.coverage_map.get().map_or(&[], CoverageMap::list_lines)
    }

    /// Executes the first `max_sample_count` samples of `failures`, and starts none after `deadline`.
    pub fn gather_evidence(
        &mut self,
        failures: &FailureSet,
        max_sample_count: usize,
        deadline: Option<Instant>,
    ) {
        let mut samples = failures.list_samples_by_priority();
        samples.truncate(max_sample_count);
        samples.retain(|(origin, _)| !self.evidence.contains_key(origin));
        let Some((_, first_failure)) = samples.first() else {
            return;
        };
        let map = (self.coverage_map).get_or_init(|| self.create_coverage_map(&first_failure.plan));
        // Unlike `par_iter`, the bridge starts the samples in order, so a deadline spares the first ones.
        let evidence: Vec<_> = (samples.iter())
            .take_while(|_| deadline.is_none_or(|deadline| Instant::now() < deadline))
            .par_bridge()
            .filter_map(|(origin, failure)| Some((*origin, self.examine_plan(&failure.plan, map)?)))
            .collect();
        self.evidence.extend(evidence);
    }

    /// Executes a plan that was saved with another build.
    pub fn execute_saved_plan(
        &self,
        saved: &ShrunkFailure,
    ) -> Result<SavedPlanResult, ExecutorError> {
        let source = PlanSource::Plan(&saved.plan);
        let attempt = (self.pool).use_executor(|executor| executor.execute(source, self.limits))?;
        let identify = |violation: &Violation| Symptom::from(violation).remove_line_numbers();
        let mut failure = None;
        let status = match &attempt {
            Attempt::Completed(report) => match &report.result.outcome {
                Outcome::Pass => SavedPlanStatus::Fixed,
                Outcome::Fail(violation) if identify(violation) == identify(&saved.violation) => {
                    failure = Some(ShrunkFailure {
                        violation: (**violation).clone(),
                        trace_hash: report.result.trace_hash,
                        ..saved.clone()
                    });
                    SavedPlanStatus::Failing
                }
                Outcome::Fail(_) | Outcome::HarnessError(_) => SavedPlanStatus::Changed,
            },
            Attempt::Failed(_) => SavedPlanStatus::Changed,
        };
        Ok(SavedPlanResult { status, failure })
    }

    fn create_coverage_map(&self, plan: &Plan) -> CoverageMap {
        let map = self.pool.get_coverage_map();
        if map.list_lines().is_empty() {
            return CoverageMap::default();
        }
        let empty_plan = Plan {
            steps: Vec::new(),
            ..plan.clone()
        };
        let source = PlanSource::Plan(&empty_plan);
        let result = (self.pool)
            .use_executor(|executor| executor.measure_coverage(source, self.limits, map));
        let mut lines = result.map(|(_, lines)| lines).unwrap_or_default();
        lines.retain(|_, time| *time < STARTUP_END);
        map.exclude_lines(&lines.into_keys().collect())
    }

    fn examine_plan(&self, plan: &Plan, map: &CoverageMap) -> Option<Evidence> {
        let (_, features) = self.observe_execution(plan, map)?;
        let step_count = plan.steps.len();
        let indexes = (0..step_count).step_by(step_count.div_ceil(MAX_NEIGHBOUR_COUNT).max(1));
        let execute_neighbour = |index| {
            let mut plan = plan.clone();
            let step = plan.steps.remove(index);
            let (symptom, features) = self.observe_execution(&plan, map)?;
            Some(Neighbour {
                symptom,
                features,
                lacks_creation: (step.action.get_edit()).is_some_and(|edit| edit.target.is_none()),
            })
        };
        Some(Evidence {
            features,
            neighbours: indexes.filter_map(execute_neighbour).collect(),
        })
    }

    /// Returns `None` unless `plan` passes or fails.
    fn observe_execution(
        &self,
        plan: &Plan,
        map: &CoverageMap,
    ) -> Option<(Option<Symptom>, BTreeSet<Feature>)> {
        let source = PlanSource::Plan(plan);
        let result = (self.pool)
            .use_executor(|executor| executor.measure_coverage(source, self.limits, map));
        let (Attempt::Completed(report), lines) = result.ok()? else {
            return None;
        };
        let symptom = match &report.result.outcome {
            Outcome::Pass => None,
            Outcome::Fail(violation) => Some(Symptom::from(&**violation)),
            Outcome::HarnessError(_) => return None,
        };
        let features = list_execution_features(plan, &report.result.coverage, &lines);
        Some((symptom, features))
    }
}
