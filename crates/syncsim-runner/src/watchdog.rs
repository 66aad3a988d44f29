//! Decides when one handler has run for too long.

use std::fmt;

use serde::{Deserialize, Serialize};
use syncsim_core::trace::progress::Progress;

/// The limit on a handler's wall time is this multiple of the limit on its CPU time.
pub const WALL_TIME_FACTOR: u64 = 6;
/// The simulator, the model and the oracles may use this multiple of a handler's CPU time at once.
const MODEL_TIME_FACTOR: u64 = 6;
/// Starting and configuring the engine may take this long, however short the handler timeout is.
const MIN_STARTUP_TIMEOUT_MILLIS: u64 = 60_000;
/// A paused virtual machine may charge the whole pause to the process that was running, so the CPU
/// time between two checks counts only up to this.
const MAX_CHECK_CPU_MICROS: u64 = 1_000_000;
/// An execution whose run queue time is unknown may have waited for a core for this multiple of its CPU time.
const ASSUMED_RUN_QUEUE_FACTOR: u64 = 32;

/// A limit on one handler, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandlerLimit {
    CpuTime(u64),
    WallTime(u64),
}

impl HandlerLimit {
    pub fn get_millis(self) -> u64 {
        let (Self::CpuTime(millis) | Self::WallTime(millis)) = self;
        millis
    }

    pub fn is_wall_time(self) -> bool {
        matches!(self, Self::WallTime(_))
    }
}

impl fmt::Display for HandlerLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let clock = if self.is_wall_time() { "wall" } else { "CPU" };
        match self.get_millis() {
            millis if millis % 1_000 == 0 => write!(formatter, "{} s", millis / 1_000)?,
            millis => write!(formatter, "{millis} ms")?,
        }
        write!(formatter, " of {clock} time")
    }
}

/// Identifies one handler, or the time between it and the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    event_count: u64,
    is_in_model: bool,
}

impl From<&Progress> for Activity {
    fn from(progress: &Progress) -> Self {
        Self {
            event_count: progress.get_event_count(),
            is_in_model: progress.is_in_model(),
        }
    }
}

/// Measures the current [`Activity`] of one execution, from the first check that saw it.
#[derive(Debug)]
pub struct HandlerWatchdog {
    timeout_millis: u64,
    activity: Activity,
    /// The execution's total at the latest check.
    total_cpu_micros: u64,
    /// The execution's total at the latest call of `exclude_run_queue_time`.
    total_run_queue_millis: u64,
    cpu_micros: u64,
    wall_millis: u64,
}

impl HandlerWatchdog {
    pub fn new(timeout_millis: u64) -> Self {
        Self {
            timeout_millis,
            activity: Activity::default(),
            total_cpu_micros: 0,
            total_run_queue_millis: 0,
            cpu_micros: 0,
            wall_millis: 0,
        }
    }

    /// Removes the time that the execution has waited for a core from the current activity's wall time,
    /// so that an overloaded machine causes no timeout. `total_micros` is that of the execution.
    pub fn exclude_run_queue_time(&mut self, total_micros: u64) {
        let total_millis = total_micros / 1_000;
        let added_millis = total_millis.saturating_sub(self.total_run_queue_millis);
        self.total_run_queue_millis = total_millis;
        self.wall_millis = self.wall_millis.saturating_sub(added_millis);
    }

    /// Replaces [`Self::exclude_run_queue_time`] for an execution that can sleep, and whose run queue time cannot be
    /// read. `total_cpu_micros` is that of the next check.
    pub fn exclude_assumed_run_queue_time(&mut self, total_cpu_micros: u64) {
        let added_cpu_micros = total_cpu_micros.saturating_sub(self.total_cpu_micros);
        let assumed_millis = added_cpu_micros.saturating_mul(ASSUMED_RUN_QUEUE_FACTOR) / 1_000;
        self.wall_millis = self.wall_millis.saturating_sub(assumed_millis);
    }

    /// Restarts the wall time if `total_cpu_micros` has grown since the latest check. It is for an execution that
    /// cannot sleep, and so waits only if it is stopped or has no core.
    pub fn restart_wall_time_after_progress(&mut self, total_cpu_micros: u64) {
        if total_cpu_micros > self.total_cpu_micros {
            self.wall_millis = 0;
        }
    }

    /// Returns the limit that the current activity has exceeded.
    ///
    /// `total_cpu_micros` is that of the execution. `waited_millis` is how long the caller asked
    /// to wait since its last check. It is not read from a clock, so a pause adds nothing to it.
    pub fn check_limits(
        &mut self,
        activity: Activity,
        total_cpu_micros: u64,
        waited_millis: u64,
    ) -> Option<HandlerLimit> {
        let added_cpu_micros = total_cpu_micros.saturating_sub(self.total_cpu_micros);
        self.total_cpu_micros = total_cpu_micros;
        if activity != self.activity {
            self.activity = activity;
            self.cpu_micros = 0;
            self.wall_millis = 0;
            return None;
        }
        self.cpu_micros += added_cpu_micros.min(MAX_CHECK_CPU_MICROS);
        self.wall_millis += waited_millis;
        let timeout_millis = match activity {
            Activity {
                is_in_model: true, ..
            } => self.timeout_millis.saturating_mul(MODEL_TIME_FACTOR),
            Activity { event_count: 0, .. } => self.timeout_millis.max(MIN_STARTUP_TIMEOUT_MILLIS),
            _ => self.timeout_millis,
        };
        let wall_timeout_millis =
            (self.timeout_millis.saturating_mul(WALL_TIME_FACTOR)).max(timeout_millis);
        if self.cpu_micros / 1_000 >= timeout_millis {
            Some(HandlerLimit::CpuTime(timeout_millis))
        } else if self.wall_millis > wall_timeout_millis {
            Some(HandlerLimit::WallTime(wall_timeout_millis))
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks every 100 ms, and returns the first exceeded limit with the number of checks until then.
    fn watch_activities(
        get_activity: impl Fn(u64) -> (u64, bool),
        cpu_percent: u64,
    ) -> Option<(HandlerLimit, u64)> {
        let mut watchdog = HandlerWatchdog::new(10_000);
        (0..10_000).find_map(|index| {
            let (event_count, is_in_model) = get_activity(index);
            let activity = Activity {
                event_count,
                is_in_model,
            };
            let limit = watchdog.check_limits(activity, index * cpu_percent * 1_000, 100)?;
            Some((limit, index))
        })
    }

    #[test]
    fn busy_and_sleeping_handlers_exceed_their_own_limit() {
        let expected = Some((HandlerLimit::CpuTime(10_000), 100));
        assert_eq!(watch_activities(|_| (7, false), 100), expected);
        let expected = Some((HandlerLimit::WallTime(60_000), 601));
        assert_eq!(watch_activities(|_| (7, false), 1), expected);
    }

    #[test]
    fn handler_that_cannot_sleep_exceeds_its_wall_time_only_without_progress() {
        let activity = Activity {
            event_count: 7,
            is_in_model: false,
        };
        for (max_cpu_micros, expected) in [
            (u64::MAX, HandlerLimit::CpuTime(10_000)),
            (5_000_000, HandlerLimit::WallTime(60_000)),
        ] {
            let mut watchdog = HandlerWatchdog::new(10_000);
            let limit = (0..10_000).find_map(|index| {
                let cpu_micros = max_cpu_micros.min(index / 10 * 20_000);
                watchdog.restart_wall_time_after_progress(cpu_micros);
                watchdog.check_limits(activity, cpu_micros, 100)
            });
            assert_eq!(limit, Some(expected));
        }
    }

    #[test]
    fn busy_handler_with_a_fiftieth_of_a_core_gets_its_whole_cpu_time() {
        let mut watchdog = HandlerWatchdog::new(10_000);
        let activity = Activity {
            event_count: 7,
            is_in_model: false,
        };
        let limit = (0..10_000).find_map(|index| {
            watchdog.exclude_run_queue_time(index * 98_000);
            watchdog.check_limits(activity, index * 2_000, 100)
        });
        assert_eq!(limit, Some(HandlerLimit::CpuTime(10_000)));
    }

    #[test]
    fn without_its_run_queue_time_a_handler_needs_a_thirty_second_of_a_core() {
        let activity = Activity {
            event_count: 7,
            is_in_model: false,
        };
        for (check_cpu_micros, expected) in [
            (3_125, (HandlerLimit::CpuTime(10_000), 3_200)),
            // A loop that sleeps uses little CPU time, and so gets little more wall time.
            (100, (HandlerLimit::WallTime(60_000), 619)),
            (0, (HandlerLimit::WallTime(60_000), 601)),
        ] {
            let mut watchdog = HandlerWatchdog::new(10_000);
            let limit = (0..10_000).find_map(|index| {
                let cpu_micros = index * check_cpu_micros;
                watchdog.exclude_assumed_run_queue_time(cpu_micros);
                Some((watchdog.check_limits(activity, cpu_micros, 100)?, index))
            });
            assert_eq!(limit, Some(expected));
        }
    }

    #[test]
    fn each_handler_has_the_whole_limit() {
        assert_eq!(watch_activities(|index| (1 + index / 99, false), 100), None);
        assert_eq!(watch_activities(|index| (1 + index / 599, false), 0), None);
    }

    #[test]
    fn pause_that_is_charged_as_cpu_time_is_no_hang() {
        let mut watchdog = HandlerWatchdog::new(10_000);
        let activity = Activity {
            event_count: 7,
            is_in_model: false,
        };
        for total_cpu_micros in [0, 50_000, 3_600_000_000, 3_600_050_000] {
            assert_eq!(watchdog.check_limits(activity, total_cpu_micros, 50), None);
        }
    }

    #[test]
    fn model_and_startup_have_longer_limits() {
        let expected = Some((HandlerLimit::CpuTime(60_000), 600));
        assert_eq!(watch_activities(|_| (7, true), 100), expected);
        assert_eq!(watch_activities(|_| (0, false), 100), expected);
    }
}
