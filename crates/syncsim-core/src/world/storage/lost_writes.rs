//! The bytes of a file that a failed sync has marked clean without saving them.
//!
//! They stay readable, and no sync saves them, until they are written again.

use std::ops::Range;

/// What the disk has in place of those bytes: offsets with their content, the oldest first.
#[derive(Clone, Default)]
pub(super) struct LostWrites(Vec<(usize, Vec<u8>)>);

impl LostWrites {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn add_extent(&mut self, offset: usize, stored_bytes: &[u8]) {
        self.0.push((offset, stored_bytes.to_vec()));
    }

    /// Records that a write or a truncation of `range` has reached the disk.
    #[inline]
    pub(super) fn remove_range(&mut self, range: Range<usize>) {
        if self.is_empty() {
            return;
        }
        for (offset, bytes) in std::mem::take(&mut self.0) {
            let [start, end] =
                [range.start, range.end].map(|bound| bound.saturating_sub(offset).min(bytes.len()));
            for part in [0..start, end..bytes.len()] {
                if !part.is_empty() {
                    self.add_extent(offset + part.start, &bytes[part]);
                }
            }
        }
    }

    /// Turns the cached `content` into what the disk has. The oldest extent wins, because a later one
    /// holds the bytes of a write that was lost too.
    pub(super) fn revert_content(self, content: &mut [u8]) {
        for (offset, bytes) in self.0.into_iter().rev() {
            for (cached_byte, stored_byte) in content.iter_mut().skip(offset).zip(bytes) {
                *cached_byte = stored_byte;
            }
        }
    }
}
