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

/// Calls `make_attempt` until it has a result, with doubled timeouts after each timeout.
pub fn retry_failed_attempts(
    mut limits: ExecutionLimits,
    mut make_attempt: impl FnMut(ExecutionLimits) -> Result<Attempt, RunnerError>,
) -> Result<RetryOutcome, RunnerError> {
    let mut attempt_count = 0;
    let mut cpu_timeout_count = 0;
    let mut limit_count = 0;
    loop {
        attempt_count += 1;
        let attempt = match make_attempt(limits) {
            Ok(Attempt::Completed(report)) => {
                return Ok(RetryOutcome::Completed(Box::new(report.result)));
            }
            Ok(Attempt::Failed(attempt)) => attempt,
            Err(RunnerError::Host(message)) => FailedAttempt {
                cause: AttemptFailureCause::Killed,
                message,
                cpu_micros: 0,
                hang: None,
            },
            Err(error) => return Err(error),
        };
        match attempt.cause {
            AttemptFailureCause::CpuTimeout => cpu_timeout_count += 1,
            AttemptFailureCause::HandlerTimeout | AttemptFailureCause::MemoryLimit => {
                limit_count += 1;
            }
            AttemptFailureCause::Killed | AttemptFailureCause::WorkerLost => {}
        }
        if limit_count == CONFIRMING_ATTEMPT_COUNT {
            return Ok(RetryOutcome::LimitExceeded);
        }
        if attempt_count == MAX_ATTEMPT_COUNT || cpu_timeout_count == MAX_CPU_TIMEOUT_COUNT {
            return Ok(RetryOutcome::Exhausted {
                attempt_count,
                last_attempt: attempt,
            });
        }
        if attempt.cause.is_timeout() {
            limits = limits.multiply_timeouts(2);
        }
    }
}
