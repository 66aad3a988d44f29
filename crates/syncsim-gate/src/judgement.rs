//! The judgement of one failing seed.
//!
//! | Its shrunk plan | Status |
//! | --- | --- |
//! | has another result on the baseline, and so have its variants | regression |
//! | fails alike there | known if a file covers its oracle and kind, or those of a subsequence of its steps, or else new |
//! | cannot run there, or there is no baseline | known if a file covers its oracle, kind and steps, or else new |
//!
//! An execution ends at its first violation, and shrinking can move from one bug to another. So a known seed's whole
//! plan is compared with the baseline too, and then runs without its trigger until it passes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, HarnessErrorReason, Outcome, Violation};
use syncsim_runner::failure::{ShrunkFailure, Symptom};

use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, compute_work, has_same_symptom,
};
use crate::known::KnownFailure;
use crate::shrinking::{shrink_difference, shrink_failure};
use crate::tally::FailureStatus;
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
/// Variants that pass on the baseline mean little if they pass on the current build too. So the search goes on until
/// this many of them fail there, for at most `MAX_SEARCH_ROUND_COUNT` budgets.
const CONCLUSIVE_FAILURE_COUNT: u32 = 150;
const MAX_SEARCH_ROUND_COUNT: u32 = 8;
/// A shrink among the plans that the baseline passes selects those that depend on the exact timing of a changed protocol.
/// Few of their variants fail even on the current build. So such a plan must be conclusive within this many budgets.
const SELECTED_SEARCH_ROUND_COUNT: u32 = 2;
/// How many variants of its known shrunk plan a thorough seed tries.
const TRIGGER_VARIANT_COUNT: usize = 8;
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

/// What the gate says about one failing seed. A `ShrunkFailure` is one that the seed's own, known failure masked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    Regression(Option<Box<ShrunkFailure>>),
    New(Option<Box<ShrunkFailure>>),
    Unshrunk,
    /// Its failures are known, and it passes without their triggers.
    Cleared,
    /// Its failures were known until the budget ended or too few edits remained.
    Untested,
}

impl Conclusion {
    /// Returns the status of the seed's own failure.
    pub fn get_status(&self) -> FailureStatus {
        match self {
            Self::Regression(None) => FailureStatus::Regression,
            Self::New(None) | Self::Unshrunk => FailureStatus::New,
            _ => FailureStatus::Known,
        }
    }

    pub fn get_masked_failure(&self) -> Option<(FailureStatus, &ShrunkFailure)> {
        match self {
            Self::Regression(Some(failure)) => Some((FailureStatus::Regression, failure)),
            Self::New(Some(failure)) => Some((FailureStatus::New, failure)),
            _ => None,
        }
    }

    /// Returns `None` for a known failure, which does not end the judgement.
    fn from_status(status: FailureStatus, masked: Option<&ShrunkFailure>) -> Option<Self> {
        let clone_masked = || masked.cloned().map(Box::new);
        match status {
            FailureStatus::Regression => Some(Self::Regression(clone_masked())),
            FailureStatus::New => Some(Self::New(clone_masked())),
            FailureStatus::Known => None,
        }
    }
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
        is_thorough: seed.is_thorough,
        has_equal_traces: false,
        trigger: list_actions(failure),
        removed_edit_count: 0,
        related_symptoms: BTreeSet::new(),
        shrink_count: 0,
        used_work: 0,
        max_execution_work: 0,
        remainder_event_limit: None,
    };
    judgement.prefetch_on_baseline(seed.plan);
    let status = judgement.classify_failure(failure, Source::Seed)?;
    if let Some(conclusion) = Conclusion::from_status(status, None) {
        return Ok(conclusion);
    }
    match judgement.find_regression_with_same_trigger(failure)? {
        Some(regression) => Ok(Conclusion::Regression(Some(Box::new(regression)))),
        None => judgement.search_masked_failure(seed),
    }
}

/// Where a shrunk failure comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Seed,
    /// A plan that was masked, and fails on the baseline too or cannot run there.
    MaskedPlan,
    /// A plan that was shrunk while the baseline passed it.
    Difference,
}

struct Judgement<'a> {
    executor: &'a mut dyn PlanExecutor,
    known_failures: &'a [KnownFailure],
    is_thorough: bool,
    /// A shrunk plan has had one trace on both builds. Another result of a plan is then rarely a matter of timing.
    has_equal_traces: bool,
    /// The actions of the latest shrunk plan.
    trigger: Vec<Action>,
    /// The edits that were removed because no step resembled a trigger.
    removed_edit_count: usize,
    /// The symptoms of the masked failures that turned out to be known.
    related_symptoms: BTreeSet<Symptom>,
    shrink_count: u32,
    used_work: u64,
    max_execution_work: u64,
    /// `None` until a remainder has a long gap, because it takes an execution of the seed's plan.
    remainder_event_limit: Option<u64>,
}

impl Judgement<'_> {
    fn list_covering_files(&self, violation: &Violation) -> impl Iterator<Item = &KnownFailure> {
        (self.known_failures.iter()).filter(|known| known.covers_symptom(violation))
    }

    fn classify_failure(
        &mut self,
        failure: &ShrunkFailure,
        source: Source,
    ) -> Result<FailureStatus, GateError> {
        let may_be_timing = source == Source::Difference
            && !self.has_equal_traces
            && self.contains_known_failure(failure)?;
        let comparison = self.compare_with_baseline(failure, may_be_timing)?;
        if comparison == Comparison::SameFailure && self.contains_known_failure(failure)?
            || source != Source::Seed && self.contains_known_trigger(failure, comparison)?
        {
            return Ok(FailureStatus::Known);
        }
        let mut files = self.list_covering_files(&failure.violation);
        Ok(match comparison {
            Comparison::OtherResult => FailureStatus::Regression,
            Comparison::NoResult if files.any(|known| known.covers_steps(failure)) => {
                FailureStatus::Known
            }
            _ => FailureStatus::New,
        })
    }

    /// Returns `SameFailure` also if only a variant of the plan fails alike on the baseline, or if it
    /// `may_be_timing` and the search is not conclusive. Otherwise such a search after a change of the protocol gives
    /// `NoResult`: nearly any change of timing makes the plan pass, so the baseline's result is no evidence.
    fn compare_with_baseline(
        &mut self,
        failure: &ShrunkFailure,
        may_be_timing: bool,
    ) -> Result<Comparison, GateError> {
        if !self.executor.has_baseline() {
            return Ok(Comparison::NoResult);
        }
        let result = (self.executor).execute_plan(BuildRole::Baseline, &failure.plan, None)?;
        let comparison = compare_result(result.as_ref(), &failure.violation);
        self.has_equal_traces |=
            result.is_some_and(|result| result.trace_hash == failure.trace_hash);
        // A variant with one trace on both builds does not contain what changed, so it cannot explain the change.
        let fails_with_other_trace =
            |executor: &mut dyn PlanExecutor, plan: &Plan, violation: &Violation, trace_hash| {
                Ok(has_same_symptom(violation, &failure.violation)
                    && (executor.execute_plan(BuildRole::Current, plan, None)?)
                        .is_some_and(|result| result.trace_hash != trace_hash))
            };
        if comparison != Comparison::OtherResult {
            return Ok(comparison);
        }
        let mut search = VariantSearch::with_timed_crashes(self.executor, &failure.plan)?;
        let mut control_search = VariantSearch::new(&failure.plan);
        let mut control_failure_count = 0;
        let round_count = match may_be_timing {
            true => SELECTED_SEARCH_ROUND_COUNT,
            false => MAX_SEARCH_ROUND_COUNT,
        };
        for _ in 0..round_count {
            if search
                .find_failing_variant(self.executor, BuildRole::Baseline, fails_with_other_trace)?
                .is_some()
            {
                return Ok(Comparison::SameFailure);
            }
            let is_conclusive = |_: &mut dyn PlanExecutor, _: &Plan, violation: &Violation, _| {
                control_failure_count += u32::from(has_same_symptom(violation, &failure.violation));
                Ok(control_failure_count == CONCLUSIVE_FAILURE_COUNT)
            };
            if control_search
                .find_failing_variant(self.executor, BuildRole::Current, is_conclusive)?
                .is_some()
            {
                return Ok(Comparison::OtherResult);
            }
        }
        Ok(match may_be_timing {
            true => Comparison::SameFailure,
            false if self.has_protocol_changed()? => Comparison::NoResult,
            false => Comparison::OtherResult,
        })
    }

    /// Returns true if there are known failures, and each has another trace on the baseline.
    fn has_protocol_changed(&mut self) -> Result<bool, GateError> {
        for KnownFailure { failure, .. } in self.known_failures {
            let result = (self.executor).execute_plan(BuildRole::Baseline, &failure.plan, None)?;
            if result.is_some_and(|result| result.trace_hash == failure.trace_hash) {
                return Ok(false);
            }
        }
        Ok(!self.known_failures.is_empty())
    }

    /// Returns true if the steps of `failure` have a known symptom: as they are, with a further observation, or without
    /// some of them. A large campaign reaches symptoms of a known bug that are too rare for any committed file.
    fn contains_known_failure(&mut self, failure: &ShrunkFailure) -> Result<bool, GateError> {
        let files = self.known_failures;
        let is_known = |_: &mut dyn PlanExecutor, _: &Plan, violation: &Violation, _| {
            Ok(is_covered(files, violation))
        };
        Ok(is_covered(files, &failure.violation)
            || VariantSearch::with_unchanged_steps(&failure.plan)
                .find_failing_variant(self.executor, BuildRole::Current, is_known)?
                .is_some())
    }

    /// A remainder cannot show a new bug that needs the trigger of the known `failure`. Another timing of that trigger can.
    fn find_regression_with_same_trigger(
        &mut self,
        failure: &ShrunkFailure,
    ) -> Result<Option<ShrunkFailure>, GateError> {
        if !self.is_thorough || !self.executor.has_baseline() {
            return Ok(None);
        }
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
            return Ok(None);
        };
        let suspect = shrink_failure(self.executor, &plan)?;
        let status = self.classify_failure(&suspect, Source::MaskedPlan)?;
        Ok((status == FailureStatus::Regression).then_some(suspect))
    }

    fn search_masked_failure(&mut self, seed: &FailingSeed<'_>) -> Result<Conclusion, GateError> {
        let mut plan = seed.plan.clone();
        let mut violation = seed.violation.clone();
        let min_edit_count = (count_edits(&plan) * MIN_REMAINING_EDIT_PERCENT).div_ceil(100);
        loop {
            let step_count = plan.steps.len();
            let is_original = step_count == seed.plan.steps.len();
            if let Some((failure, source)) =
                self.shrink_unless_known(&plan, &violation, is_original)?
            {
                let status = self.classify_failure(&failure, source)?;
                if let Some(conclusion) = Conclusion::from_status(status, Some(&failure)) {
                    return Ok(conclusion);
                }
                self.related_symptoms
                    .insert(Symptom::from(&failure.violation));
                self.trigger = list_actions(&failure);
            }
            self.remove_trigger(&mut plan, &violation);
            if plan.steps.len() == step_count
                || count_edits(&plan) < min_edit_count
                || self.used_work >= self.get_budget()
            {
                return Ok(Conclusion::Untested);
            }
            let result = self.execute_remainder(&mut plan, seed)?;
            match result.map(|result| result.outcome) {
                Some(Outcome::Pass) => return Ok(Conclusion::Cleared),
                Some(Outcome::Fail(next_violation)) => violation = *next_violation,
                Some(Outcome::HarnessError(_)) | None => return Ok(Conclusion::Untested),
            }
        }
    }

    /// Executes `plan` on the current build. If it has long gaps and exceeds `remainder_event_limit`, it is replaced
    /// by the plan with shortened gaps.
    fn execute_remainder(
        &mut self,
        plan: &mut Plan,
        seed: &FailingSeed<'_>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if let Some(shortened_plan) = shorten_gaps(plan) {
            let bounded_plan = Plan {
                event_limit: self.get_remainder_event_limit(seed)?.min(plan.event_limit),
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

    fn get_remainder_event_limit(&mut self, seed: &FailingSeed<'_>) -> Result<u64, GateError> {
        if let Some(event_limit) = self.remainder_event_limit {
            return Ok(event_limit);
        }
        let result = (self.executor).execute_plan(BuildRole::Current, seed.plan, None)?;
        let event_count = result.map_or(0, |result| result.event_count);
        let event_limit = BASE_REMAINDER_EVENT_LIMIT + REMAINDER_EVENT_FACTOR * event_count;
        Ok(*self.remainder_event_limit.insert(event_limit))
    }

    /// One bug has many symptoms, and removing a few steps often turns a frequent one into one that no file covers.
    /// There are two signs that `failure` is such a case: it needs just the faults of a known failure, and a variant of
    /// it has a known symptom. If the baseline fails alike, the second suffices, and so do the steps of a known failure.
    fn contains_known_trigger(
        &mut self,
        failure: &ShrunkFailure,
        comparison: Comparison,
    ) -> Result<bool, GateError> {
        let files = Vec::from_iter(
            (self.known_failures.iter()).filter(|known| known.has_faults_within(failure)),
        );
        if files.is_empty() || is_covered(self.known_failures, &failure.violation) {
            return Ok(false);
        }
        let has_known_faults = !failure.get_signature().fault_kinds.is_empty()
            && files.iter().any(|known| known.covers_faults(failure));
        let has_known_steps =
            has_known_faults && files.iter().any(|known| known.covers_steps(failure));
        let is_known = |_: &mut dyn PlanExecutor, _: &Plan, violation: &Violation, _| {
            Ok(files.iter().any(|known| known.covers_symptom(violation)))
        };
        Ok(match (comparison, has_known_faults) {
            (Comparison::OtherResult, _) | (Comparison::NoResult, false) => false,
            (Comparison::SameFailure, _) if has_known_steps => true,
            _ => VariantSearch::new(&failure.plan)
                .find_failing_variant(self.executor, BuildRole::Current, is_known)?
                .is_some(),
        })
    }

    /// Returns `None` if a shrink of `plan`, which fails with `violation`, would most likely end in a known failure.
    fn shrink_unless_known(
        &mut self,
        plan: &Plan,
        violation: &Violation,
        is_original: bool,
    ) -> Result<Option<(ShrunkFailure, Source)>, GateError> {
        let comparison = match self.executor.has_baseline() {
            true => compare_result(
                self.execute_counted(BuildRole::Baseline, plan)?.as_ref(),
                violation,
            ),
            false => Comparison::NoResult,
        };
        let is_suspect = match comparison {
            Comparison::SameFailure => false,
            Comparison::OtherResult => true,
            Comparison::NoResult => self.is_thorough && !is_original,
        };
        let is_known = is_covered(self.known_failures, violation)
            || self.related_symptoms.contains(&violation.into());
        if is_known && !(is_suspect && self.shrink_count < MAX_SHRINK_COUNT) {
            return Ok(None);
        }
        self.shrink_count += 1;
        let budget = DIFFERENCE_BUDGET + BUDGET_FACTOR * self.max_execution_work;
        Ok(Some(match comparison {
            Comparison::OtherResult => (
                shrink_difference(self.executor, plan, violation, budget)?,
                Source::Difference,
            ),
            _ => (shrink_failure(self.executor, plan)?, Source::MaskedPlan),
        }))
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

fn is_covered(known_failures: &[KnownFailure], violation: &Violation) -> bool {
    (known_failures.iter()).any(|known| known.covers_symptom(violation))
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
