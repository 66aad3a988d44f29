//! A client's durable copy of one notebook.

use std::borrow::Cow;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use syncsim::{AcknowledgementLevel, Context, EditId, EngineResult, NotebookId, SyncId};

use crate::defects::{Bug, Defects};
use crate::document::Document;
use crate::engine::sometimes;
use crate::log_file::LogFile;
use crate::operation::{Operation, OperationId, OperationReader};
use crate::protocol::{Encoder, Page, Snapshot};

/// A local operation that has not yet come back in the backend's log.
#[derive(Clone, Serialize, Deserialize)]
struct OutboxEntry {
    edit: EditId,
    id: OperationId,
    #[serde(with = "serde_bytes")]
    encoded: Vec<u8>,
}

/// The state that the log file stores. `document` holds the backend's log up to `cursor`, and the
/// operations of `outbox`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    cursor: u64,
    outbox: VecDeque<OutboxEntry>,
    document: Document,
}

#[derive(Serialize, Deserialize)]
enum Record<'a> {
    Snapshot(Cow<'a, State>),
    Local(Cow<'a, OutboxEntry>),
    /// Operations of the backend's log, from the cursor on.
    Remote(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl State {
    fn apply_local(&mut self, entry: OutboxEntry) -> EngineResult<()> {
        let operation = postcard::from_bytes(&entry.encoded)?;
        self.document.apply_operation(&operation);
        self.outbox.push_back(entry);
        Ok(())
    }

    /// Returns the edits that `operations` confirm.
    fn apply_remote(&mut self, operations: &[u8]) -> EngineResult<Vec<EditId>> {
        let mut confirmed_edits = Vec::new();
        let mut reader = OperationReader::new(operations);
        while let Some((operation, _)) = reader.read_operation()? {
            // The backend keeps the order of an outbox, so only its first entry can come back.
            match self.outbox.pop_front_if(|entry| entry.id == operation.id) {
                Some(entry) => confirmed_edits.push(entry.edit),
                None => self.document.apply_operation(&operation),
            }
            self.cursor += 1;
        }
        Ok(confirmed_edits)
    }
}

pub struct Replica {
    state: State,
    log_file: LogFile,
    encoder: Encoder,
    defects: Defects,
}

impl Replica {
    pub fn load(
        context: &mut Context<'_>,
        notebook: NotebookId,
        defects: Defects,
    ) -> EngineResult<Self> {
        let mut state = State::default();
        let log_file = LogFile::open(context, notebook, |payload| {
            match postcard::from_bytes(payload)? {
                Record::Snapshot(snapshot) => state = snapshot.into_owned(),
                Record::Local(entry) => state.apply_local(entry.into_owned())?,
                Record::Remote(operations) => drop(state.apply_remote(operations)?),
            }
            Ok(())
        })?;
        context.assert_sometimes(sometimes::OUTBOX_RECOVERED, !state.outbox.is_empty());
        Ok(Self {
            state,
            log_file,
            encoder: Encoder::default(),
            defects,
        })
    }

    pub fn get_document(&self) -> &Document {
        &self.state.document
    }

    pub fn get_cursor(&self) -> u64 {
        self.state.cursor
    }

    pub fn has_unconfirmed_operations(&self) -> bool {
        !self.state.outbox.is_empty()
    }

    pub fn is_unconfirmed(&self, id: OperationId) -> bool {
        self.state.outbox.iter().any(|entry| entry.id == id)
    }

    /// Returns the oldest `max_count` operations of the outbox.
    pub fn encode_outbox(&self, max_count: usize) -> Vec<u8> {
        let mut operations = Vec::new();
        for entry in self.state.outbox.iter().take(max_count) {
            operations.extend_from_slice(&entry.encoded);
        }
        operations
    }

    /// Applies a local operation, which survives a crash once the returned sync completes.
    pub fn apply_local(
        &mut self,
        context: &mut Context<'_>,
        edit: EditId,
        operation: &Operation<'_>,
    ) -> EngineResult<SyncId> {
        let entry = OutboxEntry {
            edit,
            id: operation.id,
            encoded: self.encoder.encode_value(operation)?.to_vec(),
        };
        let record = Record::Local(Cow::Borrowed(&entry));
        (self.log_file).append_record(context, &mut self.encoder, &record)?;
        self.state.apply_local(entry)?;
        self.compact_if_needed(context)?;
        Ok(self.log_file.start_sync(context))
    }

    /// Applies the part of `page` that follows the cursor. The page must not start after it.
    ///
    /// The write is not synced, because the backend can always send the page again.
    pub fn apply_page(&mut self, context: &mut Context<'_>, page: Page<'_>) -> EngineResult<()> {
        if page.end <= self.state.cursor {
            return Ok(());
        }
        let mut reader = OperationReader::new(page.operations);
        reader.skip_operations(self.state.cursor - page.start)?;
        let operations = reader.get_remainder();
        (self.log_file).append_record(context, &mut self.encoder, &Record::Remote(operations))?;
        let mut confirmed_edits = self.state.apply_remote(operations)?;
        if self.defects.has_bug(Bug::BatchAcknowledgedOnce) {
            confirmed_edits.truncate(1);
        }
        for edit in confirmed_edits {
            context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
        }
        self.compact_if_needed(context)
    }

    /// Replaces the document with the backend's, and reapplies the local operations that it lacks.
    pub fn apply_snapshot(
        &mut self,
        context: &mut Context<'_>,
        encoded: &[u8],
    ) -> EngineResult<()> {
        let snapshot: Snapshot = postcard::from_bytes(encoded)?;
        if snapshot.position <= self.state.cursor {
            return Ok(());
        }
        self.state.cursor = snapshot.position;
        self.state.document = snapshot.document;
        for entry in std::mem::take(&mut self.state.outbox) {
            if snapshot.versions.contains(entry.id) {
                context.acknowledge_edit(entry.edit, AcknowledgementLevel::Backend);
            } else {
                context.assert_sometimes(sometimes::OUTBOX_REAPPLIED, true);
                self.state.apply_local(entry)?;
            }
        }
        self.write_snapshot(context)
    }

    fn compact_if_needed(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        if !self.log_file.should_compact(context) {
            return Ok(());
        }
        if self.defects.has_bug(Bug::CompactionDeletesSnapshot) {
            context.delete_file(self.log_file.get_name());
        }
        self.write_snapshot(context)
    }

    fn write_snapshot(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        let record = Record::Snapshot(Cow::Borrowed(&self.state));
        self.log_file.replace_records(context, &record)
    }
}
