//! The one loop that repeats failed attempts, so that what follows from a plan does not depend on
//! the machine. Nothing that calls it, and nothing that it calls, may repeat an attempt again.

use crate::{Attempt, AttemptFailureCause, ExecutionLimits};

pub const MAX_ATTEMPT_COUNT: u32 = 10;
const MAX_CPU_TIMEOUT_COUNT: u32 = 3;
/// As on a farm, a plan hangs or exceeds its memory limit if this many attempts do.
const CONFIRMING_ATTEMPT_COUNT: u32 = 2;

/// Which failed attempts are repeated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RetryScope {
    /// Only those that a host has ended. An exceeded limit is the result.
    #[default]
    HostFaults,
    /// Also those that have exceeded a limit, with doubled timeouts after each timeout.
    HostFaultsAndLimits,
}

/// What one call of a retried function has spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundSummary {
    /// A farm's leader makes several attempts before it answers.
    pub attempt_count: u32,
    /// `None` if another attempt would have the same result.
    pub failure_cause: Option<AttemptFailureCause>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttemptCounts {
    pub attempt_count: u32,
    cpu_timeout_count: u32,
    limit_count: u32,
}

impl AttemptCounts {
    /// Returns true if the plan has hung or exceeded its memory limit repeatedly.
    pub fn is_limit_confirmed(&self) -> bool {
        self.limit_count >= CONFIRMING_ATTEMPT_COUNT
    }
}

/// Calls `run_round` until it has a result or a campaign would give up, and returns its last value.
pub fn repeat_rounds<T>(
    mut limits: ExecutionLimits,
    scope: RetryScope,
    mut run_round: impl FnMut(ExecutionLimits) -> (T, RoundSummary),
) -> (T, AttemptCounts) {
    let mut counts = AttemptCounts::default();
    loop {
        let (value, summary) = run_round(limits);
        debug_assert!(summary.attempt_count > 0, "the loop must end");
        counts.attempt_count += summary.attempt_count;
        let Some(cause) = summary.failure_cause else {
            return (value, counts);
        };
        match cause {
            AttemptFailureCause::Killed | AttemptFailureCause::WorkerLost => {}
            _ if scope == RetryScope::HostFaults => return (value, counts),
            AttemptFailureCause::CpuTimeout => counts.cpu_timeout_count += 1,
            AttemptFailureCause::HandlerTimeout | AttemptFailureCause::MemoryLimit => {
                counts.limit_count += 1;
            }
        }
        // The next round would probably make as many attempts as this one.
        if counts.attempt_count + summary.attempt_count > MAX_ATTEMPT_COUNT
            || counts.is_limit_confirmed()
            || counts.cpu_timeout_count == MAX_CPU_TIMEOUT_COUNT
        {
            return (value, counts);
        }
        if cause.is_timeout() {
            limits = limits.multiply_timeouts(2);
        }
    }
}

/// Like [`repeat_rounds`], for single attempts on a runner. An error is not repeated.
pub fn repeat_attempts<E>(
    limits: ExecutionLimits,
    mut make_attempt: impl FnMut(ExecutionLimits) -> Result<Attempt, E>,
) -> Result<Attempt, E> {
    let run_round = |limits| {
        let result = make_attempt(limits);
        let failure_cause = match &result {
            Ok(Attempt::Failed(attempt)) => Some(attempt.cause),
            _ => None,
        };
        let summary = RoundSummary {
            attempt_count: 1,
            failure_cause,
        };
        (result, summary)
    };
    repeat_rounds(limits, RetryScope::HostFaultsAndLimits, run_round).0
}
