//! The judgement of one failing seed.
//!
//! An execution ends at its first violation, and shrinking can move from one bug to another. So a known seed's whole
//! plan is compared with the baseline too, and then runs without its trigger until it passes. It then gets
//! the removed steps back, as far as it keeps passing.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome, Violation};
use syncsim_runner::failure::{ShrunkFailure, Symptom};

use crate::classification::{Classifier, FailureClass, Source};
use crate::conclusion::{Conclusion, Presumption};
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, compute_work, has_same_symptom,
};
use crate::known::{KnownFailure, is_covered};
use crate::restoration::Restoration;
use crate::shrinking::{shrink_difference, shrink_failure};
use crate::trigger::{remove_edits, remove_single_steps, remove_step_kinds, shorten_gaps};
use crate::variants::VariantSearch;

/// The executions of a seed's plan and its remainders may take this multiple of the longest one's events, plus
/// `BASE_BUDGET`. If a fifth of the seeds fail and each is executed twice, that is at most half of the verdicts' cost.
const BUDGET_FACTOR: u64 = 5;
const BASE_BUDGET: u64 = 100_000;
const THOROUGH_BUDGET_FACTOR: u64 = 4;
/// A remainder has its gaps shortened if it takes more than this multiple of the events of the seed's plan, plus
/// `BASE_REMAINDER_EVENT_LIMIT`. Removing one suspension can add months of heartbeats.
const REMAINDER_EVENT_FACTOR: u64 = 10;
const BASE_REMAINDER_EVENT_LIMIT: u64 = 20_000;
/// Like `BASE_BUDGET`, for shrinking among the plans that the baseline passes.
const DIFFERENCE_BUDGET: u64 = 300_000;
/// How many variants of its known shrunk plan a thorough seed tries.
const TRIGGER_VARIANT_COUNT: usize = 8;
/// How many plans of a [`Restoration`] a seed executes within its budget.
const RESTORED_PLAN_COUNT: u64 = 2;
const THOROUGH_RESTORED_PLAN_COUNT: u64 = 16;
/// The most further shrinks of one seed that end in a known failure.
const MAX_SHRINK_COUNT: u32 = 2;
/// A plan that passes with less than this share of its edits has shown too little.
const MIN_REMAINING_EDIT_PERCENT: usize = 25;
pub const THOROUGH_PREFIX_LENGTH: usize = 32;
const THOROUGH_INTERVAL: u64 = 16;

/// Returns whether `seed` is worth a thorough judgement. `index` counts the lower failing seeds, and matters only up to
/// [`THOROUGH_PREFIX_LENGTH`], so that a seed can be judged before all lower ones have a verdict.
pub fn is_thorough_seed(seed: Seed, index: usize) -> bool {
    index < THOROUGH_PREFIX_LENGTH || seed.0.is_multiple_of(THOROUGH_INTERVAL)
}

pub struct FailingSeed<'a> {
    /// The plan that the seed generates on the current build.
    pub plan: &'a Plan,
    /// The violation of `plan`.
    pub violation: &'a Violation,
    pub shrunk_failure: Option<&'a ShrunkFailure>,
    /// Whether to spend further shrinks on failures that are probably known.
    pub is_thorough: bool,
}

/// The conclusion depends only on `seed`, `known_failures` and the builds of `executor`.
pub fn judge_seed(
    executor: &mut dyn PlanExecutor,
    seed: &FailingSeed<'_>,
    known_failures: &[KnownFailure],
) -> Result<Conclusion, GateError> {
    let Some(failure) = seed.shrunk_failure else {
        return Ok(Conclusion::Unshrunk);
    };
    let mut judgement = Judgement {
        executor,
        known_failures,
        seed_plan: seed.plan,
        is_thorough: seed.is_thorough,
        has_equal_traces: false,
        trigger: list_actions(failure),
        removed_edit_count: 0,
        related_symptoms: [Symptom::from(&failure.violation)].into(),
        shrink_count: 0,
        used_work: 0,
        max_execution_work: 0,
        remainder_event_limit: None,
        presumption: None,
    };
    judgement.prefetch_on_baseline(seed.plan);
    match judgement.judge_failures(seed, failure) {
        Ok(true) => Ok(Conclusion::Cleared(judgement.presumption)),
        Ok(false) => Ok(Conclusion::Untested(judgement.presumption)),
        Err(Interruption::Rejection(conclusion)) => Ok(conclusion),
        Err(Interruption::Error(error)) => Err(error),
    }
}

/// What ends a judgement early.
enum Interruption {
    /// A failure is not known.
    Rejection(Conclusion),
    Error(GateError),
}

impl From<GateError> for Interruption {
    fn from(error: GateError) -> Self {
        Self::Error(error)
    }
}

struct Judgement<'a> {
    executor: &'a mut dyn PlanExecutor,
    known_failures: &'a [KnownFailure],
    seed_plan: &'a Plan,
    is_thorough: bool,
    /// See [`Classifier::has_equal_traces`].
    has_equal_traces: bool,
    /// The actions of the latest shrunk plan.
    trigger: Vec<Action>,
    /// The edits that were removed because no step resembled a trigger.
    removed_edit_count: usize,
    /// The symptoms of the seed's failures that have been classified.
    related_symptoms: BTreeSet<Symptom>,
    shrink_count: u32,
    used_work: u64,
    max_execution_work: u64,
    /// `None` until a remainder has a long gap, because it takes an execution of the seed's plan.
    remainder_event_limit: Option<u64>,
    presumption: Option<Presumption>,
}

impl Judgement<'_> {
    fn list_covering_files(&self, violation: &Violation) -> impl Iterator<Item = &KnownFailure> {
        (self.known_failures.iter()).filter(|known| known.covers_symptom(violation))
    }

    /// Returns whether the seed passes without the triggers of its failures, all of which are known.
    fn judge_failures(
        &mut self,
        seed: &FailingSeed<'_>,
        failure: &ShrunkFailure,
    ) -> Result<bool, Interruption> {
        let class = self.classify_failure(failure, Source::Seed)?;
        self.record_class(failure, Source::Seed, class)?;
        if self.is_thorough && self.executor.has_baseline() {
            self.vary_trigger(failure)?;
        }
        let Some(remainder) = self.find_passing_remainder(seed)? else {
            return Ok(false);
        };
        self.restore_steps(&remainder)?;
        Ok(true)
    }

    fn classify_failure(
        &mut self,
        failure: &ShrunkFailure,
        source: Source,
    ) -> Result<FailureClass, GateError> {
        let mut classifier = Classifier {
            executor: self.executor,
            known_failures: self.known_failures,
            has_equal_traces: &mut self.has_equal_traces,
        };
        classifier.classify_failure(failure, source)
    }

    /// Ends the judgement unless `class` is known or presumed.
    fn record_class(
        &mut self,
        failure: &ShrunkFailure,
        source: Source,
        class: FailureClass,
    ) -> Result<(), Interruption> {
        let masked_failure = (source != Source::Seed).then(|| Box::new(failure.clone()));
        match class {
            FailureClass::Regression => Err(Interruption::Rejection(Conclusion::Regression(
                masked_failure,
            ))),
            FailureClass::New => Err(Interruption::Rejection(Conclusion::New(masked_failure))),
            FailureClass::Presumed(rule) => {
                if (self.presumption.as_ref()).is_none_or(|previous| previous.rule < rule) {
                    let Symptom { oracle, kind } = Symptom::from(&failure.violation);
                    self.presumption = Some(Presumption {
                        rule,
                        oracle,
                        kind,
                        masked_failure,
                    });
                }
                Ok(())
            }
            FailureClass::Known => Ok(()),
        }
    }

    /// A remainder cannot show a new bug that needs the trigger of the known `failure`. Another timing of that trigger can.
    fn vary_trigger(&mut self, failure: &ShrunkFailure) -> Result<(), Interruption> {
        let (files, has_equal_traces) = (self.known_failures, self.has_equal_traces);
        let is_suspect =
            |executor: &mut dyn PlanExecutor, plan: &Plan, violation: &Violation, _| {
                if has_same_symptom(violation, &failure.violation)
                    || !has_equal_traces && is_covered(files, violation)
                {
                    return Ok(false);
                }
                let result = executor.execute_plan(BuildRole::Baseline, plan, None)?;
                Ok(compare_result(result.as_ref(), violation) == Comparison::OtherResult)
            };
        let mut search = VariantSearch::with_random_variants(&failure.plan, TRIGGER_VARIANT_COUNT);
        let Some((plan, _)) =
            search.find_failing_variant(self.executor, BuildRole::Current, is_suspect)?
        else {
            return Ok(());
        };
        let suspect = shrink_failure(self.executor, &plan)?;
        let class = self.classify_failure(&suspect, Source::KnownTrigger)?;
        self.record_class(&suspect, Source::KnownTrigger, class)
    }

    /// Returns `None` if the budget ends or too few edits remain.
    fn find_passing_remainder(
        &mut self,
        seed: &FailingSeed<'_>,
    ) -> Result<Option<Plan>, Interruption> {
        let mut plan = seed.plan.clone();
        let mut violation = seed.violation.clone();
        let min_edit_count = (count_edits(&plan) * MIN_REMAINING_EDIT_PERCENT).div_ceil(100);
        loop {
            let step_count = plan.steps.len();
            self.judge_failing_plan(&plan, &violation, Source::Remainder)?;
            self.remove_trigger(&mut plan, &violation);
            if plan.steps.len() == step_count
                || count_edits(&plan) < min_edit_count
                || self.used_work >= self.get_budget()
            {
                return Ok(None);
            }
            let result = self.execute_remainder(&mut plan)?;
            match result.map(|result| result.outcome) {
                Some(Outcome::Pass) => return Ok(Some(plan)),
                Some(Outcome::Fail(next_violation)) => violation = *next_violation,
                Some(Outcome::HarnessError(_)) | None => return Ok(None),
            }
        }
    }

    /// A rare bug seldom survives the changes that have led to `remainder`, so further plans make up for those.
    fn restore_steps(&mut self, remainder: &Plan) -> Result<(), Interruption> {
        let mut restoration = Restoration::new(self.seed_plan, remainder);
        let plan_count = match self.is_thorough {
            true => THOROUGH_RESTORED_PLAN_COUNT,
            false => RESTORED_PLAN_COUNT,
        };
        for index in 0..plan_count {
            if self.used_work >= self.get_budget() {
                break;
            }
            let mut plan = restoration.create_plan(index);
            let outcome = (self.execute_remainder(&mut plan)?).map(|result| result.outcome);
            if let Some(Outcome::Fail(violation)) = &outcome {
                self.judge_failing_plan(&plan, violation, Source::KnownTrigger)?;
            }
            restoration.record_result(outcome == Some(Outcome::Pass));
        }
        Ok(())
    }

    /// Executes `plan` on the current build. If it has long gaps and exceeds `remainder_event_limit`, it is replaced
    /// by the plan with shortened gaps.
    fn execute_remainder(&mut self, plan: &mut Plan) -> Result<Option<ExecutionResult>, GateError> {
        if let Some(shortened_plan) = shorten_gaps(plan) {
            let bounded_plan = Plan {
                event_limit: self.get_remainder_event_limit()?.min(plan.event_limit),
                ..plan.clone()
            };
            let result = (self.executor).execute_plan(BuildRole::Current, &bounded_plan, None)?;
            let outcome = result.as_ref().map(|result| &result.outcome);
            if !matches!(outcome, Some(Outcome::HarnessError(error)) if error.reason == HarnessErrorReason::EventLimit)
            {
                self.count_work(result.as_ref());
                return Ok(result);
            }
            *plan = shortened_plan;
        }
        self.prefetch_on_baseline(plan);
        self.execute_counted(BuildRole::Current, plan)
    }

    fn get_remainder_event_limit(&mut self) -> Result<u64, GateError> {
        if let Some(event_limit) = self.remainder_event_limit {
            return Ok(event_limit);
        }
        let result = (self.executor).execute_plan(BuildRole::Current, self.seed_plan, None)?;
        let event_count = result.map_or(0, |result| result.event_count);
        let event_limit = BASE_REMAINDER_EVENT_LIMIT + REMAINDER_EVENT_FACTOR * event_count;
        Ok(*self.remainder_event_limit.insert(event_limit))
    }

    /// Shrinks and classifies `plan`, which fails with `violation`, unless that would most likely end in a known failure.
    fn judge_failing_plan(
        &mut self,
        plan: &Plan,
        violation: &Violation,
        source: Source,
    ) -> Result<(), Interruption> {
        let comparison = match self.executor.has_baseline() {
            true => compare_result(
                self.execute_counted(BuildRole::Baseline, plan)?.as_ref(),
                violation,
            ),
            false => Comparison::NoResult,
        };
        let is_classified = self.related_symptoms.contains(&violation.into());
        let is_suspect = match comparison {
            Comparison::SameFailure => false,
            Comparison::OtherResult => true,
            // A baseline may be able to execute the shrunk plan.
            Comparison::NoResult => {
                self.is_thorough
                    && plan != self.seed_plan
                    && (self.executor.has_baseline() || !is_classified)
            }
        };
        let is_known = is_classified || is_covered(self.known_failures, violation);
        if is_known && !(is_suspect && self.shrink_count < MAX_SHRINK_COUNT) {
            return Ok(());
        }
        self.shrink_count += 1;
        let budget = DIFFERENCE_BUDGET + BUDGET_FACTOR * self.max_execution_work;
        let failure = match comparison {
            Comparison::OtherResult => shrink_difference(self.executor, plan, violation, budget)?,
            _ => shrink_failure(self.executor, plan)?,
        };
        let class = self.classify_failure(&failure, source)?;
        (self.related_symptoms).insert(Symptom::from(&failure.violation));
        self.trigger = list_actions(&failure);
        self.record_class(&failure, source, class)
    }

    /// Applies the first of these that removes a step. The first two use at most half of the budget.
    ///
    /// 1. The single steps of the latest shrunk plan.
    /// 2. Their kinds, on the clients that `violation` names.
    /// 3. Their kinds.
    /// 4. The kinds of the files that cover `violation`.
    /// 5. One more edit than this has removed so far.
    fn remove_trigger(&mut self, plan: &mut Plan, violation: &Violation) {
        let step_count = plan.steps.len();
        let witness = &violation.witness;
        if (self.used_work + self.max_execution_work) * 2 <= self.get_budget() {
            remove_single_steps(plan, &self.trigger, witness);
            if plan.steps.len() == step_count {
                remove_step_kinds(plan, &self.trigger, Some(witness));
            }
        }
        if plan.steps.len() == step_count {
            remove_step_kinds(plan, &self.trigger, None);
        }
        if plan.steps.len() == step_count {
            let files = self.list_covering_files(violation);
            let trigger = Vec::from_iter(files.flat_map(|known| list_actions(&known.failure)));
            remove_step_kinds(plan, &trigger, None);
        }
        if plan.steps.len() == step_count {
            remove_edits(plan, witness, self.removed_edit_count + 1);
            self.removed_edit_count += step_count - plan.steps.len();
        }
    }

    /// The baseline's result is needed only if the plan has a known failure, so it takes only an idle job slot.
    fn prefetch_on_baseline(&mut self, plan: &Plan) {
        if self.executor.has_baseline() && self.executor.count_idle_jobs() > 1 {
            (self.executor).prefetch_plans(BuildRole::Baseline, std::slice::from_ref(plan));
        }
    }

    fn get_budget(&self) -> u64 {
        let factor = if self.is_thorough {
            THOROUGH_BUDGET_FACTOR
        } else {
            1
        };
        factor * (BASE_BUDGET + BUDGET_FACTOR * self.max_execution_work)
    }

    fn execute_counted(
        &mut self,
        build: BuildRole,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, GateError> {
        let result = self.executor.execute_plan(build, plan, None)?;
        self.count_work(result.as_ref());
        Ok(result)
    }

    fn count_work(&mut self, result: Option<&ExecutionResult>) {
        let work = compute_work(result);
        self.used_work += work;
        self.max_execution_work = self.max_execution_work.max(work);
    }
}

fn list_actions(failure: &ShrunkFailure) -> Vec<Action> {
    (failure.plan.steps.iter())
        .map(|step| step.action.clone())
        .collect()
}

fn count_edits(plan: &Plan) -> usize {
    (plan.steps.iter())
        .filter_map(|step| step.action.get_edit())
        .count()
}
