//! Changes of a notebook's members.

use syncsim::{AccessChange, EngineResult};

use super::ReferenceBackend;

impl ReferenceBackend {
    pub(super) fn change_access(&mut self, change: AccessChange) -> EngineResult<()> {
        let index = self.find_index(change.notebook)?;
        let notebook = &mut self.notebooks[index];
        let head = notebook.log.get_head();
        match (
            notebook.members.binary_search(&change.client),
            change.is_member,
        ) {
            (Err(index), true) => {
                notebook.members.insert(index, change.client);
                self.get_session(change.client).head_sum += head;
            }
            (Ok(index), false) => {
                notebook.members.remove(index);
                self.get_session(change.client).head_sum -= head;
            }
            (Ok(_), true) | (Err(_), false) => {}
        }
        Ok(())
    }
}
