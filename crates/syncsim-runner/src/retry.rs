//! Repeats the failed attempts of one plan, so that what a search concludes from the plan does not
//! depend on the machine.

use syncsim_core::result::ExecutionResult;

use crate::protocol::RunnerError;
use crate::{Attempt, AttemptFailureCause, ExecutionLimits, FailedAttempt};

pub const MAX_ATTEMPT_COUNT: u32 = 10;
const MAX_CPU_TIMEOUT_COUNT: u32 = 3;
/// As on a farm, a plan hangs or exceeds its memory limit if this many attempts do.
const CONFIRMING_ATTEMPT_COUNT: u32 = 2;

/// How the attempts of one plan ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RetryOutcome {
    Completed(Box<ExecutionResult>),
    /// The plan hangs or exceeds its memory limit repeatedly.
    LimitExceeded,
    /// No attempt had a result, which says nothing about the plan.
    Exhausted {
        attempt_count: u32,
        last_attempt: FailedAttempt,
    },
}

/// Like [`repeat_attempts`], and an error of the host is a failed attempt too.
pub fn retry_failed_attempts(
    limits: ExecutionLimits,
    mut make_attempt: impl FnMut(ExecutionLimits) -> Result<Attempt, RunnerError>,
) -> Result<RetryOutcome, RunnerError> {
    let make_attempt = |limits| match make_attempt(limits) {
        Err(RunnerError::Host(message)) => Ok(Attempt::Failed(FailedAttempt {
            cause: AttemptFailureCause::Killed,
            message,
            cpu_micros: 0,
            hang: None,
        })),
        result => result,
    };
    let mut counts = AttemptCounts::default();
    Ok(match counts.repeat_attempts(limits, make_attempt)? {
        Attempt::Completed(report) => RetryOutcome::Completed(Box::new(report.result)),
        _ if counts.limit_count == CONFIRMING_ATTEMPT_COUNT => RetryOutcome::LimitExceeded,
        Attempt::Failed(last_attempt) => RetryOutcome::Exhausted {
            attempt_count: counts.attempt_count,
            last_attempt,
        },
    })
}

/// Calls `make_attempt` until it has a result or a campaign would give up, with doubled timeouts after each timeout.
/// Returns the last attempt.
pub fn repeat_attempts<E>(
    limits: ExecutionLimits,
    make_attempt: impl FnMut(ExecutionLimits) -> Result<Attempt, E>,
) -> Result<Attempt, E> {
    AttemptCounts::default().repeat_attempts(limits, make_attempt)
}

#[derive(Default)]
struct AttemptCounts {
    attempt_count: u32,
    cpu_timeout_count: u32,
    limit_count: u32,
}

impl AttemptCounts {
    fn repeat_attempts<E>(
        &mut self,
        mut limits: ExecutionLimits,
        mut make_attempt: impl FnMut(ExecutionLimits) -> Result<Attempt, E>,
    ) -> Result<Attempt, E> {
        loop {
            self.attempt_count += 1;
            let attempt = match make_attempt(limits)? {
                Attempt::Failed(attempt) => attempt,
                completed => return Ok(completed),
            };
            match attempt.cause {
                AttemptFailureCause::CpuTimeout => self.cpu_timeout_count += 1,
                AttemptFailureCause::HandlerTimeout | AttemptFailureCause::MemoryLimit => {
                    self.limit_count += 1;
                }
                AttemptFailureCause::Killed | AttemptFailureCause::WorkerLost => {}
            }
            if self.limit_count == CONFIRMING_ATTEMPT_COUNT
                || self.attempt_count == MAX_ATTEMPT_COUNT
                || self.cpu_timeout_count == MAX_CPU_TIMEOUT_COUNT
            {
                return Ok(Attempt::Failed(attempt));
            }
            if attempt.cause.is_timeout() {
                limits = limits.multiply_timeouts(2);
            }
        }
    }
}
