//! Crash-safe storage: an append-only file of checksummed records, the first of which is a snapshot
//! once the file has been compacted.
//!
//! After any storage error the process exits, and its next start recovers from the file.

use serde::Serialize;
use syncsim::{Context, EngineResult, FileId, NotebookId, SyncId, SyncScope};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::append_encoded;
use crate::probes::{fault_point, sometimes};

/// A record's header: the length of its payload (4 bytes) and the payload's checksum (8 bytes).
const HEADER_BYTES: usize = 12;
/// A file is compacted when it has grown to this multiple of its snapshot, which bounds the total
/// size of all snapshots by a multiple of the data.
const COMPACTION_GROWTH_FACTOR: usize = 7;
/// No smaller file is compacted. The value is low so that short scenarios reach compaction.
const MIN_COMPACTION_BYTES: usize = 384;
/// Most records fit in a buffer of this size.
const MIN_BUFFER_BYTES: usize = 256;

pub struct LogFile {
    name: String,
    file: FileId,
    length: usize,
    first_record_length: usize,
}

impl LogFile {
    /// Opens or creates the file of `notebook`, and makes its intact records durable.
    pub fn open(context: &mut Context<'_>, notebook: NotebookId) -> EngineResult<Self> {
        let name = format_file_name(notebook);
        let is_recovered = context.find_file(&name).is_some();
        let file = context.open_file(&name);
        let content = match is_recovered {
            true => context.try_read_file(file)?,
            false => &[],
        };
        let mut record_lengths = split_records(content)
            .take_while(|&(checksum, payload)| xxh3_64(payload) == checksum)
            .map(|(_, payload)| HEADER_BYTES + payload.len());
        let first_record_length = record_lengths.next().unwrap_or(0);
        let length = first_record_length + record_lengths.sum::<usize>();
        let stored_length = content.len();
        if length < stored_length {
            // A crash may keep a later record without an earlier one. Cutting the file keeps the
            // later record from reappearing behind new appends.
            context.assert_sometimes(sometimes::LOG_TAIL_TORN, true);
            context.set_file_length(file, length as u64);
        }
        // After a process crash, the records or a truncation may be only in the page cache.
        if is_recovered {
            context.sync_blocking(SyncScope::File(file));
        }
        Ok(Self {
            name,
            file,
            length,
            first_record_length,
        })
    }

    /// Deletes the file of `notebook`.
    pub fn delete(context: &mut Context<'_>, notebook: NotebookId) {
        context.delete_file(&format_file_name(notebook));
    }

    /// Returns false if another process of the device has changed the file.
    #[inline]
    pub fn is_current(&self, context: &Context<'_>) -> bool {
        // A file that has been replaced reads as empty.
        context.read_file(self.file).len() == self.length
            && (self.length > 0 || context.find_file(&self.name) == Some(self.file))
    }

    /// Adopts the changes of other processes. Returns true if they have only appended records.
    pub fn follow_changes(&mut self, context: &mut Context<'_>) -> EngineResult<bool> {
        let file = context.open_file(&self.name);
        let content = context.try_read_file(file)?;
        let is_extended = file == self.file && content.len() >= self.length;
        if !is_extended {
            self.first_record_length = split_records(content)
                .next()
                .map_or(0, |(_, payload)| HEADER_BYTES + payload.len());
        }
        self.file = file;
        self.length = content.len();
        Ok(is_extended)
    }

    /// The record is durable once a later sync completes.
    pub fn append_record(
        &mut self,
        context: &mut Context<'_>,
        record: &impl Serialize,
    ) -> EngineResult<()> {
        let bytes = encode_record(record, 0)?;
        context.try_append_file(self.file, &bytes)?;
        self.length += bytes.len();
        Ok(())
    }

    pub fn start_sync(&self, context: &mut Context<'_>) -> SyncId {
        context.start_sync(SyncScope::File(self.file))
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Returns the payloads of the records from the byte `offset` on.
    pub fn read_records<'a>(
        &self,
        context: &'a Context<'_>,
        offset: usize,
    ) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        split_records(&context.read_file(self.file)[offset..]).map(|(_, payload)| payload)
    }

    pub fn should_compact(&self, context: &mut Context<'_>) -> bool {
        let limit = MIN_COMPACTION_BYTES.max(self.first_record_length * COMPACTION_GROWTH_FACTOR);
        self.length >= limit
            || (self.length >= limit / 2 && context.should_inject_fault(fault_point::COMPACT_EARLY))
    }

    /// Atomically and durably replaces all records with `snapshot`.
    pub fn replace_records(
        &mut self,
        context: &mut Context<'_>,
        snapshot: &impl Serialize,
    ) -> EngineResult<()> {
        let bytes = encode_record(snapshot, self.length)?;
        context.log(format_args!("compacting the log file"));
        let temporary_name = format!("{}.tmp", self.name);
        let file = context.open_file(&temporary_name);
        if !context.read_file(file).is_empty() {
            context.set_file_length(file, 0);
        }
        context.append_file(file, &bytes);
        context.sync_blocking(SyncScope::File(file));
        context.rename_file(&temporary_name, &self.name);
        context.sync_blocking(SyncScope::File(file));
        (self.file, self.length, self.first_record_length) = (file, bytes.len(), bytes.len());
        Ok(())
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }
}

fn format_file_name(notebook: NotebookId) -> String {
    format!("notebook-{}.v1.log", notebook.0)
}

fn encode_record(record: &impl Serialize, expected_bytes: usize) -> EngineResult<Vec<u8>> {
    let mut bytes = Vec::with_capacity(expected_bytes.max(MIN_BUFFER_BYTES));
    bytes.resize(HEADER_BYTES, 0);
    append_encoded(&mut bytes, record)?;
    let (header, payload) = bytes.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&u32::try_from(payload.len())?.to_le_bytes());
    header[4..].copy_from_slice(&xxh3_64(payload).to_le_bytes());
    Ok(bytes)
}

/// Returns the checksum and the payload of each complete record.
fn split_records(mut bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || {
        let (length, remainder) = bytes.split_first_chunk()?;
        let (checksum, remainder) = remainder.split_first_chunk()?;
        let payload;
        (payload, bytes) = remainder.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some((u64::from_le_bytes(*checksum), payload))
    })
}
