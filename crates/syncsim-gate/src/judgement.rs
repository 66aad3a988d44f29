//! The judgement of one failing seed.
//!
//! An execution ends at its first violation, and shrinking can move from one bug to another. So a known seed's whole
//! plan is compared with the baseline too, and then runs without its trigger until it passes. It then gets
//! the removed steps back, as far as it keeps passing.
//!
//! The committed files do not affect which plans those are. So committing the failures of one judgement ends the next.

use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{
    ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure, Symptom};
use syncsim_shrink::depends_on_event_limit;

use crate::classification::{
    BaselineEvidence, compare_timings, is_plain_regression, search_baseline,
};
use crate::conclusion::{CheckedEdits, Conclusion, UndecidedReason};
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, compute_work,
    find_harness_error,
};
use crate::known::{KnownFailure, SeedKey, is_covered};
use crate::restoration::Restoration;
use crate::shrinking::{add_difference_note, shrink_difference, shrink_failure};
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
/// After this many shrinks among the plans that the baseline passes, other timings of a plan can show that it is known.
const MAX_DIFFERENCE_SHRINK_COUNT: u32 = 2;
/// The most shrinks of one seed that look for a further trigger.
const MAX_TRIGGER_SHRINK_COUNT: u32 = 4;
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
    pub key: SeedKey,
    /// The plan that the seed generates on the current build.
    pub plan: &'a Plan,
    /// The violation of `plan`.
    pub violation: &'a Violation,
    pub shrunk_failure: Option<&'a ShrunkFailure>,
    /// Whether to execute more plans in search of masked failures.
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
        seed,
        has_equal_traces: false,
        trigger: list_actions(failure),
        removed_edit_count: 0,
        uncovered_failures: Vec::new(),
        difference_shrink_count: 0,
        trigger_shrink_count: 0,
        used_work: 0,
        max_execution_work: 0,
        remainder_event_limit: None,
    };
    judgement.prefetch_on_baseline(seed.plan);
    match judgement.judge_failures(failure) {
        Ok(_) if !judgement.uncovered_failures.is_empty() => {
            Ok(Conclusion::MaskedNew(judgement.uncovered_failures))
        }
        Ok(edits) => Ok(edits.map_or(Conclusion::Untested, Conclusion::Cleared)),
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

/// Ends the judgement unless the baseline has the failure, which is the seed's own if `masked_failure` is `None`.
fn require_evidence(
    evidence: BaselineEvidence,
    masked_failure: Option<&ShrunkFailure>,
) -> Result<(), Interruption> {
    let masked_failure = masked_failure.map(|failure| Box::new(failure.clone()));
    Err(Interruption::Rejection(match evidence {
        BaselineEvidence::Present => return Ok(()),
        BaselineEvidence::Absent => Conclusion::Regression(masked_failure),
        BaselineEvidence::Undecided(reason) => Conclusion::Undecided(reason, masked_failure),
    }))
}

struct Judgement<'a> {
    executor: &'a mut dyn PlanExecutor,
    known_failures: &'a [KnownFailure],
    seed: &'a FailingSeed<'a>,
    /// A shrunk plan has had one trace on both builds. Another result of a plan is then rarely a matter of timing.
    has_equal_traces: bool,
    /// The actions of the shrunk plan whose like are being removed.
    trigger: Vec<Action>,
    /// The edits that were removed because no step resembled a trigger.
    removed_edit_count: usize,
    /// The masked failures that the baseline has too and that no file covers, one for each symptom.
    uncovered_failures: Vec<ShrunkFailure>,
    difference_shrink_count: u32,
    trigger_shrink_count: u32,
    used_work: u64,
    max_execution_work: u64,
    /// `None` until a remainder has a long gap, because it takes an execution of the seed's plan.
    remainder_event_limit: Option<u64>,
}

impl Judgement<'_> {
    /// Returns what the seed checks without the triggers of its failures, or `None` if it does not pass without them.
    fn judge_failures(
        &mut self,
        failure: &ShrunkFailure,
    ) -> Result<Option<CheckedEdits>, Interruption> {
        require_evidence(self.find_evidence(failure)?, None)?;
        if !is_covered(self.known_failures, &failure.violation) {
            return Err(Interruption::Rejection(Conclusion::New));
        }
        if self.executor.has_baseline() {
            self.judge_whole_plan()?;
            if self.seed.is_thorough {
                self.vary_trigger(failure)?;
            }
        }
        let Some((remainder, edits)) = self.find_passing_remainder()? else {
            return Ok(None);
        };
        self.restore_steps(&remainder)?;
        Ok(Some(edits))
    }

    /// Without a baseline, a failure that no file covers is `Present`, because it is new whatever the evidence.
    fn find_evidence_in_files(&self, plan: &Plan, violation: &Violation) -> BaselineEvidence {
        let has_evidence =
            |known: &KnownFailure| known.covers_without_baseline(&self.seed.key, plan, violation);
        let files = self.known_failures;
        match files.iter().any(has_evidence) || !is_covered(files, violation) {
            true => BaselineEvidence::Present,
            false => BaselineEvidence::Undecided(UndecidedReason::NoBaseline),
        }
    }

    fn find_evidence(&mut self, failure: &ShrunkFailure) -> Result<BaselineEvidence, GateError> {
        let (plan, violation) = (&failure.plan, &failure.violation);
        if !self.executor.has_baseline() {
            return Ok(self.find_evidence_in_files(plan, violation));
        }
        let result = (self.executor).execute_plan(BuildRole::Baseline, plan, None)?;
        self.has_equal_traces |=
            (result.as_ref()).is_some_and(|result| result.trace_hash == failure.trace_hash);
        Ok(match compare_result(result.as_ref(), violation) {
            Comparison::SameFailure => BaselineEvidence::Present,
            Comparison::NoResult => BaselineEvidence::Undecided(UndecidedReason::BaselineCannotRun),
            Comparison::OtherFailure | Comparison::NoFailure => self.search_variants(failure)?,
        })
    }

    /// A failure without a file is not known whatever the evidence, so a few timings may show that it is a regression.
    fn search_variants(&mut self, failure: &ShrunkFailure) -> Result<BaselineEvidence, GateError> {
        let (plan, violation) = (&failure.plan, &failure.violation);
        if !is_covered(self.known_failures, violation)
            && is_plain_regression(self.executor, plan, violation)?
        {
            return Ok(BaselineEvidence::Absent);
        }
        search_baseline(self.executor, plan, violation)
    }

    /// The campaign's shrink may have moved from a new bug to a known one.
    fn judge_whole_plan(&mut self) -> Result<(), Interruption> {
        let FailingSeed {
            plan, violation, ..
        } = *self.seed;
        let result = self.execute_counted(BuildRole::Baseline, plan)?;
        match compare_result(result.as_ref(), violation) {
            Comparison::SameFailure | Comparison::OtherFailure => Ok(()),
            Comparison::NoFailure => self.judge_difference(plan, violation),
            Comparison::NoResult => require_evidence(
                BaselineEvidence::Undecided(UndecidedReason::BaselineCannotRun),
                None,
            ),
        }
    }

    /// A remainder cannot show a new bug that needs the trigger of the known `failure`. Another timing of that trigger can.
    fn vary_trigger(&mut self, failure: &ShrunkFailure) -> Result<(), Interruption> {
        let (files, has_equal_traces) = (self.known_failures, self.has_equal_traces);
        let is_suspect = |executor: &mut dyn PlanExecutor,
                          plan: &Plan,
                          result: &ExecutionResult| {
            match &result.outcome {
                Outcome::Fail(violation) if has_equal_traces || !is_covered(files, violation) => {
                    let result = executor.execute_plan(BuildRole::Baseline, plan, None)?;
                    let comparison = compare_result(result.as_ref(), violation);
                    Ok([Comparison::OtherFailure, Comparison::NoFailure].contains(&comparison))
                }
                // A variant has the gate's own event limit, and may lose its few edits.
                Outcome::HarnessError(error) => Ok(![
                    HarnessErrorReason::EventLimit,
                    HarnessErrorReason::VacuousExecution,
                ]
                .contains(&error.reason)),
                _ => Ok(false),
            }
        };
        let mut search = VariantSearch::with_random_variants(&failure.plan, TRIGGER_VARIANT_COUNT);
        match search.find_variant(
            self.executor,
            BuildRole::Current,
            &failure.violation,
            is_suspect,
        )? {
            Some((plan, result)) => self.judge_result(&plan, &result),
            None => Ok(()),
        }
    }

    /// Returns `None` if the budget ends or too few edits remain.
    fn find_passing_remainder(&mut self) -> Result<Option<(Plan, CheckedEdits)>, Interruption> {
        let mut plan = self.seed.plan.clone();
        let mut violation = self.seed.violation.clone();
        let min_edit_count = (count_edits(&plan) * MIN_REMAINING_EDIT_PERCENT).div_ceil(100);
        while self.used_work < self.get_budget() {
            let step_count = plan.steps.len();
            self.remove_trigger(&mut plan, &violation)?;
            if plan.steps.len() == step_count || count_edits(&plan) < min_edit_count {
                break;
            }
            let Some(result) = self.execute_remainder(&mut plan)? else {
                break;
            };
            self.judge_result(&plan, &result)?;
            match result.outcome {
                Outcome::Pass => {
                    let edits = CheckedEdits {
                        required_edit_count: result.coverage.required_edit_count,
                        checked_edit_count: result.coverage.checked_edit_count,
                    };
                    return Ok(Some((plan, edits)));
                }
                Outcome::Fail(next_violation) => violation = *next_violation,
                Outcome::HarnessError(_) => break,
            }
        }
        Ok(None)
    }

    /// A rare bug seldom survives the changes that have led to `remainder`, so further plans make up for those.
    fn restore_steps(&mut self, remainder: &Plan) -> Result<(), Interruption> {
        let mut restoration = Restoration::new(self.seed.plan, remainder);
        let plan_count = match self.seed.is_thorough {
            true => THOROUGH_RESTORED_PLAN_COUNT,
            false => RESTORED_PLAN_COUNT,
        };
        for index in 0..plan_count {
            if self.used_work >= self.get_budget() {
                break;
            }
            let mut plan = restoration.create_plan(index);
            let result = self.execute_remainder(&mut plan)?;
            if let Some(result) = &result {
                self.judge_result(&plan, result)?;
            }
            restoration.record_result(result.is_some_and(|result| result.outcome == Outcome::Pass));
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
            match result.as_ref().map(|result| &result.outcome) {
                Some(Outcome::HarnessError(error))
                    if error.reason == HarnessErrorReason::EventLimit =>
                {
                    *plan = shortened_plan;
                }
                Some(Outcome::Fail(violation)) if !depends_on_event_limit(&violation.kind) => {
                    self.count_work(result.as_ref());
                    return Ok(result);
                }
                // The lower limit may have added or hidden a leak.
                _ => {}
            }
        }
        self.prefetch_on_baseline(plan);
        self.execute_counted(BuildRole::Current, plan)
    }

    fn get_remainder_event_limit(&mut self) -> Result<u64, GateError> {
        if let Some(event_limit) = self.remainder_event_limit {
            return Ok(event_limit);
        }
        let result = (self.executor).execute_plan(BuildRole::Current, self.seed.plan, None)?;
        let event_count = result.map_or(0, |result| result.event_count);
        let event_limit = BASE_REMAINDER_EVENT_LIMIT + REMAINDER_EVENT_FACTOR * event_count;
        Ok(*self.remainder_event_limit.insert(event_limit))
    }

    /// Judges the `result` of a plan that the gate has derived from the seed's.
    fn judge_result(&mut self, plan: &Plan, result: &ExecutionResult) -> Result<(), Interruption> {
        match &result.outcome {
            Outcome::Pass => Ok(()),
            Outcome::Fail(violation) => self.judge_masked_failure(plan, violation),
            Outcome::HarnessError(error) => self.judge_harness_error(plan, error),
        }
    }

    fn judge_masked_failure(
        &mut self,
        plan: &Plan,
        violation: &Violation,
    ) -> Result<(), Interruption> {
        // `None` if only the shrunk plan can have evidence.
        let evidence = if self.executor.has_baseline() {
            let result = self.execute_counted(BuildRole::Baseline, plan)?;
            match compare_result(result.as_ref(), violation) {
                Comparison::NoFailure => return self.judge_difference(plan, violation),
                Comparison::SameFailure => Some(BaselineEvidence::Present),
                Comparison::OtherFailure => None,
                Comparison::NoResult => Some(BaselineEvidence::Undecided(
                    UndecidedReason::BaselineCannotRun,
                )),
            }
        } else {
            Some(self.find_evidence_in_files(plan, violation))
        };
        if evidence == Some(BaselineEvidence::Present) && self.is_covered_or_listed(violation) {
            return Ok(());
        }
        let failure = shrink_failure(self.executor, plan)?;
        let evidence = match evidence {
            Some(evidence) => evidence,
            None => self.find_evidence(&failure)?,
        };
        self.record_masked_failure(failure, evidence)
    }

    /// Judges `plan`, which fails with `violation` and which the baseline passes.
    fn judge_difference(&mut self, plan: &Plan, violation: &Violation) -> Result<(), Interruption> {
        // Without a file the failure is reported whatever the evidence, and a report needs a short plan.
        if !self.is_covered_or_listed(violation) {
            let failure = shrink_difference(self.executor, plan, violation, u64::MAX)?;
            let evidence = self.search_variants(&failure)?;
            return self.record_masked_failure(failure, evidence);
        }
        let timing_evidence = compare_timings(self.executor, plan, violation)?;
        if timing_evidence == BaselineEvidence::Present
            && self.difference_shrink_count >= MAX_DIFFERENCE_SHRINK_COUNT
        {
            return Ok(());
        }
        self.difference_shrink_count += 1;
        let budget = DIFFERENCE_BUDGET + BUDGET_FACTOR * self.max_execution_work;
        let mut failure = shrink_difference(self.executor, plan, violation, budget)?;
        let evidence = match timing_evidence {
            BaselineEvidence::Absent => BaselineEvidence::Absent,
            _ => self.search_variants(&failure)?,
        };
        if evidence != BaselineEvidence::Present && failure.status == ShrinkStatus::Partial {
            failure = shrink_difference(self.executor, &failure.plan, violation, u64::MAX)?;
        }
        add_difference_note(&mut failure);
        self.record_masked_failure(failure, evidence)
    }

    fn is_covered_or_listed(&self, violation: &Violation) -> bool {
        let symptom = Symptom::from(violation);
        is_covered(self.known_failures, violation)
            || (self.uncovered_failures.iter())
                .any(|other| Symptom::from(&other.violation) == symptom)
    }

    fn record_masked_failure(
        &mut self,
        failure: ShrunkFailure,
        evidence: BaselineEvidence,
    ) -> Result<(), Interruption> {
        require_evidence(evidence, Some(&failure))?;
        if !self.is_covered_or_listed(&failure.violation) {
            self.uncovered_failures.push(failure);
        }
        Ok(())
    }

    /// Ends the judgement unless the baseline has `error` too, or the gate's own change of the plan explains it.
    fn judge_harness_error(
        &mut self,
        plan: &Plan,
        error: &HarnessError,
    ) -> Result<(), Interruption> {
        use HarnessErrorReason::{HandlerTimeout, InvalidPlan, MemoryLimit, VacuousExecution};
        let has_same_error = |result: Option<&ExecutionResult>| {
            find_harness_error(result).is_some_and(|other| other.reason == error.reason)
        };
        let is_explained = if error.reason == InvalidPlan {
            true
        } else if self.executor.has_baseline() {
            let result = self.execute_counted(BuildRole::Baseline, plan)?;
            let passes = (result.as_ref()).is_some_and(|result| result.outcome == Outcome::Pass);
            has_same_error(result.as_ref()) || error.reason == VacuousExecution && !passes
        } else {
            let is_own_baseline = |known: &KnownFailure| {
                known.is_from_current_build && known.covers_symptom(self.seed.violation)
            };
            error.reason == VacuousExecution || self.known_failures.iter().any(is_own_baseline)
        };
        if is_explained {
            return Ok(());
        }
        // A hang and a memory limit have been confirmed by a second attempt.
        if ![HandlerTimeout, MemoryLimit].contains(&error.reason)
            && !has_same_error(self.execute_counted(BuildRole::Current, plan)?.as_ref())
        {
            let message = format!("only one of two executions had `{}`", error.reason);
            return Err(GateError::Nondeterministic(message).into());
        }
        let kind = error.reason.to_string();
        let failure = ShrunkFailure {
            status: ShrinkStatus::Partial,
            plan: plan.clone(),
            violation: *Violation::new(Oracle::EngineError, kind, error.message.clone()),
            trace_hash: Default::default(),
            execution_count: 0,
            event_count: 0,
        };
        let conclusion = Conclusion::MaskedHarnessError(error.reason, Box::new(failure));
        Err(Interruption::Rejection(conclusion))
    }

    /// Applies the first of these that removes a step. The first two use at most half of the budget.
    ///
    /// 1. The single steps of `trigger`.
    /// 2. Their kinds, on the clients that `violation` names.
    /// 3. Their kinds.
    /// 4. The kinds of what `plan` shrinks to, which becomes `trigger`.
    /// 5. One more edit than this has removed so far.
    fn remove_trigger(&mut self, plan: &mut Plan, violation: &Violation) -> Result<(), GateError> {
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
        if plan.steps.len() == step_count
            && plan != self.seed.plan
            && self.removed_edit_count == 0
            && self.trigger_shrink_count < MAX_TRIGGER_SHRINK_COUNT
        {
            self.trigger_shrink_count += 1;
            self.trigger = list_actions(&shrink_failure(self.executor, plan)?);
            remove_step_kinds(plan, &self.trigger, None);
        }
        if plan.steps.len() == step_count {
            remove_edits(plan, witness, self.removed_edit_count + 1);
            self.removed_edit_count += step_count - plan.steps.len();
        }
        Ok(())
    }

    /// The baseline's result is needed only if the plan has a known failure, so it takes only an idle job slot.
    fn prefetch_on_baseline(&mut self, plan: &Plan) {
        if self.executor.has_baseline() && self.executor.count_idle_jobs() > 1 {
            (self.executor).prefetch_plans(BuildRole::Baseline, std::slice::from_ref(plan));
        }
    }

    fn get_budget(&self) -> u64 {
        let factor = if self.seed.is_thorough {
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
