//! Automerge as a syncsim engine, on its own sync protocol.
//!
//! That protocol stalls after one lost message, so the contract asks for an ordered transport. The
//! backend is one more peer, which syncs a change to its disk before it tells any client of it.

mod document;
mod notes;

use std::collections::BTreeMap;

use syncsim::model::parse_schema;
use syncsim::model::schema::{Edit, Item, Schema, SchemaEditKind, SchemaModel, SchemaOperation};
use syncsim::{
    AcknowledgementLevel, BackendConfig, Client, ClientConfig, Context, Contract, EditId, Engine,
    EngineError, EngineOptions, EngineResult, Event, ItemId, Node, NotebookId, SyncScope,
    TransportMode,
};
use syncsim_relay::Uplink;

use crate::document::{Document, split_payload};

syncsim::define_main!(AutomergeEngine);

struct AutomergeEngine(Schema);

/// A client, or the backend if it has no `uplink`.
struct Peer {
    documents: BTreeMap<NotebookId, Document>,
    uplink: Option<Uplink>,
    /// The edits that the backend is not known to have.
    pending_edits: BTreeMap<NotebookId, Vec<EditId>>,
}

impl Engine for AutomergeEngine {
    type Model = SchemaModel;
    type Client = Peer;
    type Backend = Peer;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        match options.keys().next() {
            None => Ok(Self(parse_schema(
                "schema.toml",
                include_str!("../schema.toml"),
            )?)),
            Some(key) => Err(EngineError::new(format!("unknown engine option {key:?}"))),
        }
    }

    fn get_contract(&self) -> Contract {
        let mut contract = Contract::from_schema(self.0.clone());
        contract.transport_mode = TransportMode::Ordered;
        contract.forbids_interleaving = true;
        // Automerge cannot move an element.
        contract.edit_kinds.retain(|kind| {
            SchemaEditKind::from_edit_kind(kind)
                .is_none_or(|kind| kind.operation != SchemaOperation::MoveElement)
        });
        contract
    }

    fn start_client(&self, context: &mut Context<'_>, config: &ClientConfig) -> EngineResult<Peer> {
        let mut client = Peer::load(context, config.notebooks.iter())?;
        client.uplink = Some(Uplink::start(context));
        Ok(client)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Peer> {
        // Changes that survived a crash unsynced must be durable before a client learns of them.
        context.sync_blocking(SyncScope::KeyValueStore);
        Peer::load(context, config.members.keys())
    }
}

impl Peer {
    fn load<'a>(
        context: &mut Context<'_>,
        notebooks: impl Iterator<Item = &'a NotebookId>,
    ) -> EngineResult<Self> {
        let documents = notebooks.map(|&id| Ok((id, Document::load(context, id)?)));
        Ok(Self {
            documents: documents.collect::<EngineResult<_>>()?,
            uplink: None,
            pending_edits: BTreeMap::new(),
        })
    }

    fn get_document(&mut self, notebook: NotebookId) -> EngineResult<&mut Document> {
        (self.documents.get_mut(&notebook))
            .ok_or_else(|| EngineError::new(format!("the node does not have {notebook}")))
    }
}

impl Node for Peer {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let is_client = self.uplink.is_some();
        if let Some(uplink) = &mut self.uplink {
            uplink.handle_event(context, event);
        }
        match event {
            Event::ConnectionOpened { connection, .. } if is_client => {
                for document in self.documents.values_mut() {
                    document.peers.insert(connection, Default::default());
                    document.send_messages(context, None);
                }
            }
            Event::ConnectionClosed { connection, .. } => {
                for document in self.documents.values_mut() {
                    document.peers.remove(&connection);
                }
            }
            Event::Message {
                connection,
                payload,
                ..
            } => {
                let (notebook, message) = split_payload(payload)?;
                let document = self.get_document(notebook)?;
                document.receive_message(connection, message)?;
                let has_changed = document.store_changes(context);
                if has_changed && !is_client {
                    context.sync_blocking(SyncScope::KeyValueStore);
                }
                document.send_messages(context, (!has_changed).then_some(connection));
                if is_client
                    && document
                        .content
                        .has_our_changes(&document.peers[&connection])
                {
                    for edit in self.pending_edits.remove(&notebook).unwrap_or_default() {
                        context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Client<SchemaModel> for Peer {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &Edit,
    ) -> EngineResult<()> {
        self.pending_edits.entry(notebook).or_default().push(id);
        let document = self.get_document(notebook)?;
        notes::write_edit(&mut document.content, edit)?;
        document.store_changes(context);
        context.sync_blocking(SyncScope::KeyValueStore);
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        document.send_messages(context, None);
        Ok(())
    }

    fn list_items(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        notes::list_notes(&self.get_document(notebook)?.content)
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Item>> {
        notes::read_note(&self.get_document(notebook)?.content, item)
    }
}
