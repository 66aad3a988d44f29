//! The events that are not due yet.

pub(crate) mod pending;
mod queue;

use self::pending::{Pending, PendingKind};
use self::queue::EventQueue;
use crate::time::VirtualTime;

/// Events with their times, ascending.
pub(crate) type TimedEvents = Vec<(VirtualTime, Pending)>;

pub(crate) struct Scheduler {
    queue: EventQueue<Pending>,
    /// While timeouts are stopped, the pending timers and transport timeouts. The queue then has none.
    stopped_timeouts: Option<TimedEvents>,
}

impl Scheduler {
    pub(crate) fn new() -> Self {
        Self {
            queue: EventQueue::new(),
            stopped_timeouts: None,
        }
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, time: VirtualTime, event: Pending) {
        self.queue.push(time, event);
    }

    /// Adds a timer or a transport timeout. Neither fires while timeouts are stopped.
    #[inline(always)]
    pub(super) fn push_timeout(&mut self, time: VirtualTime, event: Pending) {
        match &mut self.stopped_timeouts {
            Some(stopped_timeouts) => stopped_timeouts.push((time, event)),
            None => self.queue.push(time, event),
        }
    }

    /// Adds the plan's next step, which precedes all other events of its time.
    pub(crate) fn push_step(&mut self, at: VirtualTime, event: Pending) {
        self.queue.push_with_priority(at, event);
    }

    #[inline(always)]
    pub(crate) fn pop(&mut self) -> Option<(VirtualTime, Pending)> {
        self.queue.pop()
    }

    /// Returns the events that can fire, in no particular order.
    pub(crate) fn list_items(&self) -> impl Iterator<Item = Pending> {
        self.queue.list_items()
    }

    /// Removes all events that can fire. Later ones may have any time from `now` on.
    pub(crate) fn take_all(&mut self, now: VirtualTime) -> TimedEvents {
        self.queue.take_all(now)
    }

    /// Removes the events of the matching kinds. The others keep their order.
    pub(crate) fn take_matching(
        &mut self,
        now: VirtualTime,
        is_taken: impl Fn(PendingKind) -> bool,
    ) -> TimedEvents {
        let mut events = self.queue.take_all(now);
        for (time, event) in events.extract_if(.., |(_, event)| !is_taken(event.kind)) {
            self.queue.push(time, event);
        }
        events
    }

    pub(crate) fn stop_timeouts(&mut self, now: VirtualTime) {
        assert!(
            self.stopped_timeouts.is_none(),
            "timeouts resume before they stop again"
        );
        self.stopped_timeouts = Some(self.take_matching(now, PendingKind::is_timeout));
    }

    /// Those that became due fire at `now`. Does nothing if timeouts are not stopped.
    pub(crate) fn resume_timeouts(&mut self, now: VirtualTime) {
        for (time, event) in self.stopped_timeouts.take().unwrap_or_default() {
            self.queue.push(time.max(now), event);
        }
    }
}
