//! What the gate needs from a machine or a farm: results of plans on up to three builds.

use std::ops::ControlFlow;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, HarnessError, HarnessErrorReason, Outcome, Violation};
use syncsim_core::stage::Stage;
use syncsim_core::trace::TraceRecord;
use syncsim_runner::AttemptFailureCause;
use syncsim_runner::failure::{ShrunkFailure, Symptom, TRUNCATION_MARKER};
use syncsim_runner::protocol::RunnerError;
use syncsim_shrink::{EngineHost, Recording, Subsearch, SubsearchResult, SubsearchSeries};

use crate::conclusion::CheckedEdits;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BuildRole {
    /// The build of the campaign.
    Current,
    /// The last build that the team accepted.
    Baseline,
    /// The current build with the known bugs fixed.
    Fixed,
}

/// Why a seed has no conclusion. It says nothing about the seed's failure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GateError {
    #[error("a plan has no result after {attempt_count} attempts: {message}")]
    AttemptsExhausted {
        attempt_count: u32,
        cause: AttemptFailureCause,
        message: String,
    },
    #[error("the engine is not deterministic: {0}")]
    Nondeterministic(String),
    #[error(transparent)]
    Runner(#[from] RunnerError),
}

impl GateError {
    /// Returns true if another machine or a later attempt may have a result.
    pub fn is_host_fault(&self) -> bool {
        !matches!(
            self,
            Self::Nondeterministic(_) | Self::Runner(RunnerError::InvalidInput(_))
        )
    }
}

pub type RecordVisitor<'a> = &'a mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>;

/// Executes plans. A result is `None` only if the build's contract or release excludes the plan. A failed attempt
/// must be retried or become an error. The result of a plan that hangs or exceeds its memory limit
/// repeatedly has that harness error, and no events.
pub trait PlanExecutor {
    /// Returns the contract of the current build.
    fn get_contract(&self) -> Contract;

    /// Returns the host of the current build.
    fn get_host(&self) -> EngineHost {
        EngineHost::Linked
    }

    /// Returns false if the release of the current build has no bulk steps.
    fn has_bulk_steps(&self) -> bool {
        true
    }

    fn has_build(&self, build: BuildRole) -> bool;

    fn has_baseline(&self) -> bool {
        self.has_build(BuildRole::Baseline)
    }

    /// Returns true if an oracle of the current build would have noticed the loss of one of `edits`.
    fn has_checked_edits(&self, edits: CheckedEdits) -> bool {
        edits.checked_edit_count > 0
    }

    /// Returns the cost of an execution in events, with its fixed cost. It is the unit of the budgets.
    fn compute_work(&self, plan: &Plan, result: Option<&ExecutionResult>) -> u64 {
        let event_count = result.map_or(0, |result| result.event_count);
        self.get_host().compute_work(plan, event_count)
    }

    /// Later executions on the current build end after `stage`, or have all stages if it is `None`.
    fn set_last_stage(&mut self, stage: Option<Stage>);

    /// The later plans of this judgement search for masked failures. It changes no result.
    fn start_masked_search(&mut self) {}

    /// Only the attempt that has the result may add to `recording`.
    fn execute_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError>;

    /// Passes the records of `plan` to `visit_record` until it breaks. `plan` must have a result with events on `build`.
    fn trace_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        visit_record: RecordVisitor<'_>,
    ) -> Result<(), GateError>;

    /// The calls up to [`Self::end_shrink`] belong to one shrink. Only a prediction returns a failure, which replaces them.
    fn start_shrink(&mut self) -> Option<ShrunkFailure> {
        None
    }

    fn end_shrink(&mut self, _failure: &ShrunkFailure) {}

    /// Starts `plans`, for which `execute_plan` may be called later. It changes no result.
    fn prefetch_plans(&mut self, _build: BuildRole, _plans: &[Plan]) {}

    fn cancel_prefetched_plans(&mut self, _build: BuildRole) {}

    /// Returns how many candidates a shrink on the current build should predict while it waits for `next_plan`.
    fn count_predictions(&mut self, _next_plan: &Plan) -> usize {
        0
    }

    /// Prefetches that plan and `predictions`, in place of all other plans.
    fn replace_predictions(&mut self, _predictions: &[Plan]) {}

    /// Executes `plan` on the current build, and keeps nothing of its result.
    fn execute_sample(&mut self, plan: &Plan) -> Result<Option<ExecutionResult>, GateError> {
        self.execute_plan(BuildRole::Current, plan, None)
    }

    /// See [`syncsim_shrink::CandidateExecutor::poll_subsearch`]. The samples are those of [`Self::execute_sample`].
    fn poll_subsearch(
        &mut self,
        _plan: &Plan,
        _subsearch: &Subsearch,
        _successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        None
    }

    fn cancel_subsearches(&mut self) {}
}

/// Returns true if `result` is a pass, or if it is vacuous because `plan` has no edit.
pub(crate) fn is_pass(plan: &Plan, result: Option<&ExecutionResult>) -> bool {
    match result.map(|result| &result.outcome) {
        Some(Outcome::Pass) => true,
        Some(Outcome::HarnessError(error)) => {
            error.reason == HarnessErrorReason::VacuousExecution
                && plan.steps.iter().all(|it| it.action.get_edit().is_none())
        }
        _ => false,
    }
}

/// How the result of a plan compares with a failure that it had on another build.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    /// It has the same symptom. The message of a crash needs its own evidence.
    SameFailure,
    OtherFailure,
    /// It passes, or is vacuous.
    NoFailure,
    /// The build cannot execute it.
    NoResult,
}

pub(crate) fn has_same_symptom(first: &Violation, second: &Violation) -> bool {
    Symptom::from(first).matches_other_build(&second.into())
}

/// Returns `violation`, which `plan` has on the current build, with the whole of each text that a worker has truncated.
pub(crate) fn restore_texts(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
    violation: &Violation,
) -> Result<Violation, GateError> {
    let mut texts = (violation.details.iter()).chain([&violation.kind, &violation.message]);
    let result = match texts.any(|text| text.ends_with(TRUNCATION_MARKER)) {
        true => executor.execute_plan(BuildRole::Current, plan, None)?,
        false => None,
    };
    Ok(find_violation(result.as_ref()).unwrap_or(violation).clone())
}

pub(crate) fn find_violation(result: Option<&ExecutionResult>) -> Option<&Violation> {
    match &result?.outcome {
        Outcome::Fail(violation) => Some(violation),
        _ => None,
    }
}

pub(crate) fn compare_result(result: Option<&ExecutionResult>, expected: &Violation) -> Comparison {
    match result.map(|result| &result.outcome) {
        Some(Outcome::Fail(violation)) if has_same_symptom(violation, expected) => {
            Comparison::SameFailure
        }
        Some(Outcome::Fail(_)) => Comparison::OtherFailure,
        Some(Outcome::HarnessError(error))
            if error.reason != HarnessErrorReason::VacuousExecution =>
        {
            Comparison::NoResult
        }
        Some(_) => Comparison::NoFailure,
        None => Comparison::NoResult,
    }
}

pub(crate) fn find_harness_error(result: Option<&ExecutionResult>) -> Option<&HarnessError> {
    match &result?.outcome {
        Outcome::HarnessError(error) => Some(error),
        _ => None,
    }
}
