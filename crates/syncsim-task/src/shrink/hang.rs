//! Shrinks a plan in which a handler does not return.
//!
//! The search uses the shortest timeout that stops the plan at the hang, and its result must then
//! exceed the whole timeout too. All of that depends on real time, so it never changes a verdict.

use std::time::{Duration, Instant};

use syncsim_core::contract::Contract;
use syncsim_core::id::NodeId;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation};
use syncsim_executor::{CandidateSettings, Executor, PlanSource};
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};
use syncsim_runner::hang::{HANG_KIND, Hang};
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits, FailedAttempt};
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, shrink_plan};

use super::result::{ShrinkError, ShrinkResult, convert_result};

const MIN_TIMEOUT_MILLIS: u64 = 25;
const TIMEOUT_GROWTH_FACTOR: u64 = 4;
/// Searches end after this long, or after twice the exceeded limit if that is longer.
const MIN_SEARCH_TIMEOUT: Duration = Duration::from_secs(25);
/// How often a plan that has hung before is executed until it is stopped at that hang again. A
/// short timeout may stop it earlier on a busy machine.
const MAX_REPETITION_COUNT: u32 = 3;

/// Shrinks a plan that exceeds the handler timeout. The saved violation has the kind `hang`.
pub fn shrink_hang(
    executor: &mut Executor,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
) -> ShrinkResult {
    let plan = executor.resolve_plan(source)?;
    let shrunk = shrink_with_growing_timeout(executor, &plan, limits);
    convert_result(shrunk.map(|shrunk| ShrinkOutcome::Shrunk(Box::new(shrunk))))
}

fn create_hang_settings(limits: ExecutionLimits, handler_timeout_millis: u64) -> CandidateSettings {
    CandidateSettings {
        limits: ExecutionLimits {
            handler_timeout_millis,
            ..limits
        },
        last_stage: None,
        locates_hang: true,
    }
}

fn shrink_with_growing_timeout(
    executor: &mut Executor,
    plan: &Plan,
    limits: ExecutionLimits,
) -> Result<ShrunkFailure, ShrinkError> {
    // The handler timeout must expire before that of the whole execution.
    let full_millis = (limits.handler_timeout_millis).min(limits.cpu_timeout_millis / 2);
    let execute = |executor: &mut Executor, plan: &Plan, millis| {
        executor.execute_candidate(plan, create_hang_settings(limits, millis), None)
    };
    let mut millis = MIN_TIMEOUT_MILLIS.min(full_millis);
    let mut stopped = require_hang(execute(executor, plan, millis)?)?;
    let mut deadline = None;
    loop {
        let longer_millis = full_millis.min(millis * TIMEOUT_GROWTH_FACTOR);
        let confirmed = require_hang(execute(executor, plan, longer_millis)?)?;
        let hang = &confirmed.hang;
        let full_limit_millis = hang.limit.get_millis() / longer_millis.max(1) * full_millis;
        let search_timeout = MIN_SEARCH_TIMEOUT.max(2 * Duration::from_millis(full_limit_millis));
        if hang.is_at_same_event(&stopped.hang)
            && let deadline = *deadline.get_or_insert_with(|| Instant::now() + search_timeout)
            && Instant::now() < deadline
        {
            let options = ShrinkOptions {
                lacks_bulk_steps: !executor.get_description().has_bulk_steps(),
                ..ShrinkOptions::default()
            };
            let mut candidates = HangCandidates {
                executor,
                settings: create_hang_settings(limits, millis),
                hang,
                deadline,
            };
            // The costly passes try thousands of plans, too many of which would hang.
            if let ShrinkOutcome::Shrunk(shrunk) = shrink_plan(&mut candidates, plan, options)?
                && let Ok(verified) = require_hang(execute(executor, &shrunk.plan, full_millis)?)
                && verified.hang.is_same_loop(hang)
            {
                let violation = verified.create_violation();
                return Ok(ShrunkFailure {
                    violation,
                    ..*shrunk
                });
            }
        }
        if longer_millis == full_millis {
            return Ok(confirmed.save_whole_plan(plan));
        }
        millis = longer_millis;
        stopped = confirmed;
    }
}

/// An execution that a handler timeout ended.
struct StoppedExecution {
    hang: Hang,
    message: String,
}

fn require_hang(attempt: Attempt) -> Result<StoppedExecution, ShrinkError> {
    match attempt {
        Attempt::Failed(FailedAttempt {
            hang: Some(hang),
            message,
            ..
        }) => Ok(StoppedExecution {
            hang: *hang,
            message,
        }),
        Attempt::Failed(attempt) => Err(ShrinkError::FailedAttempt(attempt)),
        Attempt::Completed(report) => Err(ShrinkError::FailedAttempt(FailedAttempt {
            cause: AttemptFailureCause::Killed,
            message: "no handler of the plan exceeds the handler timeout on this host".into(),
            cpu_micros: report.cpu_micros,
            hang: None,
        })),
    }
}

impl StoppedExecution {
    fn create_violation(&self) -> Violation {
        let mut lines = self.message.lines();
        let summary = lines.next().unwrap_or_default();
        let mut violation = *Violation::new(Oracle::EngineError, HANG_KIND, summary);
        violation.details = lines.map(|line| line.trim().to_owned()).collect();
        if let Some(NodeId::Client(client)) = self.hang.frame.map(|frame| frame.node) {
            violation.witness.clients.push(client);
        }
        violation
    }

    /// The shrinker accepts only failures, so a hang at the right location is presented as one.
    fn create_result(&self, outcome: Outcome) -> ExecutionResult {
        let frame = self.hang.frame;
        ExecutionResult {
            outcome,
            trace_hash: frame.map(|frame| frame.trace_hash).unwrap_or_default(),
            client_count: 0,
            edit_count: frame.map_or(0, |frame| frame.edit_count),
            event_count: frame.map_or(0, |frame| frame.event_index.saturating_add(1)),
            coverage: Default::default(),
        }
    }

    fn save_whole_plan(&self, plan: &Plan) -> ShrunkFailure {
        let result = self.create_result(Outcome::Pass);
        ShrunkFailure {
            status: ShrinkStatus::Partial,
            plan: plan.clone(),
            violation: self.create_violation(),
            trace_hash: result.trace_hash,
            execution_count: 1,
            event_count: result.event_count,
        }
    }
}

struct HangCandidates<'a> {
    executor: &'a mut Executor,
    settings: CandidateSettings,
    hang: &'a Hang,
    deadline: Instant,
}

impl HangCandidates<'_> {
    /// Returns a failure only for the same hang, and a pass for any other result or hang.
    fn execute_and_compare(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, ShrinkError> {
        match self
            .executor
            .execute_candidate(plan, self.settings, recording)?
        {
            Attempt::Completed(report) => Ok(Some(ExecutionResult {
                outcome: Outcome::Pass,
                ..report.result
            })),
            Attempt::Failed(attempt) if attempt.cause == AttemptFailureCause::CpuTimeout => {
                Ok(None)
            }
            attempt => {
                let stopped = require_hang(attempt)?;
                let outcome = if stopped.hang.is_same_loop(self.hang) {
                    Outcome::Fail(Box::new(stopped.create_violation()))
                } else {
                    Outcome::Pass
                };
                Ok(Some(stopped.create_result(outcome)))
            }
        }
    }
}

impl CandidateExecutor for HangCandidates<'_> {
    type Error = ShrinkError;

    fn get_contract(&self) -> Contract {
        self.executor.get_description().contract.clone()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, ShrinkError> {
        // A few candidates without a result use up the budget of the search.
        if Instant::now() >= self.deadline || !self.executor.is_plan_supported(plan) {
            return Ok(None);
        }
        self.execute_and_compare(plan, recording)
    }

    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, ShrinkError> {
        for _ in 0..MAX_REPETITION_COUNT {
            let result = self.execute_and_compare(plan, None)?;
            if result
                .as_ref()
                .is_some_and(|result| result.outcome != Outcome::Pass)
            {
                return Ok(result);
            }
        }
        Ok(None)
    }
}
