//! Runs the shrinker's candidates on an executor.

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_runner::protocol::{TaskMessage, TaskSettings};
use syncsim_runner::session::Session;
use syncsim_runner::{Attempt, ExecutionLimits, FailedAttempt};
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, shrink_plan};

use crate::executor::create_settings;
use crate::{Executor, ExecutorError, PlanSource};

/// A candidate may use this multiple of the original plan's CPU time, plus the margin.
const CANDIDATE_TIMEOUT_FACTOR: u64 = 20;
const CANDIDATE_TIMEOUT_MARGIN_MILLIS: u64 = 5_000;

/// The inner error means that the original or the shrunk plan gave no result, or that a candidate
/// was killed.
pub(crate) type ShrinkResult = Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError>;
pub(crate) type Interruption = Result<FailedAttempt, ExecutorError>;

impl Executor {
    /// The inner error is a failed attempt, which says nothing about the failure.
    pub fn shrink(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        options: ShrinkOptions,
    ) -> ShrinkResult {
        let plan = self.resolve_plan(source)?;
        let mut candidates = Candidates::new(&mut self.session, create_settings(limits));
        convert_interruption(shrink_plan(&mut candidates, &plan, options))
    }

    /// Returns false if `plan` has a step that the build's version of syncsim does not know.
    pub fn is_plan_supported(&self, plan: &Plan) -> bool {
        self.session.is_plan_supported(plan)
    }

    /// Executes `plan` without output. It empties `recording` first, which a failed attempt may have filled.
    pub fn execute_candidate(
        &mut self,
        plan: &Plan,
        limits: ExecutionLimits,
        mut recording: Option<&mut Recording>,
    ) -> Result<Attempt, ExecutorError> {
        match &mut recording {
            Some(Recording::FiredFaults(faults)) => faults.clear(),
            Some(Recording::Edits(edits)) => edits.clear(),
            None => {}
        }
        execute_plan(&mut self.session, plan, create_settings(limits), recording)
    }

    pub(crate) fn resolve_plan(&mut self, source: PlanSource<'_>) -> Result<Plan, ExecutorError> {
        match source {
            PlanSource::Seed(scenario, seed) => self.generate_plan(scenario, seed),
            PlanSource::Plan(plan) => Ok(plan.clone()),
        }
    }
}

pub(crate) fn convert_interruption(result: Result<ShrinkOutcome, Interruption>) -> ShrinkResult {
    result.map(Ok).or_else(|interruption| interruption.map(Err))
}

pub(crate) fn execute_plan(
    session: &mut Session,
    plan: &Plan,
    mut settings: TaskSettings,
    mut recording: Option<&mut Recording>,
) -> Result<Attempt, ExecutorError> {
    settings.streams_fired_faults = matches!(recording, Some(Recording::FiredFaults(_)));
    settings.streams_trace = matches!(recording, Some(Recording::Edits(_)));
    session.execute_to_end(PlanSource::Plan(plan), settings, |message| {
        match (message, &mut recording) {
            (TaskMessage::FiredFault(fault), Some(recording)) => recording.add_fired_fault(fault),
            (TaskMessage::Trace(record), Some(recording)) => recording.add_trace_record(&record),
            _ => {}
        }
    })
}

struct Candidates<'a> {
    session: &'a mut Session,
    settings: TaskSettings,
    /// Derived from the CPU time of the original plan.
    candidate_timeout_millis: Option<u64>,
}

impl<'a> Candidates<'a> {
    fn new(session: &'a mut Session, settings: TaskSettings) -> Self {
        Self {
            session,
            settings,
            candidate_timeout_millis: None,
        }
    }
}

impl CandidateExecutor for Candidates<'_> {
    type Error = Interruption;

    fn get_contract(&self) -> Contract {
        self.session.get_description().contract.clone()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Interruption> {
        if !self.session.is_plan_supported(plan) {
            return Ok(None);
        }
        let mut settings = self.settings;
        let limit_millis = &mut settings.limits.cpu_timeout_millis;
        *limit_millis = (*limit_millis).min(self.candidate_timeout_millis.unwrap_or(u64::MAX));
        let attempt = execute_plan(self.session, plan, settings, recording);
        match attempt.map_err(Err)? {
            Attempt::Completed(report) => Ok(Some(report.result)),
            // A candidate that hangs does not fail in the same way. But a kill says nothing about
            // the candidate, and rejecting it would make the shrunk plan depend on the host.
            Attempt::Failed(attempt) if attempt.cause.is_timeout() => Ok(None),
            Attempt::Failed(attempt) => Err(Ok(attempt)),
        }
    }

    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, Interruption> {
        let attempt = (self.session).execute_to_end(PlanSource::Plan(plan), self.settings, |_| {});
        match attempt.map_err(Err)? {
            Attempt::Completed(report) => {
                self.candidate_timeout_millis.get_or_insert(
                    report.cpu_micros / 1_000 * CANDIDATE_TIMEOUT_FACTOR
                        + CANDIDATE_TIMEOUT_MARGIN_MILLIS,
                );
                Ok(Some(report.result))
            }
            Attempt::Failed(attempt) => Err(Ok(attempt)),
        }
    }
}
