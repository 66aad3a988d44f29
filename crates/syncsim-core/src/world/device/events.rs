//! Notifications between the processes of a device.

use std::borrow::Cow;

use crate::engine::DeviceSession;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::world::calls::WorldContext;
use crate::world::network::payloads::PayloadId;
use crate::world::process::handler::Choice;
use crate::world::scheduler::pending::{Cause, DeviceInput, Effect};
use crate::world::{World, create_record};

/// The time that a notification takes, and the news of a released lock.
const NOTIFICATION_LATENCY: VirtualDuration = VirtualDuration::from_millis(1);

/// The other processes of the device.
impl WorldContext<'_> {
    #[inline]
    pub fn notify_device_processes(&mut self, payload: &[u8]) {
        let world = &mut *self.world;
        let process = world.handler.process;
        if world.table.rows[process].next_on_device != process {
            let cause = world.derive_choice(Choice::Notification);
            let payload = world.payloads.insert(payload);
            world.emit_effect(Effect::Notify(payload), cause);
        }
    }

    pub fn watch_locks(&mut self) {
        self.world.processes[self.world.handler.process].is_watching_locks = true;
    }

    pub fn report_lock_use(&mut self, is_using_lock: bool) {
        self.world.processes[self.world.handler.process].is_using_lock = is_using_lock;
    }

    pub fn report_shared_memory_read(&mut self) {
        let process = self.world.handler.process;
        (self.world).observe(process, Observation::NotificationDelivered);
    }

    pub fn watch_wall_clock(&mut self) {
        let handler = &self.world.handler;
        self.world.processes[handler.process].wall_clock_watch = Some(handler.cause);
    }

    pub fn get_device_session(&self) -> DeviceSession {
        let process = self.world.handler.process;
        let device = self.world.get_device(process);
        DeviceSession {
            number: device.session_number,
            eviction_count: device.eviction_count,
            own_start: self.world.processes[process].get_start_count(),
            running_starts: self.world.list_running_starts(process).collect(),
        }
    }
}

impl World {
    /// Returns the start number of each running process on the device of `process`.
    pub(in crate::world) fn list_running_starts(
        &self,
        process: ProcessIndex,
    ) -> impl Iterator<Item = u32> {
        (self.table.list_device_processes(process).iter())
            .map(|&other| &self.processes[other])
            .filter(|state| state.is_running())
            .map(|state| state.get_start_count())
    }

    /// Applies an `Effect::Notify`.
    pub(in crate::world) fn send_notification(
        &mut self,
        sender: ProcessIndex,
        payload: PayloadId,
        cause: Cause,
    ) {
        if self.tracer.get_interest().trace {
            let bytes = Cow::Borrowed(self.payloads.get(&payload));
            let event = TraceEvent::NotificationSent { payload: bytes };
            let record =
                create_record(&self.table, self.event_count, self.now, Some(sender), event);
            self.tracer.observer.record_trace(&record);
        }
        self.visit_device_processes(sender, |world, receiver| {
            if receiver != sender && world.processes[receiver].is_running() {
                let copy = world.payloads.duplicate(payload);
                world.schedule_device_input(receiver, DeviceInput::Notification(copy), cause);
            }
        });
        self.payloads.discard(payload);
    }

    /// Answers the calls of `Context::watch_locks` on the device of `process`.
    pub(in crate::world) fn report_released_lock(&mut self, process: ProcessIndex, cause: Cause) {
        self.visit_device_processes(process, |world, watcher| {
            if std::mem::take(&mut world.processes[watcher].is_watching_locks) {
                world.schedule_device_input(watcher, DeviceInput::LockReleased, cause.derive(0));
            }
        });
    }

    /// Answers the calls of `Context::watch_wall_clock` on the device of `process`.
    pub(crate) fn report_wall_clock_change(&mut self, process: ProcessIndex) {
        self.visit_device_processes(process, |world, watcher| {
            if let Some(cause) = world.processes[watcher].wall_clock_watch.take() {
                world.schedule_device_input(
                    watcher,
                    DeviceInput::WallClockChanged,
                    cause.derive(1),
                );
            }
        });
    }

    fn schedule_device_input(&mut self, process: ProcessIndex, input: DeviceInput, cause: Cause) {
        let input = self.processes[process].create_device_input(input);
        let cause = self.derive_process_cause(process, cause);
        self.schedule_input(self.now + NOTIFICATION_LATENCY, process, cause, input);
    }
}
