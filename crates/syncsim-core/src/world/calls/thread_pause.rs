//! The calls with which the process host asks whether to pause a thread.

use std::borrow::Cow;
use std::time::Duration;

use super::WorldContext;
use crate::contract::FaultKind;
use crate::observation::Observation;
use crate::plan::PausePoint;
use crate::trace::TraceEvent;

impl WorldContext<'_> {
    pub fn is_thread_pause_armed(&self) -> bool {
        self.world.faults.thread_pauses.is_armed(self.get_node_id())
    }

    pub fn begin_relock_search(&mut self) -> bool {
        let node = self.get_node_id();
        self.world.faults.thread_pauses.count_search(node)
    }

    pub fn take_thread_pause(
        &mut self,
        point: PausePoint,
        thread_id: u32,
        call_name: &str,
    ) -> Option<Duration> {
        let node = self.get_node_id();
        let world = &mut *self.world;
        let pauses = &mut world.faults.thread_pauses;
        let duration = pauses.count_point(node, point, world.now)?;
        let process = world.handler.process;
        let end = world.now + duration;
        // Any other thread of the device may wait for the paused one.
        world.observe(process, Observation::Stalled { end });
        let counters = &mut world.counters;
        counters.count_fault([Some(node), None], FaultKind::ThreadPause, 1);
        world.record_trace(process, || TraceEvent::ThreadPaused {
            thread_id,
            call_name: Cow::Borrowed(call_name),
            is_before: point.is_before,
            duration,
        });
        Some(duration.into())
    }
}
