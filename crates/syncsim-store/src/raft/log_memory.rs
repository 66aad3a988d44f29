//! The part of the log that is in memory.

use std::collections::VecDeque;
use std::ops::Range;

use openraft::{EntryPayload, LogIdOptionExt};

use super::{Entry, LogId, Vote};

/// The most payload bytes that one read returns, unless its first entry alone is larger.
pub(crate) const MAX_READ_BYTES: u64 = 4 << 20;

pub(crate) fn estimate_entry_bytes(entry: &Entry) -> u64 {
    match &entry.payload {
        EntryPayload::Normal(command) => command.0.len() as u64 + 64,
        _ => 64,
    }
}

/// The log as Raft sees it, unflushed changes included.
#[derive(Default)]
pub(super) struct LogMemory {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub last: Option<LogId>,
    /// The last entries. Earlier ones are on disk.
    pub tail: VecDeque<Entry>,
    pub tail_bytes: u64,
    pub appended_bytes: u64,
    /// Tells a reader of the disk that an index may have got another entry meanwhile.
    pub truncation_count: u64,
}

impl LogMemory {
    pub fn get_tail_start(&self) -> u64 {
        self.last.next_index() - self.tail.len() as u64
    }

    /// Evicts entries before `flushed_end` until the tail has at most `max_bytes`.
    pub fn evict_entries(&mut self, flushed_end: u64, max_bytes: u64) {
        while self.tail_bytes > max_bytes && self.get_tail_start() < flushed_end {
            let Some(entry) = self.tail.pop_front() else {
                break;
            };
            self.tail_bytes -= estimate_entry_bytes(&entry);
        }
    }

    pub fn read_tail(&self, range: Range<u64>) -> Vec<Entry> {
        let offset = (range.start - self.get_tail_start()) as usize;
        let mut total_bytes = 0;
        let entries = self.tail.range(offset..);
        entries
            .take_while(|entry| {
                let has_capacity = total_bytes < MAX_READ_BYTES;
                total_bytes += estimate_entry_bytes(entry);
                has_capacity && entry.log_id.index < range.end
            })
            .cloned()
            .collect()
    }
}
