//! A text CRDT: a replicated growable array (RGA) that stores runs of bytes as spans.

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

/// A span's index, and the number of visible bytes before it.
#[derive(Clone, Copy, Default)]
struct Position {
    index: usize,
    offset: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Text {
    /// In document order.
    spans: Vec<Span>,
    /// The visible text, in UTF-8.
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
}

impl Text {
    /// Invalid UTF-8, which only a bug produces, becomes replacement characters.
    pub fn decode_content(&self) -> String {
        match simdutf8::basic::from_utf8(&self.content) {
            Ok(text) => text.to_owned(),
            Err(_) => String::from_utf8_lossy(&self.content).into_owned(),
        }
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
    pub fn find_ranges(&self, offsets: Range<usize>) -> Vec<TextRange> {
        let mut ranges = Vec::new();
        let mut span_start = 0;
        for span in &self.spans {
            let span_end = span_start + span.visible_length as usize;
            let (start, end) = (offsets.start.max(span_start), offsets.end.min(span_end));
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

    /// Does nothing if `anchor` is unknown.
    pub fn insert_text(&mut self, id: OperationId, anchor: Option<TextAnchor>, text: &[u8]) {
        let Some(mut position) = self.split_at_anchor(anchor) else {
            return;
        };
        // Concurrent insertions at one anchor are ordered by descending ID. Whatever was inserted
        // into one of them has a greater ID still, so it is skipped too.
        while (self.spans.get(position.index)).is_some_and(|span| span.insertion > id) {
            position = self.skip_span(position);
        }
        let length = text.len() as u32;
        let span = Span {
            insertion: id,
            start: 0,
            end: length,
            visible_length: length,
        };
        self.spans.insert(position.index, span);
        insert_slice(&mut self.content, position.offset, text);
    }

    /// Deletes `range`, which concurrent edits may have split into several spans.
    pub fn delete_range(&mut self, range: TextRange) {
        let (mut position, mut start) = (Position::default(), range.start);
        while start < range.end {
            let Some(found) = self.find_span(position, range.insertion, start) else {
                return;
            };
            position = self.split_span(found, start);
            self.split_span(position, range.end);
            let span = &mut self.spans[position.index];
            let length = std::mem::take(&mut span.visible_length) as usize;
            self.content
                .drain(position.offset..position.offset + length);
            start = span.end;
        }
    }

    /// Makes `anchor` a boundary between spans, and returns the position after it.
    fn split_at_anchor(&mut self, anchor: Option<TextAnchor>) -> Option<Position> {
        let Some(TextAnchor { insertion, offset }) = anchor else {
            return Some(Position::default());
        };
        let position = self.find_span(Position::default(), insertion, offset.checked_sub(1)?)?;
        Some(self.split_span(position, offset))
    }

    /// Finds, from `position` on, the span that holds the byte at `offset` of `insertion`.
    fn find_span(
        &self,
        mut position: Position,
        insertion: OperationId,
        offset: u32,
    ) -> Option<Position> {
        for span in &self.spans[position.index..] {
            if span.insertion == insertion && offset < span.end {
                return Some(position);
            }
            position.index += 1;
            position.offset += span.visible_length as usize;
        }
        None
    }

    /// Makes `offset` of its insertion a boundary in or next to the span at `position`, and returns
    /// the position after that boundary.
    fn split_span(&mut self, position: Position, offset: u32) -> Position {
        let first = &mut self.spans[position.index];
        if offset <= first.start {
            return position;
        }
        if offset < first.end {
            let mut second = *first;
            (first.end, second.start) = (offset, offset);
            first.visible_length = first.visible_length.min(offset - first.start);
            second.visible_length -= first.visible_length;
            self.spans.insert(position.index + 1, second);
        }
        self.skip_span(position)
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
