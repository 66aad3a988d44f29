//! Notifications between the processes of a device, and the delivery of every `DeviceEvent`.

use std::borrow::Cow;

use crate::boundary::Context;
use crate::engine::{DeviceEvent, DeviceSession, Engine, SyncId};
use crate::execution::simulation::{Abort, Simulation};
use crate::index::ProcessIndex;
use crate::time::VirtualDuration;
use crate::trace::{Handler, TraceEvent};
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
    pub(crate) fn list_running_starts(&self, process: ProcessIndex) -> impl Iterator<Item = u32> {
        (self.table.list_device_processes(process).iter())
            .map(|&other| &self.processes[other])
            .filter(|state| state.is_running())
            .map(|state| state.get_start_count())
    }

    /// Applies an `Effect::Notify`.
    pub(crate) fn send_notification(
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
    pub(crate) fn report_released_lock(&mut self, process: ProcessIndex, cause: Cause) {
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

impl<E: Engine> Simulation<'_, E> {
    /// Handles `input`, unless it was meant for an earlier start than the current one of `process`.
    #[inline(never)]
    pub(crate) fn handle_device_input(
        &mut self,
        process: ProcessIndex,
        start_count: u32,
        input: DeviceInput,
        cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        if !world.processes[process].is_running_since(start_count) {
            if let DeviceInput::Notification(payload) = input {
                world.payloads.discard(payload);
            }
            return Ok(());
        }
        let mut enter_handler =
            |label: u64| world.enter_handler(process, Handler::DeviceEvent, cause, label);
        let event = match input {
            DeviceInput::Notification(payload) => {
                return self.handle_notification(process, payload, cause);
            }
            DeviceInput::SyncFailed { sync_number } => {
                enter_handler(u64::from(sync_number) << 2);
                let error = world.deliver_sync_failure(process, sync_number);
                DeviceEvent::SyncFailed {
                    sync: SyncId(sync_number.into()),
                    error,
                }
            }
            DeviceInput::StorageEvicted => {
                enter_handler(1);
                world.record_storage_fault(process);
                DeviceEvent::StorageEvicted
            }
            DeviceInput::LockReleased => {
                enter_handler(2);
                DeviceEvent::LockReleased
            }
            DeviceInput::WallClockChanged => {
                enter_handler(3);
                DeviceEvent::WallClockChanged
            }
        };
        self.call_device_handler(process, event)
    }

    fn handle_notification(
        &mut self,
        process: ProcessIndex,
        payload: PayloadId,
        cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        world.activity.record_notification(process);
        let hash = world.payloads.compute_hash(payload);
        let buffer = world.payloads.take(payload);
        let bytes = (buffer.as_deref().or(payload.get_inline_bytes())).unwrap_or_default();
        world.enter_handler(process, Handler::DeviceEvent, cause, hash);
        world.record_trace(process, || TraceEvent::NotificationDelivered {
            payload: Cow::Borrowed(bytes),
        });
        let result =
            self.call_device_handler(process, DeviceEvent::Notification { payload: bytes });
        self.world.payloads.release(payload, buffer);
        result
    }

    fn call_device_handler(
        &mut self,
        process: ProcessIndex,
        event: DeviceEvent<'_>,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let result = self.instances[process].handle_device_event(&mut Context::new(world), event);
        self.finish_event_handler(result)
    }
}
