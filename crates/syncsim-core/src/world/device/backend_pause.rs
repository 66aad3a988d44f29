//! Pausing the backend while every client is suspended, so that months of idle time are cheap.
//!
//! The backend first handles `MAX_UNOBSERVED_TIMER_COUNT` timers, so a backend with few timers never
//! pauses. When a client resumes, the timers that became due fire in their order.

use crate::time::VirtualTime;

/// Enough for a daily job to run on every day of a pause of two years.
const MAX_UNOBSERVED_TIMER_COUNT: u64 = 1_000;

#[derive(Default)]
pub(crate) struct BackendPause {
    unsuspended_client_count: u32,
    /// When the last client was suspended.
    idle_start: VirtualTime,
    /// The backend's timers since `idle_start`.
    timer_count: u64,
    pause_start: Option<VirtualTime>,
    /// An upper bound of the timers that the pauses have skipped and that have not been made up.
    skipped_timer_count: u64,
    /// The names of the backend's timers while every client was suspended.
    timer_names: Vec<&'static str>,
}

impl BackendPause {
    pub(crate) fn new(client_count: u32) -> Self {
        Self {
            unsuspended_client_count: client_count,
            ..Self::default()
        }
    }

    /// Returns whether the backend's timer `name`, which had no delay, makes up for a skipped one.
    /// A fixed-rate interval does that after a pause, and is not in an endless loop.
    pub(crate) fn consume_skipped_timer(&mut self, name: &'static str) -> bool {
        let is_skipped = self.skipped_timer_count > 0 && self.timer_names.contains(&name);
        self.skipped_timer_count -= u64::from(is_skipped);
        is_skipped
    }

    pub(super) fn record_client_suspension(&mut self, now: VirtualTime) {
        assert!(
            self.unsuspended_client_count > 0,
            "only a client that is not suspended begins a suspension"
        );
        self.unsuspended_client_count -= 1;
        self.idle_start = now;
        self.timer_count = 0;
    }

    /// Returns true if the backend is paused and must resume.
    pub(in crate::world) fn record_client_resumption(&mut self, now: VirtualTime) -> bool {
        self.unsuspended_client_count += 1;
        let Some(pause_start) = self.pause_start.take() else {
            return false;
        };
        let timer_period = (pause_start - self.idle_start).0 / MAX_UNOBSERVED_TIMER_COUNT;
        self.skipped_timer_count += 2 * (now - pause_start).0 / timer_period.max(1);
        true
    }

    /// Records that the backend has handled the timer `name`, which had a delay. Returns true if the
    /// backend must pause.
    #[inline]
    pub(crate) fn record_timer(&mut self, name: &'static str, now: VirtualTime) -> bool {
        if self.unsuspended_client_count > 0 {
            return false;
        }
        if !self.timer_names.contains(&name) {
            self.timer_names.push(name);
        }
        self.timer_count += 1;
        let must_pause = self.timer_count == MAX_UNOBSERVED_TIMER_COUNT;
        if must_pause {
            self.pause_start = Some(now);
        }
        must_pause
    }
}
