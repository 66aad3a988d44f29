//! Shows only the notes that match the app's query, with the bugs of a client that replicates by query.
//!
//! The log of a notebook has all of its operations, so the correct client only filters its reads. Each bug
//! makes that result differ as it would if the backend selected the notes.

use std::collections::{BTreeMap, BTreeSet};

use syncsim::model::notebook::Note;
use syncsim::{Context, EngineResult, Event, ItemId, NotebookId, Query};

use super::ReferenceClient;
use crate::defects::Bug;
use crate::operation::Operation;
use crate::protocol::{BackendMessage, is_backend_message};

type Notes = BTreeMap<ItemId, Note>;

#[derive(Default)]
pub struct QueryFilter {
    /// The query that the client was last told of, for each notebook that has one.
    queries: BTreeMap<NotebookId, Query>,
    /// The notebooks that have had no response on the current connection.
    catching_up_notebooks: BTreeSet<NotebookId>,
    /// The last matching version of each note whose removal [`Bug::CatchUpOmitsRemoval`] has omitted.
    retained_notes: BTreeMap<NotebookId, Notes>,
    /// The versions that [`Bug::WiderQuerySkipsBackfill`] has not downloaded.
    skipped_notes: BTreeMap<NotebookId, Notes>,
}

impl QueryFilter {
    pub fn load_query(&mut self, context: &Context<'_>, notebook: NotebookId) {
        match context.find_query(notebook) {
            Some(query) => self.queries.insert(notebook, query),
            None => self.queries.remove(&notebook),
        };
    }

    /// Returns true if the client shows exactly the notes of its document.
    #[inline]
    pub fn is_transparent(&self) -> bool {
        self.queries.is_empty() && self.skipped_notes.is_empty()
    }

    /// Returns what the client shows of the note `id`, which its document has as `note`.
    pub fn filter_note(&self, notebook: NotebookId, id: ItemId, note: Note) -> Option<Note> {
        let find_version =
            |versions: &'_ BTreeMap<NotebookId, Notes>| versions.get(&notebook)?.get(&id).cloned();
        if !self.is_match(notebook, &note) {
            return find_version(&self.retained_notes);
        }
        (find_version(&self.skipped_notes).as_ref() != Some(&note)).then_some(note)
    }

    fn is_match(&self, notebook: NotebookId, note: &Note) -> bool {
        let query = self.queries.get(&notebook);
        query.is_none_or(|query| query.matches_value(&note.title))
    }

    fn read_matching_notes(
        &self,
        context: &mut Context<'_>,
        client: &mut ReferenceClient,
        notebook: NotebookId,
    ) -> EngineResult<Notes> {
        let mut notes = client.read_document(context, notebook)?.read_notes();
        notes.retain(|_, note| self.is_match(notebook, note));
        Ok(notes)
    }

    pub(super) fn handle_query_change(
        &mut self,
        context: &mut Context<'_>,
        client: &mut ReferenceClient,
        notebook: NotebookId,
    ) -> EngineResult<()> {
        let previous_query = self.queries.remove(&notebook);
        self.load_query(context, notebook);
        self.retained_notes.remove(&notebook);
        if client.find_index(notebook).is_err() {
            return Ok(());
        }
        if client.defects.has_bug(Bug::WiderQuerySkipsBackfill)
            && let Some(previous_query) = previous_query
        {
            let mut notes = self.read_matching_notes(context, client, notebook)?;
            notes.retain(|_, note| !previous_query.matches_value(&note.title));
            self.skipped_notes
                .entry(notebook)
                .or_default()
                .extend(notes);
        }
        if client.defects.has_bug(Bug::EvictionDropsPendingEdit) {
            self.drop_unmatched_operations(context, client, notebook)?;
        }
        Ok(())
    }

    fn drop_unmatched_operations(
        &self,
        context: &mut Context<'_>,
        client: &mut ReferenceClient,
        notebook: NotebookId,
    ) -> EngineResult<()> {
        let mut evicted_notes = client.read_document(context, notebook)?.read_notes();
        evicted_notes.retain(|_, note| !self.is_match(notebook, note));
        let index = client.find_index(notebook)?;
        let outbox = &mut client.subscriptions[index].replica.state.outbox;
        outbox.retain(|entry| {
            !Operation::decode(&entry.encoded)
                .is_ok_and(|operation| evicted_notes.contains_key(&operation.note))
        });
        Ok(())
    }

    /// Returns the notebook and its matching notes, if `event` is the first response on its connection.
    pub(super) fn begin_catch_up(
        &mut self,
        context: &mut Context<'_>,
        client: &mut ReferenceClient,
        event: Event<'_>,
    ) -> EngineResult<Option<(NotebookId, Notes)>> {
        if let Event::ConnectionOpened { .. } = event {
            self.catching_up_notebooks = self.queries.keys().copied().collect();
        }
        if let Event::Message { payload, .. } = event
            && is_backend_message(payload)
            && let BackendMessage::Update(update) = postcard::from_bytes(payload)?
            && update.request_id.is_some()
            && client.find_index(update.notebook).is_ok()
            && self.catching_up_notebooks.remove(&update.notebook)
        {
            let notes = self.read_matching_notes(context, client, update.notebook)?;
            return Ok(Some((update.notebook, notes)));
        }
        Ok(None)
    }

    /// Keeps those of `previous_notes` that the catch-up should have removed, because they no longer match.
    pub(super) fn omit_removals(
        &mut self,
        context: &mut Context<'_>,
        client: &mut ReferenceClient,
        (notebook, mut previous_notes): (NotebookId, Notes),
    ) -> EngineResult<()> {
        let document = client.read_document(context, notebook)?;
        previous_notes.retain(|&id, _| {
            document
                .read_note(id)
                .is_some_and(|note| !self.is_match(notebook, &note))
        });
        self.retained_notes
            .entry(notebook)
            .or_default()
            .extend(previous_notes);
        Ok(())
    }
}
