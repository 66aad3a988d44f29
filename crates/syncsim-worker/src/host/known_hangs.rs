//! Ends executions early at hangs that this worker has already waited for in full.
//!
//! Otherwise a campaign in which most seeds hang would spend a minute on each of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use syncsim_executor::{Executor, ExecutorError, PlanSource};
use syncsim_farm::id::Digest;
use syncsim_runner::hang::Hang;
use syncsim_runner::watchdog::WALL_TIME_FACTOR;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::backend::Job;

/// A location is known once second attempts have spent this long there. By default, one does.
const CONFIRMATION_MILLIS: u64 = 20_000;
/// The short timeout of a first attempt, which decides nothing. That of a second attempt is twice
/// this, or the time of the longest whole execution that had a result if that is more.
const SHORT_TIMEOUT_MILLIS: u64 = 50;
const TIMEOUT_GROWTH_FACTOR: u64 = 4;

/// What the job slots have seen of one build, by each campaign's input digest and handler timeout.
#[derive(Clone, Default)]
pub(super) struct BuildHangs(Arc<Mutex<BTreeMap<(Digest, u64), KnownHangs>>>);

impl BuildHangs {
    pub fn get_campaign_hangs(&self, job: &Job) -> KnownHangs {
        let timeout_millis = job.spec.limits.handler_timeout_millis;
        let key = (job.spec.compute_input_digest(), timeout_millis);
        let mut campaigns = self.0.lock().expect("no holder of the lock panics");
        campaigns.entry(key).or_default().clone()
    }
}

#[derive(Clone, Default)]
pub(super) struct KnownHangs(Arc<Mutex<Observations>>);

#[derive(Default)]
struct Observations {
    /// The time of second attempts, by location and by whether the limit was on wall time.
    hang_millis: BTreeMap<(String, bool), u64>,
    max_cpu_millis: u64,
    max_wall_millis: u64,
}

impl Observations {
    fn is_known(&self, hang: &Hang) -> bool {
        let key = (hang.get_location(), hang.limit.is_wall_time());
        self.hang_millis.get(&key) >= Some(&CONFIRMATION_MILLIS)
    }

    /// Returns `None` while no hang is known.
    fn get_short_timeout(&self, is_retry: bool) -> Option<u64> {
        let known = (self.hang_millis.iter()).filter(|&(_, &it)| it >= CONFIRMATION_MILLIS);
        let longest_millis = known.map(|(&(_, is_wall_time), _)| match is_wall_time {
            true => self.max_wall_millis / WALL_TIME_FACTOR,
            false => self.max_cpu_millis,
        });
        let longest_millis = longest_millis.max()?;
        Some(match is_retry {
            true => longest_millis.max(2 * SHORT_TIMEOUT_MILLIS),
            false => SHORT_TIMEOUT_MILLIS,
        })
    }

    fn add_attempt(&mut self, attempt: &Attempt, wall_time: Duration, is_confirmation: bool) {
        if let Attempt::Completed(report) = attempt {
            self.max_cpu_millis = self.max_cpu_millis.max(report.cpu_micros / 1_000);
            self.max_wall_millis = self.max_wall_millis.max(wall_time.as_millis() as u64);
        } else if let Some(hang) = attempt.get_hang().filter(|_| is_confirmation) {
            let key = (hang.get_location(), hang.limit.is_wall_time());
            let total_millis = self.hang_millis.entry(key).or_default();
            *total_millis = total_millis.saturating_add(hang.limit.get_millis());
        }
    }
}

impl KnownHangs {
    fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Makes one attempt of `job`.
    pub fn execute_seed(
        &self,
        executor: &mut Executor,
        job: &Job,
        source: PlanSource<'_>,
    ) -> Result<Attempt, ExecutorError> {
        let is_retry = job.limits.handler_timeout_millis > job.spec.limits.handler_timeout_millis;
        self.run_attempt(job.limits, is_retry, |limits| {
            // The location of a first attempt with the whole timeout is not used.
            executor.locate_hangs(limits != job.spec.limits);
            executor.execute(source, limits)
        })
    }

    /// Calls `execute` with growing timeouts, until it has a result or stops at a known hang.
    fn run_attempt<E>(
        &self,
        limits: ExecutionLimits,
        is_retry: bool,
        mut execute: impl FnMut(ExecutionLimits) -> Result<Attempt, E>,
    ) -> Result<Attempt, E> {
        let full_millis = limits.handler_timeout_millis;
        let mut short_millis = self.lock_observations().get_short_timeout(is_retry);
        loop {
            short_millis.take_if(|millis| *millis > full_millis / TIMEOUT_GROWTH_FACTOR);
            let started_at = Instant::now();
            let mut attempt = execute(ExecutionLimits {
                handler_timeout_millis: short_millis.unwrap_or(full_millis),
                ..limits
            })?;
            let mut observations = self.lock_observations();
            let is_confirmation = is_retry && short_millis.is_none();
            observations.add_attempt(&attempt, started_at.elapsed(), is_confirmation);
            let (Some(millis), Some(hang)) = (&mut short_millis, attempt.get_hang()) else {
                return Ok(attempt);
            };
            if !observations.is_known(hang) {
                *millis *= TIMEOUT_GROWTH_FACTOR;
                continue;
            }
            if let Attempt::Failed(failed) = &mut attempt {
                failed.message +=
                    "\nThe limit was short, because another seed had exceeded the whole one there.";
            }
            return Ok(attempt);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use syncsim_core::result::{ExecutionResult, Outcome};
    use syncsim_runner::termination::SourceFrame;
    use syncsim_runner::watchdog::HandlerLimit;
    use syncsim_runner::{AttemptFailureCause, ExecutionReport, FailedAttempt};

    use super::*;

    const FOREVER: u64 = u64::MAX;

    fn create_attempt(function: &str, handler_millis: u64, timeout_millis: u64) -> Attempt {
        if handler_millis < timeout_millis {
            return Attempt::Completed(Box::new(ExecutionReport {
                result: ExecutionResult {
                    outcome: Outcome::Pass,
                    trace_hash: Default::default(),
                    client_count: 0,
                    edit_count: 0,
                    event_count: 0,
                    coverage: Default::default(),
                },
                checkpoints: Default::default(),
                cpu_micros: handler_millis * 1_000,
                peak_memory_bytes: 0,
            }));
        }
        Attempt::Failed(FailedAttempt {
            cause: AttemptFailureCause::HandlerTimeout,
            message: String::new(),
            cpu_micros: 0,
            hang: Some(Box::new(Hang {
                limit: HandlerLimit::CpuTime(timeout_millis),
                frame: None,
                is_in_model: false,
                stack: vec![SourceFrame {
                    function: function.into(),
                    location: None,
                    is_engine_code: true,
                }],
            })),
        })
    }

    /// Returns the timeout that ended a handler of `function`, or `None` if there was a result.
    fn run_handler(hangs: &KnownHangs, function: &str, millis: u64, is_retry: bool) -> Option<u64> {
        let limits = ExecutionLimits::default().multiply_timeouts(1 + u64::from(is_retry));
        let Ok(attempt) = hangs.run_attempt(limits, is_retry, |limits| {
            Ok::<_, Infallible>(create_attempt(
                function,
                millis,
                limits.handler_timeout_millis,
            ))
        });
        attempt.get_hang().map(|hang| hang.limit.get_millis())
    }

    #[test]
    fn only_a_second_attempt_shortens_the_timeout_and_only_at_its_location() {
        let hangs = KnownHangs::default();
        for _ in 0..5 {
            assert_eq!(run_handler(&hangs, "merge", FOREVER, false), Some(10_000));
        }
        assert_eq!(run_handler(&hangs, "merge", FOREVER, true), Some(20_000));
        assert_eq!(run_handler(&hangs, "merge", FOREVER, false), Some(50));
        assert_eq!(run_handler(&hangs, "load", FOREVER, false), Some(10_000));
        assert_eq!(run_handler(&hangs, "load", 9_000, false), None);
    }

    #[test]
    fn second_attempt_admits_handlers_like_those_that_have_returned() {
        let hangs = KnownHangs::default();
        assert_eq!(run_handler(&hangs, "merge", 300, false), None);
        assert_eq!(run_handler(&hangs, "merge", FOREVER, true), Some(20_000));
        assert_eq!(run_handler(&hangs, "merge", 290, false), Some(50));
        assert_eq!(run_handler(&hangs, "merge", 290, true), None);
        assert_eq!(run_handler(&hangs, "merge", FOREVER, true), Some(300));
    }
}
