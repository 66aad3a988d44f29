//! The backend: it appends each operation once to its notebook's log, and sends it to subscribers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim::model::notebook::NoteEdit;
use syncsim::{
    ConnectionId, Context, EditId, EngineError, EngineResult, Event, Node, NotebookId, SyncScope,
};

use crate::compacted_log::CompactedLog;
use crate::defect::Defect;
use crate::protocol::{Operation, Request, Response, send_message};
use crate::static_journal::StaticJournal;

const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(86_400);

enum Storage {
    Journal(StaticJournal),
    File(CompactedLog),
}

pub struct NotesBackend {
    defect: Defect,
    storage: Storage,
    committed_ids: BTreeSet<EditId>,
    logs: BTreeMap<NotebookId, Vec<Operation>>,
    subscribers: BTreeMap<NotebookId, BTreeSet<ConnectionId>>,
    subscription_times: BTreeMap<ConnectionId, Duration>,
}

impl NotesBackend {
    pub fn start(context: &mut Context<'_>, defect: Defect) -> EngineResult<Self> {
        let (storage, operations) = match defect {
            Defect::TornTemporaryFileReused | Defect::TemporaryFileTruncated => {
                let (log, operations) = CompactedLog::open(context, defect);
                (Storage::File(log), operations)
            }
            _ => {
                let (journal, operations) = StaticJournal::open(context, defect)?;
                (Storage::Journal(journal), operations)
            }
        };
        // If only the process crashed, unsynced records are readable but not yet safe to serve.
        if defect != Defect::RecoveredLogNotSynced {
            context.sync_blocking(SyncScope::All);
        }
        let mut backend = Self {
            defect,
            storage,
            committed_ids: BTreeSet::new(),
            logs: BTreeMap::new(),
            subscribers: BTreeMap::new(),
            subscription_times: BTreeMap::new(),
        };
        for operation in operations {
            backend.add_to_log(operation);
        }
        Ok(backend)
    }

    fn add_to_log(&mut self, operation: Operation) {
        self.committed_ids.insert(operation.id);
        self.logs
            .entry(operation.notebook)
            .or_default()
            .push(operation);
    }

    fn commit_operation(
        &mut self,
        context: &mut Context<'_>,
        operation: Operation,
    ) -> EngineResult<()> {
        let is_deduplicated = match self.defect {
            Defect::RetryAppliedTwice => false,
            Defect::RetriedNoteListedTwice => {
                !matches!(operation.edit, NoteEdit::CreateNote { .. })
            }
            _ => true,
        };
        // A client that reconnects pushes its whole outbox again.
        if self.committed_ids.contains(&operation.id) && is_deduplicated {
            return Ok(());
        }
        match &mut self.storage {
            Storage::Journal(journal) => journal.append_record(context, &operation)?,
            Storage::File(log) => log.append_record(context, &operation)?,
        }
        context.sync_blocking(SyncScope::All);
        let response = Response::Committed(vec![operation.clone()]);
        for &connection in self
            .subscribers
            .get(&operation.notebook)
            .into_iter()
            .flatten()
        {
            let age = context.get_simulator_time() - self.subscription_times[&connection];
            if self.defect != Defect::SubscriptionExpires || age <= SUBSCRIPTION_LIFETIME {
                send_message(context, connection, &response)?;
            }
        }
        self.add_to_log(operation);
        Ok(())
    }

    fn add_subscriber(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        notebook: NotebookId,
        cursor: usize,
    ) -> EngineResult<()> {
        self.subscribers
            .entry(notebook)
            .or_default()
            .insert(connection);
        self.subscription_times
            .insert(connection, context.get_simulator_time());
        let log = self.logs.entry(notebook).or_default();
        let missed_operations = log
            .get(cursor..)
            .ok_or_else(|| EngineError::new("the cursor is past the end of the log"))?;
        if !missed_operations.is_empty() {
            send_message(
                context,
                connection,
                &Response::Committed(missed_operations.to_vec()),
            )?;
        }
        Ok(())
    }
}

impl Node for NotesBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Message {
                connection,
                payload,
                ..
            } => match serde_json::from_slice(payload)? {
                Request::Subscribe { notebook, cursor } => {
                    self.add_subscriber(context, connection, notebook, cursor)?
                }
                Request::Push(operation) => self.commit_operation(context, operation)?,
            },
            Event::ConnectionClosed { connection, .. } => {
                for connections in self.subscribers.values_mut() {
                    connections.remove(&connection);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
