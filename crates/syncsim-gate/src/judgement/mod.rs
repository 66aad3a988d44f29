//! The judgement of one failing seed.
//!
//! An execution ends at its first violation, and shrinking can move from one bug to another. So a known seed's whole
//! plan is compared with the baseline too, and then runs without its trigger until it passes. It then gets
//! the removed steps back, as far as it keeps passing.
//!
//! The committed files do not affect which plans those are. So committing the failures of one judgement ends the next.

mod remainders;

use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{
    ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure, Symptom, is_same_failure};

use crate::classification::{
    BaselineEvidence, MOVED_TRIGGER, find_failing_prefix, has_protocol_changed,
    has_regressed_timings, has_same_history, is_plain_regression, search_baseline,
};
use crate::conclusion::{CheckedEdits, Conclusion, UndecidedReason};
use crate::crash_samples::CrashRecorder;
use crate::execution::{
    BuildRole, Comparison, GateError, PlanExecutor, compare_result, compute_work,
    find_harness_error, find_violation, has_same_symptom, restore_texts,
};
use crate::known::{KnownFailure, SeedKey, is_covered, is_same_call};
use crate::shrinking::{add_difference_note, shrink_crash, shrink_difference, shrink_failure};
use crate::variants::VariantSearch;

/// The executions of a seed's plan and its remainders may take this multiple of the longest one's events, plus
/// `BASE_BUDGET`. If a fifth of the seeds fail and each is executed twice, that is at most half of the verdicts' cost.
const BUDGET_FACTOR: u64 = 5;
const BASE_BUDGET: u64 = 100_000;
const THOROUGH_BUDGET_FACTOR: u64 = 4;
/// Like `BASE_BUDGET`, for shrinking among the plans that the baseline passes.
const DIFFERENCE_BUDGET: u64 = 300_000;
/// How many variants of its known shrunk plan a thorough seed tries.
const TRIGGER_VARIANT_COUNT: usize = 8;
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
    let failure = &ShrunkFailure {
        violation: restore_texts(executor, &failure.plan, &failure.violation)?,
        ..failure.clone()
    };
    let seed = &FailingSeed {
        key: seed.key.clone(),
        violation: &restore_texts(executor, seed.plan, seed.violation)?,
        shrunk_failure: Some(failure),
        ..*seed
    };
    let mut judgement = Judgement {
        executor: &mut CrashRecorder::new(executor),
        known_failures,
        seed,
        has_equal_traces: false,
        trigger: list_actions(failure),
        removed_edit_count: 0,
        uncovered_failures: Vec::new(),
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

struct Judgement<'a, 'b> {
    executor: &'a mut CrashRecorder<'b>,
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
    trigger_shrink_count: u32,
    used_work: u64,
    max_execution_work: u64,
    /// `None` until a remainder has a long gap, because it takes an execution of the seed's plan.
    remainder_event_limit: Option<u64>,
}

impl Judgement<'_, '_> {
    /// Returns what the seed checks without the triggers of its failures, or `None` if it does not pass without them.
    fn judge_failures(
        &mut self,
        failure: &ShrunkFailure,
    ) -> Result<Option<CheckedEdits>, Interruption> {
        require_evidence(self.find_evidence(failure)?, None)?;
        require_evidence(
            self.find_message_evidence(&failure.plan, &failure.violation)?,
            None,
        )?;
        if !is_covered(self.known_failures, &failure.violation) {
            return Err(Interruption::Rejection(Conclusion::New));
        }
        if self.executor.has_baseline() {
            self.judge_whole_plan()?;
            if self.seed.is_thorough {
                self.vary_trigger(failure)?;
            }
        } else if !is_same_call(&failure.violation, self.seed.violation) {
            let FailingSeed {
                plan, violation, ..
            } = *self.seed;
            let evidence = self.find_evidence_in_files(plan, violation);
            self.require_crash_evidence(evidence, plan, violation)?;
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
            Comparison::SameFailure | Comparison::OtherFailure => {
                if let Some(result) = &result
                    && self.may_fail_earlier(result)?
                    && let Some((prefix, violation)) =
                        find_failing_prefix(self.executor, plan, violation)?
                {
                    self.judge_difference(&prefix, &violation)?;
                }
            }
            Comparison::NoFailure => self.judge_difference(plan, violation)?,
            Comparison::NoResult => require_evidence(
                BaselineEvidence::Undecided(UndecidedReason::BaselineCannotRun),
                None,
            )?,
        }
        self.judge_message(plan, violation)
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
                let result = (self.executor).execute_plan(BuildRole::Current, plan, None)?;
                Ok(result.is_some_and(|it| it.event_count != baseline_result.event_count))
            }
            _ => Ok(true),
        }
    }

    /// The baseline has the symptom of `violation`. For a crash it must have the message too.
    fn find_message_evidence(
        &mut self,
        plan: &Plan,
        violation: &Violation,
    ) -> Result<BaselineEvidence, GateError> {
        let files = self.known_failures.iter().map(|known| &known.failure);
        let files = files.filter(|known| has_same_symptom(&known.violation, violation));
        let mut plans = vec![plan, self.seed.plan];
        plans.extend(
            self.seed
                .shrunk_failure
                .into_iter()
                .chain(files)
                .map(|it| &it.plan),
        );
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
        self.require_crash_evidence(evidence, plan, violation)
    }

    fn require_crash_evidence(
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
        require_evidence(evidence, Some(&failure))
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
                    Ok(match find_violation(result.as_ref()) {
                        Some(other) => !is_same_failure(other, violation),
                        None => compare_result(result.as_ref(), violation) == Comparison::NoFailure,
                    })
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

    /// Judges the `result` of a plan that the gate has derived from the seed's.
    fn judge_result(&mut self, plan: &Plan, result: &ExecutionResult) -> Result<(), Interruption> {
        match &result.outcome {
            Outcome::Pass => Ok(()),
            Outcome::Fail(violation) => {
                self.judge_masked_failure(plan, violation)?;
                self.judge_message(plan, violation)
            }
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

    /// Ends the judgement with `plan`, which fails with `violation` and which the baseline passes.
    fn judge_difference(&mut self, plan: &Plan, violation: &Violation) -> Result<(), Interruption> {
        // Without a file the failure is reported whatever the evidence, and a report needs a short plan.
        if !self.is_covered_or_listed(violation) {
            let failure = shrink_difference(self.executor, plan, violation, u64::MAX)?;
            return require_evidence(self.search_variants(&failure)?, Some(&failure));
        }
        let is_regression = has_regressed_timings(self.executor, plan, violation)?;
        let budget = DIFFERENCE_BUDGET + BUDGET_FACTOR * self.max_execution_work;
        let mut failure = shrink_difference(self.executor, plan, violation, budget)?;
        let evidence = match is_regression {
            true => BaselineEvidence::Absent,
            false => match self.search_variants(&failure)? {
                MOVED_TRIGGER if has_same_history(self.executor, plan)? => {
                    BaselineEvidence::Undecided(UndecidedReason::ExactTiming)
                }
                evidence => evidence,
            },
        };
        // A change of timing moves the trigger in many seeds, and a complete shrink of each would dominate the gate's cost.
        if evidence != MOVED_TRIGGER && failure.status == ShrinkStatus::Partial {
            failure = shrink_difference(self.executor, &failure.plan, violation, u64::MAX)?;
        }
        add_difference_note(&mut failure);
        require_evidence(evidence, Some(&failure))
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
