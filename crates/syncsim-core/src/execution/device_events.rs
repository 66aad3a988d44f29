//! Delivers each `DeviceEvent` to the engine.

use std::borrow::Cow;

use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::engine::{AppState, AppStateFields, DeviceEvent, Engine, SyncId};
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::time::VirtualDuration;
use crate::trace::{Handler, TraceEvent};
use crate::world::network::payloads::PayloadId;
use crate::world::scheduler::pending::{Cause, DeviceInput};

impl<E: Engine> Simulation<'_, E> {
    /// Handles `input`, unless it was meant for an earlier start than the current one of `process`.
    #[inline(never)]
    pub(super) fn handle_device_input(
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
            DeviceInput::AppStateChanged => return self.handle_app_state(process, cause),
            DeviceInput::QueryChanged(notebook) => {
                enter_handler(u64::from(notebook.0) << 4 | 6);
                world.observe(process, Observation::QueryChangeHandled { notebook });
                let query = world.find_query(process, notebook).cloned();
                world.record_trace(process, || TraceEvent::QueryChanged {
                    notebook,
                    prefixes: query.as_ref().map(|query| Cow::from(&query.prefixes)),
                });
                DeviceEvent::QueryChanged { notebook }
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

    fn handle_app_state(&mut self, process: ProcessIndex, cause: Cause) -> Result<(), Abort> {
        let world = &mut self.world;
        let background = world.get_device(process).background.as_deref();
        let deadline = background.map(|state| state.get_deadline());
        let state = background.map_or(AppState::Foreground, |state| {
            state.describe_state(world.now)
        });
        // The app may have left and returned while the process could handle no event.
        if std::mem::replace(&mut self.announced_deadlines[process], deadline) == deadline {
            return Ok(());
        }
        let AppStateFields {
            is_background,
            remaining_micros,
        } = state.into();
        let label = remaining_micros << 4 | u64::from(is_background) << 3 | 5;
        world.enter_handler(process, Handler::DeviceEvent, cause, label);
        world.record_trace(process, || TraceEvent::AppStateChanged {
            is_background,
            remaining_time: VirtualDuration(remaining_micros),
        });
        self.call_device_handler(process, DeviceEvent::AppStateChanged(state))
    }

    fn handle_notification(
        &mut self,
        process: ProcessIndex,
        payload: PayloadId,
        cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        world.observe(process, Observation::NotificationDelivered);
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
