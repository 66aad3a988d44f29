//! The log's file, and group commit: every change that queues up during one fsync goes into the
//! next transaction.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::storage::IOFlushed;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::confirmed_end::ConfirmedEnd;
use super::log_memory::{LogMemory, MAX_READ_BYTES, estimate_entry_bytes};
use super::{Entry, LogId, TypeConfig, Vote};
use crate::disk::database::{decode_value, encode_value, open_database};
use crate::disk::{Disk, DiskExecutor, DiskFile, LOG_FILE_NAME};
use crate::error::StoreError;
use crate::peer::boot::BootVector;

const DATABASE_CACHE_BYTES: usize = 16 << 20;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
const VOTE_KEY: &str = "vote";
const PURGED_KEY: &str = "purged";
const BOOT_VECTOR_KEY: &str = "boot_vector";
const MAX_GROUP_SIZE: usize = 4096;
/// Each commit removes this many purged entries more than it appends, so that a large purge does
/// not delay one commit.
const EXTRA_REMOVAL_COUNT: usize = 256;
const IDLE_REMOVAL_DELAY: Duration = Duration::from_millis(20);

pub(crate) enum Change {
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    SaveVote(Vote),
    SaveBootVector(BootVector),
    /// Changes nothing, and completes after all earlier changes.
    Flush,
}

pub(super) enum Completion {
    Raft(IOFlushed<TypeConfig>),
    Signal(oneshot::Sender<()>),
}

pub(super) struct Write {
    pub change: Change,
    pub completion: Completion,
}

pub(crate) struct LogWriter {
    pub(super) memory: Arc<Mutex<LogMemory>>,
    pub(super) database: Arc<Database>,
    pub(super) file: Arc<dyn DiskFile>,
    pub(super) disk: DiskExecutor,
    pub(super) confirmed_end: Option<Arc<ConfirmedEnd>>,
    pub(super) receiver: mpsc::UnboundedReceiver<Write>,
    pub(super) cache_bytes: u64,
}

impl LogWriter {
    pub async fn run(mut self) -> Result<(), StoreError> {
        let mut writes = Vec::new();
        let mut has_purged_entries = false;
        loop {
            let receive = self.receiver.recv_many(&mut writes, MAX_GROUP_SIZE);
            // While the log is idle, empty commits remove the remaining purged entries.
            let received_count = match has_purged_entries {
                true => timeout(IDLE_REMOVAL_DELAY, receive).await.ok(),
                false => Some(receive.await),
            };
            if received_count == Some(0) {
                return Ok(());
            }
            let (changes, completions): (Vec<_>, Vec<_>) = writes
                .drain(..)
                .map(|write| (write.change, write.completion))
                .unzip();
            let flushed_end = changes.iter().rev().find_map(|change| match change {
                Change::Append(entries) => entries.last().map(|entry| entry.log_id.index + 1),
                Change::TruncateAfter(last) => Some(last.next_index()),
                _ => None,
            });
            if changes.is_empty() || !changes.iter().all(|change| matches!(change, Change::Flush)) {
                let database = self.database.clone();
                let confirmed_end = self.confirmed_end.clone();
                let file = self.file.clone();
                let commit = move |_: &_| {
                    let has_purged_entries = commit_changes(&database, changes)?;
                    // The next start would not find this commit.
                    if file.is_unlinked()? {
                        return Err(StoreError::LogUnlinked);
                    }
                    if let Some((confirmed_end, end_index)) = confirmed_end.zip(flushed_end) {
                        confirmed_end.save(end_index)?;
                    }
                    Ok(has_purged_entries)
                };
                has_purged_entries = self.disk.run(commit).await?;
            }
            self.evict_entries(flushed_end);
            for completion in completions {
                match completion {
                    Completion::Raft(callback) => callback.io_completed(Ok(())),
                    Completion::Signal(sender) => drop(sender.send(())),
                }
            }
        }
    }

    fn evict_entries(&self, flushed_end: Option<u64>) {
        // Truncations wait for their commit before anything is appended, so no entry below
        // `flushed_end` was replaced during the commit.
        if let Some(flushed_end) = flushed_end {
            let mut memory = self.memory.lock().unwrap();
            memory.evict_entries(flushed_end, self.cache_bytes);
        }
    }
}

/// Returns whether purged entries are still stored.
fn commit_changes(database: &Database, changes: Vec<Change>) -> Result<bool, StoreError> {
    let transaction = database.begin_write()?;
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut metadata = transaction.open_table(METADATA)?;
    let mut removal_count = EXTRA_REMOVAL_COUNT;
    for change in changes {
        match change {
            Change::Append(appended) => {
                removal_count += appended.len();
                for entry in appended {
                    let index = entry.log_id.index;
                    let value = encode_value(&index.to_be_bytes(), &entry);
                    entries.insert(index, value.as_slice())?;
                }
            }
            Change::TruncateAfter(last) => {
                entries.retain_in(last.next_index().., |_, _| false)?;
            }
            Change::Purge(log_id) => write_metadata(&mut metadata, PURGED_KEY, &log_id)?,
            Change::SaveVote(vote) => write_metadata(&mut metadata, VOTE_KEY, &vote)?,
            Change::SaveBootVector(vector) => {
                write_metadata(&mut metadata, BOOT_VECTOR_KEY, &vector)?;
            }
            Change::Flush => {}
        }
    }
    let purged_end = read_metadata::<LogId>(&metadata, PURGED_KEY)?.next_index();
    let first_index = entries
        .first()?
        .map_or(purged_end, |(index, _)| index.value());
    let removal_end = purged_end.min(first_index + removal_count as u64);
    if first_index < removal_end {
        entries.retain_in(..removal_end, |_, _| false)?;
    }
    drop((entries, metadata));
    transaction.commit()?;
    Ok(removal_end < purged_end)
}

fn write_metadata(
    table: &mut redb::Table<&str, &[u8]>,
    key: &str,
    value: &impl Serialize,
) -> Result<(), StoreError> {
    table.insert(key, encode_value(key.as_bytes(), value).as_slice())?;
    Ok(())
}

fn read_metadata<T: DeserializeOwned>(
    table: &impl ReadableTable<&'static str, &'static [u8]>,
    key: &str,
) -> Result<Option<T>, StoreError> {
    let value = table.get(key)?;
    value
        .map(|value| decode_value(key.as_bytes(), value.value()))
        .transpose()
}

fn decode_entry(index: u64, value: &[u8]) -> Result<Entry, StoreError> {
    decode_value(&index.to_be_bytes(), value)
}

#[derive(Default)]
pub(super) struct StoredLog {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub last: Option<LogId>,
    pub boot_vector: BootVector,
}

/// Returns a second handle of the file that [`load_log`] has opened.
pub(super) fn open_log_file(disk: &dyn Disk) -> Result<Arc<dyn DiskFile>, StoreError> {
    Ok((disk
        .open_file(LOG_FILE_NAME)?
        .ok_or(StoreError::LogUnlinked)?)
    .into())
}

pub(super) fn load_log(disk: &dyn Disk) -> Result<(Database, StoredLog), StoreError> {
    let database = open_database(disk, LOG_FILE_NAME, DATABASE_CACHE_BYTES)?;
    let transaction = database.begin_read()?;
    let metadata = match transaction.open_table(METADATA) {
        Err(TableError::TableDoesNotExist(_)) => return Ok((database, StoredLog::default())),
        table => table?,
    };
    let purged: Option<LogId> = read_metadata(&metadata, PURGED_KEY)?;
    let last = match transaction.open_table(ENTRIES)?.last()? {
        Some((index, value)) if index.value() >= purged.next_index() => {
            Some(decode_entry(index.value(), value.value())?.log_id)
        }
        _ => purged,
    };
    let stored = StoredLog {
        vote: read_metadata(&metadata, VOTE_KEY)?,
        purged,
        last,
        boot_vector: read_metadata(&metadata, BOOT_VECTOR_KEY)?.unwrap_or_default(),
    };
    Ok((database, stored))
}

pub(super) fn read_stored_entries(
    database: &Database,
    range: Range<u64>,
) -> Result<Vec<Entry>, StoreError> {
    let table = database.begin_read()?.open_table(ENTRIES)?;
    let mut entries = Vec::new();
    let mut total_bytes = 0;
    for row in table.range(range)? {
        let (index, value) = row?;
        let entry = decode_entry(index.value(), value.value())?;
        total_bytes += estimate_entry_bytes(&entry);
        entries.push(entry);
        if total_bytes >= MAX_READ_BYTES {
            break;
        }
    }
    Ok(entries)
}
