//! What the world provides for a read of a client.

use crate::id::{ClientId, NodeId};
use crate::index::ProcessIndex;
use crate::trace::Handler;
use crate::world::World;
use crate::world::scheduler::pending::Cause;

impl World {
    /// Returns the client of `process`, which must not be a service of the backend.
    pub(crate) fn get_client_id(&self, process: ProcessIndex) -> ClientId {
        match self.get_node_id(process) {
            NodeId::Client(client) => client,
            NodeId::Backend => unreachable!("only clients are read and edited"),
        }
    }

    /// Enters a read handler of `process`. `argument` is hashed into the trace.
    pub(crate) fn enter_read(&mut self, process: ProcessIndex, argument: u64) {
        let state = &self.processes[process];
        let key = (self.seed_key.derive_named("read"))
            .derive(state.get_number())
            .derive(self.now.0)
            .derive(state.handled_event_count);
        let cause = Cause::from_read(key, self.get_read_tag(process));
        self.enter_handler(process, Handler::Read, cause, argument);
    }
}
