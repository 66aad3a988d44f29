//! Describes devices, processes and disks for an inspection. The execution does not continue afterwards.

use super::World;
use super::network::EndState;
use super::process::crash::PendingCrashes;
use super::scheduler::TimedEvents;
use super::scheduler::pending::{Input, Pending, PendingKind};
use super::storage::errors::StorageErrors;
use crate::index::{DeviceIndex, ProcessIndex};
use crate::time::VirtualDuration;
use crate::trace::inspection::{
    ConnectionState, DeviceState, InspectionRecord, ProcessState, ProcessStatus, TimerState,
};

impl World {
    /// Removes every event that has not been handled, also from the inboxes. None is earlier than `now`.
    pub(crate) fn take_pending_events(&mut self) -> TimedEvents {
        let mut events = TimedEvents::new();
        for process in self.processes.list_indexes() {
            let state = &mut self.processes[process];
            let held_inputs = state.operation.iter_mut();
            let held_inputs = held_inputs.flat_map(|operation| operation.held_inputs.drain(..));
            for (input, cause) in held_inputs.chain(state.inbox.drain(..)) {
                let pending = Pending {
                    process,
                    cause,
                    kind: PendingKind::Input(input),
                };
                events.push((self.now, pending));
            }
        }
        self.scheduler.resume_timeouts(self.now);
        events.extend(self.scheduler.take_all(self.now));
        events
    }

    pub(crate) fn describe_device(&self, index: DeviceIndex) -> DeviceState {
        let device = &self.devices[index];
        DeviceState {
            index,
            node: self.get_node_id(self.table.device_processes[index][0]),
            is_online: device.is_online(),
            wall_clock_micros: device.clock.get_micros(self.now),
            disk_bytes: device.disk.count_used_bytes(),
            has_unsynced_changes: device.disk.has_unsynced_change_since(0),
        }
    }

    /// `events` are the pending events of `process`. The result has no edits, which the world does not know.
    pub(crate) fn describe_process(
        &mut self,
        process: ProcessIndex,
        events: &TimedEvents,
    ) -> ProcessState {
        let state = &self.processes[process];
        let mut timers = Vec::new();
        let mut incoming_connections = Vec::new();
        for (time, event) in events {
            match event.kind {
                PendingKind::Input(Input::Timer(id)) => {
                    // A timer stays queued after it is canceled, and after a crash.
                    let timer = self.timers.get(id);
                    let timer = timer.filter(|timer| state.is_running_since(timer.start_count));
                    timers.extend(timer.map(|timer| TimerState {
                        name: timer.name.to_owned(),
                        remaining_time: VirtualDuration(time.0 - self.now.0),
                    }));
                }
                PendingKind::Input(Input::Message { connection, .. }) => {
                    incoming_connections.push(connection);
                }
                _ => {}
            }
        }
        incoming_connections.sort_unstable();
        let status = self.get_process_status(process);
        let mut connections = Vec::new();
        for id in state.connections.clone() {
            let is_broken = self.connections[id].is_broken;
            let (end, peer_end) = self.connections[id].get_ends(process);
            let peer_process = self.table.find_process_name(peer_end.process);
            let message_count = incoming_connections.partition_point(|&other| other <= id)
                - incoming_connections.partition_point(|&other| other < id);
            connections.push(ConnectionState {
                id,
                peer: peer_end.node,
                peer_process: peer_process.map(str::to_owned),
                is_open: end.state == EndState::Open,
                is_broken,
                incoming_message_count: message_count as u32,
            });
        }
        ProcessState {
            index: process,
            name: self.table.find_process_name(process).map(str::to_owned),
            status,
            waiting_edits: Vec::new(),
            unacknowledged_edits: Vec::new(),
            timers,
            connections,
        }
    }

    fn get_process_status(&self, process: ProcessIndex) -> ProcessStatus {
        let state = &self.processes[process];
        if state.is_closed {
            ProcessStatus::Closed
        } else if !state.is_running() {
            ProcessStatus::Stopped
        } else if state.is_ready() {
            ProcessStatus::Running
        } else if state.is_blocked() {
            ProcessStatus::Blocked
        } else {
            ProcessStatus::Suspended
        }
    }

    /// Removes the faults that would keep the device of `process` from answering a read.
    pub(crate) fn prepare_inspection_reads(&mut self, process: ProcessIndex) {
        self.get_device_mut(process).storage_errors = StorageErrors::default();
        // Another tab may hold a lock that the read needs.
        self.visit_device_processes(process, |world, process| {
            let state = &mut world.processes[process];
            state.end_all_suspensions();
            state.crashes = PendingCrashes::default();
        });
    }

    pub(crate) fn report_disk(&mut self, device: DeviceIndex) {
        let observer = &mut self.tracer.observer;
        self.devices[device]
            .disk
            .visit_content(&mut |record| observer.record_inspection(&record));
    }

    pub(crate) fn record_inspection(&mut self, record: &InspectionRecord) {
        self.tracer.observer.record_inspection(record);
    }
}
