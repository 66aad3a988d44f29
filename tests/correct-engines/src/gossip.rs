//! Anti-entropy with whole states. In each round a client sends a digest of each notebook to one
//! other node, on a new connection. If the digests differ, both send their whole state.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::{
    AcknowledgementLevel, BackendConfig, ClientConfig, ClientId, ConnectionId, Context,
    DeletionPolicy, EditId, EngineResult, Event, ItemId, Node, NodeId, NotebookId, SyncScope,
};

use crate::encoding::{
    build_key, decode_value, encode_value, load_table, send_message, write_entries,
};
use crate::engine::RecordClient;
use crate::record::{Change, Record, Records, get_mutable_record};

const RECORD_TABLE: u8 = b'r';
const ROUND_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
pub enum BackendRole {
    /// The backend is the partner of half of the rounds, and stores the state.
    Replica,
    /// The backend only tells clients the members of their notebooks.
    Directory,
}

#[derive(Serialize, Deserialize)]
enum Message {
    ListMembers,
    Members(Vec<ClientId>),
    Digest(u64),
    /// The answer to a different digest.
    PulledState(Records),
    PushedState(Records),
    /// The sender durably has the state that the initiator had at the start of the round.
    Complete,
}

#[derive(Default)]
struct Replica {
    records: Records,
    cached_digest: Option<u64>,
    members: Vec<ClientId>,
    pending_edits: Vec<EditId>,
    round: Option<ConnectionId>,
    /// The prefix of `pending_edits` that the current round covers.
    covered_edit_count: usize,
}

pub struct GossipNode {
    id: NodeId,
    role: BackendRole,
    deletion: DeletionPolicy,
    replicas: BTreeMap<NotebookId, Replica>,
}

impl Replica {
    fn load(context: &Context<'_>, notebook: NotebookId, members: Vec<ClientId>) -> Self {
        let records = load_table(context, RECORD_TABLE, notebook)
            .into_iter()
            .map(|(id, record)| (ItemId(id), record));
        Self {
            records: records.collect(),
            members,
            ..Self::default()
        }
    }

    fn get_digest(&mut self) -> u64 {
        *self.cached_digest.get_or_insert_with(|| {
            let mut hasher = DefaultHasher::new();
            encode_value(&self.records).hash(&mut hasher);
            hasher.finish()
        })
    }

    fn save_records(&mut self, context: &mut Context<'_>, notebook: NotebookId, items: &[ItemId]) {
        let entries: Vec<_> = items
            .iter()
            .map(|item| {
                (
                    build_key(RECORD_TABLE, notebook, item.0),
                    Some(encode_value(&self.records[item])),
                )
            })
            .collect();
        write_entries(context, &entries);
        context.sync_blocking(SyncScope::All);
        self.cached_digest = None;
    }

    fn merge_state(&mut self, context: &mut Context<'_>, notebook: NotebookId, state: &Records) {
        let changed_items: Vec<_> = state
            .iter()
            .filter(|&(&item, record)| {
                get_mutable_record(&mut self.records, item).merge_record(record)
            })
            .map(|(&item, _)| item)
            .collect();
        if !changed_items.is_empty() {
            self.save_records(context, notebook, &changed_items);
        }
    }
}

impl GossipNode {
    pub fn start_client(
        context: &mut Context<'_>,
        config: &ClientConfig,
        role: BackendRole,
        deletion: DeletionPolicy,
    ) -> Self {
        let replicas = config
            .notebooks
            .iter()
            .map(|&notebook| (notebook, Replica::load(context, notebook, Vec::new())))
            .collect();
        let delay = Duration::from_millis(
            context.generate_random_u64() % ROUND_INTERVAL.as_millis() as u64,
        );
        context.set_timer("round", 0, delay);
        Self {
            id: NodeId::Client(config.client),
            role,
            deletion,
            replicas,
        }
    }

    pub fn start_backend(
        context: &Context<'_>,
        config: &BackendConfig,
        role: BackendRole,
        deletion: DeletionPolicy,
    ) -> Self {
        let replicas = config.members.iter().map(|(&notebook, members)| {
            (notebook, Replica::load(context, notebook, members.clone()))
        });
        Self {
            id: NodeId::Backend,
            role,
            deletion,
            replicas: replicas.collect(),
        }
    }

    fn start_round(&mut self, context: &mut Context<'_>) {
        for replica in self.replicas.values_mut() {
            if let Some(connection) = replica.round.take() {
                context.close(connection);
            }
            let peers: Vec<_> = replica
                .members
                .iter()
                .map(|&member| NodeId::Client(member))
                .filter(|&peer| peer != self.id)
                .collect();
            let prefers_backend = self.role == BackendRole::Replica
                && context.generate_random_u64().is_multiple_of(2);
            let partner = if peers.is_empty() || prefers_backend {
                NodeId::Backend
            } else {
                peers[(context.generate_random_u64() % peers.len() as u64) as usize]
            };
            replica.round = Some(context.connect(partner));
        }
        context.set_timer("round", 0, ROUND_INTERVAL);
    }

    fn send_digest(&mut self, context: &mut Context<'_>, connection: ConnectionId, peer: NodeId) {
        let Some((notebook, replica)) = self
            .replicas
            .iter_mut()
            .find(|(_, replica)| replica.round == Some(connection))
        else {
            return;
        };
        if replica.members.is_empty() {
            send_message(context, connection, &(notebook, Message::ListMembers));
        }
        if peer != NodeId::Backend || self.role == BackendRole::Replica {
            replica.covered_edit_count = replica.pending_edits.len();
            send_message(
                context,
                connection,
                &(notebook, Message::Digest(replica.get_digest())),
            );
        }
    }

    fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        peer: NodeId,
        notebook: NotebookId,
        message: Message,
    ) -> Option<Message> {
        let replica = self.replicas.entry(notebook).or_default();
        match message {
            Message::ListMembers => Some(Message::Members(replica.members.clone())),
            Message::Members(members) => {
                replica.members = members;
                None
            }
            Message::Digest(digest) if digest == replica.get_digest() => Some(Message::Complete),
            Message::Digest(_) => Some(Message::PulledState(replica.records.clone())),
            Message::PulledState(state) => {
                replica.merge_state(context, notebook, &state);
                Some(Message::PushedState(replica.records.clone()))
            }
            Message::PushedState(state) => {
                replica.merge_state(context, notebook, &state);
                Some(Message::Complete)
            }
            Message::Complete => {
                if peer == NodeId::Backend {
                    for edit in replica
                        .pending_edits
                        .drain(..mem::take(&mut replica.covered_edit_count))
                    {
                        context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
                    }
                }
                None
            }
        }
    }
}

impl Node for GossipNode {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Timer { .. } => self.start_round(context),
            Event::ConnectionOpened { connection, peer } => {
                self.send_digest(context, connection, peer)
            }
            Event::Message {
                connection,
                peer,
                payload,
            } => {
                let (notebook, message) = decode_value(payload);
                if let Some(answer) = self.handle_message(context, peer, notebook, message) {
                    send_message(context, connection, &(notebook, answer));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl RecordClient for GossipNode {
    fn list_visible_items(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        self.replicas[&notebook]
            .records
            .iter()
            .filter(|(_, record)| record.is_visible(self.deletion))
            .map(|(&id, _)| id)
            .collect()
    }

    fn get_visible_record(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        self.replicas[&notebook]
            .records
            .get(&item)
            .filter(|record| record.is_visible(self.deletion))
            .cloned()
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    ) {
        let replica = self.replicas.entry(notebook).or_default();
        let record = get_mutable_record(&mut replica.records, item);
        record.apply_change(record.create_next_stamp(edit), &change, self.deletion);
        replica.save_records(context, notebook, &[item]);
        context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        replica.pending_edits.push(edit);
    }
}
