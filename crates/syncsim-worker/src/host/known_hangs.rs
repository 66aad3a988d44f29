//! Ends first attempts early at hangs that this worker has already waited for in full.
//!
//! That saves a third of the time of a hanging seed. The second attempt decides the verdict, so it
//! always gets its whole timeout, whatever else the worker has run.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use syncsim_executor::{Executor, ExecutorError, PlanSource, gains_from_shared_code};
use syncsim_farm::id::Digest;
use syncsim_farm::message::CodeSharing;
use syncsim_runner::hang::Hang;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::backend::{Job, TaskOutcome};

/// A location is known once second attempts have spent this long there. By default, one does.
const CONFIRMATION_MILLIS: u64 = 20_000;
/// The short timeout of a first attempt, which decides nothing.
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
}

impl Observations {
    fn is_known(&self, hang: &Hang) -> bool {
        let key = (hang.get_location(), hang.limit.is_wall_time());
        self.hang_millis.get(&key) >= Some(&CONFIRMATION_MILLIS)
    }

    /// Returns `None` while no hang is known.
    fn get_short_timeout(&self) -> Option<u64> {
        (self.hang_millis.values())
            .any(|&millis| millis >= CONFIRMATION_MILLIS)
            .then_some(SHORT_TIMEOUT_MILLIS)
    }

    fn add_second_attempt(&mut self, attempt: &Attempt) {
        if let Some(hang) = attempt.get_hang() {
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
    ) -> Result<TaskOutcome, ExecutorError> {
        let is_retry = job.limits.handler_timeout_millis > job.spec.limits.handler_timeout_millis;
        let mut shares_code = should_share_code(executor, job, source)?;
        let attempt = self.run_attempt(job.limits, is_retry, |limits| {
            // The location of a first attempt with the whole timeout is not used.
            executor.locate_hangs(limits != job.spec.limits);
            if !shares_code {
                return executor.execute(source, limits);
            }
            let output = executor.execute_with_shared_code(source, limits)?;
            shares_code = output.has_shared_code;
            Ok(output.attempt)
        })?;
        Ok(match attempt {
            Attempt::Completed(report) if shares_code => TaskOutcome::SharedExecution(report),
            attempt => TaskOutcome::Attempt(attempt),
        })
    }

    /// Calls `execute` with growing timeouts, until it has a result or stops at a known hang.
    fn run_attempt<E>(
        &self,
        limits: ExecutionLimits,
        is_retry: bool,
        mut execute: impl FnMut(ExecutionLimits) -> Result<Attempt, E>,
    ) -> Result<Attempt, E> {
        if is_retry {
            let attempt = execute(limits)?;
            self.lock_observations().add_second_attempt(&attempt);
            return Ok(attempt);
        }
        let full_millis = limits.handler_timeout_millis;
        let mut short_millis = self.lock_observations().get_short_timeout();
        loop {
            short_millis.take_if(|millis| *millis > full_millis / TIMEOUT_GROWTH_FACTOR);
            let mut attempt = execute(ExecutionLimits {
                handler_timeout_millis: short_millis.unwrap_or(full_millis),
                ..limits
            })?;
            let (Some(millis), Some(hang)) = (&mut short_millis, attempt.get_hang()) else {
                return Ok(attempt);
            };
            if !self.lock_observations().is_known(hang) {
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

fn should_share_code(
    executor: &mut Executor,
    job: &Job,
    source: PlanSource<'_>,
) -> Result<bool, ExecutorError> {
    let PlanSource::Seed(scenario, seed) = source else {
        return Ok(false);
    };
    Ok(match job.get_code_sharing(seed) {
        CodeSharing::Never => false,
        CodeSharing::ByPlan => gains_from_shared_code(&executor.generate_plan(scenario, seed)?),
        CodeSharing::Always => true,
    })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use syncsim_core::result::{ExecutionResult, Outcome};
    use syncsim_runner::source_path::SourceFrame;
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
    fn finite_handler_at_a_known_hang_returns_in_its_second_attempt() {
        let hangs = KnownHangs::default();
        assert_eq!(run_handler(&hangs, "merge", FOREVER, true), Some(20_000));
        assert_eq!(run_handler(&hangs, "merge", 19_000, false), Some(50));
        assert_eq!(run_handler(&hangs, "merge", 19_000, true), None);
        assert_eq!(run_handler(&hangs, "merge", FOREVER, true), Some(20_000));
    }
}
