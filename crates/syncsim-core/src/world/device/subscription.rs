//! The queries of a client's app. They are the app's own state, so no fault of its device changes them.

use std::rc::Rc;

use crate::engine::Query;
use crate::id::NotebookId;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, DeviceInput};

impl World {
    /// Returns `None` if the client of `process` subscribes to all of `notebook`.
    pub(crate) fn find_query(
        &self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> Option<&Rc<Query>> {
        self.queries.get(&(self.get_client_id(process), notebook))
    }

    /// Replaces the query of the client of `process`, and tells its running processes before their next
    /// edit, read or message. Returns false if `query` equals the current one.
    pub(crate) fn change_query(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
        query: Option<Rc<Query>>,
        cause: Cause,
    ) -> bool {
        if self.find_query(process, notebook) == query.as_ref() {
            return false;
        }
        let member = (self.get_client_id(process), notebook);
        match &query {
            Some(query) => self.queries.insert(member, query.clone()),
            None => self.queries.remove(&member),
        };
        self.observe(process, Observation::QueryChanged { notebook, query });
        self.visit_device_processes(process, |world, process| {
            let state = &world.processes[process];
            if state.is_running() {
                let input = state.create_device_input(DeviceInput::QueryChanged(notebook));
                let cause = world.derive_process_cause(process, cause);
                world.queue_early_input(process, input, cause);
            }
        });
        true
    }
}
