//! Finding busy loops of failed connection attempts.
//!
//! Such a loop ends with the outage, so an idle probe cannot see it. It needs its own meter.

use crate::time::{VirtualDuration, VirtualTime};

/// A timer with a delay of about 66 ms or more counts as a backoff.
pub(super) const MIN_BACKOFF_MAGNITUDE: u8 = 17;
/// The failed attempts that one backoff excuses, for each notebook. A poll may make several requests.
const ATTEMPTS_PER_BACKOFF: u64 = 4;
/// Attempts without a pause are a failure once they have lasted this long.
pub(super) const MAX_LOOP_DURATION: VirtualDuration = VirtualDuration::from_secs(120);

/// The latest sequence of one process's failed connection attempts without a pause between them.
#[derive(Default)]
pub(crate) struct ReconnectMeter {
    pub(in crate::execution) start: VirtualTime,
    last_failure: VirtualTime,
    /// Attempts that fail at the same time count once.
    pub(super) failure_count: u64,
    backoff_count: u64,
}

impl ReconnectMeter {
    #[inline(always)]
    pub(super) fn record_backoff(&mut self) {
        self.backoff_count += 1;
    }

    /// Returns true once the sequence has lasted for [`MAX_LOOP_DURATION`].
    pub(super) fn record_failure(&mut self, now: VirtualTime, min_pause: VirtualDuration) -> bool {
        if now - self.last_failure >= min_pause {
            *self = Self {
                start: now,
                ..Self::default()
            };
        }
        self.failure_count += u64::from(now > self.last_failure);
        self.last_failure = now;
        now - self.start >= MAX_LOOP_DURATION
    }

    pub(super) fn has_enough_backoffs(&self, notebook_count: u64) -> bool {
        self.failure_count <= self.backoff_count * ATTEMPTS_PER_BACKOFF * notebook_count
    }
}
