//! The backend's durable log of one notebook.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::{ConnectionId, Context, EngineError, EngineResult, NotebookId, SyncId};

use super::history::History;
use crate::defects::{Bug, Defects};
use crate::log_file::LogFile;
use crate::operation::{Change, Operation, OperationId, OperationReader};
use crate::probes::sometimes;
use crate::protocol::{Content, Page, Snapshot, VersionVector};

/// Compaction keeps this many operations in memory, because a client that is a little behind is
/// served faster with pages than with a snapshot.
const RETAINED_OPERATION_COUNT: u64 = 1024;

#[derive(Serialize, Deserialize)]
enum Record<'a> {
    /// An encoded [`Snapshot`].
    Snapshot(#[serde(with = "serde_bytes")] &'a [u8]),
    Operations(#[serde(with = "serde_bytes")] &'a [u8]),
}

pub struct NotebookLog {
    /// The number of synced operations. No client learns of a later one.
    head: u64,
    history: History,
    /// Covers all of `history`, synced or not.
    versions: VersionVector,
    log_file: LogFile,
    /// For [`Bug::RepeatedCreationDeletesNote`], the last recovered operation, and the connection and
    /// the time of the first push that has repeated it.
    last_recovered: Option<(OperationId, Option<(ConnectionId, Duration)>)>,
    defects: Defects,
}

impl NotebookLog {
    pub fn load(
        context: &mut Context<'_>,
        notebook: NotebookId,
        defects: Defects,
    ) -> EngineResult<Self> {
        let mut history = History::new(0);
        let mut versions = VersionVector::default();
        let mut last_recovered = None;
        let log_file = LogFile::open(context, notebook)?;
        for payload in log_file.read_records(context, 0) {
            match postcard::from_bytes(payload)? {
                Record::Snapshot(encoded) => {
                    let snapshot: Snapshot = postcard::from_bytes(encoded)?;
                    (history, versions) = (History::new(snapshot.position), snapshot.versions);
                }
                Record::Operations(operations) => {
                    let mut reader = OperationReader::new(operations);
                    while let Some((operation, encoded)) = reader.read_operation()? {
                        versions.insert(operation.id);
                        history.push_operation(encoded);
                        last_recovered = Some((operation.id, None));
                    }
                }
            }
        }
        Ok(Self {
            head: history.get_end(),
            history,
            versions,
            log_file,
            last_recovered,
            defects,
        })
    }

    pub fn get_head(&self) -> u64 {
        self.head
    }

    /// Appends those of `operations` that are new. If there are any, it returns the sync that makes
    /// them durable and the head to commit when it completes.
    pub fn append_operations(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        operations: &[u8],
    ) -> EngineResult<Option<(SyncId, u64)>> {
        let start = self.history.get_end();
        let mut reader = OperationReader::new(operations);
        while let Some((operation, encoded)) = reader.read_operation()? {
            if self.versions.contains(operation.id) && !self.defects.has_bug(Bug::DuplicateApplied)
            {
                context.assert_sometimes(sometimes::PUSH_DEDUPLICATED, true);
                if self.defects.has_bug(Bug::RepeatedCreationDeletesNote) && encoded == operations {
                    self.delete_repeated_creation(
                        connection,
                        context.get_monotonic_time(),
                        operation,
                    );
                }
                continue;
            }
            self.versions.insert(operation.id);
            self.history.push_operation(encoded);
        }
        let end = self.history.get_end();
        if end == start {
            return Ok(None);
        }
        context.log(format_args!("appended {start}..{end}"));
        let record = Record::Operations(self.history.get_page(start, end).operations);
        self.log_file.append_record(context, &record)?;
        Ok(Some((self.log_file.start_sync(context), end)))
    }

    #[cold]
    fn delete_repeated_creation(
        &mut self,
        connection: ConnectionId,
        now: Duration,
        mut operation: Operation<'_>,
    ) {
        let is_creation = matches!(operation.change, Change::Create { .. });
        let is_repeated = |(id, _): &mut (OperationId, _)| is_creation && *id == operation.id;
        match self.last_recovered.take_if(is_repeated) {
            Some((id, None)) => self.last_recovered = Some((id, Some((connection, now)))),
            Some((_, Some(first_push))) if first_push == (connection, now) => {
                // The deletion follows the creation, and has an author that no client is.
                operation.id.timestamp += 1;
                operation.id.author.0.reverse();
                operation.change = Change::SetDeleted(true);
                self.versions.insert(operation.id);
                self.history.push_operation(&operation.encode());
            }
            _ => {}
        }
    }

    /// Advances the head, and returns the operations that it passed.
    pub fn commit_operations(&mut self, head: u64) -> Page<'_> {
        let start = std::mem::replace(&mut self.head, head);
        self.history.get_page(start, head)
    }

    /// Returns up to `max_length` synced operations from `cursor` on, or else the snapshot.
    pub fn read_content<'a>(
        &'a self,
        context: &'a Context<'_>,
        cursor: u64,
        max_length: u64,
    ) -> EngineResult<Content<'a>> {
        if cursor >= self.history.get_start() {
            let end = self.head.min(cursor + max_length);
            return Ok(Content::Page(self.history.get_page(cursor, end)));
        }
        let snapshot = self.read_snapshot(context)?.map(Content::Snapshot);
        snapshot.ok_or_else(|| EngineError::new(format!("no snapshot covers position {cursor}")))
    }

    /// Extends `page`, which ends at the head, to the latest assigned position, and returns its
    /// operations and its end. Those of open commits are not visible, so they have no effect.
    pub fn skip_open_commits(&self, page: Page<'_>) -> EngineResult<(Vec<u8>, u64)> {
        let open_page = self.history.get_page(page.end, self.history.get_end());
        let mut operations = page.operations.to_vec();
        let mut reader = OperationReader::new(open_page.operations);
        while let Some((mut operation, _)) = reader.read_operation()? {
            operation.change = Change::Increment(0);
            operations.extend(operation.encode());
        }
        Ok((operations, open_page.end))
    }

    /// Merges the log into the snapshot, if the file is large and all of it is synced.
    pub fn compact_if_needed(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        if self.head < self.history.get_end() || !self.log_file.should_compact(context) {
            return Ok(());
        }
        let mut snapshot = match self.read_snapshot(context)? {
            Some(encoded) => postcard::from_bytes(encoded)?,
            None => Snapshot::default(),
        };
        let page = self.history.get_page(snapshot.position, self.head);
        let mut reader = OperationReader::new(page.operations);
        if page.start > 0 && self.defects.has_bug(Bug::SnapshotOmitsGap) {
            reader.skip_operations(1)?;
        }
        while let Some((operation, _)) = reader.read_operation()? {
            snapshot.document.apply_operation(&operation);
        }
        (snapshot.position, snapshot.versions) = (self.head, self.versions.clone());
        let encoded = postcard::to_stdvec(&snapshot)?;
        self.log_file
            .replace_records(context, &Record::Snapshot(&encoded))?;
        (self.history).truncate_start(self.head.saturating_sub(RETAINED_OPERATION_COUNT));
        Ok(())
    }

    fn read_snapshot<'a>(&self, context: &'a Context<'_>) -> EngineResult<Option<&'a [u8]>> {
        let payload = self.log_file.read_records(context, 0).next();
        match payload.map(postcard::from_bytes).transpose()? {
            Some(Record::Snapshot(encoded)) => Ok(Some(encoded)),
            Some(Record::Operations(_)) | None => Ok(None),
        }
    }
}
