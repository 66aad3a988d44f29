//! The client: routes edits and events to its connection and its notebooks.

mod connection;
mod device;
mod head_poll;
mod injection;
mod missing_notes;
mod query_filter;
mod replica;
mod status;
mod subscription;
mod tombstone_cache;

use std::collections::{BTreeMap, VecDeque};

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::stream::StreamEvent;
use syncsim::{
    AccessChange, AcknowledgementLevel, Client, ClientConfig, Context, EditId, EngineError,
    EngineResult, Event, ItemId, Node, NotebookId, SyncId, SyncStatus,
};

use self::connection::{Connection, HEARTBEAT_TIMER, RECONNECT_TIMER};
use self::head_poll::{HeadPoller, POLL_DELAY, POLL_TIMER};
pub use self::injection::InjectingClient;
use self::subscription::Subscription;
use crate::defects::{Bug, Defects};
use crate::document::Document;
use crate::head_resource::LogHead;
use crate::operation::AuthorId;
use crate::probes::{fault_point, sometimes};
use crate::protocol::{BackendMessage, HEARTBEAT_TAG, is_backend_message};

struct ReferenceClient {
    author: AuthorId,
    connection: Connection,
    /// Ascending by notebook.
    subscriptions: Vec<Subscription>,
    /// The edits to acknowledge as `Local` when their sync completes, oldest first.
    unsynced_edits: VecDeque<(SyncId, EditId)>,
    /// `None` until the fault point `poll_head` has fired.
    poller: Option<HeadPoller>,
    status: SyncStatus,
    /// Whether an outbox had an entry at the latest update of `status`.
    is_uploading: bool,
    defects: Defects,
}

impl ReferenceClient {
    /// `seed` is a fresh random number. It becomes the author ID and seeds the jitter.
    fn start(
        context: &mut Context<'_>,
        config: &ClientConfig,
        seed: u64,
        defects: Defects,
    ) -> EngineResult<Self> {
        let subscriptions = (config.notebooks.iter())
            .map(|&notebook| Subscription::load(context, notebook, defects))
            .collect::<EngineResult<_>>()?;
        let mut connection = Connection::new(seed, defects);
        connection.connect(context);
        context.report_sync_status(SyncStatus::Syncing);
        Ok(Self {
            author: AuthorId(seed.to_le_bytes()),
            connection,
            subscriptions,
            unsynced_edits: VecDeque::new(),
            status: SyncStatus::Syncing,
            is_uploading: false,
            poller: None,
            defects,
        })
    }

    fn find_index(&self, notebook: NotebookId) -> EngineResult<usize> {
        (self.subscriptions)
            .binary_search_by_key(&notebook, |subscription| subscription.notebook)
            .map_err(|_| EngineError::new(format!("the client is no member of {notebook}")))
    }

    fn read_document(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<&Document> {
        let index = self.find_index(notebook)?;
        self.subscriptions[index].load_changes(context)?;
        self.subscriptions[index].replica.read_document(context)
    }

    fn start_requests(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        (self.subscriptions.iter_mut())
            .try_for_each(|subscription| subscription.start_request(context, &mut self.connection))
    }

    fn abandon_requests(&mut self, context: &mut Context<'_>) {
        for subscription in &mut self.subscriptions {
            subscription.finish_request(context);
        }
        self.update_status(context);
    }

    #[inline(always)]
    fn handle_message(&mut self, context: &mut Context<'_>, payload: &[u8]) -> EngineResult<()> {
        // A captive portal's page must not reset the backoff.
        if !is_backend_message(payload) {
            return Ok(());
        }
        self.connection.record_message();
        match payload.strip_prefix(HEARTBEAT_TAG) {
            Some(head_sum) => self.handle_heartbeat(context, postcard::from_bytes(head_sum)?),
            None => self.decode_message(context, payload),
        }
    }

    #[inline(always)]
    fn handle_heartbeat(&mut self, context: &mut Context<'_>, head_sum: u64) -> EngineResult<()> {
        self.connection.record_heartbeat_answer();
        let subscriptions = self.subscriptions.iter();
        let cursors = subscriptions.map(|subscription| subscription.replica.get_cursor());
        if cursors.sum::<u64>() >= head_sum {
            return Ok(());
        }
        context.assert_sometimes(sometimes::HEARTBEAT_FINDS_GAP, true);
        self.start_requests(context)
    }

    #[inline(never)]
    fn decode_message(&mut self, context: &mut Context<'_>, payload: &[u8]) -> EngineResult<()> {
        match postcard::from_bytes(payload)? {
            BackendMessage::Heartbeat { head_sum } => self.handle_heartbeat(context, head_sum),
            BackendMessage::Update(update) => {
                // An update may have been on its way when the client left its notebook.
                let Ok(index) = self.find_index(update.notebook) else {
                    return Ok(());
                };
                self.subscriptions[index].handle_update(context, &mut self.connection, update)
            }
        }
    }

    fn handle_timer(
        &mut self,
        context: &mut Context<'_>,
        name: &str,
        token: u64,
    ) -> EngineResult<()> {
        match name {
            HEARTBEAT_TIMER => {
                self.connection.handle_heartbeat_timer(context)?;
                if !self.connection.is_open() {
                    self.abandon_requests(context);
                }
            }
            RECONNECT_TIMER => self.connection.connect(context),
            POLL_TIMER => {
                if let Some(poller) = &mut self.poller {
                    poller.start_poll(context, NotebookId(u32::try_from(token)?))?;
                }
            }
            _ => {
                let index = self.find_index(NotebookId(u32::try_from(token)?))?;
                if self.defects.has_bug(Bug::DownloadRestartsForever)
                    && self.subscriptions[index].retry_count > 0
                {
                    self.connection.close(context);
                    self.abandon_requests(context);
                    return Ok(());
                }
                self.subscriptions[index].retry_request(context, &mut self.connection)?;
            }
        }
        Ok(())
    }

    /// Pulls if a poll has found newer operations. Returns the result of a poll that `event` ends.
    fn handle_poll_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<Option<(NotebookId, LogHead)>> {
        let Some(poller) = &mut self.poller else {
            return Ok(None);
        };
        let result = poller.handle_event(context, event)?;
        if let Some((notebook, head)) = &result
            && let Ok(index) = self.find_index(*notebook)
            && let subscription = &mut self.subscriptions[index]
            && *head > subscription.get_known_head()
        {
            subscription.start_request(context, &mut self.connection)?;
        }
        Ok(result)
    }

    fn acknowledge_synced_edits(&mut self, context: &mut Context<'_>, completed: SyncId) {
        while let Some((_, edit)) = self
            .unsynced_edits
            .pop_front_if(|entry| entry.0 <= completed)
        {
            context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        }
    }
}

impl Node for ReferenceClient {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        self.handle_poll_event(context, event).map(drop)
    }

    /// The file of a notebook that the client leaves stays, and a later grant continues from it.
    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        let notebook = change.notebook;
        let index = (self.subscriptions).partition_point(|other| other.notebook < notebook);
        if !change.is_member {
            self.subscriptions.remove(index).finish_request(context);
            return Ok(());
        }
        let subscription = Subscription::load(context, notebook, self.defects)?;
        self.subscriptions.insert(index, subscription);
        self.subscriptions[index].start_request(context, &mut self.connection)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened { connection, .. }
            | Event::ConnectionClosed { connection, .. }
            | Event::Message { connection, .. }
                if !self.connection.is_current(connection) => {}
            Event::ConnectionOpened { connection, .. } => {
                self.connection.handle_opened(context, connection);
                self.start_requests(context)?;
            }
            Event::ConnectionClosed { .. } => {
                self.connection.handle_closed(context);
                self.abandon_requests(context);
            }
            Event::Message { payload, .. } => self.handle_message(context, payload)?,
            Event::Timer { name, token, .. } => self.handle_timer(context, name, token)?,
            Event::SyncCompleted { sync } => self.acknowledge_synced_edits(context, sync),
            Event::ConnectivityChanged { .. } => self.connection.connect(context),
        }
        // Only an edit or the end of the connection ends the status `synced`.
        if self.status == SyncStatus::Syncing && self.connection.is_open() {
            self.update_status(context);
        }
        Ok(())
    }
}

impl Client<NotebookModel> for ReferenceClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        let index = self.find_index(notebook)?;
        let subscription = &mut self.subscriptions[index];
        subscription.load_changes(context)?;
        let mut operation =
            (subscription.replica.read_document(context)?).create_operation(self.author, edit)?;
        if self.defects.has_bug(Bug::TabsShareSequence) {
            operation.id = subscription
                .replica
                .unannounced_id
                .take()
                .unwrap_or(operation.id);
        }
        let sync = subscription.replica.apply_local(context, id, &operation)?;
        self.unsynced_edits.push_back((sync, id));
        if self.poller.is_none() && context.should_inject_fault(fault_point::POLL_HEAD) {
            self.poller = Some(HeadPoller::default());
        }
        if self.poller.is_some() && matches!(edit, NoteEdit::CreateNote { .. }) {
            context.set_timer(POLL_TIMER, notebook.0.into(), POLL_DELAY);
        }
        subscription.start_request(context, &mut self.connection)?;
        self.update_status(context);
        Ok(())
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(self.read_document(context, notebook)?.list_notes())
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        Ok(self.read_document(context, notebook)?.read_note(item))
    }

    fn read_notebook(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<BTreeMap<ItemId, Note>> {
        Ok(self.read_document(context, notebook)?.read_notes())
    }
}
