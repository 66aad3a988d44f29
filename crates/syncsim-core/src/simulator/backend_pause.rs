//! Pausing the backend while every client is suspended, so that months of idle time are cheap.
//!
//! The backend first handles `MAX_UNOBSERVED_TIMER_COUNT` timers, so a backend with few timers never
//! pauses. When a client resumes, the timers that became due fire in their order.

use super::pending::{Cause, Internal};
use super::world::World;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::TraceEvent;

/// Enough for a daily job to run on every day of a pause of two years.
const MAX_UNOBSERVED_TIMER_COUNT: u64 = 1_000;

#[derive(Default)]
pub(super) struct BackendPause {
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
    pub(super) fn new(client_count: u32) -> Self {
        Self {
            unsuspended_client_count: client_count,
            ..Self::default()
        }
    }

    /// Returns whether the backend's timer `name`, which had no delay, makes up for a skipped one.
    /// A fixed-rate interval does that after a pause, and is not in an endless loop.
    pub(super) fn consume_skipped_timer(&mut self, name: &'static str) -> bool {
        let is_skipped = self.skipped_timer_count > 0 && self.timer_names.contains(&name);
        self.skipped_timer_count -= u64::from(is_skipped);
        is_skipped
    }
}

impl World {
    pub(super) fn record_client_suspension(&mut self) {
        let pause = &mut self.backend_pause;
        assert!(
            pause.unsuspended_client_count > 0,
            "only a client that is not suspended begins a suspension"
        );
        pause.unsuspended_client_count -= 1;
        pause.idle_start = self.now;
        pause.timer_count = 0;
    }

    pub(super) fn record_client_resumption(&mut self) {
        let pause = &mut self.backend_pause;
        pause.unsuspended_client_count += 1;
        let Some(pause_start) = pause.pause_start.take() else {
            return;
        };
        let timer_period = (pause_start - pause.idle_start).0 / MAX_UNOBSERVED_TIMER_COUNT;
        pause.skipped_timer_count += 2 * (self.now - pause_start).0 / timer_period.max(1);
        let delay = VirtualDuration::ZERO;
        for &service in self.table.clone().list_node_processes(NodeId::Backend) {
            self.schedule_internal(delay, service, Cause::default(), Internal::ResumeBackend);
        }
    }

    /// Call it after the backend has handled the timer `name`, which had a delay.
    pub(super) fn pause_backend_if_idle(&mut self, name: &'static str) {
        let pause = &mut self.backend_pause;
        if pause.unsuspended_client_count > 0 {
            return;
        }
        if !pause.timer_names.contains(&name) {
            pause.timer_names.push(name);
        }
        pause.timer_count += 1;
        if pause.timer_count == MAX_UNOBSERVED_TIMER_COUNT {
            pause.pause_start = Some(self.now);
            for &service in self.table.clone().list_node_processes(NodeId::Backend) {
                self.processes[service].begin_suspension();
                self.record_trace(service, || TraceEvent::Suspended);
            }
        }
    }

    pub(super) fn resume_backend(&mut self, service: ProcessIndex) {
        self.processes[service].end_suspension();
        self.record_trace(service, || TraceEvent::Resumed);
    }
}
