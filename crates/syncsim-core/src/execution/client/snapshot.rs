//! Reading several clients at one time, although each may defer its reads.

use std::collections::VecDeque;

use crate::engine::Engine;
use crate::execution::checkers::oracle::digest::ClientStates;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ClientId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::NotebookState;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

/// A process and the notebooks that it has not returned yet.
struct PendingReads {
    process: ProcessIndex,
    notebooks: VecDeque<NotebookId>,
}

impl<E: Engine> Simulation<'_, E> {
    /// Reads every notebook on every process of `clients`, and hashes the digests.
    ///
    /// All reads begin now, and a process gets no message until it has returned its last notebook. So
    /// the waits of one client give no other more time to converge.
    pub(in crate::execution) fn observe_clients(
        &mut self,
        clients: &[ClientId],
    ) -> Result<ClientStates<E::Model>, Abort> {
        let mut states = ClientStates::new();
        let mut deferred_reads = Vec::new();
        // Those of the processes that are stopped, or busy with an earlier operation.
        let mut postponed_reads = Vec::new();
        let table = self.world.table.clone();
        for &client in clients {
            for &process in table.list_node_processes(client.into()) {
                let state = &self.world.processes[process];
                if state.is_closed {
                    continue;
                }
                let notebooks = self.list_accessible_notebooks(process).into();
                let mut reads = PendingReads { process, notebooks };
                if !state.is_running() || state.operation.is_some() {
                    postponed_reads.push(reads);
                } else if !self.continue_reads(&mut reads, &mut states)? {
                    deferred_reads.push(reads);
                }
            }
        }
        while !deferred_reads.is_empty() {
            // Each completion and each interruption ends one run of the event loop.
            self.run_events()?;
            let Some(index) = (deferred_reads.iter())
                .position(|reads| self.continuations[reads.process].is_none())
            else {
                continue;
            };
            let reads = &mut deferred_reads[index];
            if self.world.processes[reads.process].operation.is_none() {
                postponed_reads.push(deferred_reads.remove(index));
            } else if self.continue_reads(reads, &mut states)? {
                deferred_reads.remove(index);
            }
        }
        for PendingReads { process, notebooks } in postponed_reads {
            for notebook in notebooks {
                let state = self.read_notebook(process, notebook)?;
                self.add_observed_state(&mut states, process, notebook, state);
            }
        }
        Ok(states)
    }

    /// Adds the notebooks of `reads` to `states`. Returns false if the engine has deferred one.
    fn continue_reads(
        &mut self,
        reads: &mut PendingReads,
        states: &mut ClientStates<E::Model>,
    ) -> Result<bool, Abort> {
        let process = reads.process;
        while let Some(&notebook) = reads.notebooks.front() {
            let Some(state) = self.try_read_notebook(process, notebook)? else {
                self.await_deferred_read(process)?;
                return Ok(false);
            };
            reads.notebooks.pop_front();
            // The timeout of an operation applies to each notebook.
            if let Some(operation) = &mut self.world.processes[process].operation {
                operation.started_at = self.world.now;
            }
            self.add_observed_state(states, process, notebook, state);
        }
        self.end_read_operation(process)?;
        Ok(true)
    }

    fn add_observed_state(
        &mut self,
        states: &mut ClientStates<E::Model>,
        process: ProcessIndex,
        notebook: NotebookId,
        state: NotebookState<E::Model>,
    ) {
        let world = &mut self.world;
        let client = world.get_client_id(process);
        let query = world.find_query(process, notebook);
        let digest = states.insert_state(notebook, client, process, query, state);
        let number = world.processes[process].get_number();
        let hasher = &mut world.tracer.hasher;
        hasher.update(Tag::Digest, number, digest.0 as u64);
        hasher.update(Tag::Digest, notebook.0.into(), (digest.0 >> 64) as u64);
        world.record_trace(process, || TraceEvent::Digest { notebook, digest });
    }
}
