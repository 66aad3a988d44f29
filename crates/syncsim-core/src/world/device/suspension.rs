//! Suspending the device of a client, for a step or for a check.

use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::process::Process;

impl World {
    pub(crate) fn suspend_device(&mut self, process: ProcessIndex) {
        if !self.processes[process].is_suspended() {
            let now = self.now;
            (self.get_device_mut(process).suspension_clock).begin_suspension(now);
            self.backend_pause.record_client_suspension(self.now);
            self.observe(process, Observation::SuspensionChanged);
        }
        self.change_device_processes(process, Process::begin_suspension);
        self.record_trace(process, || TraceEvent::Suspended);
    }

    pub(crate) fn resume_device(&mut self, process: ProcessIndex) {
        self.change_device_processes(process, Process::end_suspension);
        if !self.processes[process].is_suspended() {
            self.observe(process, Observation::SuspensionChanged);
            let now = self.now;
            (self.get_device_mut(process).suspension_clock).end_suspension(now);
            self.record_trace(process, || TraceEvent::Resumed);
            self.record_client_resumption();
        }
    }

    pub(crate) fn change_device_processes(
        &mut self,
        process: ProcessIndex,
        change_process: fn(&mut Process),
    ) {
        self.visit_device_processes(process, |world, process| {
            change_process(&mut world.processes[process])
        });
    }
}
