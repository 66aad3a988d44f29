//! A device's wall clock, and the time for which it has been suspended.

use crate::time::{ClockOffset, VirtualTime};

/// The true wall-clock time at the start of every execution: 2027-01-01T00:00:00Z.
const START_MICROS: i64 = 1_798_761_600_000_000;

#[derive(Clone, Copy, Default)]
pub(crate) struct WallClock {
    /// The clock's error at `drift_start`.
    offset_micros: i64,
    drift_start: VirtualTime,
    drift_parts_per_million: i32,
}

impl WallClock {
    /// Returns microseconds since the Unix epoch.
    #[inline]
    pub(crate) fn get_micros(&self, now: VirtualTime) -> u64 {
        now.0
            .saturating_add_signed(START_MICROS.saturating_add(self.get_error_micros(now)))
    }

    pub(crate) fn shift(&mut self, offset: ClockOffset) {
        self.offset_micros = self.offset_micros.saturating_add(offset.0);
    }

    pub(crate) fn set_drift(&mut self, now: VirtualTime, parts_per_million: i32) {
        *self = Self {
            offset_micros: self.get_error_micros(now),
            drift_start: now,
            drift_parts_per_million: parts_per_million,
        };
    }

    #[inline]
    fn get_error_micros(&self, now: VirtualTime) -> i64 {
        if self.drift_parts_per_million == 0 {
            return self.offset_micros;
        }
        let elapsed_millis = ((now - self.drift_start).0 / 1_000) as i64;
        let drift_micros =
            elapsed_millis.saturating_mul(self.drift_parts_per_million.into()) / 1_000;
        self.offset_micros.saturating_add(drift_micros)
    }
}

/// The sum of a device's completed suspensions. Overlapping suspensions count once.
#[derive(Clone, Copy, Default)]
pub(crate) struct SuspensionClock {
    total_micros: u64,
    latest_start: VirtualTime,
}

impl SuspensionClock {
    pub(in crate::world) fn begin_suspension(&mut self, now: VirtualTime) {
        self.latest_start = now;
    }

    pub(in crate::world) fn end_suspension(&mut self, now: VirtualTime) {
        self.total_micros += (now - self.latest_start).0;
    }

    pub(in crate::world) fn get_total_micros(&self) -> u64 {
        self.total_micros
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shifts_and_drift_accumulate() {
        let mut clock = WallClock::default();
        clock.shift(ClockOffset(-5));
        clock.set_drift(VirtualTime(1_000_000), 100);
        clock.set_drift(VirtualTime(3_000_000), 0);
        assert_eq!(
            clock.get_micros(VirtualTime(9_000_000)),
            START_MICROS as u64 + 9_000_000 - 5 + 200
        );
    }
}
