//! Suspending clients during a probe.

use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::ClientId;
use crate::index::ProcessIndex;

impl<E: Engine> Simulation<'_, E> {
    /// Returns the main process of each of the plan's clients but `excluded_client`.
    pub(super) fn list_client_devices(
        &self,
        excluded_client: Option<ClientId>,
    ) -> Vec<ProcessIndex> {
        (self.plan.clients.iter())
            .filter(|client| Some(client.id) != excluded_client)
            .map(|client| self.world.table.get_main_process(client.id.into()))
            .collect()
    }

    /// Calls `run` while the devices of `processes` are suspended. Their connections stay open.
    pub(super) fn run_while_suspended<T>(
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
