//! The content of one file, with an undo record for each unsynced change.

use std::collections::VecDeque;
use std::ops::Range;

use super::lost_writes::LostWrites;
use super::tearing::{RedoRecord, WriteAtomicity, select_surviving_changes};
use crate::random::RandomKey;

const MAX_RETAINED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
struct Change {
    sequence: u64,
    offset: usize,
    /// 0 if the change set the file's length to `offset`.
    written_length: usize,
    previous_length: usize,
    /// `None` if the change set the file's length.
    atomicity: Option<WriteAtomicity>,
}

impl Change {
    /// Returns the range of the previous content that the change overwrote or removed.
    #[inline]
    fn get_replaced_range(&self) -> Range<usize> {
        let end = match self.atomicity {
            Some(_) => self.previous_length.min(self.offset + self.written_length),
            None => self.previous_length,
        };
        self.offset.min(end)..end
    }
}

#[derive(Clone, Default)]
pub(super) struct File {
    pub(super) content: Vec<u8>,
    /// Ascending by sequence. With many syncs in progress, each commits only a few at the front.
    unsynced_changes: VecDeque<Change>,
    /// The bytes that `unsynced_changes` overwrote or removed, in their order.
    replaced_bytes: VecDeque<u8>,
    lost_writes: LostWrites,
}

impl File {
    pub(super) fn is_synced(&self) -> bool {
        self.unsynced_changes.is_empty()
    }

    pub(super) fn count_unsynced_changes(&self) -> usize {
        self.unsynced_changes.len()
    }

    pub(super) fn get_first_unsynced_sequence(&self) -> Option<u64> {
        self.unsynced_changes.front().map(|change| change.sequence)
    }

    pub(super) fn get_last_unsynced_sequence(&self) -> Option<u64> {
        self.unsynced_changes.back().map(|change| change.sequence)
    }

    #[inline]
    pub(super) fn write(
        &mut self,
        sequence: u64,
        offset: usize,
        data: &[u8],
        atomicity: WriteAtomicity,
    ) {
        self.record_change(sequence, offset, Some(data.len()), atomicity);
        write_bytes(&mut self.content, offset, data);
    }

    pub(super) fn set_length(&mut self, sequence: u64, length: usize) {
        self.record_change(sequence, length, None, WriteAtomicity::Byte);
        self.content.resize(length, 0);
    }

    /// Makes the changes before `end_sequence` durable.
    pub(super) fn commit(&mut self, end_sequence: u64) {
        let count = self
            .unsynced_changes
            .partition_point(|change| change.sequence < end_sequence);
        if !self.lost_writes.is_empty() {
            for change in self.unsynced_changes.range(..count) {
                let written_length = change.atomicity.map(|_| change.written_length);
                (self.lost_writes).remove_range(get_changed_range(change.offset, written_length));
            }
        }
        let committed = self.unsynced_changes.drain(..count);
        if !self.replaced_bytes.is_empty() {
            let byte_count: usize = committed
                .map(|change| change.get_replaced_range().len())
                .sum();
            self.replaced_bytes.drain(..byte_count);
            // One truncation of a large file must not pin its memory.
            self.replaced_bytes
                .shrink_to(MAX_RETAINED_BYTES.max(2 * self.replaced_bytes.len()));
        }
    }

    /// Undoes the changes from `first_sequence` on.
    pub(super) fn roll_back(&mut self, first_sequence: u64) {
        while let Some(change) = self
            .unsynced_changes
            .pop_back_if(|change| change.sequence >= first_sequence)
        {
            self.undo_change(&change);
        }
    }

    /// Like [`File::commit`], but only for the changes of the length and the bytes within `range`.
    pub(super) fn commit_range(&mut self, end_sequence: u64, range: Range<usize>) {
        let mut unsynced_records = Vec::<RedoRecord>::new();
        for record in self.undo_all_changes() {
            if record.sequence >= end_sequence {
                unsynced_records.push(record);
            } else if record.data.is_none() {
                unsynced_records = (unsynced_records.iter())
                    .filter_map(|earlier| earlier.clip_write(0..record.offset))
                    .collect();
                self.store_record(&record);
            } else if let Some(synced_part) = record.clip_write(range.clone()) {
                self.store_record(&synced_part);
                unsynced_records.extend(record.clip_write(0..range.start));
                unsynced_records.extend(record.clip_write(range.end..usize::MAX));
            } else {
                unsynced_records.push(record);
            }
        }
        for record in unsynced_records {
            let written_length = record.data.as_ref().map(Vec::len);
            self.record_change(
                record.sequence,
                record.offset,
                written_length,
                record.atomicity,
            );
            self.apply_record(&record);
        }
    }

    /// Keeps, loses or tears each unsynced change. Bytes outside the changes stay intact.
    pub(super) fn tear(&mut self, key: RandomKey) {
        for record in select_surviving_changes(self.undo_all_changes(), key) {
            self.store_record(&record);
        }
    }

    /// Makes the file look synced, although only its length reaches the disk.
    pub(super) fn mark_writes_clean(&mut self) {
        let cached_content = self.content.clone();
        for record in self.undo_all_changes() {
            let Some(data) = &record.data else {
                self.store_record(&record);
                continue;
            };
            let end = record.offset + data.len();
            self.content.resize(self.content.len().max(end), 0);
            (self.lost_writes).add_extent(record.offset, &self.content[record.offset..end]);
        }
        self.content = cached_content;
    }

    /// Destroys the writes of [`File::mark_writes_clean`] that were not repeated. The file must be synced.
    /// Returns whether there were any.
    pub(super) fn drop_page_cache(&mut self) -> bool {
        let has_lost_writes = !self.lost_writes.is_empty();
        std::mem::take(&mut self.lost_writes).revert_content(&mut self.content);
        has_lost_writes
    }

    /// Applies `record` durably.
    fn store_record(&mut self, record: &RedoRecord) {
        let written_length = record.data.as_ref().map(Vec::len);
        (self.lost_writes).remove_range(get_changed_range(record.offset, written_length));
        self.apply_record(record);
    }

    /// Returns the unsynced changes in their order.
    fn undo_all_changes(&mut self) -> Vec<RedoRecord> {
        let mut records = Vec::with_capacity(self.unsynced_changes.len());
        while let Some(change) = self.unsynced_changes.pop_back() {
            records.push(RedoRecord {
                sequence: change.sequence,
                offset: change.offset,
                data: (change.atomicity)
                    .map(|_| self.content[change.offset..][..change.written_length].to_vec()),
                atomicity: change.atomicity.unwrap_or(WriteAtomicity::Byte),
            });
            self.undo_change(&change);
        }
        records.reverse();
        records
    }

    fn apply_record(&mut self, record: &RedoRecord) {
        match &record.data {
            Some(data) => write_bytes(&mut self.content, record.offset, data),
            None => self.content.resize(record.offset, 0),
        }
    }

    #[inline]
    fn record_change(
        &mut self,
        sequence: u64,
        offset: usize,
        written_length: Option<usize>,
        atomicity: WriteAtomicity,
    ) {
        let change = Change {
            sequence,
            offset,
            written_length: written_length.unwrap_or(0),
            previous_length: self.content.len(),
            atomicity: written_length.map(|_| atomicity),
        };
        if offset < change.previous_length {
            self.replaced_bytes
                .extend(&self.content[change.get_replaced_range()]);
        }
        self.unsynced_changes.push_back(change);
    }

    /// `change` must be the latest one.
    fn undo_change(&mut self, change: &Change) {
        self.content.resize(change.previous_length, 0);
        let range = change.get_replaced_range();
        let start = self.replaced_bytes.len() - range.len();
        let replaced_bytes = self.replaced_bytes.range(start..);
        for (byte, &replaced_byte) in self.content[range].iter_mut().zip(replaced_bytes) {
            *byte = replaced_byte;
        }
        self.replaced_bytes.truncate(start);
    }
}

/// Without `written_length`, the change sets the file's length to `offset`.
fn get_changed_range(offset: usize, written_length: Option<usize>) -> Range<usize> {
    offset..written_length.map_or(usize::MAX, |length| offset + length)
}

/// Fills a gap before `offset` with zeros.
#[inline]
fn write_bytes(content: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if content.len() < offset {
        content.resize(offset, 0);
    }
    let (overwritten, appended) = data.split_at(data.len().min(content.len() - offset));
    if !overwritten.is_empty() {
        content[offset..][..overwritten.len()].copy_from_slice(overwritten);
    }
    content.extend_from_slice(appended);
}
