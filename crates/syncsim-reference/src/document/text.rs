//! A text CRDT: a replicated growable array (RGA) that stores runs of bytes as spans.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::operation::{OperationId, TextAnchor, TextRange};

/// Bytes that one operation inserted and that are still adjacent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    range: TextRange,
    /// Where the inserted text starts in `Text::content`, or `DELETED`.
    content_offset: u32,
}

/// Marks a deleted span. It stays, because concurrent insertions may be anchored in it.
const DELETED: u32 = u32::MAX;

impl Span {
    fn get_visible_length(&self) -> u32 {
        match self.content_offset {
            DELETED => 0,
            _ => self.range.end - self.range.start,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Text {
    /// In document order.
    spans: Vec<Span>,
    /// All inserted text, in order of arrival.
    content: String,
}

impl Text {
    pub fn read_string(&self) -> String {
        let mut text = String::with_capacity(self.content.len());
        for span in self
            .spans
            .iter()
            .filter(|span| span.content_offset != DELETED)
        {
            let start = span.content_offset + span.range.start;
            let end = span.content_offset + span.range.end;
            text.push_str(&self.content[start as usize..end as usize]);
        }
        text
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
            let span_end = span_start + span.get_visible_length() as usize;
            let (start, end) = (offsets.start.max(span_start), offsets.end.min(span_end));
            if start < end {
                ranges.push(TextRange {
                    insertion: span.range.insertion,
                    start: span.range.start + (start - span_start) as u32,
                    end: span.range.start + (end - span_start) as u32,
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
    pub fn insert_text(&mut self, id: OperationId, anchor: Option<TextAnchor>, text: &str) {
        let Some(mut index) = anchor.map_or(Some(0), |anchor| self.split_at_anchor(anchor)) else {
            return;
        };
        // Concurrent insertions at one anchor are ordered by descending ID. Whatever was inserted
        // into one of them has a greater ID still, so it is skipped too.
        while (self.spans.get(index)).is_some_and(|span| span.range.insertion > id) {
            index += 1;
        }
        let span = Span {
            range: TextRange {
                insertion: id,
                start: 0,
                end: text.len() as u32,
            },
            content_offset: self.content.len() as u32,
        };
        self.spans.insert(index, span);
        self.content.push_str(text);
    }

    /// Deletes `range`, which concurrent edits may have split into several spans.
    pub fn delete_range(&mut self, range: TextRange) {
        let (mut index, mut start) = (0, range.start);
        while start < range.end {
            let Some(found) = self.find_span(index, range.insertion, start) else {
                return;
            };
            index = found + usize::from(self.split_span(found, start));
            self.split_span(index, range.end);
            self.spans[index].content_offset = DELETED;
            start = self.spans[index].range.end;
        }
    }

    /// Makes `anchor` a boundary between spans, and returns the index of the span after it.
    fn split_at_anchor(&mut self, anchor: TextAnchor) -> Option<usize> {
        let index = self.find_span(0, anchor.insertion, anchor.offset.checked_sub(1)?)?;
        self.split_span(index, anchor.offset);
        Some(index + 1)
    }

    /// Returns the index, from `first_index` on, of the span that holds one byte of `insertion`.
    fn find_span(&self, first_index: usize, insertion: OperationId, offset: u32) -> Option<usize> {
        let position = self.spans[first_index..]
            .iter()
            .position(|span| span.range.insertion == insertion && offset < span.range.end)?;
        Some(first_index + position)
    }

    /// Splits the span at `index` if `offset` lies inside it, and returns whether it did.
    fn split_span(&mut self, index: usize, offset: u32) -> bool {
        let first = &mut self.spans[index];
        if offset <= first.range.start || offset >= first.range.end {
            return false;
        }
        let mut second = *first;
        (first.range.end, second.range.start) = (offset, offset);
        self.spans.insert(index + 1, second);
        true
    }
}
