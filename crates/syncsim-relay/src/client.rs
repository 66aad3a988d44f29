//! The relay's client. It retries its pushes; the backend retries everything else.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim::model::Model;
use syncsim::{
    AccessChange, Client, ClientConfig, ConnectionId, Context, EditId, EngineError, EngineResult,
    Event, ItemId, Node, NotebookId,
};

use crate::backoff::Backoff;
use crate::document::Document;
use crate::message::{BackendMessage, ClientMessage, send_message};
use crate::{Replica, ReplicaId, Uplink};

const PUSH_TIMER: &str = "push_retry";
const STORE_TIMER: &str = "store_entries";
/// How long received entries stay unstored if the status that follows them is lost.
const STORE_DELAY: Duration = Duration::from_secs(60);

pub struct RelayClient<R> {
    documents: BTreeMap<NotebookId, Document<R>>,
    uplink: Uplink,
    push_timer: Backoff,
    is_store_timer_set: bool,
}

impl<R: Replica> RelayClient<R> {
    pub(crate) fn start(context: &mut Context<'_>, config: &ClientConfig) -> EngineResult<Self> {
        let id = ReplicaId::generate(context);
        let documents = (config.notebooks.iter())
            .map(|&notebook| Ok((notebook, Document::load(context, notebook, id)?)))
            .collect::<EngineResult<_>>()?;
        Ok(Self {
            documents,
            uplink: Uplink::start(context),
            push_timer: Backoff::new(PUSH_TIMER, 0),
            is_store_timer_set: false,
        })
    }

    fn get_document(&mut self, notebook: NotebookId) -> EngineResult<&mut Document<R>> {
        (self.documents.get_mut(&notebook))
            .ok_or_else(|| EngineError::new(format!("the client is not a member of {notebook}")))
    }

    fn push_outboxes(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        let Some(connection) = self.uplink.get_open_connection() else {
            return Ok(());
        };
        let mut has_pushed = false;
        for (&notebook, document) in &self.documents {
            let updates = document.list_unacknowledged_updates();
            if !updates.is_empty() {
                send_message(context, connection, notebook, &ClientMessage::Push(updates))?;
                has_pushed = true;
            }
        }
        if has_pushed {
            self.push_timer.schedule(context);
        } else {
            self.push_timer.reset(context);
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        payload: &[u8],
    ) -> EngineResult<()> {
        let (notebook, message) = postcard::from_bytes(payload)?;
        // A message may have been on its way when the client left its notebook.
        let Some(document) = self.documents.get_mut(&notebook) else {
            return Ok(());
        };
        match message {
            BackendMessage::Entry(sequence, update) => {
                document.receive_entry(context, sequence, update)?;
                if !std::mem::replace(&mut self.is_store_timer_set, true) {
                    context.set_timer(STORE_TIMER, 0, STORE_DELAY);
                }
                Ok(())
            }
            BackendMessage::Snapshot(snapshot) => document.receive_snapshot(context, &snapshot),
            BackendMessage::History(snapshot) => document.receive_history(context, snapshot),
            BackendMessage::Status { entry_count } => {
                document.store_entries(context)?;
                let fetch = ClientMessage::Fetch(document.create_fetch(entry_count));
                send_message(context, connection, notebook, &fetch)
            }
        }
    }
}

impl<R: Replica> Node for RelayClient<R> {
    /// The records of a notebook that the client leaves stay, and a later grant continues from them.
    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        if !change.is_member {
            self.documents.remove(&change.notebook);
            return Ok(());
        }
        let id = ReplicaId::generate(context);
        let document = Document::load(context, change.notebook, id)?;
        self.documents.insert(change.notebook, document);
        self.push_outboxes(context)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.uplink.handle_event(context, event);
        match event {
            Event::ConnectionOpened { .. } => self.push_outboxes(context),
            Event::Timer { name, .. } if name == PUSH_TIMER => {
                self.push_timer.record_expiry();
                self.push_outboxes(context)
            }
            Event::Timer { name, .. } if name == STORE_TIMER => {
                self.is_store_timer_set = false;
                (self.documents.values_mut())
                    .try_for_each(|document| document.store_entries(context))
            }
            Event::Message {
                connection,
                payload,
                ..
            } => self.handle_message(context, connection, payload),
            _ => Ok(()),
        }
    }
}

impl<R: Replica> Client<R::Model> for RelayClient<R> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &<R::Model as Model>::Edit,
    ) -> EngineResult<()> {
        self.get_document(notebook)?.apply_edit(context, id, edit)?;
        self.push_outboxes(context)
    }

    fn list_items(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.get_document(notebook)?.replica.list_items()
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<<R::Model as Model>::Item>> {
        self.get_document(notebook)?.replica.read_item(item)
    }
}
