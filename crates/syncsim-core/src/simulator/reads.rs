//! The read steps of a plan, which the `view` oracle judges.

use super::pending::{Cause, Input};
use super::simulation::{Abort, Simulation};
use super::world::World;
use crate::engine::Engine;
use crate::id::{ClientId, NodeId, NotebookId};
use crate::model::view::Reader;
use crate::trace::TraceEvent;

impl<E: Engine> Simulation<'_, E> {
    /// Reads every notebook of the running client `node`, now and after each of its next
    /// `message_count` messages.
    pub(super) fn apply_read(&mut self, node: u32, message_count: u32) -> Result<(), Abort> {
        let NodeId::Client(client) = NodeId::from_number(node) else {
            unreachable!("only clients are read")
        };
        let pending_count = &mut self.world.nodes[node as usize].pending_read_count;
        *pending_count = message_count.max(*pending_count);
        for notebook in self.list_notebooks(client) {
            let item_count = self.record_notebook_read(client, notebook)?;
            self.world.record_trace(node, || TraceEvent::Read {
                notebook,
                item_count,
            });
        }
        Ok(())
    }

    /// Reads one notebook for the `view` oracle, and returns the number of its items.
    pub(super) fn record_notebook_read(
        &mut self,
        client: ClientId,
        notebook: NotebookId,
    ) -> Result<u32, Abort> {
        let state = self.read_notebook(client, notebook)?;
        let reader = self.world.create_reader(client, notebook);
        self.view_log.record_notebook::<E::Model>(reader, &state);
        Ok(state.len() as u32)
    }
}

impl World {
    /// Describes a read that has just returned.
    pub(super) fn create_reader(&self, client: ClientId, notebook: NotebookId) -> Reader {
        let state = &self.nodes[NodeId::Client(client).to_number() as usize];
        Reader {
            client,
            notebook,
            start_count: state.start_count,
            disk_replacement_count: state.disk_replacement_count,
            time: self.now,
            edit_count: self.activity.get_edit_count(),
            reachable_edit_count: self.activity.count_reachable_edits(client),
        }
    }

    /// Records the delivery of a message, and queues the read that a step has asked to follow it.
    #[inline(always)]
    pub(super) fn record_delivery(&mut self, sender: u32, receiver: u32, cause: Cause) {
        self.activity.record_delivery(sender, receiver);
        let pending_count = &mut self.nodes[receiver as usize].pending_read_count;
        if *pending_count > 0 {
            *pending_count -= 1;
            self.schedule_input(self.now, receiver, cause, Input::Read { message_count: 0 });
        }
    }
}
