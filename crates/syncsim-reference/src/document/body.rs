//! The text of a note, in blocks. An edit searches and shifts only the spans of its block.

use std::cell::OnceCell;
use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};

use super::text::{Insertion, TextBlock};
use crate::operation::{OperationId, TextAnchor, TextRange};

/// A block with more spans is split after its next edit.
const MAX_SPAN_COUNT: usize = 128;
const FILTER_WORD_COUNT: usize = 16;
/// A body with more blocks keeps the validated text of each, so that a read only copies it.
const MAX_UNCACHED_BLOCK_COUNT: usize = 32;

/// A block with a Bloom filter of its insertions.
#[derive(Clone, Debug)]
struct FilteredBlock {
    filter: [u64; FILTER_WORD_COUNT],
    block: TextBlock,
    /// The content of `block`, if it has been validated since its last edit.
    cached_text: OnceCell<Option<Box<str>>>,
}

/// Returns the index of the word of `insertion` in a filter, and its bits in that word.
fn locate_filter_bits(insertion: OperationId) -> (usize, u64) {
    let number = u64::from_le_bytes(insertion.author.0) ^ u64::from(insertion.timestamp);
    let bytes = number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
    let bits = (bytes[1..4].iter()).fold(0, |bits, byte| bits | 1 << (byte % 64));
    (usize::from(bytes[0]) % FILTER_WORD_COUNT, bits)
}

fn decode_block(block: &TextBlock) -> Option<&str> {
    simdutf8::basic::from_utf8(block.get_content()).ok()
}

impl FilteredBlock {
    fn new(block: TextBlock) -> Self {
        let mut filter = [0; FILTER_WORD_COUNT];
        for (word, bits) in block.list_insertions().map(locate_filter_bits) {
            filter[word] |= bits;
        }
        Self {
            filter,
            block,
            cached_text: OnceCell::new(),
        }
    }

    fn decode_cached(&self) -> Option<&str> {
        let text = (self.cached_text).get_or_init(|| decode_block(&self.block).map(Box::from));
        text.as_deref()
    }
}

/// It is encoded as one block.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "TextBlock")]
pub struct Body {
    /// In document order. Most bodies have none.
    leading_blocks: Vec<FilteredBlock>,
    last_block: TextBlock,
}

impl From<TextBlock> for Body {
    fn from(last_block: TextBlock) -> Self {
        Self {
            leading_blocks: Vec::new(),
            last_block,
        }
    }
}

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.leading_blocks.is_empty() {
            true => self.last_block.serialize(serializer),
            false => self.join_blocks().serialize(serializer),
        }
    }
}

impl Body {
    /// Invalid UTF-8, which only a bug produces, becomes replacement characters.
    pub fn decode_content(&self) -> String {
        let lengths = self.list_blocks().map(|block| block.get_content().len());
        let mut content = String::with_capacity(lengths.sum());
        let uses_cache = self.leading_blocks.len() > MAX_UNCACHED_BLOCK_COUNT;
        let leading_texts = self.leading_blocks.iter().map(|leading| match uses_cache {
            true => leading.decode_cached(),
            false => decode_block(&leading.block),
        });
        for text in leading_texts.chain([decode_block(&self.last_block)]) {
            let Some(text) = text else {
                return String::from_utf8_lossy(self.join_blocks().get_content()).into_owned();
            };
            content.push_str(text);
        }
        content
    }

    /// Returns the anchor of an insertion at the visible byte `offset`.
    pub fn find_anchor(&self, offset: usize) -> Option<TextAnchor> {
        let previous_byte = self.find_ranges(offset.checked_sub(1)?..offset).pop()?;
        Some(TextAnchor {
            insertion: previous_byte.insertion,
            offset: previous_byte.end,
        })
    }

    /// Returns the ranges that make up the visible bytes at `offsets`.
    pub fn find_ranges(&self, mut offsets: Range<usize>) -> Vec<TextRange> {
        let mut ranges = Vec::new();
        for block in self.list_blocks() {
            let length = block.get_content().len();
            if offsets.start < length {
                ranges.append(&mut block.find_ranges(offsets.clone()));
            }
            if offsets.end <= length {
                break;
            }
            offsets = offsets.start.saturating_sub(length)..offsets.end - length;
        }
        ranges
    }

    /// If `anchor` is unknown, it changes nothing and returns the insertion that it lacks.
    pub fn insert_text(
        &mut self,
        id: OperationId,
        anchor: Option<TextAnchor>,
        text: &[u8],
    ) -> Option<OperationId> {
        let last_index = self.leading_blocks.len();
        let mut index = 0;
        let mut result = Some(Insertion::PassedOn);
        if let Some(TextAnchor { insertion, .. }) = anchor {
            let Some(found) = self.search_blocks(insertion, |index, block| {
                block.insert_text(id, anchor, text, index == last_index)
            }) else {
                return Some(insertion);
            };
            index = found.0 + usize::from(found.1 == Insertion::PassedOn);
            result = Some(found.1);
        }
        while result == Some(Insertion::PassedOn) {
            result = (self.get_block_mut(index)).insert_text(id, None, text, index == last_index);
            index += usize::from(result == Some(Insertion::PassedOn));
        }
        if let Some(leading) = self.leading_blocks.get_mut(index) {
            let (word, bits) = locate_filter_bits(id);
            leading.filter[word] |= bits;
        }
        self.split_if_needed(index);
        None
    }

    /// Deletes `range`, which concurrent edits may have split into several spans. Returns false if it
    /// is unknown.
    pub fn delete_range(&mut self, mut range: TextRange) -> bool {
        while range.start < range.end {
            let Some((index, end)) =
                self.search_blocks(range.insertion, |_, block| block.delete_prefix(range))
            else {
                return false;
            };
            range.start = end;
            self.split_if_needed(index);
        }
        true
    }

    /// Calls `edit` with each block that may hold `insertion` and its index, from the end, until it
    /// returns a value. Returns that index and value.
    #[inline(always)]
    fn search_blocks<T>(
        &mut self,
        insertion: OperationId,
        mut edit: impl FnMut(usize, &mut TextBlock) -> Option<T>,
    ) -> Option<(usize, T)> {
        let mut index = self.leading_blocks.len();
        loop {
            if let Some(value) = edit(index, self.get_block_mut(index)) {
                return Some((index, value));
            }
            let (word, bits) = locate_filter_bits(insertion);
            index = (self.leading_blocks[..index].iter())
                .rposition(|leading| leading.filter[word] & bits == bits)?;
        }
    }

    #[inline(always)]
    fn split_if_needed(&mut self, index: usize) {
        if self.get_block_mut(index).count_spans() > MAX_SPAN_COUNT {
            self.split_block(index);
        }
    }

    #[cold]
    fn split_block(&mut self, index: usize) {
        let block = std::mem::take(self.get_block_mut(index));
        let part_count = block.count_spans() / (MAX_SPAN_COUNT / 2);
        let parts = block.split_evenly(block.count_spans().div_ceil(part_count));
        let is_last = index == self.leading_blocks.len();
        let replaced = index..index + usize::from(!is_last);
        (self.leading_blocks).splice(replaced, parts.map(FilteredBlock::new));
        if let Some(last) = self.leading_blocks.pop_if(|_| is_last) {
            self.last_block = last.block;
        }
    }

    #[inline(always)]
    fn get_block_mut(&mut self, index: usize) -> &mut TextBlock {
        match self.leading_blocks.get_mut(index) {
            Some(leading) => {
                leading.cached_text.take();
                &mut leading.block
            }
            None => &mut self.last_block,
        }
    }

    fn list_blocks(&self) -> impl Iterator<Item = &TextBlock> {
        let leading_blocks = self.leading_blocks.iter().map(|leading| &leading.block);
        leading_blocks.chain([&self.last_block])
    }

    fn join_blocks(&self) -> TextBlock {
        let mut joined = TextBlock::default();
        self.list_blocks()
            .for_each(|block| joined.append_block(block));
        joined
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::random::RandomKey;

    use super::*;
    use crate::operation::AuthorId;

    /// The timestamps are random, so that insertions skip many spans and pass the ends of blocks.
    #[test]
    fn blocks_behave_and_encode_like_one_block() {
        let mut body = Body::default();
        let mut expected = TextBlock::default();
        let mut max_block_count = 0;
        for step in 0..4_000_u64 {
            let draw_below = |id, bound| RandomKey(step).derive(id).draw_below(bound) as usize;
            let start = draw_below(0, expected.get_content().len() as u64 + 1);
            let offsets = start..start + draw_below(1, 12);
            let ranges = expected.find_ranges(offsets.clone());
            assert_eq!(body.find_ranges(offsets), ranges);
            if step % 4 == 3 {
                for mut range in ranges {
                    assert!(body.delete_range(range));
                    while range.start < range.end {
                        range.start = expected.delete_prefix(range).unwrap();
                    }
                }
            } else {
                let id = OperationId {
                    timestamp: 1 << draw_below(2, 30),
                    author: AuthorId(step.to_le_bytes()),
                };
                let anchor = body.find_anchor(start).filter(|_| step % 16 != 0);
                let text = step.to_string();
                assert_eq!(body.insert_text(id, anchor, text.as_bytes()), None);
                expected.insert_text(id, anchor, text.as_bytes(), true);
            }
            assert_eq!(body.decode_content().as_bytes(), expected.get_content());
            if step % 1_000 == 999 {
                assert!(body.leading_blocks.len() > 4);
                let encoded = postcard::to_stdvec(&body).unwrap();
                assert_eq!(encoded, postcard::to_stdvec(&expected).unwrap());
                body = postcard::from_bytes(&encoded).unwrap();
            }
            max_block_count = max_block_count.max(body.leading_blocks.len());
        }
        assert!(max_block_count > MAX_UNCACHED_BLOCK_COUNT);
    }
}
