//! Wraps the correct client and injects the enabled client bugs around its handlers. With no bug
//! enabled it only forwards calls, and hides what its version lacks or its query excludes.
//! An engine of your own needs nothing like it.

use std::collections::{BTreeMap, BTreeSet};

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel, TextOffset};
use syncsim::stream::StreamEvent;
use syncsim::{
    AccessChange, AcknowledgementLevel, Client, ClientConfig, Context, DeviceEvent, EditId,
    EngineResult, ErrorResponse, ErrorStatus, Event, ItemId, Node, NotebookId, TimerId,
};

use super::ReferenceClient;
use super::head_poll::{HeadPoller, POLL_TIMER};
use super::missing_notes::MissingNotes;
use super::query_filter::QueryFilter;
use super::replica::Replica;
use super::tombstone_cache::TombstoneCache;
use crate::defects::{Bug, Defects};
use crate::operation::{Change, Operation, OperationReader};
use crate::protocol::{
    BackendMessage, Content, MAX_PAGE_LENGTH, Page, Snapshot, Update, is_backend_message,
};
use crate::versions::Version;

/// The bugs that inspect every page, which slows the client down.
const PAGE_BUGS: [Bug; 8] = [
    Bug::ArrivalOrderTiebreak,
    Bug::CloneIgnoresSource,
    Bug::EchoResurrectsNote,
    Bug::ReadOnlyDropsDownloads,
    Bug::RetryLoop,
    Bug::SkippedBatchItem,
    Bug::TimestampCursor,
    Bug::UpgradeSkipsBackfill,
];

/// The longest insertion that survives [`Bug::LongInsertionDropped`].
const INSERTION_BUFFER_BYTES: usize = 128;

/// The reference client, with the defects that the engine options select.
pub struct InjectingClient {
    client: ReferenceClient,
    defects: Defects,
    version: Version,
    /// The notebooks that [`Bug::RetryLoop`] affects until the connection ends.
    looping_notebooks: BTreeSet<NotebookId>,
    tombstones: TombstoneCache,
    /// The granted notebooks that [`Bug::GrantSkipsBackfill`] affects at their first update.
    granted_notebooks: BTreeSet<NotebookId>,
    /// The timers of the requests that [`Bug::StaleConnectionState`] keeps outstanding.
    stale_timers: Vec<TimerId>,
    missing_notes: MissingNotes,
    /// Whether [`Bug::PortalPageSkipsBackoff`] affects the end of the connection.
    skips_backoff: bool,
    filter: QueryFilter,
}

impl InjectingClient {
    pub(crate) fn start(
        context: &mut Context<'_>,
        config: &ClientConfig,
        defects: Defects,
    ) -> EngineResult<Self> {
        let seed = defects.leak_into_seed(context.generate_random_u64())?;
        let mut filter = QueryFilter::default();
        if defects.has_subscriptions {
            config
                .notebooks
                .iter()
                .for_each(|&notebook| filter.load_query(context, notebook));
        }
        Ok(Self {
            filter,
            client: ReferenceClient::start(context, config, seed, defects)?,
            defects,
            version: Version::from_context(context),
            looping_notebooks: BTreeSet::new(),
            tombstones: TombstoneCache::default(),
            granted_notebooks: BTreeSet::new(),
            stale_timers: Vec::new(),
            missing_notes: MissingNotes::default(),
            skips_backoff: false,
        })
    }

    #[inline(never)]
    fn handle_with_catch_up(
        &mut self,
        context: &mut Context<'_>,
        event: Event<'_>,
    ) -> EngineResult<()> {
        if self.defects.has_bug(Bug::CatchUpOmitsRemoval)
            && let Some(previous_notes) =
                self.filter
                    .begin_catch_up(context, &mut self.client, event)?
        {
            self.handle_with_bugs(context, event)?;
            return self
                .filter
                .omit_removals(context, &mut self.client, previous_notes);
        }
        self.handle_with_bugs(context, event)
    }

    fn handle_with_bugs(
        &mut self,
        context: &mut Context<'_>,
        event: Event<'_>,
    ) -> EngineResult<()> {
        match event {
            Event::Message { connection, .. } | Event::ConnectionClosed { connection, .. }
                if !self.client.connection.is_current(connection) =>
            {
                self.client.handle_event(context, event)
            }
            Event::Message { payload, .. } if !is_backend_message(payload) => {
                self.skips_backoff = self.defects.has_bug(Bug::PortalPageSkipsBackoff);
                self.client.handle_event(context, event)
            }
            Event::Timer {
                name: POLL_TIMER,
                token,
                ..
            } if self.client.poller.as_ref().is_some_and(HeadPoller::is_idle) => {
                let index = self
                    .client
                    .find_index(NotebookId(u32::try_from(token)?))
                    .ok();
                self.missing_notes.head_before_poll =
                    index.map(|index| self.client.subscriptions[index].get_known_head());
                self.client.handle_event(context, event)
            }
            Event::Message { payload, .. } => self.handle_message(context, payload),
            Event::ConnectionClosed { .. } => self.handle_closed(context, event),
            // It fires only with `Bug::RetryAfterClose`, whose retry would repair the stale request.
            Event::Timer { timer, .. }
                if self.stale_timers.contains(&timer) && self.client.connection.is_open() =>
            {
                Ok(())
            }
            _ => self.client.handle_event(context, event),
        }
    }

    fn handle_closed(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.looping_notebooks.clear();
        let mut timers = Vec::new();
        for subscription in &mut self.client.subscriptions {
            timers.push(subscription.retry_timer);
            if self.defects.has_bug(Bug::RetryAfterClose) {
                subscription.retry_timer = None;
            }
        }
        self.client.handle_event(context, event)?;
        if std::mem::take(&mut self.skips_backoff) {
            self.client.connection.connect(context);
        }
        if self.defects.has_bug(Bug::StaleConnectionState) {
            self.stale_timers = timers.iter().flatten().copied().collect();
            for (subscription, timer) in self.client.subscriptions.iter_mut().zip(timers) {
                subscription.retry_timer = timer;
            }
        }
        Ok(())
    }

    fn handle_message(&mut self, context: &mut Context<'_>, payload: &[u8]) -> EngineResult<()> {
        let BackendMessage::Update(update) = postcard::from_bytes(payload)? else {
            return self.client.handle_message(context, payload);
        };
        let Ok(index) = self.client.find_index(update.notebook) else {
            return self.client.handle_message(context, payload);
        };
        self.client.subscriptions[index].load_changes(context)?;
        let replica = &mut self.client.subscriptions[index].replica; // Own operations must come back in the log, or the client would push them for ever.
        if self.granted_notebooks.remove(&update.notebook) && !replica.has_unconfirmed_operations()
        {
            let unchanged = Snapshot {
                position: update.head,
                document: replica.read_document(context)?.clone(),
                ..Snapshot::default()
            };
            replica.apply_snapshot(context, &postcard::to_stdvec(&unchanged)?)?;
        }

        match update.content {
            Content::Page(page) if PAGE_BUGS.iter().any(|&bug| self.defects.has_bug(bug)) => {
                self.handle_page(context, update, page)
            }
            Content::Page(_) => self.client.handle_message(context, payload),
            Content::Snapshot(snapshot) => {
                if self.defects.has_bug(Bug::LateSnapshotDropsEdit) {
                    self.drop_unsynced_edits(update, &postcard::from_bytes(snapshot)?)?;
                }
                self.client.handle_message(context, payload)
            }
        }
    }

    /// Removes the edits that are being synced from the outbox, if `update` arrives late.
    fn drop_unsynced_edits(&mut self, update: Update<'_>, snapshot: &Snapshot) -> EngineResult<()> {
        let index = self.client.find_index(update.notebook)?;
        let subscription = &mut self.client.subscriptions[index];
        if update.request_id != Some(subscription.request_id)
            && (subscription.retry_count > 0 || subscription.has_pending_pages())
            && snapshot.position > subscription.replica.get_cursor()
        {
            for (_, edit) in &self.client.unsynced_edits {
                subscription
                    .replica
                    .state
                    .outbox
                    .retain(|entry| entry.edit != *edit);
            }
        }
        Ok(())
    }

    fn handle_page(
        &mut self,
        context: &mut Context<'_>,
        update: Update<'_>,
        page: Page<'_>,
    ) -> EngineResult<()> {
        let notebook = update.notebook;
        let index = self.client.find_index(notebook)?;
        let subscription = &mut self.client.subscriptions[index];
        if self.defects.has_bug(Bug::RetryLoop)
            && subscription.retry_count > 0
            && subscription.replica.has_unconfirmed_operations()
        {
            self.looping_notebooks.insert(notebook);
        }
        let replica = &mut subscription.replica;
        let mut resurrected_notes = Vec::new();
        if self.defects.has_bug(Bug::EchoResurrectsNote) && page.start <= replica.get_cursor() {
            resurrected_notes = find_deleted_echoes(context, replica, page)?;
        }
        let operations = &rewrite_operations(context, replica, self.defects, update, page)?;
        let content = Content::Page(Page { operations, ..page });
        let message = postcard::to_stdvec(&BackendMessage::Update(Update { content, ..update }))?;
        self.client.handle_message(context, &message)?;

        let subscription = &mut self.client.subscriptions[index];
        for &note in &resurrected_notes {
            let id = (subscription.replica.read_document(context)?).get_next_id(self.client.author);
            let change = Change::SetDeleted(false);
            let generation = (subscription.replica.read_document(context)?).get_generation(note);
            // A note has the number of the edit that created it.
            (subscription.replica).apply_local(
                context,
                EditId(note.0),
                &Operation {
                    id,
                    note,
                    generation,
                    change,
                },
            )?;
        }
        if !resurrected_notes.is_empty() || self.looping_notebooks.contains(&notebook) {
            subscription.start_request(context, &mut self.client.connection)?;
        }
        Ok(())
    }

    fn list_hidden_notes(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let mut notes = (self.tombstones).list_hidden_notes(context, &mut self.client, notebook)?;
        notes.extend(self.missing_notes.find_hidden_note(context, notebook));
        Ok(notes)
    }

    /// Returns the offset of the character whose index is `offset.utf16`.
    fn misread_offset(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        note: ItemId,
        offset: TextOffset,
    ) -> EngineResult<TextOffset> {
        let note = self.client.read_item(context, notebook, note)?;
        let body = note.unwrap_or_default().body;
        let prefix: String = body.chars().take(offset.utf16).collect();
        Ok(TextOffset::default().advance_over(&prefix))
    }
}

impl Node for InjectingClient {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        if !self.defects.has_bug(Bug::StaleResponseHidesNote) {
            return self.client.handle_stream_event(context, event);
        }
        if let Some((notebook, head)) = self.client.handle_poll_event(context, event)? {
            self.missing_notes.record_response(context, notebook, head);
        }
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        if change.is_member && self.defects.has_bug(Bug::GrantSkipsBackfill) {
            self.granted_notebooks.insert(change.notebook);
        }
        if self.defects.has_subscriptions {
            self.filter.load_query(context, change.notebook);
        }
        self.client.handle_access_change(context, change)
    }

    /// The correct client needs only the close that follows: it reconnects with backoff, and pushes again.
    fn handle_error_response(
        &mut self,
        _context: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        let subscriptions = self.client.subscriptions.iter_mut();
        for subscription in subscriptions.filter(|other| other.retry_timer.is_some()) {
            let outbox = &mut subscription.replica.state.outbox;
            if self.defects.has_bug(Bug::ErrorResponseDropsBatch)
                && response.status == ErrorStatus::ServiceUnavailable
            {
                outbox.drain(..outbox.len().min(MAX_PAGE_LENGTH));
            } else if self.defects.has_bug(Bug::RefusedEditOvertaken)
                && response.status.is_permanent()
            {
                outbox.rotate_left(outbox.len().min(1));
            }
        }
        Ok(())
    }

    #[inline]
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if self.defects.has_any_bug() {
            return self.handle_with_catch_up(context, event);
        }
        self.client.handle_event(context, event)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        if let DeviceEvent::QueryChanged { notebook } = event {
            return self
                .filter
                .handle_query_change(context, &mut self.client, notebook);
        }
        self.client.handle_device_event(context, event)
    }
}

impl Client<NotebookModel> for InjectingClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        self.version.check_edit(context, edit);
        if let (&NoteEdit::CreateNote { note, .. }, true) =
            (edit, self.defects.has_bug(Bug::StaleResponseHidesNote))
        {
            self.missing_notes.record_creation(notebook, note);
        }
        if let (&NoteEdit::DeleteNote { note }, true) =
            (edit, self.defects.has_bug(Bug::RecreatedItemStaysDeleted))
        {
            let generation = self
                .client
                .read_document(context, notebook)?
                .get_generation(note);
            self.tombstones.record_deletion(notebook, note, generation);
        }
        match edit {
            NoteEdit::InsertText { note, offset, text }
                if self.defects.has_bug(Bug::Utf16Index) =>
            {
                let edit = NoteEdit::InsertText {
                    note: *note,
                    offset: self.misread_offset(context, notebook, *note, *offset)?,
                    text: text.clone(),
                };
                self.client.apply_edit(context, notebook, id, &edit)?;
            }
            &NoteEdit::InsertText { note, ref text, .. }
                if self.defects.has_bug(Bug::LongInsertionDropped)
                    && text.len() > INSERTION_BUFFER_BYTES =>
            {
                let without_effect = NoteEdit::IncrementCounter { note, amount: 0 };
                (self.client).apply_edit(context, notebook, id, &without_effect)?;
            }
            _ => self.client.apply_edit(context, notebook, id, edit)?,
        }
        if self.defects.has_bug(Bug::AckBeforeSync) {
            // That bug acts on this queue, and one bug must not switch another off.
            if !self.defects.has_bug(Bug::LateSnapshotDropsEdit) {
                self.client.unsynced_edits.clear();
            }
            context.acknowledge_edit(id, AcknowledgementLevel::Local);
        }
        Ok(())
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        if !self.filter.is_transparent() {
            return Ok(self.read_notebook(context, notebook)?.into_keys().collect());
        }
        let mut notes = self.client.list_items(context, notebook)?;
        for hidden_note in self.list_hidden_notes(context, notebook)? {
            notes.retain(|&note| note != hidden_note);
        }
        Ok(notes)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let mut note = self.client.read_item(context, notebook, item)?;
        if !self.filter.is_transparent() {
            note = note.and_then(|note| self.filter.filter_note(notebook, item, note));
        }
        if self.defects.has_bug(Bug::MoveCycle)
            && let Some(note) = &mut note
        {
            note.parent = self
                .client
                .read_document(context, notebook)?
                .get_stored_parent(item);
        }
        self.version.hide_unknown_fields(&mut note);
        let hidden_notes = self.list_hidden_notes(context, notebook)?;
        Ok(note.filter(|_| !hidden_notes.contains(&item)))
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<BTreeMap<ItemId, Note>> {
        let mut notes = self.client.read_notebook(context, notebook)?;
        if !self.filter.is_transparent() {
            let filter_entry =
                |(id, note)| Some((id, self.filter.filter_note(notebook, id, note)?));
            notes = notes.into_iter().filter_map(filter_entry).collect();
        }
        for hidden_note in self.list_hidden_notes(context, notebook)? {
            notes.remove(&hidden_note);
        }
        if self.defects.has_bug(Bug::MoveCycle) {
            let document = self.client.read_document(context, notebook)?;
            for (&id, note) in &mut notes {
                note.parent = document.get_stored_parent(id);
            }
        }
        self.version.hide_unknown_fields(notes.values_mut());
        Ok(notes)
    }
}

/// Returns the locally deleted notes whose creation `page` echoes.
fn find_deleted_echoes(
    context: &Context<'_>,
    replica: &mut Replica,
    page: Page<'_>,
) -> EngineResult<Vec<ItemId>> {
    let mut notes = Vec::new();
    let mut reader = OperationReader::new(page.operations);
    while let Some((operation, _)) = reader.read_operation()? {
        if matches!(operation.change, Change::Create { .. })
            && replica.is_unconfirmed(operation.id)
            && replica
                .read_document(context)?
                .read_note(operation.note)
                .is_none()
        {
            notes.push(operation.note);
        }
    }
    Ok(notes)
}

/// Returns the operations of `page` as the bugs in `defects` make the client see them. A skipped
/// operation becomes one without effect, so that the cursor still passes it.
fn rewrite_operations(
    context: &Context<'_>,
    replica: &mut Replica,
    defects: Defects,
    update: Update<'_>,
    page: Page<'_>,
) -> EngineResult<Vec<u8>> {
    let is_response = update.request_id.is_some();
    let is_forbidden = defects.has_bug(Bug::ReadOnlyDropsDownloads)
        && (context.list_read_only_members().into_iter()).any(|(client, notebook)| {
            context.get_node_id() == client.into() && notebook == update.notebook
        });
    let cursor = replica.get_cursor();
    let known_timestamp = replica.read_document(context)?.get_timestamp();
    let version = Version::from_context(context);
    let mut latest_timestamp = known_timestamp;
    let mut operations = Vec::new();
    let mut position = page.start;
    let mut reader = OperationReader::new(page.operations);
    while let Some((mut operation, _)) = reader.read_operation()? {
        let is_old = is_response && operation.id.timestamp < known_timestamp;
        let follows_overlap = position == cursor && page.start < cursor;
        let is_unknown = matches!(operation.change, Change::Increment(_)) && !version.has_counter;
        let is_taken_for_echo = defects.has_bug(Bug::CloneIgnoresSource)
            && !is_response
            && replica.has_own_author(operation.id.author)
            && !replica.is_unconfirmed(operation.id);
        if is_forbidden
            || is_taken_for_echo
            || (is_unknown && defects.has_bug(Bug::UpgradeSkipsBackfill))
            || (is_old && defects.has_bug(Bug::TimestampCursor))
            || (follows_overlap && defects.has_bug(Bug::SkippedBatchItem))
        {
            operation.change = Change::Increment(0);
        }
        if defects.has_bug(Bug::ArrivalOrderTiebreak)
            && matches!(operation.change, Change::SetTitle(_))
            && !replica.is_unconfirmed(operation.id)
        {
            operation.id.timestamp = operation.id.timestamp.max(latest_timestamp + 1);
        }
        latest_timestamp = latest_timestamp.max(operation.id.timestamp);
        operations.extend(operation.encode());
        position += 1;
    }
    Ok(operations)
}
