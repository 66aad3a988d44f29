//! Stopping, crashing, blocking and pausing processes, and what that does to their device.
//!
//! A function that is named after the device takes any process of it.

use super::crash::Crash;
use crate::contract::FaultKind;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::time::VirtualTime;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Internal};
use crate::world::storage::Disk;
use crate::world::storage::WRITEBACK_DELAY;

/// What stops together with a process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StopScope {
    /// The operating system keeps running, and closes the sockets of the process.
    Process,
    Device,
}

impl World {
    /// Calls `apply` for each process that shares a device with `process`, beginning with that one.
    #[inline]
    pub(crate) fn visit_device_processes(
        &mut self,
        process: ProcessIndex,
        mut apply: impl FnMut(&mut Self, ProcessIndex),
    ) {
        let mut current = process;
        loop {
            apply(self, current);
            current = self.table.rows[current].next_on_device;
            if current == process {
                return;
            }
        }
    }

    /// Returns the cause of what a fault of the whole device does to `process`.
    pub(crate) fn derive_process_cause(&self, process: ProcessIndex, mut cause: Cause) -> Cause {
        if self.table.list_device_processes(process)[0] != process {
            cause.key = cause.key.derive(self.processes[process].get_number());
        }
        cause
    }

    /// Begins or ends the blocking sync of `process`, during which no process of its device runs.
    #[inline]
    pub(in crate::world) fn set_device_blocked(&mut self, process: ProcessIndex, is_blocked: bool) {
        let device = self.get_device_mut(process);
        device.set_blocking_process(is_blocked.then_some(process));
        self.visit_device_processes(process, |world, process| {
            world.processes[process].set_blocked(is_blocked)
        });
    }

    /// Applies a crash that a step or a trigger has decided on.
    pub(crate) fn crash_process(&mut self, process: ProcessIndex, crash: Crash) {
        if crash.is_exit {
            return self.finish_exit(process, crash);
        }
        if crash.unsynced_writes != UnsyncedWrites::Keep {
            self.silence_idle_connections(process, crash.cause);
        }
        let had_unsynced_writes = self.restart_process(process, crash);
        let is_torn = had_unsynced_writes && crash.unsynced_writes == UnsyncedWrites::Tear;
        let fault = match self.get_node_id(process) {
            NodeId::Backend => FaultKind::BackendCrash,
            NodeId::Client(_) => FaultKind::ClientCrash,
        };
        self.count_fault(process, FaultKind::TornWrite, is_torn.into());
        let is_main = self.table.get_main_process(NodeId::Backend) == process;
        let service_count = self.table.list_node_processes(NodeId::Backend).len();
        if fault == FaultKind::BackendCrash && service_count > 1 {
            self.count_fault(process, FaultKind::ServiceCrash, 1);
        }
        if fault == FaultKind::ClientCrash || is_main {
            self.count_fault(process, fault, 1);
        }
    }

    /// Crashes `process` without counting a fault. Returns whether its disk had unsynced writes.
    pub(crate) fn restart_process(&mut self, process: ProcessIndex, crash: Crash) -> bool {
        self.record_trace(process, || TraceEvent::Crashed);
        let scope = match crash.unsynced_writes {
            UnsyncedWrites::Keep => StopScope::Process,
            _ => StopScope::Device,
        };
        self.stop_in_scope(process, scope, crash.downtime, crash.cause);
        let had_unsynced_writes = self.crash_device(process, crash);
        if self.list_running_starts(process).next().is_none() {
            self.get_device_mut(process).session_number += 1;
        }
        had_unsynced_writes
    }

    /// Applies a crash of the stopped `process` to its device. A power loss stops the other processes
    /// too. Returns whether the disk had unsynced writes.
    pub(crate) fn crash_device(&mut self, process: ProcessIndex, crash: Crash) -> bool {
        assert!(
            !self.processes[process].is_running(),
            "a process stops before its crash reaches the disk"
        );
        if crash.unsynced_writes != UnsyncedWrites::Keep {
            self.get_device_mut(process).boot_times = None;
            self.visit_device_processes(process, |world, other| {
                if world.processes[other].is_running() {
                    world.record_trace(other, || TraceEvent::Crashed);
                    let cause = world.derive_process_cause(other, crash.cause);
                    world.stop_in_scope(other, StopScope::Device, crash.downtime, cause);
                }
            });
        }
        let now = self.now;
        let device = self.get_device_mut(process);
        if device.get_blocking_process().is_some() {
            // The changes that are not issued belong to another process, which keeps running.
            return false;
        }
        let writeback_end = device.writeback_end.take().unwrap_or(now);
        let had_unsynced_writes =
            device
                .disk
                .crash(crash.unsynced_writes, crash.cause.key, writeback_end);
        let crashed = Observation::DiskCrashed {
            mode: crash.unsynced_writes,
            had_unsynced_writes,
            written_back_until: writeback_end
                .0
                .checked_sub(WRITEBACK_DELAY.0)
                .map(VirtualTime),
        };
        self.observe(process, crashed);
        self.apply_pending_eviction(process);
        had_unsynced_writes
    }

    pub(crate) fn wipe_device(
        &mut self,
        process: ProcessIndex,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        self.replace_disk(process, Disk::new(), downtime, cause);
        self.record_trace(process, || TraceEvent::Wiped);
    }

    /// Stops every process of the device. They start from `disk` after `downtime`.
    pub(crate) fn replace_disk(
        &mut self,
        process: ProcessIndex,
        disk: Disk,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        self.visit_device_processes(process, |world, process| {
            let cause = world.derive_process_cause(process, cause);
            world.stop_in_scope(process, StopScope::Device, downtime, cause)
        });
        let is_empty = disk.change_count == 0;
        self.observe(process, Observation::DiskReplaced { is_empty });

        self.get_device_mut(process).replace_disk(disk);
    }

    pub(in crate::world) fn record_client_resumption(&mut self) {
        if self.backend_pause.record_client_resumption(self.now) {
            for &service in self.table.clone().list_node_processes(NodeId::Backend) {
                let delay = VirtualDuration::ZERO;
                self.schedule_internal(delay, service, Cause::default(), Internal::ResumeBackend);
            }
        }
    }

    /// Call it after the backend has handled the timer `name`, which had a delay.
    pub(crate) fn pause_backend_if_idle(&mut self, name: &'static str) {
        if self.backend_pause.record_timer(name, self.now) {
            for &service in self.table.clone().list_node_processes(NodeId::Backend) {
                self.processes[service].begin_suspension();
                self.record_trace(service, || TraceEvent::Suspended);
            }
        }
    }

    pub(crate) fn resume_backend(&mut self, service: ProcessIndex) {
        self.processes[service].end_suspension();
        self.record_trace(service, || TraceEvent::Resumed);
    }

    /// Stops `process`, if it runs, for `downtime`. Its crash has not yet reached the disk.
    pub(super) fn stop_process(
        &mut self,
        process: ProcessIndex,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        self.stop_in_scope(process, StopScope::Process, downtime, cause);
    }

    fn stop_in_scope(
        &mut self,
        process: ProcessIndex,
        scope: StopScope,
        downtime: VirtualDuration,
        cause: Cause,
    ) {
        let number = self.processes[process].get_number();
        self.tracer.hasher.update(Tag::Crash, number, self.now.0);
        self.observe(process, Observation::Stopped);
        self.end_operation(process);
        self.discard_deferred_effects(process, scope);
        self.close_connections(process, scope, cause);
        self.get_device_mut(process)
            .disk
            .close_process_handles(process);
        if self.get_device(process).get_blocking_process() == Some(process) {
            self.set_device_blocked(process, false);
        }
        self.processes[process].stop();
        self.report_released_lock(process, cause);
        self.schedule_internal(downtime, process, cause, Internal::EndDowntime);
    }
}
