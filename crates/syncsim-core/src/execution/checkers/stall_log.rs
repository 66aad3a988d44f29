//! The time in which the simulator holds a device back: its suspensions, its running syncs, and
//! the repetitions of reads that delay its timers.
//!
//! An engine may sync its edits one after another, so on a slow disk a burst of edits delays the last
//! one without bound. The oracles' timeouts therefore do not count this time.

use crate::time::{VirtualDuration, VirtualTime};

#[derive(Clone)]
struct Period {
    start: u64,
    end: u64,
    /// The total length of all earlier periods.
    previous_length: u64,
}

impl Period {
    /// Returns the total length of this period and all earlier ones.
    fn measure_cumulative_length(&self) -> u64 {
        self.previous_length + (self.end - self.start)
    }
}

/// The times of its calls must not decrease.
#[derive(Clone, Default)]
pub(crate) struct StallLog {
    /// Ascending and disjoint.
    periods: Vec<Period>,
    is_suspended: bool,
    last_stall_end: VirtualTime,
}

impl StallLog {
    /// Records the beginning or the end of a suspension.
    pub fn toggle_suspension(&mut self, now: VirtualTime) {
        self.is_suspended = !self.is_suspended;
        self.update_period(now);
    }

    /// Records a sync, or another stall whose end is known.
    #[inline]
    pub fn record_stall(&mut self, now: VirtualTime, end: VirtualTime) {
        self.last_stall_end = self.last_stall_end.max(end);
        self.update_period(now);
    }

    /// Returns true if at least `required` of the time between `start` and `end` is outside every stall.
    #[inline]
    pub fn has_run_for(
        &self,
        start: VirtualTime,
        end: VirtualTime,
        required: VirtualDuration,
    ) -> bool {
        let Some(margin) = end.0.saturating_sub(start.0).checked_sub(required.0) else {
            return false;
        };
        // If all stalls together fit in `margin`, no search is necessary.
        let total_length = self
            .periods
            .last()
            .map_or(0, Period::measure_cumulative_length);
        total_length <= margin || self.measure_running_time(start, end) >= required
    }

    /// Returns the time between `start` and `end` that is outside every stall.
    fn measure_running_time(&self, start: VirtualTime, end: VirtualTime) -> VirtualDuration {
        let measure_until = |time: VirtualTime| time.0 - self.measure_stalls_until(time.0);
        VirtualDuration(measure_until(end).saturating_sub(measure_until(start)))
    }

    fn measure_stalls_until(&self, time: u64) -> u64 {
        let count = self.periods.partition_point(|period| period.start < time);
        (self.periods[..count].last()).map_or(0, |period| {
            period.previous_length + (period.end.min(time) - period.start)
        })
    }

    fn update_period(&mut self, now: VirtualTime) {
        let end = match self.is_suspended {
            true => u64::MAX,
            false => self.last_stall_end.max(now).0,
        };
        match self.periods.last_mut() {
            Some(period) if period.end >= now.0 => period.end = end,
            last => {
                let previous_length = last.map_or(0, |period| period.measure_cumulative_length());
                self.periods.push(Period {
                    start: now.0,
                    end,
                    previous_length,
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::RandomKey;

    #[test]
    fn running_time_equals_the_count_of_instants_outside_suspensions_and_syncs() {
        for seed in 0..2_000 {
            let draw = |index, bound| RandomKey(seed).derive(index).draw_below(bound);
            let mut log = StallLog::default();
            let mut suspension_times = Vec::new();
            let mut syncs = Vec::new();
            let mut now = 0;
            for index in 0..draw(0, 12) {
                now += draw(100 + index, 8);
                if draw(200 + index, 2) == 0 {
                    suspension_times.push(now);
                    log.toggle_suspension(VirtualTime(now));
                } else {
                    let end = now + draw(300 + index, 8);
                    syncs.push(now..end);
                    log.record_stall(VirtualTime(now), VirtualTime(end));
                }
            }
            let start = draw(1, 40);
            let end = draw(2, 60);
            let is_running = |instant: &u64| {
                suspension_times.partition_point(|time| time <= instant) % 2 == 0
                    && !syncs.iter().any(|sync| sync.contains(instant))
            };
            let expected = (start..end).filter(is_running).count() as u64;
            let actual = log.measure_running_time(VirtualTime(start), VirtualTime(end));
            assert_eq!(actual.0, expected, "seed {seed}");
            for required in 0..60 {
                assert_eq!(
                    log.has_run_for(
                        VirtualTime(start),
                        VirtualTime(end),
                        VirtualDuration(required)
                    ),
                    expected >= required,
                    "seed {seed}, required {required}"
                );
            }
        }
    }
}
