//! An engine of titles with Lamport clocks, whose clients send only what is in their outbox.
//!
//! Its defects are in code that runs after an optional fault, or depend on the order of edit IDs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::*;

const RETRY_DELAY: Duration = Duration::from_secs(5);
const EPOCH_KEY: &[u8] = b"epoch";
const OPERATION_PREFIX: &[u8] = b"operation";
const OUTBOX_PREFIX: &[u8] = b"pending";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutboxDefect {
    /// The write with the highest edit ID wins.
    OrdersByEditId,
    /// After a restore, the epoch is stored in a batch before that of the refilled outbox.
    EpochStoredFirst,
    /// After a restore, the outbox is refilled only in memory, and sent before the epoch is stored.
    ReuploadNotStored,
    /// The other tabs are not told of an edit that only a retry has stored.
    RetryWithoutNotification,
    /// A tab looks for the edits of other tabs only when it starts or connects.
    OutboxLoadedOnlyOnConnect,
    /// Each tab purges the outbox of all tabs when it handles a revocation, however old that is.
    StaleRevocationPurges,
    /// After one failed write, a process stores no operation that it receives from another client.
    CacheDisabledByError,
    /// Under the policy `reset`, a restore discards the outbox without a rejection.
    SilentReset,
    /// The failed write of an edit is not repeated.
    WriteNotRetried,
    /// After a permanent error, the first edit is sent last. The backend's update of a note that it
    /// lacks changes nothing.
    RefusedEditOvertaken,
}

#[derive(Clone, Copy)]
pub struct OutboxEngine {
    pub defect: Option<OutboxDefect>,
    pub optional_faults: &'static [FaultKind],
}

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    id: EditId,
    notebook: NotebookId,
    note: ItemId,
    clock: u64,
    title: String,
}

/// The backend's restore count, and operations that it has stored.
type Update = (u32, Vec<Operation>);

fn create_key(prefix: &[u8], id: EditId) -> Vec<u8> {
    [prefix, &id.0.to_be_bytes()].concat()
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).unwrap()
}

fn load_operations(context: &Context<'_>, prefix: &[u8]) -> BTreeMap<EditId, Operation> {
    (context.scan_prefix(prefix))
        .map(|(_, value)| serde_json::from_slice::<Operation>(value).unwrap())
        .map(|operation| (operation.id, operation))
        .collect()
}

pub struct OutboxBackend {
    ignores_unknown_notes: bool,
    members: BTreeMap<NotebookId, Vec<ClientId>>,
    operations: BTreeMap<EditId, Operation>,
    connections: BTreeMap<ConnectionId, ClientId>,
}

impl OutboxBackend {
    fn send_update<'a>(
        &self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        operations: impl Iterator<Item = &'a Operation>,
    ) {
        let client = self.connections[&connection];
        let operations: Vec<_> = operations
            .filter(|operation| self.members[&operation.notebook].contains(&client))
            .collect();
        context.send(
            connection,
            &encode_json(&(context.get_restore_count(), operations)),
        );
    }
}

impl Node for OutboxBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened {
                connection,
                peer: NodeId::Client(client),
            } => {
                self.connections.insert(connection, client);
                self.send_update(context, connection, self.operations.values());
            }
            Event::ConnectionClosed { connection, .. } => _ = self.connections.remove(&connection),
            Event::Message {
                payload,
                peer: NodeId::Client(client),
                ..
            } => {
                let mut operations: Vec<Operation> = serde_json::from_slice(payload)?;
                operations.retain(|operation| self.members[&operation.notebook].contains(&client));
                for operation in &mut operations {
                    let creation = EditId(operation.note.0);
                    if self.ignores_unknown_notes
                        && operation.id != creation
                        && !self.operations.contains_key(&creation)
                    {
                        operation.clock = 0;
                    }
                    let key = create_key(OPERATION_PREFIX, operation.id);
                    context.put_value(&key, &encode_json(operation));
                    self.operations.insert(operation.id, operation.clone());
                }
                context.sync_blocking(SyncScope::All);
                for &connection in self.connections.keys() {
                    self.send_update(context, connection, operations.iter());
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        let members = self.members.entry(change.notebook).or_default();
        members.retain(|&member| member != change.client);
        members.extend(change.is_member.then_some(change.client));
        for &connection in self.connections.keys() {
            self.send_update(context, connection, self.operations.values());
        }
        Ok(())
    }
}

pub struct OutboxClient {
    defect: Option<OutboxDefect>,
    epoch: Vec<u8>,
    operations: BTreeMap<EditId, Operation>,
    outbox: BTreeMap<EditId, Operation>,
    waits_for_network: bool,
    sends_first_edit_last: bool,
    /// The edits whose write has failed, and that no revocation has followed.
    failed_edits: BTreeSet<EditId>,
    /// It is set once the backend has sent its first update.
    connection: Option<ConnectionId>,
}

impl OutboxClient {
    fn load_outbox(&mut self, context: &Context<'_>) {
        self.outbox.extend(load_operations(context, OUTBOX_PREFIX));
        self.operations.extend(self.outbox.clone());
    }

    fn purge_outbox(&mut self, context: &mut Context<'_>, is_purged: impl Fn(NotebookId) -> bool) {
        self.load_outbox(context);
        for (id, _) in (self.outbox).extract_if(.., |_, operation| is_purged(operation.notebook)) {
            self.operations.remove(&id);
            self.failed_edits.remove(&id);
            context.delete_value(&create_key(OUTBOX_PREFIX, id));
        }
    }

    fn send_outbox(&self, context: &mut Context<'_>) {
        if let Some(connection) = self.connection.filter(|_| !self.outbox.is_empty()) {
            let mut operations = Vec::from_iter(self.outbox.values());
            operations.rotate_left(self.sends_first_edit_last.into());
            context.send(connection, &encode_json(&operations));
        }
    }

    fn store_edit(&mut self, context: &mut Context<'_>, id: EditId, notifies_tabs: bool) {
        let key = create_key(OUTBOX_PREFIX, id);
        let value = encode_json(&self.operations[&id]);
        if context.try_write_batch(&[(&key, Some(&value))]).is_err() {
            self.failed_edits.insert(id);
            context.set_timer("store", id.0.into(), RETRY_DELAY);
            return;
        }
        if notifies_tabs {
            context.notify_device_processes(&[]);
        }
        context.sync_blocking(SyncScope::All);
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
    }

    /// Puts every operation into the outbox again, because a restored backend may lack it.
    fn begin_epoch(&mut self, context: &mut Context<'_>, epoch: Vec<u8>) {
        if self.defect == Some(OutboxDefect::SilentReset) {
            self.purge_outbox(context, |_| true);
        }
        self.outbox.clone_from(&self.operations);
        self.epoch = epoch;
        let entries: Vec<_> = (self.outbox.values())
            .map(|operation| {
                (
                    create_key(OUTBOX_PREFIX, operation.id),
                    encode_json(operation),
                )
            })
            .collect();
        let mut batch: Vec<(&[u8], _)> = vec![(EPOCH_KEY, Some(&self.epoch[..]))];
        if self.defect == Some(OutboxDefect::EpochStoredFirst) {
            context.write_batch(&batch);
        }
        if self.defect == Some(OutboxDefect::ReuploadNotStored) {
            self.send_outbox(context);
        } else {
            batch.extend(
                entries
                    .iter()
                    .map(|(key, value)| (&key[..], Some(&value[..]))),
            );
        }
        context.write_batch(&batch);
    }

    fn receive_update(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        update: Update,
    ) {
        let is_first_update = self.connection.replace(connection).is_none();
        let epoch = encode_json(&update.0);
        if epoch != self.epoch {
            self.begin_epoch(context, epoch);
        }
        for operation in update.1 {
            if self.outbox.remove(&operation.id).is_some() {
                context.acknowledge_edit(operation.id, AcknowledgementLevel::Backend);
            } else if self.defect == Some(OutboxDefect::CacheDisabledByError)
                && !self.failed_edits.is_empty()
            {
                self.operations.insert(operation.id, operation);
                continue;
            }
            context.write_batch(&[
                (
                    &create_key(OPERATION_PREFIX, operation.id),
                    Some(&encode_json(&operation)),
                ),
                (&create_key(OUTBOX_PREFIX, operation.id), None),
            ]);
            self.operations.insert(operation.id, operation);
        }
        context.sync_blocking(SyncScope::All);
        if is_first_update {
            if self.defect == Some(OutboxDefect::OutboxLoadedOnlyOnConnect) {
                self.load_outbox(context);
            }
            self.send_outbox(context);
        }
    }

    fn list_operations(&self, notebook: NotebookId) -> impl Iterator<Item = &Operation> {
        (self.operations.values()).filter(move |operation| operation.notebook == notebook)
    }
}

impl Node for OutboxClient {
    fn handle_error_response(
        &mut self,
        _: &mut Context<'_>,
        response: ErrorResponse,
    ) -> EngineResult<()> {
        self.sends_first_edit_last = response.status.is_permanent()
            && self.defect == Some(OutboxDefect::RefusedEditOvertaken);
        Ok(())
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionClosed { .. } => {
                self.connection = None;
                context.set_timer("reconnect", 0, RETRY_DELAY);
            }
            Event::Timer {
                name: "store",
                token,
                ..
            } => {
                let notifies_tabs = self.defect != Some(OutboxDefect::RetryWithoutNotification);
                let id = EditId(token as u32);
                if self.failed_edits.contains(&id)
                    && self.defect != Some(OutboxDefect::WriteNotRetried)
                {
                    self.store_edit(context, id, notifies_tabs);
                }
            }
            Event::Timer { .. } if !context.is_online() => self.waits_for_network = true,
            Event::Timer { .. } => _ = context.connect(NodeId::Backend),
            Event::ConnectivityChanged { .. } if std::mem::take(&mut self.waits_for_network) => {
                context.connect(NodeId::Backend);
            }
            Event::Message {
                connection,
                payload,
                ..
            } => self.receive_update(context, connection, serde_json::from_slice(payload)?),
            _ => {}
        }
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        if change.is_member {
            self.send_outbox(context);
            return Ok(());
        }
        (self.failed_edits).retain(|id| self.operations[id].notebook != change.notebook);
        if self.defect == Some(OutboxDefect::StaleRevocationPurges) {
            self.purge_outbox(context, |notebook| notebook == change.notebook);
            context.notify_device_processes(&encode_json(&change.notebook));
        }
        Ok(())
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        if let DeviceEvent::Notification { payload, .. } = event
            && let Ok(purged) = serde_json::from_slice::<NotebookId>(payload)
        {
            self.purge_outbox(context, |notebook| notebook == purged);
        }
        if self.defect != Some(OutboxDefect::OutboxLoadedOnlyOnConnect) {
            self.load_outbox(context);
        }
        self.send_outbox(context);
        Ok(())
    }
}

impl Client<NotebookModel> for OutboxClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        let (NoteEdit::CreateNote { title, .. } | NoteEdit::SetTitle { title, .. }) = edit else {
            unreachable!("the contract has no other edit kind");
        };
        let latest_clock = self
            .list_operations(notebook)
            .map(|operation| operation.clock)
            .max();
        let operation = Operation {
            id,
            notebook,
            note: edit.get_note_id(),
            clock: match self.defect {
                Some(OutboxDefect::OrdersByEditId) => id.0.into(),
                _ => latest_clock.unwrap_or(0) + 1,
            },
            title: title.clone(),
        };
        self.operations.insert(id, operation.clone());
        self.outbox.insert(id, operation);
        self.store_edit(context, id, true);
        self.send_outbox(context);
        Ok(())
    }

    fn list_items(&mut self, _: &mut Context<'_>, id: NotebookId) -> EngineResult<Vec<ItemId>> {
        let creations = (self.list_operations(id)).filter(|found| found.id.0 == found.note.0);
        Ok(creations.map(|creation| creation.note).collect())
    }

    fn read_item(
        &mut self,
        _: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let is_created = self.operations.contains_key(&EditId(item.0));
        let writes =
            (self.list_operations(notebook)).filter(|found| is_created && found.note == item);
        Ok(writes.max_by_key(|write| write.clock).map(|write| Note {
            title: write.title.clone(),
            ..Note::default()
        }))
    }
}

impl Engine for OutboxEngine {
    type Model = NotebookModel;
    type Client = OutboxClient;
    type Backend = OutboxBackend;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new("the tests select a variant directly"))
    }

    fn get_contract(&self) -> Contract {
        let mut contract = Contract {
            transport_mode: TransportMode::Ordered,
            edit_kinds: [EditKind::CreateNote, EditKind::SetTitle].into(),
            exits_on_storage_error: true,
            ..Contract::default()
        };
        contract.survived_faults.extend(self.optional_faults);
        if self.defect == Some(OutboxDefect::SilentReset) {
            contract.restore_policy = RestorePolicy::Reset;
        }
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        _: &ClientConfig,
    ) -> EngineResult<OutboxClient> {
        context.sync_blocking(SyncScope::All);
        let mut client = OutboxClient {
            defect: self.defect,
            epoch: context.get_value(EPOCH_KEY).unwrap_or(b"0").to_vec(),
            operations: load_operations(context, OPERATION_PREFIX),
            outbox: BTreeMap::new(),
            waits_for_network: false,
            sends_first_edit_last: false,
            failed_edits: BTreeSet::new(),
            connection: None,
        };
        client.load_outbox(context);
        context.connect(NodeId::Backend);
        Ok(client)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<OutboxBackend> {
        context.sync_blocking(SyncScope::All);
        Ok(OutboxBackend {
            ignores_unknown_notes: self.optional_faults.contains(&FaultKind::PermanentError),
            members: config.members.clone(),
            operations: load_operations(context, OPERATION_PREFIX),
            connections: BTreeMap::new(),
        })
    }
}
