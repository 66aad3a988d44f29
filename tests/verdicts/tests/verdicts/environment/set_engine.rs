//! An engine whose clients keep a set of operations and send their own again on every connection.
//!
//! That repairs the loss of any single copy, so its defects need two faults, a long absence, or a
//! confirmation by every member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::{
    AcknowledgementLevel, BackendConfig, Client, ClientConfig, ClientId, ConnectionId, Context,
    Contract, EditId, EditKind, Engine, EngineError, EngineOptions, EngineResult, Event, FaultKind,
    ItemId, Node, NodeId, NotebookId, SyncScope, TransportMode,
};

const DAY: Duration = Duration::from_secs(86_400);
const RECONNECT_DELAY: Duration = Duration::from_secs(15);
const RECONNECT_PERIOD: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetEngine {
    Correct,
    /// Correct: the backend drops what every member has confirmed, and the contract has no wipes.
    TruncatingWithoutWipes,
    /// The same, but the contract claims to survive wipes.
    TruncatingWithWipes,
    /// The backend answers before its sync has completed.
    AnswerBeforeSync,
    /// The backend answers without any sync.
    AnswerWithoutSync,
    /// The backend serves what a crash of its process has left in the page cache, without a sync.
    RecoveryWithoutSync,
    /// The same, and a client reconnects only at the next firing of a timer with a period of 2 minutes.
    RecoveryWithoutSyncAndLateResend,
    /// The same, and a client also sends its edits only at that timer or on a new connection.
    RecoveryWithoutSyncAndPeriodicSend,
    /// `RecoveryWithoutSync` in a backend that syncs an intent record before each commit.
    RecoveryWithoutSyncAndTwoSyncs,
    /// The backend stores the ID of an operation before the operation, and ignores a known ID.
    IdStoredFirst,
    /// The backend forgets a deleted note after 90 days.
    TombstonesPurged,
    /// The backend ignores an operation whose author's clock was more than a year ahead of its own.
    FutureOperationsIgnored,
}

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    id: EditId,
    author: ClientId,
    notebook: NotebookId,
    note: ItemId,
    /// `None` deletes the note.
    title: Option<String>,
    author_wall_clock: Duration,
    /// When the backend stored it, on the monotonic clock.
    commit_time: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Push(Vec<Operation>),
    Confirm(Vec<EditId>),
}

type Operations = BTreeMap<EditId, Operation>;

/// Returns the stored operations. With `must_sync`, it makes them durable.
fn load_operations(context: &mut Context<'_>, must_sync: bool) -> EngineResult<Operations> {
    if must_sync {
        context.sync_blocking(SyncScope::All);
    }
    let parse_entry = |(_, value)| {
        let operation: Operation = serde_json::from_slice(value)?;
        Ok((operation.id, operation))
    };
    context.scan_prefix(b"").map(parse_entry).collect()
}

fn store_operation(context: &mut Context<'_>, operations: &mut Operations, operation: Operation) {
    let value = serde_json::to_vec(&operation).unwrap();
    context.put_value(&operation.id.0.to_be_bytes(), &value);
    operations.insert(operation.id, operation);
}

fn send_message(context: &mut Context<'_>, connection: ConnectionId, message: &impl Serialize) {
    context.send(connection, &serde_json::to_vec(message).unwrap());
}

pub struct SetBackend {
    engine: SetEngine,
    members: BTreeMap<NotebookId, Vec<ClientId>>,
    operations: Operations,
    confirmations: BTreeMap<EditId, BTreeSet<ClientId>>,
    connections: BTreeMap<ConnectionId, ClientId>,
}

impl SetBackend {
    fn send_operations(&self, context: &mut Context<'_>, to: ConnectionId, ids: &[EditId]) {
        let operations: Vec<_> = (ids.iter().map(|id| &self.operations[id]))
            .filter(|operation| self.members[&operation.notebook].contains(&self.connections[&to]))
            .collect();
        send_message(context, to, &operations);
    }

    fn commit_operations(&mut self, context: &mut Context<'_>, operations: Vec<Operation>) {
        let mut new_ids = Vec::new();
        for mut operation in operations {
            let is_ignored = self.engine == SetEngine::FutureOperationsIgnored
                && operation.author_wall_clock > context.get_wall_clock() + 366 * DAY;
            if !is_ignored && !self.operations.contains_key(&operation.id) {
                if matches!(
                    self.engine,
                    SetEngine::RecoveryWithoutSyncAndTwoSyncs | SetEngine::IdStoredFirst
                ) {
                    let name = format!("intent-{}", operation.id.0);
                    let file = context.open_file(&name);
                    if self.engine == SetEngine::IdStoredFirst
                        && !context.read_file(file).is_empty()
                    {
                        continue;
                    }
                    context.append_file(file, b"begun");
                    context.sync_blocking(SyncScope::All);
                }
                operation.commit_time = Some(context.get_simulator_time());
                new_ids.push(operation.id);
                store_operation(context, &mut self.operations, operation);
            }
        }
        if new_ids.is_empty() {
            return;
        }
        if self.engine == SetEngine::AnswerBeforeSync {
            context.start_sync(SyncScope::All);
        } else if self.engine != SetEngine::AnswerWithoutSync {
            context.sync_blocking(SyncScope::All);
        }
        for &connection in self.connections.keys() {
            self.send_operations(context, connection, &new_ids);
        }
    }

    fn record_confirmation(&mut self, context: &mut Context<'_>, client: ClientId, id: EditId) {
        let is_truncating = matches!(
            self.engine,
            SetEngine::TruncatingWithWipes | SetEngine::TruncatingWithoutWipes
        );
        let Some(operation) = self.operations.get(&id).filter(|_| is_truncating) else {
            return;
        };
        let clients = self.confirmations.entry(id).or_default();
        clients.insert(client);
        if clients.len() == self.members[&operation.notebook].len() {
            context.assert_sometimes("truncated", true);
            context.delete_value(&id.0.to_be_bytes());
            self.operations.remove(&id);
            self.confirmations.remove(&id);
        }
    }

    fn purge_tombstones(&mut self, context: &mut Context<'_>) {
        let now = context.get_simulator_time();
        let purged_notes: BTreeSet<_> = (self.operations.values())
            .filter(|operation| operation.title.is_none())
            .filter(|deletion| {
                deletion
                    .commit_time
                    .is_some_and(|time| time + 90 * DAY < now)
            })
            .map(|deletion| deletion.note)
            .collect();
        let is_purged = |_: &_, operation: &mut Operation| purged_notes.contains(&operation.note);
        for (id, _) in self.operations.extract_if(.., is_purged) {
            context.delete_value(&id.0.to_be_bytes());
        }
        context.set_timer("purge", 0, DAY);
    }
}

impl Node for SetBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened {
                connection,
                peer: NodeId::Client(client),
            } => {
                self.connections.insert(connection, client);
                let ids: Vec<_> = self.operations.keys().copied().collect();
                self.send_operations(context, connection, &ids);
            }
            Event::ConnectionClosed { connection, .. } => _ = self.connections.remove(&connection),
            Event::Message {
                connection,
                payload,
                ..
            } => match serde_json::from_slice(payload)? {
                Request::Push(operations) => self.commit_operations(context, operations),
                Request::Confirm(ids) => {
                    for id in ids {
                        self.record_confirmation(context, self.connections[&connection], id);
                    }
                }
            },
            Event::Timer { .. } => self.purge_tombstones(context),
            _ => {}
        }
        Ok(())
    }
}

pub struct SetClient {
    id: ClientId,
    operations: Operations,
    connection: Option<ConnectionId>,
    has_periodic_timer: bool,
    sends_periodically: bool,
    is_disconnected: bool,
}

impl SetClient {
    fn list_notes(&self, notebook: NotebookId) -> BTreeMap<ItemId, &String> {
        let operations = (self.operations.values()).filter(|found| found.notebook == notebook);
        let mut notes: BTreeMap<_, _> = (operations.clone())
            .filter_map(|operation| Some((operation.note, operation.title.as_ref()?)))
            .collect();
        for deletion in operations.filter(|operation| operation.title.is_none()) {
            notes.remove(&deletion.note);
        }
        notes
    }

    fn receive_operations(&mut self, context: &mut Context<'_>, operations: Vec<Operation>) {
        let ids = operations.iter().map(|operation| operation.id).collect();
        for operation in operations {
            if operation.author == self.id {
                context.acknowledge_edit(operation.id, AcknowledgementLevel::Backend);
            }
            store_operation(context, &mut self.operations, operation);
        }
        context.sync_blocking(SyncScope::All);
        self.send_request(context, &Request::Confirm(ids));
    }

    fn send_request(&self, context: &mut Context<'_>, request: &Request) {
        if let Some(connection) = self.connection {
            send_message(context, connection, request);
        }
    }

    /// Returns this client's operations, except the confirmed ones of deleted notes.
    fn list_own_operations(&self) -> Vec<Operation> {
        let deleted_notes: BTreeSet<_> = (self.operations.values())
            .filter(|operation| operation.title.is_none())
            .map(|deletion| deletion.note)
            .collect();
        (self.operations.values())
            .filter(|operation| operation.author == self.id)
            .filter(|own| own.commit_time.is_none() || !deleted_notes.contains(&own.note))
            .cloned()
            .collect()
    }
}

impl Node for SetClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened { connection, .. } => {
                self.connection = Some(connection);
                self.send_request(context, &Request::Push(self.list_own_operations()));
            }
            Event::ConnectionClosed { .. } => {
                self.connection = None;
                self.is_disconnected = true;
                if !self.has_periodic_timer {
                    context.set_timer("reconnect", 0, RECONNECT_DELAY);
                }
            }
            Event::Timer { .. } => {
                if std::mem::take(&mut self.is_disconnected) {
                    context.connect(NodeId::Backend);
                }
                if self.sends_periodically {
                    self.send_request(context, &Request::Push(self.list_own_operations()));
                }
                if self.has_periodic_timer {
                    context.set_timer("reconnect", 0, RECONNECT_PERIOD);
                }
            }
            Event::Message { payload, .. } => {
                self.receive_operations(context, serde_json::from_slice(payload)?);
            }
            Event::SyncCompleted { .. } | Event::ConnectivityChanged { .. } => {}
        }
        Ok(())
    }
}

impl Client<NotebookModel> for SetClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        let title = match edit {
            NoteEdit::CreateNote { title, .. } => Some(title.clone()),
            _ => None,
        };
        let operation = Operation {
            id,
            author: self.id,
            notebook,
            note: edit.get_note_id(),
            title,
            author_wall_clock: context.get_wall_clock(),
            commit_time: None,
        };
        store_operation(context, &mut self.operations, operation.clone());
        context.sync_blocking(SyncScope::All);
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        if !self.sends_periodically {
            self.send_request(context, &Request::Push(vec![operation]));
        }
        Ok(())
    }

    fn list_items(&mut self, _: &mut Context<'_>, id: NotebookId) -> EngineResult<Vec<ItemId>> {
        Ok(self.list_notes(id).into_keys().collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        Ok(self.list_notes(notebook).get(&item).map(|&title| Note {
            title: title.clone(),
            ..Note::default()
        }))
    }
}

impl Engine for SetEngine {
    type Model = NotebookModel;
    type Client = SetClient;
    type Backend = SetBackend;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new("the tests select a variant directly"))
    }

    fn get_contract(&self) -> Contract {
        let mut contract = Contract {
            transport_mode: TransportMode::Ordered,
            edit_kinds: [EditKind::CreateNote, EditKind::DeleteNote].into(),
            ..Contract::default()
        };
        match self {
            Self::TruncatingWithoutWipes => (contract.survived_faults)
                .retain(|fault| !matches!(fault, FaultKind::Wipe | FaultKind::Restore)),
            // A confirmed deletion is not sent again, so one fault would lose it.
            Self::AnswerBeforeSync | Self::AnswerWithoutSync => {
                _ = contract.edit_kinds.remove(&EditKind::DeleteNote)
            }
            Self::Correct
            | Self::TruncatingWithWipes
            | Self::TombstonesPurged
            | Self::RecoveryWithoutSync
            | Self::RecoveryWithoutSyncAndLateResend
            | Self::RecoveryWithoutSyncAndPeriodicSend
            | Self::RecoveryWithoutSyncAndTwoSyncs
            | Self::IdStoredFirst
            | Self::FutureOperationsIgnored => {}
        }
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<SetClient> {
        let operations = load_operations(context, true)?;
        context.connect(NodeId::Backend);
        let sends_periodically = *self == Self::RecoveryWithoutSyncAndPeriodicSend;
        let has_periodic_timer =
            sends_periodically || *self == Self::RecoveryWithoutSyncAndLateResend;
        if has_periodic_timer {
            context.set_timer("reconnect", 0, RECONNECT_PERIOD);
        }
        Ok(SetClient {
            has_periodic_timer,
            sends_periodically,
            is_disconnected: false,
            id: config.client,
            operations,
            connection: None,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<SetBackend> {
        if *self == Self::TombstonesPurged {
            context.set_timer("purge", 0, DAY);
        }
        Ok(SetBackend {
            engine: *self,
            members: config.members.clone(),
            operations: load_operations(
                context,
                !matches!(
                    self,
                    Self::RecoveryWithoutSync
                        | Self::RecoveryWithoutSyncAndLateResend
                        | Self::RecoveryWithoutSyncAndPeriodicSend
                        | Self::RecoveryWithoutSyncAndTwoSyncs
                ),
            )?,
            confirmations: BTreeMap::new(),
            connections: BTreeMap::new(),
        })
    }
}
