//! The read steps of a plan, which the `view` oracle judges.

use std::collections::VecDeque;

use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{ClientId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::view::Reader;
use crate::trace::TraceEvent;
use crate::world::World;
use crate::world::process::operation::state::Continuation;
use crate::world::scheduler::pending::{Cause, Input};

impl<E: Engine> Simulation<'_, E> {
    /// Reads every notebook of the running client `process`, now and after each of its next
    /// `message_count` messages.
    pub(crate) fn apply_read(
        &mut self,
        process: ProcessIndex,
        message_count: u32,
    ) -> Result<(), Abort> {
        let pending_count = &mut self.world.processes[process].pending_read_count;
        *pending_count = message_count.max(*pending_count);
        let mut notebooks = self.list_notebooks(self.world.get_client_id(process));
        notebooks.retain(|&notebook| {
            self.world.access.is_accessible(process, notebook)
                || self.world.must_hide_notebook(process, notebook)
        });
        self.record_reads(process, notebooks.into(), true)
    }

    /// Reads `notebooks` for the `view` oracle. The reads of a step appear in the trace.
    pub(crate) fn record_reads(
        &mut self,
        process: ProcessIndex,
        mut notebooks: VecDeque<NotebookId>,
        is_step: bool,
    ) -> Result<(), Abort> {
        while let Some(&notebook) = notebooks.front() {
            let Some(state) = self.try_read_current_state(process, notebook)? else {
                (self.world)
                    .set_continuation(process, Continuation::RecordReads { notebooks, is_step });
                break;
            };
            notebooks.pop_front();
            if self.world.access.is_accessible(process, notebook) {
                let reader = self.world.create_reader(process, notebook);
                self.view_log.record_notebook::<E::Model>(reader, &state);
            } else if let Some(&item) = state.keys().next() {
                self.world.record_revoked_item(process, notebook, item);
            }
            if is_step {
                self.world.record_trace(process, || TraceEvent::Read {
                    notebook,
                    item_count: state.len() as u32,
                });
            }
        }
        Ok(())
    }
}

impl World {
    /// Returns the client of `process`, which must not be a service of the backend.
    pub(crate) fn get_client_id(&self, process: ProcessIndex) -> ClientId {
        match self.get_node_id(process) {
            NodeId::Client(client) => client,
            NodeId::Backend => unreachable!("only clients are read and edited"),
        }
    }

    /// Describes a read that has just returned.
    pub(crate) fn create_reader(&self, process: ProcessIndex, notebook: NotebookId) -> Reader {
        let state = &self.processes[process];
        let client = self.get_client_id(process);
        let membership = self.access.memberships.get_membership(client, notebook);
        Reader {
            client,
            process,
            notebook,
            start_count: state.logical_start_count,
            disk_replacement_count: self.get_device(process).get_disk_replacement_count(),
            time: self.now,
            edit_count: self.activity.get_edit_count(),
            discarded_edit_count: membership.discarded_edit_count,
            last_input_at: self.activity.get_last_input_time(client),
            restore_count: self.backend_backups.restores.len() as u32,
            reachable_edit_count: self.activity.count_reachable_edits(process),
        }
    }

    /// Records the delivery of a message, and queues the read that a step has asked to follow it.
    #[inline(always)]
    pub(crate) fn record_delivery(
        &mut self,
        sender: ProcessIndex,
        sender_node: NodeId,
        receiver: ProcessIndex,
        cause: Cause,
    ) {
        self.activity.record_delivery(sender, receiver);
        self.activity.record_input(receiver, self.now);
        if sender_node != NodeId::Backend && self.get_node_id(receiver) != NodeId::Backend {
            self.activity.record_peer_message();
        }
        let pending_count = &mut self.processes[receiver].pending_read_count;
        if *pending_count > 0 {
            *pending_count -= 1;
            self.schedule_input(self.now, receiver, cause, Input::Read { message_count: 0 });
        }
    }
}
