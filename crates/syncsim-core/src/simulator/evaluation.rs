//! Evaluating the oracles in their fixed order, so that the oracle that fails does not depend on
//! the number of clients.

use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::id::{ClientId, NodeId};
use crate::model::Model;
use crate::oracle::digest::Observation;
use crate::oracle::{acknowledgement, convergence};
use crate::result::HarnessErrorReason;
use crate::time::VirtualDuration;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

impl<E: Engine> Simulation<'_, E> {
    /// Executes the plan. `Ok` is a pass.
    pub(super) fn execute(&mut self) -> Result<(), Abort> {
        self.world.schedule_plan(self.plan);
        // A fault of the last step must still apply to what that step causes at the same time.
        self.run_until(self.plan.barrier + VirtualDuration(1))?;
        let settled = self.settle()?;
        self.world.classify_edits();

        let (ledger, coverage) = (&self.world.ledger, &mut self.world.counters.coverage);
        convergence::check_groups(&self.model, ledger, &settled)?;
        for (notebook, state) in settled.list_agreed_states() {
            self.model
                .check_durability(notebook, state, ledger, coverage)?;
        }
        for (notebook, state) in settled.list_agreed_states() {
            self.model.check_state(notebook, state, ledger)?;
        }
        let get_start_count =
            |client| self.world.nodes[NodeId::Client(client).to_number() as usize].start_count;
        acknowledgement::check_edits(ledger, &self.contract, get_start_count)?;
        self.check_recovery(&settled)?;
        self.check_not_vacuous()
    }

    /// Reads every notebook of `clients`, and hashes the digests.
    pub(super) fn observe_clients(
        &mut self,
        clients: &[ClientId],
    ) -> Result<Observation<E::Model>, Abort> {
        let mut observation = Observation::new();
        for &client in clients {
            let node = NodeId::Client(client).to_number();
            for notebook in self.list_notebooks(client) {
                let digest = observation.insert_state(
                    notebook,
                    client,
                    self.read_notebook(client, notebook)?,
                );
                self.world
                    .hasher
                    .update(Tag::Digest, node.into(), digest.0 as u64);
                self.world
                    .hasher
                    .update(Tag::Digest, notebook.0.into(), (digest.0 >> 64) as u64);
                self.world
                    .record_trace(node, || TraceEvent::Digest { notebook, digest });
            }
        }
        Ok(observation)
    }

    fn check_not_vacuous(&self) -> Result<(), Abort> {
        let (executed_count, planned_count) = (self.executed_edit_count, self.planned_edit_count);
        let message = if executed_count != planned_count {
            format!("only {executed_count} of the plan's {planned_count} edits were executed")
        } else if !self.has_visible_edit {
            format!("none of the plan's {planned_count} edits was ever visible on a client")
        } else {
            return Ok(());
        };
        Err(Abort::from_reason(
            HarnessErrorReason::VacuousExecution,
            message,
        ))
    }
}
