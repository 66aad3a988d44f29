//! The cache of [`Bug::RecreatedItemStaysDeleted`](crate::Bug::RecreatedItemStaysDeleted).

use std::collections::BTreeMap;

use syncsim::{Context, EngineResult, ItemId, NotebookId};

use super::ReferenceClient;

/// The generation of each note that this process has deleted. No creation removes an entry.
#[derive(Default)]
pub(super) struct TombstoneCache(BTreeMap<NotebookId, BTreeMap<ItemId, u32>>);

impl TombstoneCache {
    pub fn record_deletion(&mut self, notebook: NotebookId, note: ItemId, generation: u32) {
        (self.0.entry(notebook).or_default().entry(note)).or_insert(generation);
    }

    /// Returns the notes whose tombstones hide a later creation, ascending.
    pub fn list_hidden_notes(
        &self,
        context: &mut Context<'_>,
        client: &mut ReferenceClient,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let Some(generations) = self.0.get(&notebook) else {
            return Ok(Vec::new());
        };
        let document = client.read_document(context, notebook)?;
        let entries = generations.iter();
        let hidden =
            entries.filter(|&(&note, &generation)| document.get_generation(note) > generation);
        Ok(hidden.map(|(&note, _)| note).collect())
    }
}
