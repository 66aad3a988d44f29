//! Compares the failures of a seed and of its derived plans with the baseline, or else with the committed files.

use syncsim_core::plan::Plan;
use syncsim_core::result::{
    ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};

use super::{FailingSeed, Interruption, Judge, LONG_PLAN_BUDGET_FACTOR, is_long_plan};
use crate::classification::{
    BaselineEvidence, MOVED_TRIGGER, confirm_absence, find_failing_prefix, has_protocol_changed,
    has_regressed_timings, has_same_history, is_plain_regression, search_baseline,
};
use crate::conclusion::{Finding, MaskedFailure, SampleKey, UndecidedReason};
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, find_harness_error,
    find_violation, has_same_symptom,
};
use crate::known::{KnownFailure, is_covered, is_same_call};
use crate::samples::{DifferingPlan, create_difference_key};
use crate::shrinking::{add_difference_note, shrink_crash, shrink_difference, shrink_failure};

/// A shrink among the plans that the baseline passes may take this multiple of the longest execution's work, plus
/// `BASE_DIFFERENCE_BUDGET`.
const DIFFERENCE_BUDGET_FACTOR: u64 = 5;
const BASE_DIFFERENCE_BUDGET: u64 = 300_000;
/// The same for an ordinary shrink of a long plan with a known symptom. A few in a thousand would take ten times as long.
const SHRINK_BUDGET_FACTOR: u64 = 10;
const BASE_SHRINK_BUDGET: u64 = 2_000_000;
/// If a budget leaves more steps, a reviewer gets the ordinary shrunk plan, although the baseline fails it too.
const MAX_REVIEWED_STEP_COUNT: usize = 100;

const CANNOT_RUN: BaselineEvidence =
    BaselineEvidence::Undecided(UndecidedReason::BaselineCannotRun);
const EXACT_TIMING: BaselineEvidence = BaselineEvidence::Undecided(UndecidedReason::ExactTiming);
const NOT_SAMPLED: BaselineEvidence = BaselineEvidence::Undecided(UndecidedReason::NotSampled);

impl Judge<'_, '_> {
    pub(super) fn judge_own_failure(&mut self) -> Result<(), Interruption> {
        let ShrunkFailure {
            plan, violation, ..
        } = self.failure;
        let (mut evidence, difference) = self.find_evidence(self.failure)?;
        if evidence == BaselineEvidence::Present {
            evidence = self.find_message_evidence(plan, violation)?;
        }
        self.conclusion.difference = difference;
        self.record_own_finding(self.convert_evidence(evidence, violation))?;
        let whole = self.seed;
        if self.executor.has_baseline() {
            self.judge_whole_plan(evidence)
        } else if is_same_call(violation, whole.violation) {
            Ok(())
        } else {
            let evidence = self.find_evidence_in_files(whole.plan, whole.violation);
            self.record_crash(evidence, whole.plan, whole.violation)
        }
    }

    pub(super) fn convert_evidence(
        &self,
        evidence: BaselineEvidence,
        violation: &Violation,
    ) -> Finding {
        match evidence {
            BaselineEvidence::Absent => Finding::Regression,
            BaselineEvidence::Undecided(reason) => Finding::Undecided(reason),
            BaselineEvidence::Present if is_covered(self.known_failures, violation) => {
                Finding::Known
            }
            BaselineEvidence::Present if self.executor.has_baseline() => Finding::Old,
            BaselineEvidence::Present => Finding::New,
        }
    }

    /// Without a baseline, a failure that no file covers is `Present`, because it is new whatever the evidence.
    fn find_evidence_in_files(&self, plan: &Plan, violation: &Violation) -> BaselineEvidence {
        let has_evidence =
            |known: &KnownFailure| known.covers_without_baseline(&self.seed.key, plan, violation);
        let files = self.known_failures;
        if files.iter().any(has_evidence) || !is_covered(files, violation) {
            BaselineEvidence::Present
        } else {
            BaselineEvidence::Undecided(UndecidedReason::NoBaseline)
        }
    }

    /// Also returns the sample key of `failure`, if the baseline executes its plan and does not fail alike.
    pub(super) fn find_evidence(
        &mut self,
        failure: &ShrunkFailure,
    ) -> Result<(BaselineEvidence, Option<SampleKey>), GateError> {
        let (plan, violation) = (&failure.plan, &failure.violation);
        if !self.executor.has_baseline() {
            return Ok((self.find_evidence_in_files(plan, violation), None));
        }
        let result = self
            .executor
            .execute_plan(BuildRole::Baseline, plan, None)?;
        self.has_equal_traces |=
            result.as_ref().map(|it| it.trace_hash) == Some(failure.trace_hash);
        Ok(match compare_result(result.as_ref(), violation) {
            Comparison::SameFailure => (BaselineEvidence::Present, None),
            Comparison::NoResult => (CANNOT_RUN, None),
            Comparison::OtherFailure | Comparison::NoFailure => {
                let key = self.note_difference(failure, DifferingPlan::Shrunk);
                (self.search_variants(failure)?, Some(key))
            }
        })
    }

    fn note_difference(&mut self, failure: &ShrunkFailure, plan: DifferingPlan) -> SampleKey {
        let key = create_difference_key(failure, plan);
        self.add_sample_key(key);
        self.has_difference = true;
        key
    }

    /// A failure without a file is not known whatever the evidence, so a few timings may show that it is a regression.
    fn search_variants(&mut self, failure: &ShrunkFailure) -> Result<BaselineEvidence, GateError> {
        let (plan, violation) = (&failure.plan, &failure.violation);
        if !self.seed.is_thorough {
            return Ok(NOT_SAMPLED);
        }
        if is_long_plan(plan) {
            return Ok(EXACT_TIMING);
        }
        let evidence = if !is_covered(self.known_failures, violation)
            && is_plain_regression(self.executor, plan, violation)?
        {
            BaselineEvidence::Absent
        } else {
            search_baseline(self.executor, plan, violation)?
        };
        confirm_absence(self.executor, plan, violation, evidence)
    }

    /// The campaign's shrink may have moved from a new bug to a known one.
    fn judge_whole_plan(&mut self, shrunk_evidence: BaselineEvidence) -> Result<(), Interruption> {
        let FailingSeed {
            plan, violation, ..
        } = *self.seed;
        let result = self.execute_counted(BuildRole::Baseline, plan)?;
        let difference = match (compare_result(result.as_ref(), violation), &result) {
            (Comparison::NoResult, _) | (_, None) => {
                return self.record_own_finding(self.convert_evidence(CANNOT_RUN, violation));
            }
            _ if shrunk_evidence != BaselineEvidence::Present => return Ok(()),
            (Comparison::NoFailure, _) => Some((plan.clone(), violation.clone())),
            (_, Some(result)) if self.may_fail_earlier(result)? => {
                find_failing_prefix(self.executor, plan, violation)?
            }
            _ => None,
        };
        let Some((plan, violation)) = difference else {
            return self.judge_message(plan, violation);
        };
        if self.seed.is_thorough {
            return self.judge_difference(&plan, &violation, self.failure);
        }
        self.note_difference(self.failure, DifferingPlan::OnlyWhole);
        self.record_own_finding(self.convert_evidence(NOT_SAMPLED, &violation))
    }

    /// Returns true if `baseline_result`, a failure of the seed's plan, may come after a new one. After a change of the
    /// protocol, a known failure is expected at another event.
    fn may_fail_earlier(&mut self, baseline_result: &ExecutionResult) -> Result<bool, GateError> {
        let FailingSeed {
            plan, violation, ..
        } = *self.seed;
        match find_violation(Some(baseline_result)) {
            Some(other) if other == violation => Ok(false),
            Some(other) if has_same_symptom(other, violation) => {
                if has_protocol_changed(self.executor, plan)? {
                    return Ok(false);
                }
                let event_count = self.count_own_events()?;
                Ok(event_count.is_some_and(|count| count != baseline_result.event_count))
            }
            _ => Ok(true),
        }
    }

    /// The baseline has the symptom of `violation`. For a crash it must have the message too.
    pub(super) fn find_message_evidence(
        &mut self,
        plan: &Plan,
        violation: &Violation,
    ) -> Result<BaselineEvidence, GateError> {
        let files = self.known_failures.iter().map(|known| &known.failure);
        let files = files.filter(|known| has_same_symptom(&known.violation, violation));
        let mut plans = vec![plan, self.seed.plan, &self.failure.plan];
        plans.extend(files.map(|known| &known.plan));
        plans.dedup();
        let executor = &mut *self.executor;
        Ok(
            if !executor.has_baseline() || executor.find_message_on_baseline(violation, &plans)? {
                BaselineEvidence::Present
            } else if has_protocol_changed(executor, plan)? {
                BaselineEvidence::Undecided(UndecidedReason::OtherMessage)
            } else {
                BaselineEvidence::Absent
            },
        )
    }

    fn judge_message(&mut self, plan: &Plan, violation: &Violation) -> Result<(), Interruption> {
        let evidence = self.find_message_evidence(plan, violation)?;
        self.record_crash(evidence, plan, violation)
    }

    fn record_crash(
        &mut self,
        evidence: BaselineEvidence,
        plan: &Plan,
        violation: &Violation,
    ) -> Result<(), Interruption> {
        if evidence == BaselineEvidence::Present {
            return Ok(());
        }
        let known_messages = self.executor.list_baseline_messages();
        let failure = shrink_crash(self.executor, plan, violation, &known_messages)?;
        self.record_evidence(plan, failure, (evidence, None))
    }

    /// `failure` has been shrunk from `plan`.
    fn record_evidence(
        &mut self,
        plan: &Plan,
        failure: ShrunkFailure,
        (evidence, difference): (BaselineEvidence, Option<SampleKey>),
    ) -> Result<(), Interruption> {
        let masked = MaskedFailure {
            finding: self.convert_evidence(evidence, &failure.violation),
            failure,
            difference,
        };
        self.record_masked_failure(plan, masked)
    }

    /// Judges the `result` of a plan that the gate has derived from the seed.
    pub(super) fn judge_result(
        &mut self,
        plan: &Plan,
        result: &ExecutionResult,
    ) -> Result<(), Interruption> {
        match &result.outcome {
            Outcome::Pass => Ok(()),
            Outcome::Fail(violation) => self.judge_masked_failure(plan, result, violation),
            Outcome::HarnessError(error) => self.judge_harness_error(plan, error),
        }
    }

    /// `violation` is that of `result`.
    fn judge_masked_failure(
        &mut self,
        plan: &Plan,
        result: &ExecutionResult,
        violation: &Violation,
    ) -> Result<(), Interruption> {
        let is_covered = self.is_covered_or_listed(violation);
        let comparison = if self.executor.has_baseline() {
            let result = self.execute_counted(BuildRole::Baseline, plan)?;
            Some(compare_result(result.as_ref(), violation))
        } else {
            None
        };
        // `None` if the baseline does not fail alike.
        let evidence = match comparison {
            None => Some(self.find_evidence_in_files(plan, violation)),
            Some(Comparison::SameFailure) => Some(BaselineEvidence::Present),
            Some(Comparison::NoResult) => Some(CANNOT_RUN),
            Some(_) if is_covered && self.is_further_difference(plan)? => return Ok(()),
            Some(_) => None,
        };
        if evidence == Some(BaselineEvidence::Present) && is_covered {
            return self.judge_message(plan, violation);
        }
        let budget = if is_covered {
            self.get_shrink_budget(plan)
        } else {
            u64::MAX
        };
        let failure = shrink_failure(self.executor, BuildRole::Current, plan, result, budget)?;
        let is_passing = comparison == Some(Comparison::NoFailure);
        if is_passing && self.seed.is_thorough {
            return self.judge_difference(plan, violation, &failure);
        }
        let mut evidence = match evidence {
            Some(evidence) => (evidence, None),
            None => self.find_evidence(&failure)?,
        };
        if is_passing && evidence.0 == BaselineEvidence::Present {
            self.note_difference(&failure, DifferingPlan::OnlyWhole);
            evidence.0 = NOT_SAMPLED;
        }
        let is_present = evidence.0 == BaselineEvidence::Present;
        self.record_evidence(plan, failure, evidence)?;
        if is_present {
            self.judge_message(plan, violation)?;
        }
        Ok(())
    }

    /// Returns true if the difference of `plan` adds nothing to an earlier one. With a fixed build, that may have been explained.
    fn is_further_difference(&mut self, plan: &Plan) -> Result<bool, GateError> {
        Ok(self.has_difference
            && (!self.executor.has_build(BuildRole::Fixed) || self.is_fixed(plan, plan)?))
    }

    /// Runs the variants of `plan`, which fails with `violation` and which the baseline passes. `ordinary_failure` is what
    /// a shrink without the baseline has made of it, and may belong to a known bug.
    fn judge_difference(
        &mut self,
        plan: &Plan,
        violation: &Violation,
        ordinary_failure: &ShrunkFailure,
    ) -> Result<(), Interruption> {
        self.has_difference = true;
        let ordinary_result =
            self.executor
                .execute_plan(BuildRole::Baseline, &ordinary_failure.plan, None)?;
        let keeps_difference =
            compare_result(ordinary_result.as_ref(), violation) == Comparison::NoFailure;
        let is_covered = self.is_covered_or_listed(violation);
        let is_regression = is_covered
            && !is_long_plan(plan)
            && has_regressed_timings(self.executor, plan, violation)?;
        let mut failure = if keeps_difference {
            ordinary_failure.clone()
        } else {
            let budget = self.get_difference_budget(plan, is_covered);
            shrink_difference(self.executor, plan, violation, budget)?
        };
        let is_readable = failure.plan.steps.len() <= MAX_REVIEWED_STEP_COUNT;
        let evidence = if is_regression {
            confirm_absence(
                self.executor,
                &failure.plan,
                violation,
                BaselineEvidence::Absent,
            )?
        } else if is_long_plan(plan) && !is_readable {
            // The budget of a search would end after a few variants, which decide nothing.
            EXACT_TIMING
        } else {
            match self.search_variants(&failure)? {
                MOVED_TRIGGER if !is_long_plan(plan) && has_same_history(self.executor, plan)? => {
                    EXACT_TIMING
                }
                evidence => evidence,
            }
        };
        // A change of timing makes many plans differ, and a complete shrink of each would dominate the gate's cost.
        if evidence != BaselineEvidence::Absent && !is_readable {
            if ordinary_failure == self.failure {
                return self.record_own_finding(self.convert_evidence(evidence, violation));
            }
            return self.record_evidence(plan, ordinary_failure.clone(), (evidence, None));
        }
        if evidence == BaselineEvidence::Absent && failure.status == ShrinkStatus::Partial {
            failure = shrink_difference(self.executor, &failure.plan, violation, u64::MAX)?;
        }
        if is_covered {
            add_difference_note(&mut failure);
        }
        let key = create_difference_key(&failure, DifferingPlan::Shrunk);
        self.record_evidence(plan, failure, (evidence, Some(key)))
    }

    /// Returns the budget of an ordinary shrink of `plan`, whose failure has a known symptom.
    pub(super) fn get_shrink_budget(&self, plan: &Plan) -> u64 {
        if is_long_plan(plan) {
            BASE_SHRINK_BUDGET + SHRINK_BUDGET_FACTOR * self.max_execution_work
        } else {
            u64::MAX
        }
    }

    /// A symptom without a file is reported whatever the evidence, so a short plan with one is shrunk completely.
    fn get_difference_budget(&self, plan: &Plan, is_covered: bool) -> u64 {
        let factor = if is_long_plan(plan) {
            LONG_PLAN_BUDGET_FACTOR
        } else if is_covered {
            DIFFERENCE_BUDGET_FACTOR
        } else {
            return u64::MAX;
        };
        BASE_DIFFERENCE_BUDGET + factor * self.max_execution_work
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
            let passes = result.as_ref().map(|it| &it.outcome) == Some(&Outcome::Pass);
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
        self.conclusion.masked_failures.clear();
        self.conclusion.masked_error = Some((error.reason, Box::new(failure)));
        Err(Interruption::Rejection)
    }
}
