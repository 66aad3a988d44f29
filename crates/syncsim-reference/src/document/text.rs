//! A text CRDT: a replicated growable array (RGA) that stores runs of bytes as spans.
//!
//! This is one block of a text. `body` joins the blocks of a long one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::operation::{OperationId, TextAnchor, TextRange};

/// Bytes that one operation inserted and that are still adjacent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    insertion: OperationId,
    /// The offset of the first byte in the inserted text.
    start: u32,
    /// 0 once the span is deleted. It stays, because concurrent insertions may be anchored in it.
    visible_length: u32,
    end: u32,
}

impl Span {
    /// Ends the span at `offset` of its insertion and returns the rest, if `offset` is inside it.
    #[inline]
    fn split_off(&mut self, offset: u32) -> Option<Self> {
        (self.start < offset && offset < self.end).then(|| {
            let mut second = *self;
            (self.end, second.start) = (offset, offset);
            self.visible_length = self.visible_length.min(offset - self.start);
            second.visible_length -= self.visible_length;
            second
        })
    }
}

/// A span's index, and the number of visible bytes before it.
#[derive(Clone, Copy, Default)]
struct Position {
    index: usize,
    offset: usize,
}

/// The result of an insertion whose anchor is in the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Insertion {
    Applied,
    /// It belongs after the last span, and so continues at the start of the next block.
    PassedOn,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TextBlock {
    /// In document order.
    spans: Vec<Span>,
    /// The visible text, in UTF-8.
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
}

impl TextBlock {
    pub fn get_content(&self) -> &[u8] {
        &self.content
    }

    pub fn count_spans(&self) -> usize {
        self.spans.len()
    }

    /// Returns the insertion of each span.
    pub fn list_insertions(&self) -> impl Iterator<Item = OperationId> {
        self.spans.iter().map(|span| span.insertion)
    }

    /// Returns consecutive blocks of `span_count` spans. The last one may have fewer.
    pub fn split_evenly(&self, span_count: usize) -> impl Iterator<Item = Self> {
        let mut remainder = self.content.as_slice();
        self.spans.chunks(span_count).map(move |spans| {
            let length = spans.iter().map(|span| span.visible_length as usize).sum();
            let content;
            (content, remainder) = remainder.split_at(length);
            Self {
                spans: spans.to_vec(),
                content: content.to_vec(),
            }
        })
    }

    pub fn append_block(&mut self, other: &Self) {
        self.spans.extend_from_slice(&other.spans);
        self.content.extend_from_slice(&other.content);
    }

    /// Returns the ranges that make up the visible bytes at `offsets`.
    pub fn find_ranges(&self, offsets: Range<usize>) -> Vec<TextRange> {
        let mut ranges = Vec::new();
        let mut span_start = 0;
        for span in &self.spans {
            let span_end = span_start + span.visible_length as usize;
            let start = offsets.start.max(span_start);
            let end = offsets.end.min(span_end);
            if start < end {
                ranges.push(TextRange {
                    insertion: span.insertion,
                    start: span.start + (start - span_start) as u32,
                    end: span.start + (end - span_start) as u32,
                });
            }
            if span_end >= offsets.end {
                break;
            }
            span_start = span_end;
        }
        ranges
    }

    /// If `anchor` is not in this block, it changes nothing and returns `None`.
    #[inline]
    pub fn insert_text(
        &mut self,
        id: OperationId,
        anchor: Option<TextAnchor>,
        text: &[u8],
        is_last_block: bool,
    ) -> Option<Insertion> {
        let mut position = Position::default();
        let mut remainder = None;
        if let Some(TextAnchor { insertion, offset }) = anchor {
            let found = self.find_span(insertion, offset.checked_sub(1)?)?;
            remainder = self.spans[found.index].split_off(offset);
            position = self.skip_span(found);
        }
        let length = text.len() as u32;
        let span = Span {
            insertion: id,
            start: 0,
            end: length,
            visible_length: length,
        };
        if let Some(remainder) = remainder {
            insert_slice(&mut self.spans, position.index, &[span, remainder]);
        } else {
            // Concurrent insertions at one anchor are ordered by descending ID. Whatever was
            // inserted into one of them has a greater ID still, so it is skipped too.
            while (self.spans.get(position.index)).is_some_and(|span| span.insertion > id) {
                position = self.skip_span(position);
            }
            if position.index == self.spans.len() && !is_last_block {
                return Some(Insertion::PassedOn);
            }
            self.spans.insert(position.index, span);
        }
        insert_slice(&mut self.content, position.offset, text);
        Some(Insertion::Applied)
    }

    /// Deletes the part of `range` that is in the span of its first byte, and returns the end of that
    /// part. Returns `None` if this block lacks that byte.
    #[inline]
    pub fn delete_prefix(&mut self, range: TextRange) -> Option<u32> {
        let found = self.find_span(range.insertion, range.start)?;
        let position = self.isolate_range(found, range.start, range.end);
        let span = &mut self.spans[position.index];
        let length = std::mem::take(&mut span.visible_length) as usize;
        self.content
            .drain(position.offset..position.offset + length);
        Some(span.end)
    }

    /// Finds the span that holds the byte at `offset` of `insertion`. The search starts at the end,
    /// where most edits are, and so reads only the spans that the edit then shifts.
    #[inline(always)]
    fn find_span(&self, insertion: OperationId, offset: u32) -> Option<Position> {
        let mut visible_offset = self.content.len();
        let index = self.spans.iter().rposition(|span| {
            visible_offset -= span.visible_length as usize;
            span.insertion == insertion && (span.start..span.end).contains(&offset)
        })?;
        Some(Position {
            index,
            offset: visible_offset,
        })
    }

    /// Splits the span at `position` at the offsets `start` and `end` of its insertion, and returns
    /// the position of the part between them.
    fn isolate_range(&mut self, position: Position, start: u32, end: u32) -> Position {
        let span = &mut self.spans[position.index];
        let suffix = span.split_off(end);
        let middle = span.split_off(start);
        let next = self.skip_span(position);
        match (middle, suffix) {
            (Some(middle), Some(suffix)) => {
                insert_slice(&mut self.spans, next.index, &[middle, suffix])
            }
            (Some(span), None) | (None, Some(span)) => self.spans.insert(next.index, span),
            (None, None) => {}
        }
        if middle.is_some() { next } else { position }
    }

    fn skip_span(&self, position: Position) -> Position {
        Position {
            index: position.index + 1,
            offset: position.offset + self.spans[position.index].visible_length as usize,
        }
    }
}

#[inline(always)]
fn insert_slice<T: Copy>(vector: &mut Vec<T>, index: usize, items: &[T]) {
    let previous_length = vector.len();
    vector.extend_from_slice(items);
    if index < previous_length {
        vector.copy_within(index..previous_length, index + items.len());
        vector[index..][..items.len()].copy_from_slice(items);
    }
}
