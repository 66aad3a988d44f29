//! Clearing a device's storage under its running processes.

use crate::contract::FaultKind;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, DeviceInput};

impl World {
    /// Clears the storage of the device of `process`, as soon as no blocking sync is running.
    pub(crate) fn request_eviction(&mut self, process: ProcessIndex, cause: Cause) {
        self.get_device_mut(process).pending_eviction = Some(cause);
        self.apply_pending_eviction(process);
    }

    /// Applies the device's pending eviction, unless a handler is still inside a blocking sync.
    #[inline]
    pub(in crate::world) fn apply_pending_eviction(&mut self, process: ProcessIndex) {
        let device = self.get_device_mut(process);
        if device.pending_eviction.is_some()
            && device.get_blocking_process().is_none()
            && device.disk.issued_count == device.disk.change_count
            && let Some(cause) = device.pending_eviction.take()
        {
            self.evict_storage(process, cause);
        }
    }

    #[cold]
    fn evict_storage(&mut self, process: ProcessIndex, cause: Cause) {
        self.count_fault(process, FaultKind::Eviction, 1);
        self.tracer.hasher.update(Tag::Device, u64::MAX, self.now.0);
        self.record_trace(process, || TraceEvent::Evicted);
        self.get_device_mut(process).evict_disk();

        self.observe(process, Observation::DiskReplaced { is_empty: true });
        self.visit_device_processes(process, |world, process| {
            if world.processes[process].is_running() {
                world.begin_logical_start(process);
                let cause = world.derive_process_cause(process, cause);
                let state = &mut world.processes[process];
                let input = state.create_device_input(DeviceInput::StorageEvicted);
                state.inbox.push_front((input, cause));
            }
        });
    }

    /// Lets the oracles judge a running `process` as if it had restarted, because it may rely on
    /// stored data that is gone.
    pub(in crate::world) fn begin_logical_start(&mut self, process: ProcessIndex) {
        if self.processes[process].is_running() {
            self.processes[process].logical_start_count =
                self.get_device_mut(process).count_start();
            self.observe(process, Observation::LogicallyStarted);
        }
    }
}
