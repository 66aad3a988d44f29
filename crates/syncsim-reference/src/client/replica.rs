//! A client's durable copy of one notebook.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use syncsim::{
    AcknowledgementLevel, Context, EditId, EngineError, EngineResult, NotebookId, SyncId,
};

use crate::defects::{Bug, Defects};
use crate::document::Document;
use crate::log_file::LogFile;
use crate::operation::{AuthorId, Operation, OperationId, OperationReader};
use crate::probes::sometimes;
use crate::protocol::{Page, Snapshot};

/// The most notes that survive [`Bug::LargeSnapshotFailsInsert`].
const MAX_PARAMETER_COUNT: usize = 65_535;

/// A local operation that has not yet come back in the backend's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct OutboxEntry {
    pub edit: EditId,
    id: OperationId,
    #[serde(with = "serde_bytes")]
    pub encoded: Vec<u8>,
}

/// The state that the log file stores. `document` holds the backend's log up to `position`, and the
/// operations of `outbox`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    /// The backend's epoch to which `position` belongs.
    pub epoch: u32,
    position: u64,
    pub outbox: VecDeque<OutboxEntry>,
    /// The entries that have left `outbox`, oldest first. A restore of the backend may lose them.
    confirmed: Vec<OutboxEntry>,
    document: Document,
}

#[derive(Serialize, Deserialize)]
enum Record<'a> {
    Snapshot(Cow<'a, State>),
    Local(OutboxEntry),
    /// Operations of the backend's log, from the cursor on.
    Remote(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl State {
    /// Adds the edits that the record confirms to `confirmed_edits`.
    fn merge_record(
        &mut self,
        record: Record<'_>,
        confirmed_edits: &mut Vec<EditId>,
    ) -> EngineResult<()> {
        match record {
            Record::Snapshot(snapshot) => *self = snapshot.into_owned(),
            Record::Local(entry) => self.merge_local(entry)?,
            Record::Remote(operations) => {
                let mut reader = OperationReader::new(operations);
                while let Some((operation, _)) = reader.read_operation()? {
                    // The backend keeps the outbox's order, so only its first entry can come back.
                    let confirmed_count = self.confirmed.len();
                    while let Some(entry) =
                        self.outbox.pop_front_if(|entry| entry.id == operation.id)
                    {
                        confirmed_edits.push(entry.edit);
                        self.confirmed.push(entry);
                    }
                    if self.confirmed.len() == confirmed_count {
                        self.document.apply_operation(&operation);
                    }
                    self.position += 1;
                }
            }
        }
        Ok(())
    }

    fn merge_local(&mut self, entry: OutboxEntry) -> EngineResult<()> {
        let operation = Operation::decode(&entry.encoded)?;
        self.document.apply_operation(&operation);
        self.outbox.push_back(entry);
        Ok(())
    }
}

/// Every change is first appended to the log file and then merged from there into `state`. Remote
/// operations are merged only when the document is next needed, because one large merge is several
/// times faster than many small ones.
///
/// The processes of a device share the log file, and with it the outbox. No other handler of the
/// device runs during one, so it is enough to call [`Replica::load_changes`] first.
pub struct Replica {
    /// The position in the backend's log up to which the log file holds operations.
    cursor: u64,
    log_file: LogFile,
    /// The length of the part of the log file that `state` reflects.
    merged_bytes: usize,
    pub state: State,
    /// The latest operation of another process whose notification has not arrived.
    pub unannounced_id: Option<OperationId>,
    defects: Defects,
}

impl Replica {
    pub fn load(
        context: &mut Context<'_>,
        notebook: NotebookId,
        defects: Defects,
    ) -> EngineResult<Self> {
        let log_file = match LogFile::open(context, notebook) {
            Err(_) if defects.has_bug(Bug::ReadErrorOverwrites) => {
                LogFile::delete(context, notebook);
                LogFile::open(context, notebook)?
            }
            result => result?,
        };
        let mut replica = Self {
            cursor: 0,
            log_file,
            unannounced_id: None,
            merged_bytes: 0,
            state: State::default(),
            defects,
        };
        replica.merge_records(context)?;
        replica.cursor = replica.state.position;
        context.assert_sometimes(
            sometimes::OUTBOX_RECOVERED,
            replica.has_unconfirmed_operations(),
        );
        Ok(replica)
    }

    /// Loads what other processes of the device have stored. Returns false if there is nothing.
    #[inline]
    pub fn load_changes(&mut self, context: &mut Context<'_>) -> EngineResult<bool> {
        if self.log_file.is_current(context) {
            return Ok(false);
        }
        let previous_length = self.state.outbox.len();
        let previous_edit = self.state.outbox.back().map(|entry| entry.edit);
        let confirmed_edits = if self.log_file.follow_changes(context)? {
            // Entries leave the outbox in their order.
            let mut edits = self.merge_records(context)?;
            edits.truncate(previous_length);
            edits
        } else {
            let previous_outbox = std::mem::take(&mut self.state).outbox;
            self.merged_bytes = 0;
            self.merge_records(context)?;
            let outbox: BTreeSet<_> = self.state.outbox.iter().map(|entry| entry.edit).collect();
            let edits = previous_outbox.iter().map(|entry| entry.edit);
            edits.filter(|edit| !outbox.contains(edit)).collect()
        };
        self.cursor = self.state.position;
        // The process that has stored a confirmation may have stopped before it acknowledged the edit.
        for edit in confirmed_edits {
            context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
        }
        let new_entry =
            (self.state.outbox.back()).filter(|entry| previous_edit != Some(entry.edit));
        self.unannounced_id = new_entry.map(|entry| entry.id).or(self.unannounced_id);
        Ok(true)
    }

    pub fn read_document(&mut self, context: &Context<'_>) -> EngineResult<&Document> {
        if self.merged_bytes < self.log_file.get_length() {
            self.merge_records(context)?;
        }
        Ok(&self.state.document)
    }

    pub fn get_cursor(&self) -> u64 {
        self.cursor
    }

    pub fn has_unconfirmed_operations(&self) -> bool {
        !self.state.outbox.is_empty()
    }

    pub fn is_unconfirmed(&self, id: OperationId) -> bool {
        self.state.outbox.iter().any(|entry| entry.id == id)
    }

    /// Returns whether `author` has made one of the operations that this replica stores as its own.
    pub fn has_own_author(&self, author: AuthorId) -> bool {
        let mut entries = self.state.confirmed.iter().chain(&self.state.outbox);
        entries.any(|entry| entry.id.author == author)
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
            encoded: operation.encode(),
        };
        // The other processes push the operation too, in case this one stops.
        context.notify_device_processes(&[]);
        let result = self.log_file.append_record(context, &Record::Local(entry));
        if !self.defects.has_bug(Bug::WriteErrorAcknowledged) {
            result?;
        }
        self.merge_records(context)?;
        self.compact_if_needed(context)?;
        Ok(self.log_file.start_sync(context))
    }

    /// Applies the part of `page` that follows the cursor. The page must not start after it.
    ///
    /// The write is not synced, because the backend can always send the page again.
    pub fn apply_page(&mut self, context: &mut Context<'_>, page: Page<'_>) -> EngineResult<()> {
        if page.end <= self.cursor {
            return Ok(());
        }
        let mut reader = OperationReader::new(page.operations);
        reader.skip_operations(self.cursor - page.start)?;
        let operations = reader.get_remainder();
        self.log_file
            .append_record(context, &Record::Remote(operations))?;
        context.log(format_args!("received {}..{}", self.cursor, page.end));
        self.cursor = page.end;
        if self.has_unconfirmed_operations() {
            self.acknowledge_confirmed_edits(context)?;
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
        if snapshot.position <= self.cursor {
            return Ok(());
        }
        if self.defects.has_bug(Bug::LargeSnapshotFailsInsert)
            && snapshot.document.list_notes().len() > MAX_PARAMETER_COUNT
        {
            return Err(EngineError::new("the statement has too many parameters"));
        }
        (self.cursor, self.state.position) = (snapshot.position, snapshot.position);
        context.log(format_args!("received snapshot at {}", self.cursor));
        self.state.document = snapshot.document;
        for entry in std::mem::take(&mut self.state.outbox) {
            if snapshot.versions.contains(entry.id) {
                context.acknowledge_edit(entry.edit, AcknowledgementLevel::Backend);
                self.state.confirmed.push(entry);
            } else {
                context.assert_sometimes(sometimes::OUTBOX_REAPPLIED, true);
                self.state.merge_local(entry)?;
            }
        }
        self.write_snapshot(context)
    }

    /// Starts again from position 0 of a restored backend, with all own operations in the outbox. Those
    /// that the backup has come back in its log, and the others are pushed again.
    #[cold]
    pub fn begin_epoch(&mut self, context: &mut Context<'_>, epoch: u32) -> EngineResult<()> {
        context.log(format_args!("the backend was restored; epoch {epoch}"));
        self.merge_records(context)?;
        if !self.defects.has_bug(Bug::RestoreNotReuploaded) {
            let previous = std::mem::take(&mut self.state);
            for entry in previous.confirmed.into_iter().chain(previous.outbox) {
                self.state.merge_local(entry)?;
            }
            self.cursor = 0;
        }
        self.state.epoch = epoch;
        context.notify_device_processes(&[]);
        self.write_snapshot(context)
    }

    /// Brings `state` up to date with the log file, and returns the edits that this confirms.
    fn merge_records(&mut self, context: &Context<'_>) -> EngineResult<Vec<EditId>> {
        let mut confirmed_edits = Vec::new();
        for payload in self.log_file.read_records(context, self.merged_bytes) {
            (self.state).merge_record(postcard::from_bytes(payload)?, &mut confirmed_edits)?;
        }
        self.merged_bytes = self.log_file.get_length();
        Ok(confirmed_edits)
    }

    fn acknowledge_confirmed_edits(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        let mut confirmed_edits = self.merge_records(context)?;
        if self.defects.has_bug(Bug::BatchAcknowledgedOnce) {
            confirmed_edits.truncate(1);
        }
        for edit in confirmed_edits {
            context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
        }
        Ok(())
    }

    fn compact_if_needed(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        if !self.log_file.should_compact(context) {
            return Ok(());
        }
        self.merge_records(context)?;
        if self.defects.has_bug(Bug::CompactionDeletesSnapshot) {
            context.delete_file(self.log_file.get_name());
        }
        self.write_snapshot(context)
    }

    fn write_snapshot(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        let record = Record::Snapshot(Cow::Borrowed(&self.state));
        self.log_file.replace_records(context, &record)?;
        self.merged_bytes = self.log_file.get_length();
        context.assert_always(
            "a snapshot ends at the cursor",
            self.state.position == self.cursor,
        );
        Ok(())
    }
}
