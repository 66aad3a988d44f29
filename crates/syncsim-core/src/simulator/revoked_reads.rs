//! Reading the notebooks that clients have left, for a contract with `hides_revoked_notebooks`.

use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::id::NodeId;
use crate::oracle::isolation;
use crate::result::Violation;

impl<E: Engine> Simulation<'_, E> {
    /// Returns the violation of the first process that shows an item of a notebook that it has left.
    /// Call it after settlement, and before a restart can remove the item.
    pub(super) fn find_revoked_item(&mut self) -> Result<Option<Box<Violation>>, Abort> {
        if !self.contract.hides_revoked_notebooks {
            return Ok(None);
        }
        for process in self.world.processes.list_indexes() {
            let NodeId::Client(client) = self.world.get_node_id(process) else {
                continue;
            };
            if self.world.processes[process].is_closed {
                continue;
            }
            for notebook in self.list_notebooks(client) {
                if !self.world.access.is_accessible(process, notebook)
                    && let Some(&item) = self.read_notebook(process, notebook)?.keys().next()
                {
                    return Ok(Some(isolation::report_revoked_item(client, notebook, item)));
                }
            }
        }
        Ok(None)
    }
}
