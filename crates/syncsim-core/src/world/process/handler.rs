//! The state of the handler that is running.

use super::timers::Timer;
use crate::index::ProcessIndex;
use crate::observation::TimerFiring;
use crate::time::VirtualDuration;
use crate::trace::Handler;
use crate::world::scheduler::pending::Cause;

/// What the running handler has done that counts as activity.
#[derive(Clone, Copy, Default)]
pub(crate) struct HandlerOutput {
    /// The peers that it has sent to, or connected to, over a working link.
    pub(in crate::world) peer_count: u32,
    /// Whether it has written, or synced unsynced writes.
    pub(in crate::world) has_used_disk: bool,
}

impl HandlerOutput {
    #[inline]
    pub(crate) fn is_active(self) -> bool {
        self.peer_count > 0 || self.has_used_disk
    }
}

/// The kinds of random choice that a handler makes. Each kind is numbered separately, so that one
/// more timer does not change the key of the next sync.
#[derive(Clone, Copy)]
pub(crate) enum Choice {
    Random,
    Timer,
    Connect,
    Sync,
    FaultPoint,
    Segment,
    Notification,
}

#[derive(Default)]
pub(crate) struct RunningHandler {
    pub(crate) process: ProcessIndex,
    pub(crate) cause: Cause,
    /// No crash is triggered during a read, because its edit has already been recorded.
    pub(in crate::world) is_read: bool,
    pub(super) is_edit: bool,
    pub(in crate::world) output: HandlerOutput,
    choice_counts: [u32; 7],
}

impl RunningHandler {
    #[inline(always)]
    pub(crate) fn new(process: ProcessIndex, handler: Handler, cause: Cause) -> Self {
        Self {
            process,
            cause,
            is_read: handler == Handler::Read,
            is_edit: handler == Handler::Edit,
            ..Self::default()
        }
    }

    /// Returns the count of fast cycles of a timer that the handler sets with a `delay` above 0.
    #[inline]
    pub(in crate::world) fn count_fast_cycles(
        &self,
        delay: VirtualDuration,
        firings_per_minute: u32,
    ) -> u8 {
        if delay.0.saturating_mul(firings_per_minute.into()) >= VirtualDuration::from_secs(60).0 {
            return 0;
        }
        // A timer that sets itself again may be a scheduler of many slow tasks.
        let is_cycle = self.cause.get_depth() > 0;
        (self.cause.get_fast_cycle_count()).saturating_add(is_cycle.into())
    }

    /// Describes `timer`, whose handler this is.
    #[inline(always)]
    pub(crate) fn describe_firing(&self, timer: &Timer) -> TimerFiring {
        TimerFiring {
            process: timer.process,
            name: timer.name,
            delay_magnitude: timer.delay_magnitude,
            peer_count: self.output.peer_count,
            is_active: self.output.is_active(),
            is_from_edit: self.cause.is_from_edit(),
            is_in_loop: self.cause.get_fast_cycle_count() == u8::MAX,
        }
    }

    /// Returns the cause of the handler's next choice of this kind.
    #[inline]
    pub(in crate::world) fn derive_choice(&mut self, choice: Choice) -> Cause {
        let count = &mut self.choice_counts[choice as usize];
        *count = count.wrapping_add(1);
        self.cause
            .derive(1 << 63 | (choice as u64) << 32 | u64::from(*count))
    }
}
