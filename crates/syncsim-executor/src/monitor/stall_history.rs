//! Tells a handler that the machine did not run from one that waits or loops forever.

use syncsim_runner::ExecutionLimits;
use syncsim_runner::termination::TerminationCause;
use syncsim_runner::watchdog::WALL_TIME_FACTOR;

use super::SAMPLE_INTERVAL;

/// Fewer samples may all have met a thread that was briefly runnable.
const MIN_STALLED_SAMPLE_COUNT: usize = 3;

/// For each sample of one task, whether its processes were stalled: they used little CPU time,
/// although a thread was stopped, in uninterruptible sleep or waiting for a core.
///
/// It counts samples and reads no clock, so a pause of the whole machine adds nothing to it.
#[derive(Debug, Default)]
pub(crate) struct StallHistory(Vec<bool>);

impl StallHistory {
    #[cfg(any(target_os = "linux", test))]
    pub(super) fn add_sample(&mut self, is_stalled: bool) {
        self.0.push(is_stalled);
    }

    /// Replaces a timeout that a stall explains by a kill, which is not evidence of a hang.
    pub fn attribute_timeout(&self, cause: &mut TerminationCause, limits: ExecutionLimits) {
        let wall_timeout_millis = match &*cause {
            TerminationCause::HandlerTimeout(hang) if hang.limit.is_wall_time() => {
                hang.limit.get_millis()
            }
            // These do not say which limit was exceeded.
            TerminationCause::Hang | TerminationCause::UnsupportedCall(_)
                if !cause.has_result() =>
            {
                (limits.handler_timeout_millis).saturating_mul(WALL_TIME_FACTOR)
            }
            _ => return,
        };
        let interval_millis = SAMPLE_INTERVAL.as_millis() as u64;
        let sample_count = (wall_timeout_millis / interval_millis) as usize;
        // The runner may wait for the stack of a stalled process after the timeout, which only adds stalled samples.
        let recent_samples = self.0.iter().rev().take(sample_count);
        let stalled_count = recent_samples.filter(|&&is_stalled| is_stalled).count();
        if stalled_count >= (sample_count / 2).max(MIN_STALLED_SAMPLE_COUNT) {
            *cause = TerminationCause::Killed(format!(
                "the machine stalled the engine's processes for {} of {wall_timeout_millis} ms",
                stalled_count as u64 * interval_millis
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use syncsim_runner::hang::Hang;
    use syncsim_runner::watchdog::HandlerLimit;

    use super::*;

    /// `periods` lists whether the task was stalled, and for how many seconds.
    fn is_attributed_to_stall(limit: HandlerLimit, periods: &[(bool, u32)]) -> bool {
        let mut history = StallHistory::default();
        for &(is_stalled, seconds) in periods {
            let sample_count = seconds * 1_000 / SAMPLE_INTERVAL.as_millis() as u32;
            (0..sample_count).for_each(|_| history.add_sample(is_stalled));
        }
        let mut cause = TerminationCause::HandlerTimeout(Box::new(Hang {
            limit,
            frame: None,
            is_in_model: false,
            stack: Vec::new(),
        }));
        history.attribute_timeout(&mut cause, ExecutionLimits::default());
        matches!(cause, TerminationCause::Killed(_))
    }

    #[test]
    fn only_a_stall_during_the_exceeded_wall_time_explains_a_timeout() {
        let wall_time = HandlerLimit::WallTime(60_000);
        assert!(is_attributed_to_stall(
            wall_time,
            &[(false, 99), (true, 51)]
        ));
        assert!(!is_attributed_to_stall(
            wall_time,
            &[(true, 50), (false, 60)]
        ));
        assert!(!is_attributed_to_stall(
            wall_time,
            &[(false, 55), (true, 5)]
        ));
        let cpu_time = HandlerLimit::CpuTime(10_000);
        assert!(!is_attributed_to_stall(
            cpu_time,
            &[(true, 45), (false, 10)]
        ));
    }
}
