//! The client: it shows the backend's log with its own unconfirmed operations applied on top.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::{
    AcknowledgementLevel, Client, ClientConfig, ConnectionId, Context, DeviceEvent, EditId,
    EngineResult, Event, ItemId, Node, NodeId, NotebookId,
};

use crate::connections::{StatusConnections, get_reconnect_delay};
use crate::defect::Defect;
use crate::lifecycle::Lifecycle;
use crate::merge::Notes;
use crate::protocol::{Operation, Request, Response, send_message};
use crate::receipts::{RECEIPT_TIMER, Receipts};
use crate::static_journal::StaticJournal;
use crate::view::list_shown_operations;

const MAX_REQUEST_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Record {
    /// This client's user made the operation.
    Local(Operation),
    /// The operation is the next in the backend's log.
    Committed(Operation),
    /// The edit has left the outbox without a commit.
    Rejected(EditId),
}

#[derive(Default)]
struct Replica {
    /// The result of the first `cursor` operations of the backend's log.
    notes: Notes,
    cursor: usize,
    /// Local operations that are not in that part of the log, oldest first.
    outbox: Vec<Operation>,
    /// The edits that were in the outbox at the start.
    recovered_edits: Vec<EditId>,
}

#[derive(Clone, Copy, PartialEq)]
enum ConnectionState {
    Disconnected,
    Connecting,
    Connected(ConnectionId),
}

pub struct NotesClient {
    defect: Defect,
    journal: StaticJournal,
    replicas: BTreeMap<NotebookId, Replica>,
    connection: ConnectionState,
    receipts: Receipts,
    /// The edits that were made since this start.
    new_edits: Vec<EditId>,
    status_connections: StatusConnections,
    lifecycle: Lifecycle,
    started_at: Duration,
}

impl NotesClient {
    /// Runs at the first start, and after every crash with whatever storage survived.
    pub fn start(
        context: &mut Context<'_>,
        config: &ClientConfig,
        defect: Defect,
    ) -> EngineResult<Self> {
        let (journal, records) = StaticJournal::open(context, defect)?;
        let replicas = config
            .notebooks
            .iter()
            .map(|&notebook| (notebook, Replica::default()))
            .collect();
        let mut client = Self {
            defect,
            new_edits: Vec::new(),
            journal,
            replicas,
            connection: ConnectionState::Disconnected,
            receipts: Receipts::default(),
            lifecycle: Lifecycle::default(),
            started_at: context.get_monotonic_time(),
            status_connections: StatusConnections::start(context, defect),
        };
        for record in records {
            if defect == Defect::MultilineRecordSkipped
                && serde_json::to_string(&record)?.contains("\\n")
            {
                continue;
            }
            client.apply_record(record);
        }
        for replica in client.replicas.values_mut() {
            replica.recovered_edits = replica
                .outbox
                .iter()
                .map(|operation| operation.id)
                .collect();
        }
        client.connect_to_backend(context);
        Ok(client)
    }

    fn save_record(&mut self, context: &mut Context<'_>, record: Record) -> EngineResult<()> {
        let is_skipped = match record {
            Record::Local(_) => self.defect == Defect::LocalNeverAcknowledged,
            _ => self.defect == Defect::SyncedNotesNotStored,
        };
        if !is_skipped {
            self.journal.append_record(context, &record)?;
        }
        self.apply_record(record);
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Local(operation) => self.get_replica(operation.notebook).outbox.push(operation),
            Record::Committed(operation) => {
                let defect = self.defect;
                let replica = self.get_replica(operation.notebook);
                replica.notes.apply_operation(&operation, defect);
                replica.cursor += 1;
                replica.outbox.retain(|pending| pending.id != operation.id);
            }
            Record::Rejected(id) => {
                for replica in self.replicas.values_mut() {
                    replica.outbox.retain(|operation| operation.id != id);
                }
            }
        }
    }

    fn get_replica(&mut self, notebook: NotebookId) -> &mut Replica {
        self.replicas.entry(notebook).or_default()
    }

    /// Returns the notes that the user sees: the outbox applied on top of the backend's log.
    fn build_view(&mut self, notebook: NotebookId) -> Cow<'_, Notes> {
        let defect = self.defect;
        let replica = self.get_replica(notebook);
        let mut notes = Cow::Borrowed(&replica.notes);
        for operation in list_shown_operations(&replica.outbox, &replica.recovered_edits, defect) {
            if !(defect == Defect::OlderTitleWins && is_title_write(&operation)) {
                notes.to_mut().apply_pending_operation(&operation, defect);
            }
        }
        notes
    }

    fn connect_to_backend(&mut self, context: &mut Context<'_>) {
        if self.connection == ConnectionState::Disconnected
            && (context.is_online()
                || matches!(
                    self.defect,
                    Defect::ReconnectWithoutBackoff | Defect::ShortReconnectDelay
                ))
            && self.defect != Defect::EveryEditRejected
            && !self.lifecycle.is_paused()
        {
            context.connect(NodeId::Backend);
            self.connection = ConnectionState::Connecting;
        }
    }

    fn start_session(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
    ) -> EngineResult<()> {
        self.connection = ConnectionState::Connected(connection);
        for (&notebook, replica) in &self.replicas {
            let cursor = replica.cursor;
            send_message(
                context,
                connection,
                &Request::Subscribe { notebook, cursor },
            )?;
            if matches!(
                self.defect,
                Defect::OutboxExceedsRequestLimit | Defect::TitlesExceedRequestLimit
            ) && serde_json::to_vec(&replica.outbox)?.len() > MAX_REQUEST_BYTES
            {
                continue;
            }
            let is_postponed = |operation: &&Operation| {
                self.defect == Defect::OlderTitleWins && is_title_write(operation)
            };
            let postponed_operations = replica.outbox.iter().filter(is_postponed).rev();
            for operation in (replica
                .outbox
                .iter()
                .filter(|operation| !is_postponed(operation)))
            .chain(postponed_operations)
            {
                self.push_operation(context, connection, operation.clone())?;
            }
        }
        Ok(())
    }

    /// A rejection precedes the commit of any later operation, as the backend's answer would.
    fn push_operation(
        &self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        operation: Operation,
    ) -> EngineResult<()> {
        let rejects_titles = matches!(
            self.defect,
            Defect::RejectionNotStored | Defect::StoredRejections
        );
        if rejects_titles && is_title_write(&operation) && operation.id.0.is_multiple_of(4) {
            context.set_timer("reject", operation.id.0.into(), Duration::ZERO);
            return Ok(());
        }
        send_message(context, connection, &Request::Push(operation))
    }

    fn receive_operation(
        &mut self,
        context: &mut Context<'_>,
        operation: Operation,
    ) -> EngineResult<()> {
        let outbox = &self.get_replica(operation.notebook).outbox;
        let is_own_edit = outbox.iter().any(|pending| pending.id == operation.id);
        (self.receipts).schedule_receipt(context, &operation, is_own_edit, self.defect);
        let is_forgotten = self.defect == Defect::RecoveredEditsNotAcknowledged
            && !self.new_edits.contains(&operation.id);
        if is_own_edit && !is_forgotten {
            context.acknowledge_edit(operation.id, AcknowledgementLevel::Backend);
        }
        // No sync is needed: a crash also sets the cursor back, so the backend sends this again.
        self.save_record(context, Record::Committed(operation))
    }
}

fn is_title_write(operation: &Operation) -> bool {
    matches!(operation.edit, NoteEdit::SetTitle { .. })
}

impl Node for NotesClient {
    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        let DeviceEvent::AppStateChanged(state) = event else {
            return Err(syncsim::EngineError::new(format!(
                "got the undeclared {event:?}"
            )));
        };
        let is_connected = matches!(self.connection, ConnectionState::Connected(_));
        let is_starting = context.get_monotonic_time() == self.started_at;
        self.lifecycle
            .change_state(context, state, is_connected, is_starting, self.defect);
        if let ConnectionState::Connected(connection) = self.connection
            && self.lifecycle.is_paused()
        {
            context.close(connection);
            self.connection = ConnectionState::Disconnected;
        }
        self.connect_to_backend(context);
        Ok(())
    }
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if self
            .status_connections
            .handle_event(context, &event, self.defect)
        {
            return Ok(());
        }
        match event {
            Event::ConnectionOpened { connection, .. } if self.lifecycle.is_paused() => {
                context.close(connection);
                self.connection = ConnectionState::Disconnected;
            }
            Event::ConnectionOpened { connection, .. } => {
                self.start_session(context, connection)?
            }
            Event::ConnectionClosed { .. } => {
                self.connection = ConnectionState::Disconnected;
                context.set_timer("reconnect", 0, get_reconnect_delay(self.defect));
            }
            Event::Timer {
                name: RECEIPT_TIMER,
                token,
                ..
            } => {
                if let ConnectionState::Connected(connection) = self.connection {
                    let receipt = self.receipts.create_receipt(context, token);
                    send_message(context, connection, &Request::Push(receipt))?;
                }
            }
            Event::Timer {
                name: "acknowledge",
                token,
                ..
            } => {
                let id = EditId(u32::try_from(token)?);
                context.acknowledge_edit(id, AcknowledgementLevel::Local);
            }
            Event::Timer {
                name: "reject",
                token,
                ..
            } => {
                let id = EditId(u32::try_from(token)?);
                // In the other order, a crash could drop the edit without a rejection.
                context.reject_edit(id);
                match self.defect {
                    Defect::StoredRejections => self.save_record(context, Record::Rejected(id))?,
                    _ => self.apply_record(Record::Rejected(id)),
                }
            }
            Event::Timer { .. } | Event::ConnectivityChanged { .. } => {
                self.connect_to_backend(context)
            }
            Event::Message { payload, .. } => {
                let Response::Committed(operations) = serde_json::from_slice(payload)?;
                for operation in operations {
                    self.receive_operation(context, operation)?;
                }
            }
            Event::SyncCompleted { .. } => {}
        }
        Ok(())
    }
}

impl Client<NotebookModel> for NotesClient {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        if self.lifecycle.is_in_background() {
            return Err(syncsim::EngineError::new("got an edit in the background"));
        }
        if matches!(
            self.defect,
            Defect::UnchangedTitleNotAcknowledged | Defect::AbsentNoteDeletionFails
        ) {
            match (
                self.defect,
                edit,
                self.read_item(context, notebook, edit.get_note_id())?,
            ) {
                (
                    Defect::UnchangedTitleNotAcknowledged,
                    NoteEdit::SetTitle { title, .. },
                    Some(note),
                ) if note.title == *title => return Ok(()),
                (Defect::AbsentNoteDeletionFails, NoteEdit::DeleteNote { note }, None) => {
                    return Err(syncsim::EngineError::with_kind("no such note", note));
                }
                _ => {}
            }
        }
        let operation = Operation {
            id,
            notebook,
            edit: edit.clone(),
        };
        if self.defect == Defect::EveryEditRejected {
            self.apply_record(Record::Local(operation));
            context.set_timer("reject", id.0.into(), Duration::from_secs(1));
            return Ok(());
        }
        self.save_record(context, Record::Local(operation.clone()))?;
        context.sync_blocking(syncsim::SyncScope::All);
        // From here on, syncsim requires the edit to survive a crash of this device.
        self.new_edits.push(id);
        match self.defect {
            Defect::LocalNeverAcknowledged => {}
            Defect::AcknowledgedAfterBurst => {
                context.set_timer("acknowledge", id.0.into(), Duration::ZERO);
            }
            Defect::LocalNeedsConnection
                if !matches!(self.connection, ConnectionState::Connected(_)) => {}
            Defect::BackendAcknowledgedEarly => {
                context.acknowledge_edit(id, AcknowledgementLevel::Backend)
            }
            _ => context.acknowledge_edit(id, AcknowledgementLevel::Local),
        }
        if let ConnectionState::Connected(connection) = self.connection {
            self.push_operation(context, connection, operation)?;
        }
        Ok(())
    }

    fn list_items(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        Ok(self.build_view(notebook).list_note_ids())
    }

    fn read_item(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let defect = self.defect;
        self.build_view(notebook).read_note(item, defect)
    }
}
