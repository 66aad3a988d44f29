//! Several candidates of one search in one task, because a round trip costs more than a small one.

use serde::{Deserialize, Serialize};
use syncsim_core::plan::{Plan, Step};
use syncsim_core::stage::Stage;
use syncsim_executor::{Executor, ExecutorError};
use syncsim_runner::ExecutionLimits;

use super::difference::{DifferenceEncoder, PlanDifference, RestatedEdit, restate_edits};
use super::seed_plans::SeedPlanKey;

/// A helper ignores further candidates.
pub(crate) const MAX_BATCH_LENGTH: usize = 32;
const MAX_ADDED_STEP_COUNT: usize = 2_048;

/// One execution without a recording.
#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub plan: &'a Plan,
    pub limits: ExecutionLimits,
    pub last_stage: Option<Stage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CandidateBatch {
    /// Without one, `added_steps` has all steps.
    base: Option<SeedPlanKey>,
    restated_edits: Vec<RestatedEdit>,
    added_steps: Vec<Step>,
    candidates: Vec<(PlanDifference, ExecutionLimits, Option<Stage>)>,
}

impl CandidateBatch {
    pub(crate) fn new(base: Option<(&SeedPlanKey, &Plan)>, candidates: &[Candidate<'_>]) -> Self {
        debug_assert!(candidates.len() <= MAX_BATCH_LENGTH);
        let mut encoder = DifferenceEncoder::new(base.map_or(&[], |(_, plan)| &plan.steps));
        let candidates = candidates
            .iter()
            .map(|it| (encoder.encode_plan(it.plan), it.limits, it.last_stage))
            .collect();
        Self {
            base: base.map(|(key, _)| key.clone()),
            restated_edits: encoder.list_restated_edits(),
            added_steps: encoder.added_steps,
            candidates,
        }
    }

    /// Returns false if the plans share so few steps with their base that they are nearly whole.
    pub(crate) fn is_compact(&self) -> bool {
        self.added_steps.len() <= MAX_ADDED_STEP_COUNT
    }

    /// Returns the reports of the first candidates. It ends at one for which `execute_candidate`
    /// has none, so that only the search's own machine decides what a failed attempt means.
    pub(crate) fn execute_candidates<T>(
        &self,
        executor: &mut Executor,
        mut execute_candidate: impl FnMut(
            &mut Executor,
            Candidate<'_>,
        ) -> Result<Option<T>, ExecutorError>,
    ) -> Result<Vec<T>, ExecutorError> {
        let base = match &self.base {
            Some(key) => match key.load_plan(executor)? {
                None => return Ok(Vec::new()),
                plan => plan,
            },
            None => None,
        };
        let base_steps = base.as_ref().map_or(&[][..], |plan| &plan.steps);
        let Some(base_steps) = restate_edits(base_steps, &self.restated_edits) else {
            return Ok(Vec::new());
        };
        let mut reports = Vec::new();
        for (difference, limits, last_stage) in self.candidates.iter().take(MAX_BATCH_LENGTH) {
            let Some(plan) = difference.decode_plan(&base_steps, &self.added_steps) else {
                break;
            };
            let candidate = Candidate {
                plan: &plan,
                limits: *limits,
                last_stage: *last_stage,
            };
            match execute_candidate(executor, candidate)? {
                Some(report) => reports.push(report),
                None => break,
            }
        }
        Ok(reports)
    }
}
