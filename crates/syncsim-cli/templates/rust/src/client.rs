//! The client: it shows the backend's log with its own unconfirmed operations applied on top.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::{
    AcknowledgementLevel, Client, ClientConfig, ConnectionId, Context, EditId, EngineResult, Event,
    ItemId, Node, NodeId, NotebookId,
};

use crate::journal::Journal;
use crate::note::{StoredNote, apply_edit_to_note};
use crate::protocol::{Operation, Request, Response, send_message};

const RECONNECT_DELAY: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
enum Record {
    /// This client's user made the operation.
    Local(Operation),
    /// The operation is the next in the backend's log.
    Committed(Operation),
}

#[derive(Default)]
struct Replica {
    /// The result of the first `cursor` operations of the backend's log.
    notes: BTreeMap<ItemId, StoredNote>,
    cursor: usize,
    /// Local operations that are not in that part of the log, oldest first.
    outbox: Vec<Operation>,
}

#[derive(Clone, Copy, PartialEq)]
enum ConnectionState {
    Disconnected,
    Connecting,
    Connected(ConnectionId),
}

pub struct NotesClient {
    journal: Journal,
    replicas: BTreeMap<NotebookId, Replica>,
    connection: ConnectionState,
}

impl NotesClient {
    /// Runs at the first start, and after every crash with whatever storage survived.
    pub fn start(context: &mut Context<'_>, config: &ClientConfig) -> EngineResult<Self> {
        let (journal, records) = Journal::open(context)?;
        let replicas = config
            .notebooks
            .iter()
            .map(|&notebook| (notebook, Replica::default()))
            .collect();
        let mut client = Self {
            journal,
            replicas,
            connection: ConnectionState::Disconnected,
        };
        for record in records {
            client.apply_record(record);
        }
        client.connect_to_backend(context);
        Ok(client)
    }

    fn save_record(&mut self, context: &mut Context<'_>, record: Record) -> EngineResult<()> {
        self.journal.append_record(context, &record)?;
        self.apply_record(record);
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Local(operation) => self.get_replica(operation.notebook).outbox.push(operation),
            Record::Committed(operation) => {
                let replica = self.get_replica(operation.notebook);
                let note_id = operation.edit.get_note_id();
                if let Some(note) =
                    apply_edit_to_note(replica.notes.remove(&note_id), &operation.edit)
                {
                    replica.notes.insert(note_id, note);
                }
                replica.cursor += 1;
                replica.outbox.retain(|pending| pending.id != operation.id);
            }
        }
    }

    fn get_replica(&mut self, notebook: NotebookId) -> &mut Replica {
        self.replicas.entry(notebook).or_default()
    }

    fn connect_to_backend(&mut self, context: &mut Context<'_>) {
        if self.connection == ConnectionState::Disconnected && context.is_online() {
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
            for operation in &replica.outbox {
                send_message(context, connection, &Request::Push(operation.clone()))?;
            }
        }
        Ok(())
    }

    fn receive_operation(
        &mut self,
        context: &mut Context<'_>,
        operation: Operation,
    ) -> EngineResult<()> {
        let outbox = &self.get_replica(operation.notebook).outbox;
        if outbox.iter().any(|pending| pending.id == operation.id) {
            context.acknowledge_edit(operation.id, AcknowledgementLevel::Backend);
        }
        // No sync is needed: a crash also sets the cursor back, so the backend sends this again.
        self.save_record(context, Record::Committed(operation))
    }
}

impl Node for NotesClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened { connection, .. } => {
                self.start_session(context, connection)?
            }
            Event::ConnectionClosed { .. } => {
                self.connection = ConnectionState::Disconnected;
                context.set_timer("reconnect", 0, RECONNECT_DELAY);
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
        let operation = Operation {
            id,
            notebook,
            edit: edit.clone(),
        };
        self.save_record(context, Record::Local(operation.clone()))?;
        context.sync_blocking(syncsim::SyncScope::All);
        // From here on, syncsim requires the edit to survive a crash of this device.
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        if let ConnectionState::Connected(connection) = self.connection {
            send_message(context, connection, &Request::Push(operation))?;
        }
        Ok(())
    }

    fn list_items(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let replica = self.get_replica(notebook);
        // A list, as the user's screen is: a set would hide a note that is shown twice.
        let mut note_ids: Vec<ItemId> = replica.notes.keys().copied().collect();
        for operation in &replica.outbox {
            match operation.edit {
                NoteEdit::CreateNote { note, .. } => note_ids.push(note),
                NoteEdit::DeleteNote { note } => note_ids.retain(|&id| id != note),
                _ => {}
            }
        }
        Ok(note_ids)
    }

    fn read_item(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let replica = self.get_replica(notebook);
        let pending_edits = replica
            .outbox
            .iter()
            .map(|operation| &operation.edit)
            .filter(|edit| edit.get_note_id() == item);
        let note = pending_edits.fold(replica.notes.get(&item).cloned(), apply_edit_to_note);
        note.map(StoredNote::into_note).transpose()
    }
}
