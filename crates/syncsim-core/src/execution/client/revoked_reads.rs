//! Reading the notebooks that clients have left, for a contract with `hides_revoked_notebooks`.

use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::result::Violation;
use crate::time::VirtualDuration;

/// The time in which a process that has loaded its storage removes the notebooks that it has left.
const REMOVAL_TIMEOUT: VirtualDuration = VirtualDuration::from_secs(10);

impl<E: Engine> Simulation<'_, E> {
    /// Returns true if the running `process`, which has left `notebook`, has had the time to hide it:
    /// [`REMOVAL_TIMEOUT`] since it was loaded, and the `persistence_delay` since a later notification.
    pub(super) fn must_hide_notebook(&self, process: ProcessIndex, notebook: NotebookId) -> bool {
        let contract = self.world.get_contract(process);
        if !contract.hides_revoked_notebooks {
            return false;
        }
        let client = self.world.get_client_id(process);
        let activity = self.checkers.get_activity();
        let has_run_for =
            |start, timeout| activity.has_run_for(process, start, self.world.now, timeout);
        let notified_at = self.access.notification_times.get(&(client, notebook));
        let start = activity.get_start(client, self.world.processes[process].logical_start_count);
        notified_at.is_none_or(|&time| {
            time < start.started_at || has_run_for(time, contract.persistence_delay)
        }) && (start.loaded_at).is_some_and(|time| has_run_for(time, REMOVAL_TIMEOUT))
    }

    /// Returns the violation of the first process that has shown an item of a notebook that it has left.
    /// Call it after settlement, and before a restart can remove the item.
    pub(in crate::execution) fn find_revoked_item(
        &mut self,
    ) -> Result<Option<Box<Violation>>, Abort> {
        if !self
            .world
            .contracts
            .has_any_client(|contract| contract.hides_revoked_notebooks)
        {
            return Ok(None);
        }
        for process in self.world.processes.list_indexes() {
            let NodeId::Client(client) = self.world.get_node_id(process) else {
                continue;
            };
            if self.world.processes[process].is_closed
                || !self.world.get_contract(process).hides_revoked_notebooks
            {
                continue;
            }
            for notebook in self.list_notebooks(client) {
                if !self.access.is_accessible(process, notebook)
                    && let Some(&item) = self.read_notebook(process, notebook)?.keys().next()
                {
                    (self.checkers).record_revoked_item(self.world.now, process, notebook, item);
                }
            }
        }
        Ok(self.checkers.take_revoked_item())
    }
}
