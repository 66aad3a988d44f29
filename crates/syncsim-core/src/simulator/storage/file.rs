//! The content of one file, with an undo record for each unsynced change.

use crate::random::RandomKey;

#[derive(Clone)]
struct Change {
    sequence: u64,
    offset: usize,
    /// The number of bytes written, or `None` if the change set the file's length to `offset`.
    written_length: Option<usize>,
    previous_length: usize,
    /// The bytes from `offset` on that the change overwrote or removed.
    previous_bytes: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct File {
    pub(super) content: Vec<u8>,
    /// Ascending by sequence.
    unsynced_changes: Vec<Change>,
}

impl File {
    pub(super) fn is_synced(&self) -> bool {
        self.unsynced_changes.is_empty()
    }

    pub(super) fn get_first_unsynced_sequence(&self) -> Option<u64> {
        self.unsynced_changes.first().map(|change| change.sequence)
    }

    #[inline]
    pub(super) fn write(&mut self, sequence: u64, offset: usize, data: &[u8]) {
        self.record_change(sequence, offset, Some(data.len()));
        write_bytes(&mut self.content, offset, data);
    }

    pub(super) fn set_length(&mut self, sequence: u64, length: usize) {
        self.record_change(sequence, length, None);
        self.content.resize(length, 0);
    }

    /// Makes the changes before `end_sequence` durable.
    pub(super) fn commit(&mut self, end_sequence: u64) {
        let count = self
            .unsynced_changes
            .partition_point(|change| change.sequence < end_sequence);
        self.unsynced_changes.drain(..count);
    }

    /// Undoes the changes from `first_sequence` on.
    pub(super) fn roll_back(&mut self, first_sequence: u64) {
        while let Some(change) = self
            .unsynced_changes
            .pop_if(|change| change.sequence >= first_sequence)
        {
            self.undo_change(&change);
        }
    }

    /// Keeps, loses or tears each unsynced change. Bytes outside the changes stay intact.
    pub(super) fn tear(&mut self, key: RandomKey) {
        let mut redo_records = Vec::new();
        while let Some(change) = self.unsynced_changes.pop() {
            let data = change
                .written_length
                .map(|length| self.content[change.offset..][..length].to_vec());
            redo_records.push((change.offset, data));
            self.undo_change(&change);
        }
        for (index, (offset, data)) in redo_records.into_iter().rev().enumerate() {
            let key = key.derive(index as u64);
            let Some(data) = data else {
                if key.draw_below(2) == 0 {
                    self.content.resize(offset, 0);
                }
                continue;
            };
            let split = key.derive(0).draw_below(data.len() as u64) as usize;
            match key.draw_below(6) {
                0 | 1 => write_bytes(&mut self.content, offset, &data),
                2 => write_bytes(&mut self.content, offset, &data[..split]),
                3 => write_bytes(&mut self.content, offset + split, &data[split..]),
                _ => {}
            }
        }
    }

    #[inline]
    fn record_change(&mut self, sequence: u64, offset: usize, written_length: Option<usize>) {
        let previous_length = self.content.len();
        let end = written_length.map_or(previous_length, |length| {
            previous_length.min(offset + length)
        });
        let previous_bytes = self.content.get(offset..end).unwrap_or_default().to_vec();
        self.unsynced_changes.push(Change {
            sequence,
            offset,
            written_length,
            previous_length,
            previous_bytes,
        });
    }

    fn undo_change(&mut self, change: &Change) {
        self.content.resize(change.previous_length, 0);
        if !change.previous_bytes.is_empty() {
            write_bytes(&mut self.content, change.offset, &change.previous_bytes);
        }
    }
}

/// Fills a gap before `offset` with zeros.
#[inline]
fn write_bytes(content: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if content.len() < offset {
        content.resize(offset, 0);
    }
    let (overwritten, appended) = data.split_at(data.len().min(content.len() - offset));
    content[offset..][..overwritten.len()].copy_from_slice(overwritten);
    content.extend_from_slice(appended);
}
