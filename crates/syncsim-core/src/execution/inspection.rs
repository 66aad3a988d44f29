//! Reports the state of an execution that has stopped.
//!
//! A read is a handler, and may wait for timers and syncs. So the rest of the plan and all messages
//! are removed first, and a read that waits gets only the local events of its own device.

use super::client::continuation::Continuation;
use super::instance::Instance;
use super::simulation::{Abort, Simulation};
use crate::contract::AcknowledgementLevel;
use crate::engine::Engine;
use crate::id::{EditId, NotebookId};
use crate::index::{DeviceIndex, IndexedVec, ProcessIndex};
use crate::model::NotebookState;
use crate::result::HarnessErrorReason;
use crate::time::{VirtualDuration, VirtualTime};
use crate::trace::inspection::{
    InspectionRecord, InspectionRequest, ProcessState, UnacknowledgedEdit,
};
use crate::world::process::operation::MAX_OPERATION_TIME;
use crate::world::scheduler::TimedEvents;
use crate::world::scheduler::pending::{Input, Internal, Pending, PendingKind};

/// The state of one device while its processes are read.
struct DeviceReads {
    /// The local events that were pending at `stop_time`, until a read first waits.
    withheld_events: TimedEvents,
    stop_time: VirtualTime,
    /// The reads of earlier devices have advanced the clock to this time.
    start_time: VirtualTime,
}

impl<E: Engine> Simulation<'_, E> {
    /// Ends the execution like an error, so that every stage returns at once.
    #[cold]
    pub(super) fn stop_for_inspection(&self) -> Abort {
        let message = "the execution has stopped for an inspection".to_owned();
        Abort::from_reason(HarnessErrorReason::InternalError, message)
    }

    #[cold]
    pub(super) fn report_inspection(&mut self, request: InspectionRequest) {
        self.inspected_event_index = u64::MAX;
        self.event_limit = u64::MAX;
        let stop_time = self.world.now;
        self.world.record_inspection(&InspectionRecord::Position {
            event_index: self.world.event_count.saturating_sub(1),
            time: stop_time,
        });
        let mut events: IndexedVec<ProcessIndex, TimedEvents> =
            self.world.processes.map(|_| Vec::new());
        for (time, event) in self.world.take_pending_events() {
            events[event.process].push((time, event));
        }
        let table = self.world.table.clone();
        let mut devices: Vec<DeviceIndex> = table.device_processes.list_indexes().collect();
        let get_node = |device: DeviceIndex| table.rows[table.device_processes[device][0]].node;
        devices.retain(|&device| request.node.is_none_or(|node| node == get_node(device)));
        for &device in &devices {
            let state = self.world.describe_device(device);
            self.world
                .record_inspection(&InspectionRecord::Device(state));
            for &process in &table.device_processes[device] {
                let state = self.describe_process(process, &events[process]);
                self.world
                    .record_inspection(&InspectionRecord::Process(state));
            }
            if request.includes_disks {
                self.world.report_disk(device);
            }
        }
        for &device in &devices {
            let processes = &table.device_processes[device];
            let device_events = processes.iter().flat_map(|&process| &events[process]);
            let local_events = device_events.filter(|(_, event)| is_local_event(event));
            let mut reads = DeviceReads {
                withheld_events: local_events.copied().collect(),
                stop_time,
                start_time: self.world.now,
            };
            reads.withheld_events.sort_by_key(|&(time, _)| time);
            for &process in processes {
                if let Err(abort) = self.report_replica(process, &mut reads) {
                    let reason = describe_abort(abort);
                    let record = InspectionRecord::UnreadableProcess { process, reason };
                    self.world.record_inspection(&record);
                }
            }
            self.world.take_pending_events();
        }
        self.world.record_inspection(&InspectionRecord::End);
    }

    fn describe_process(&mut self, process: ProcessIndex, events: &TimedEvents) -> ProcessState {
        let mut state = self.world.describe_process(process, events);
        for (_, event) in events {
            if let PendingKind::Input(Input::Edit(step_index)) = event.kind {
                let step = &self.plan.steps[step_index as usize];
                state.waiting_edits.push(EditId(step.id.0));
            }
        }
        let levels = &self.world.get_contract(process).acknowledgement_levels;
        let highest_level: Option<AcknowledgementLevel> = levels.iter().copied().max();
        for record in self.checkers.get_ledger().get_records() {
            let acknowledgement = record.find_highest_acknowledgement();
            if record.process == process
                && record.rejected_at.is_none()
                && acknowledgement < highest_level
            {
                state.unacknowledged_edits.push(UnacknowledgedEdit {
                    id: record.id,
                    notebook: record.notebook,
                    acknowledgement,
                });
            }
        }
        state
    }

    fn report_replica(
        &mut self,
        process: ProcessIndex,
        reads: &mut DeviceReads,
    ) -> Result<(), Abort> {
        if !self.world.processes[process].is_running() {
            return Ok(());
        }
        // The engine expects the call that has waited to be repeated, and no other one.
        if let Some(operation) = &self.world.processes[process].operation
            && self.world.is_operation_deferred(process)
        {
            let message = format!(
                "{} is waiting; inspect a later event",
                operation.description
            );
            return Err(Abort::from_reason(HarnessErrorReason::Unsupported, message));
        }
        self.world.prepare_inspection_reads(process);
        if let Some(state) = self
            .call_report_state(process)?
            .filter(|state| !state.is_null())
        {
            let json = state.to_string();
            self.world
                .record_inspection(&InspectionRecord::ExposedState { process, json });
        }
        if !matches!(self.instances[process], Instance::Client(_)) {
            return Ok(());
        }
        for notebook in self.list_accessible_notebooks(process) {
            let state = self.read_stopped_replica(process, notebook, reads)?;
            self.world.record_inspection(&InspectionRecord::Notebook {
                process,
                notebook,
                wait_time: VirtualDuration(self.world.now.0 - reads.start_time.0),
            });
            for (id, item) in state {
                let json = serde_json::to_string(&item)
                    .unwrap_or_else(|_| serde_json::Value::from(format!("{item:?}")).to_string());
                self.world
                    .record_inspection(&InspectionRecord::Item { id, json });
            }
        }
        Ok(())
    }

    fn read_stopped_replica(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
        reads: &mut DeviceReads,
    ) -> Result<NotebookState<E::Model>, Abort> {
        let deadline = self.world.now + MAX_OPERATION_TIME;
        loop {
            if let Some(state) = self.try_read_notebook(process, notebook)? {
                return Ok(state);
            }
            self.set_continuation(process, Continuation::Observe);
            for (time, event) in reads.withheld_events.drain(..) {
                let time = reads.start_time + VirtualDuration(time.0 - reads.stop_time.0);
                self.world.scheduler.push(time, event);
            }
            // The completion of the read takes the continuation.
            while self.continuations[process].is_some() {
                let next_event = self.world.scheduler.pop();
                let Some((time, event)) = next_event.filter(|&(time, _)| time <= deadline) else {
                    let message = format!("its read did not complete within {MAX_OPERATION_TIME}");
                    return Err(Abort::from_reason(HarnessErrorReason::Unsupported, message));
                };
                self.world.now = time;
                if is_local_event(&event) {
                    self.apply_local_event(event)?;
                }
            }
            if !self.world.processes[process].is_running() {
                let message = "it has stopped during its read".to_owned();
                return Err(Abort::from_reason(HarnessErrorReason::Unsupported, message));
            }
        }
    }

    fn apply_local_event(&mut self, event: Pending) -> Result<(), Abort> {
        let Pending { process, cause, .. } = event;
        match event.kind {
            PendingKind::Input(input) => {
                let inbox = &mut self.world.processes[process].inbox;
                inbox.push_back((input, cause));
            }
            PendingKind::Internal(event) => {
                self.get_step_runner()
                    .handle_internal_event(process, event, cause);
            }
            PendingKind::Deadline | PendingKind::IdleCheck => {}
        }
        self.advance_device(process)
    }
}

/// Returns true for the events that a read may wait for: timers, storage and the device's other processes.
fn is_local_event(event: &Pending) -> bool {
    matches!(
        event.kind,
        PendingKind::Input(
            Input::Timer(_)
                | Input::SyncCompleted { .. }
                | Input::Device { .. }
                | Input::Operation(..)
        ) | PendingKind::Internal(Internal::CompleteSync { .. })
    )
}

fn describe_abort(abort: Abort) -> String {
    match abort {
        Abort::Violation(violation) => violation.message,
        Abort::HarnessError(error) => error.message,
        Abort::ProbePassed(_) => "its read has started a probe".to_owned(),
    }
}
