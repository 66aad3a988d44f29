//! Reading the states of clients, and the stage that judges the final one.

use super::checkers::oracle::digest::ClientStates;
use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::engine::invariant::Invariant;
use crate::id::ClientId;

use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

impl<E: Engine> Simulation<'_, E> {
    /// Judges the state `settled`, in which all clients have come to rest.
    pub(super) fn check_final_state(
        &mut self,
        settled: &ClientStates<E::Model>,
        invariants: &[Invariant<'_>],
    ) -> Result<(), Abort> {
        self.groups = self.list_members();
        self.checkers.check_final_state(&mut self.model, settled)?;
        self.check_invariants(invariants, true)?;
        self.checkers.check_acknowledged_edits()?;
        self.check_read_consistency(settled)
    }

    /// Reads every notebook on every process of `clients`, and hashes the digests.
    pub(super) fn observe_clients(
        &mut self,
        clients: &[ClientId],
    ) -> Result<ClientStates<E::Model>, Abort> {
        let mut observation = ClientStates::new();
        let table = self.world.table.clone();
        let processes = clients
            .iter()
            .flat_map(|&client| table.list_node_processes(client.into()));
        for &process in processes {
            if self.world.processes[process].is_closed {
                continue;
            }
            let client = self.world.get_client_id(process);
            let number = self.world.processes[process].get_number();
            for notebook in self.list_accessible_notebooks(process) {
                let digest = observation.insert_state(
                    notebook,
                    client,
                    process,
                    self.read_notebook(process, notebook)?,
                );
                self.world
                    .tracer
                    .hasher
                    .update(Tag::Digest, number, digest.0 as u64);
                self.world.tracer.hasher.update(
                    Tag::Digest,
                    notebook.0.into(),
                    (digest.0 >> 64) as u64,
                );
                self.world
                    .record_trace(process, || TraceEvent::Digest { notebook, digest });
            }
        }
        Ok(observation)
    }
}
