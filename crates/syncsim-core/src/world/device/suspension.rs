//! Suspending the device of a client, for a step or for a check.

use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::ClientId;
use crate::index::ProcessIndex;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::process::Process;

impl World {
    pub(crate) fn suspend_device(&mut self, process: ProcessIndex) {
        if !self.processes[process].is_suspended() {
            let now = self.now;
            (self.get_device_mut(process).suspension_clock).begin_suspension(now);
            self.backend_pause.record_client_suspension(self.now);
            self.activity.record_suspension_change(process, self.now);
        }
        self.change_device_processes(process, Process::begin_suspension);
        self.record_trace(process, || TraceEvent::Suspended);
    }

    pub(crate) fn resume_device(&mut self, process: ProcessIndex) {
        self.change_device_processes(process, Process::end_suspension);
        if !self.processes[process].is_suspended() {
            self.activity.record_suspension_change(process, self.now);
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

impl<E: Engine> Simulation<'_, E> {
    /// Returns the main process of each of the plan's clients but `excluded_client`.
    pub(crate) fn list_client_devices(
        &self,
        excluded_client: Option<ClientId>,
    ) -> Vec<ProcessIndex> {
        (self.plan.clients.iter())
            .filter(|client| Some(client.id) != excluded_client)
            .map(|client| self.world.table.get_main_process(client.id.into()))
            .collect()
    }

    /// Calls `run` while the devices of `processes` are suspended. Their connections stay open.
    pub(crate) fn run_while_suspended<T>(
        &mut self,
        processes: &[ProcessIndex],
        run: impl FnOnce(&mut Self) -> Result<T, Abort>,
    ) -> Result<T, Abort> {
        for &process in processes {
            self.world.suspend_device(process);
        }
        let value = run(self)?;
        for &process in processes {
            self.world.resume_device(process);
            self.advance_device(process)?;
        }
        Ok(value)
    }
}
