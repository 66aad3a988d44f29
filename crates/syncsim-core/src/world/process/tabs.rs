//! Opening, closing, reloading and freezing single processes of a device.

use super::crash::Crash;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::UnsyncedWrites;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Input};

impl World {
    /// Returns `process` if it is open, and otherwise the first open process of its device.
    #[inline]
    pub(crate) fn find_open_process(&self, process: ProcessIndex) -> ProcessIndex {
        if !self.processes[process].is_closed {
            return process;
        }
        (self.find_other_open_process(process))
            .expect("the last open process of a device does not close")
    }

    /// Returns false if `process` is closed, or is the last open one of its device.
    pub(crate) fn close_process(&mut self, process: ProcessIndex, cause: Cause) -> bool {
        let successor = self.find_other_open_process(process);
        let Some(successor) = successor.filter(|_| !self.processes[process].is_closed) else {
            return false;
        };
        self.record_trace(process, || TraceEvent::Closed);
        self.stop_tab(process, VirtualDuration::ZERO, cause);
        let state = &mut self.processes[process];
        state.is_closed = true;
        let is_edit = |input: &Input| matches!(input, Input::Edit(_));
        let (edits, others) = std::mem::take(&mut state.inbox)
            .into_iter()
            .partition(|(input, _)| is_edit(input));
        state.inbox = others;
        self.processes[successor].inbox.extend(edits);
        true
    }

    /// Returns false if `process` is not running.
    pub(crate) fn reload_process(
        &mut self,
        process: ProcessIndex,
        downtime: VirtualDuration,
        cause: Cause,
    ) -> bool {
        let is_running = self.processes[process].is_running();
        if is_running {
            self.record_trace(process, || TraceEvent::Crashed);
            self.stop_tab(process, downtime, cause);
        }
        is_running
    }

    /// Returns false if `process` is closed.
    pub(crate) fn freeze_process(
        &mut self,
        process: ProcessIndex,
        duration: VirtualDuration,
    ) -> bool {
        if self.processes[process].is_closed {
            return false;
        }
        self.processes[process].begin_freeze();
        // The other processes can only wait for its locks, but must stop waiting for its answers.
        let has_file_lock = self.get_device(process).disk.has_process_lock(process);
        let delay = match has_file_lock || self.processes[process].is_using_lock {
            true => duration,
            false => duration.min(self.get_contract(process).persistence_delay),
        };
        let frozen = Observation::Frozen {
            stall_end: self.now + delay,
            resume_time: self.now + duration,
        };
        self.observe(process, frozen);
        self.record_trace(process, || TraceEvent::Frozen);
        true
    }

    pub(crate) fn resume_frozen_process(&mut self, process: ProcessIndex) {
        if self.processes[process].end_freeze() {
            self.record_trace(process, || TraceEvent::Unfrozen);
        }
    }

    fn find_other_open_process(&self, process: ProcessIndex) -> Option<ProcessIndex> {
        let mut processes = self.table.list_device_processes(process).iter().copied();
        processes.find(|&other| other != process && !self.processes[other].is_closed)
    }

    fn stop_tab(&mut self, process: ProcessIndex, downtime: VirtualDuration, cause: Cause) {
        self.stop_process(process, downtime, cause);
        let crash = Crash {
            unsynced_writes: UnsyncedWrites::Keep,
            downtime,
            cause,
            is_exit: false,
        };
        self.crash_device(process, crash);
    }
}
