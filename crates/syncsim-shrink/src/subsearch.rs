//! A *subsearch* tries random samples of one plan, until one fails alike or a small budget ends.
//!
//! It is a function of that plan and of a few numbers, so any machine can run it without the rest of
//! the search. The subsearches of a series are independent, and the first that has a failing sample
//! wins. One core runs them in order, and many cores run them at once, with the same outcome.

use serde::{Deserialize, Serialize};
use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;
use syncsim_core::result::Oracle;
use syncsim_core::stage::Stage;

use crate::execution::{Execution, MAX_EVENT_COUNT, Symptom};
use crate::options::EngineHost;

/// Rises when a subsearch may get another result: with any change of `passes::sampling` or of the
/// windows. A machine with another version does not run it.
pub(crate) const SAMPLING_VERSION: u32 = 2;
/// The budgets of a series grow by this part of the largest one, so that a frequent failure is found
/// after a few candidates on each core, and a rare one needs few round trips.
const BUDGET_GROWTH_DIVISOR: u64 = 64;
/// The largest budget is the best plan's work, or this much if that is more: about 0.3 s of a linked engine.
const MIN_FULL_BUDGET: u64 = 300_000;

/// Which samples a subsearch tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SampleMix {
    /// Dense plans and windows, which have a few clients.
    Small,
    /// Those, and subsets of up to three quarters of the steps.
    All,
}

/// All that a subsearch depends on, besides its plan and the build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subsearch {
    pub(crate) version: u32,
    /// That of the plan.
    pub(crate) execution: Execution,
    pub(crate) host: EngineHost,
    pub(crate) mix: SampleMix,
    pub(crate) next_step_id: u32,
    pub(crate) random_key: u64,
    pub(crate) work_budget: u64,
}

/// How a subsearch has ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubsearchResult {
    pub(crate) work: u64,
    pub(crate) execution_count: u32,
    pub(crate) event_count: u64,
    /// Whether an execution had no result, and so has used a whole timeout.
    pub(crate) has_timeout: bool,
    pub(crate) failing_sample: Option<Box<(Plan, Execution)>>,
}

/// The subsearches that a search runs next, unless an earlier one has a failing sample.
#[derive(Clone)]
pub struct SubsearchSeries {
    /// Its `random_key` is that of the series, and its `work_budget` is the largest one.
    template: Subsearch,
    index: u64,
    /// What the subsearches from `index` on may use together.
    pub(crate) remaining_work: u64,
}

impl SubsearchSeries {
    /// `template` has the key of the series, and the work of its plan as its budget.
    pub(crate) fn new(mut template: Subsearch, max_work: u64) -> Self {
        template.work_budget = template.work_budget.max(MIN_FULL_BUDGET);
        Self {
            template,
            index: 0,
            remaining_work: max_work,
        }
    }

    /// Returns the first subsearches, whose budgets sum to about `max_work`.
    #[must_use]
    pub fn limit_work(&self, max_work: u64) -> Self {
        Self {
            remaining_work: self.remaining_work.min(max_work),
            ..self.clone()
        }
    }
}

/// It presumes that each subsearch uses exactly its budget. Only the length depends on that.
impl Iterator for SubsearchSeries {
    type Item = Subsearch;

    fn next(&mut self) -> Option<Subsearch> {
        if self.remaining_work == 0 {
            return None;
        }
        self.index += 1;
        let part_count = self.index.min(BUDGET_GROWTH_DIVISOR);
        let work_budget = self.template.work_budget / BUDGET_GROWTH_DIVISOR * part_count;
        self.remaining_work = self.remaining_work.saturating_sub(work_budget);
        Some(Subsearch {
            random_key: RandomKey(self.template.random_key).derive(self.index).0,
            work_budget,
            ..self.template.clone()
        })
    }
}

impl Subsearch {
    /// No later stage finds the failure.
    pub fn get_last_stage(&self) -> Option<Stage> {
        Some(self.execution.symptom.as_ref()?.last_stage)
    }

    /// Returns the oracle that a sample must fail.
    pub fn get_oracle(&self) -> Option<Oracle> {
        Some(self.execution.symptom.as_ref()?.oracle)
    }
}

impl SubsearchResult {
    /// Returns the sum of [`EngineHost::compute_work`] over its executions.
    pub fn get_work(&self) -> u64 {
        self.work
    }

    /// Returns true if no later subsearch of its series is needed.
    pub fn has_failing_sample(&self) -> bool {
        self.failing_sample.is_some()
    }

    /// Returns false if no subsearch of `best_plan` can have this result, which has come from a file or another machine.
    pub(crate) fn is_plausible(&self, best_plan: &Plan, best_symptom: &Symptom) -> bool {
        let is_acceptable = |(plan, execution): &(Plan, Execution)| {
            let symptom = execution.symptom.as_ref();
            symptom.is_some_and(|it| best_symptom.is_same_failure(it))
                && execution
                    .event_count
                    .is_some_and(|it| it <= MAX_EVENT_COUNT)
                && plan.steps.len() < best_plan.steps.len()
                && plan.validate().is_ok()
        };
        // Without work, a series would never end.
        (self.work > 0 || self.execution_count == 0)
            && self.failing_sample.as_deref().is_none_or(is_acceptable)
    }
}
