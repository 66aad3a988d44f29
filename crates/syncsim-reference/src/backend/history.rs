//! The recent operations of a notebook's log, kept in memory to answer pulls.

use crate::protocol::Page;

pub struct History {
    /// The position of the first retained operation.
    start: u64,
    /// The encoded operations, concatenated.
    operations: Vec<u8>,
    /// Where each operation starts in `operations`, followed by the total length.
    offsets: Vec<usize>,
}

impl History {
    pub fn new(start: u64) -> Self {
        Self {
            start,
            operations: Vec::new(),
            offsets: vec![0],
        }
    }

    pub fn get_start(&self) -> u64 {
        self.start
    }

    pub fn get_end(&self) -> u64 {
        self.start + self.offsets.len() as u64 - 1
    }

    pub fn push_operation(&mut self, encoded: &[u8]) {
        self.operations.extend_from_slice(encoded);
        self.offsets.push(self.operations.len());
    }

    /// # Panics
    /// If `start..end` is not retained.
    pub fn get_page(&self, start: u64, end: u64) -> Page<'_> {
        let get_offset = |position| self.offsets[(position - self.start) as usize];
        Page {
            start,
            end,
            operations: &self.operations[get_offset(start)..get_offset(end)],
        }
    }

    /// Discards the operations before `position`.
    pub fn truncate_start(&mut self, position: u64) {
        let count = position.saturating_sub(self.start);
        self.offsets.drain(..count as usize);
        let discarded_bytes = self.offsets[0];
        self.operations.drain(..discarded_bytes);
        for offset in &mut self.offsets {
            *offset -= discarded_bytes;
        }
        self.start += count;
    }
}
