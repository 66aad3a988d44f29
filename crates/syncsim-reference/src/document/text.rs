//! A text CRDT: a replicated growable array (RGA) that stores runs of bytes as spans.
//!
//! The texts of a document are linked lists in one store, which an edit only appends to. So the cost
//! of an edit does not depend on the length of its text.

use std::ops::Range;

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use super::hash_integer;
use super::paged_vector::PagedVector;
use crate::operation::{OperationId, TextAnchor, TextRange};

/// The end of a list of spans.
const NO_SPAN: u32 = u32::MAX;

/// Bytes that one operation inserted and that are still adjacent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    insertion: OperationId,
    /// The offset of the first byte in the inserted text.
    start: u32,
    /// 0 once the span is deleted. It stays, because concurrent insertions may be anchored in it.
    visible_length: u32,
    end: u32,
}

#[derive(Clone, Copy, Debug)]
struct LinkedSpan {
    span: Span,
    /// The offset of the visible bytes in the store's `content`.
    content_offset: u32,
    /// The next span in document order.
    next: u32,
    /// Another span of the same insertion.
    sibling: u32,
}

/// One text of a [`TextStore`].
#[derive(Clone, Copy, Debug)]
pub struct Text {
    first_span: u32,
}

impl Default for Text {
    fn default() -> Self {
        let first_span = NO_SPAN;
        Self { first_span }
    }
}

/// Deleted bytes stay until the document is next loaded from a snapshot.
#[derive(Clone, Debug, Default)]
pub struct TextStore {
    spans: PagedVector<LinkedSpan, 64>,
    /// For each insertion, the index of the span at which its list of siblings starts.
    insertions: HashTable<u32>,
    content: PagedVector<u8, 2048>,
}

impl TextStore {
    pub fn get_span_count(&self) -> usize {
        self.spans.len()
    }

    pub fn prefetch_spans(&self) {
        self.spans.prefetch(|linked| linked.next);
    }

    pub fn prefetch_content(&self) {
        self.content.prefetch(|&byte| byte.into());
    }

    /// Replaces `content` with the visible bytes of `text`, and visits its spans in document order.
    #[inline]
    pub fn read_text(&self, text: Text, content: &mut Vec<u8>, mut visit_span: impl FnMut(Span)) {
        content.clear();
        for linked in self.list_spans(text) {
            let (start, length) = (linked.content_offset, linked.span.visible_length);
            (self.content).copy_range(start as usize, length as usize, content);
            visit_span(linked.span);
        }
    }

    /// Adds a text from the output of `read_text`. Returns `None` if `content` is too short.
    pub fn load_text(&mut self, spans: &[Span], content: &[u8]) -> Option<Text> {
        self.content.extend_from_slice(content);
        let (mut text, mut remaining_bytes) = (Text::default(), content.len());
        let start = self.content.len() - content.len();
        for &span in spans.iter().rev() {
            remaining_bytes = remaining_bytes.checked_sub(span.visible_length as usize)?;
            text.first_span = self.push_span(span, start + remaining_bytes, text.first_span);
        }
        Some(text)
    }

    /// Returns the anchor of an insertion at the visible byte `offset`.
    pub fn find_anchor(&self, text: Text, offset: usize) -> Option<TextAnchor> {
        let previous_byte = (self.find_ranges(text, offset.checked_sub(1)?..offset)).pop()?;
        Some(TextAnchor {
            insertion: previous_byte.insertion,
            offset: previous_byte.end,
        })
    }

    /// Returns the ranges that make up the visible bytes at `offsets`.
    pub fn find_ranges(&self, text: Text, offsets: Range<usize>) -> Vec<TextRange> {
        let mut ranges = Vec::new();
        let mut span_start = 0;
        for LinkedSpan { span, .. } in self.list_spans(text) {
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
    #[inline(always)]
    pub fn insert_text(
        &mut self,
        text: &mut Text,
        id: OperationId,
        anchor: Option<TextAnchor>,
        bytes: &[u8],
    ) {
        let (mut previous, mut next) = (NO_SPAN, text.first_span);
        if let Some(TextAnchor { insertion, offset }) = anchor {
            let previous_byte = offset.checked_sub(1);
            let Some(found) = previous_byte.and_then(|byte| self.find_span(insertion, byte)) else {
                return;
            };
            (previous, next) = (found, self.split_span(found, offset));
        }
        // Concurrent insertions at one anchor are ordered by descending ID. Whatever was inserted
        // into one of them has a greater ID still, so it is skipped too.
        while let Some(linked) = self.spans.get(next as usize)
            && linked.span.insertion > id
        {
            (previous, next) = (next, linked.next);
        }
        let span = Span {
            insertion: id,
            start: 0,
            visible_length: bytes.len() as u32,
            end: bytes.len() as u32,
        };
        let index = self.push_span(span, self.content.len(), next);
        self.content.extend_from_slice(bytes);
        match previous {
            NO_SPAN => text.first_span = index,
            _ => self.spans[previous as usize].next = index,
        }
    }

    /// Deletes `range`, which concurrent edits may have split into several spans.
    #[inline]
    pub fn delete_range(&mut self, range: TextRange) {
        let mut start = range.start;
        while start < range.end {
            let Some(mut index) = self.find_span(range.insertion, start) else {
                return;
            };
            if self.spans[index as usize].span.start < start {
                index = self.split_span(index, start);
            }
            self.split_span(index, range.end);
            let span = &mut self.spans[index as usize].span;
            (span.visible_length, start) = (0, span.end);
        }
    }

    #[inline(always)]
    fn list_spans(&self, text: Text) -> impl Iterator<Item = &LinkedSpan> {
        let get_span = |index: u32| self.spans.get(index as usize);
        std::iter::successors(get_span(text.first_span), move |span| get_span(span.next))
    }

    /// Finds the span that holds the byte at `offset` of `insertion`.
    #[inline(always)]
    fn find_span(&self, insertion: OperationId, offset: u32) -> Option<u32> {
        let is_match = |&index: &u32| self.spans[index as usize].span.insertion == insertion;
        let mut index = *self.insertions.find(hash_id(insertion), is_match)?;
        loop {
            let LinkedSpan { span, sibling, .. } = self.spans.get(index as usize)?;
            if (span.start..span.end).contains(&offset) {
                return Some(index);
            }
            index = *sibling;
        }
    }

    /// Ends the span at `offset` of its insertion, if that is before its end. Returns the span that
    /// then follows it.
    #[inline(always)]
    fn split_span(&mut self, index: u32, offset: u32) -> u32 {
        let second_index = self.spans.len() as u32;
        let first = &mut self.spans[index as usize];
        if offset >= first.span.end {
            return first.next;
        }
        let mut second = *first;
        (first.span.end, second.span.start) = (offset, offset);
        first.span.visible_length = first.span.visible_length.min(offset - first.span.start);
        second.span.visible_length -= first.span.visible_length;
        second.content_offset += first.span.visible_length;
        (first.next, first.sibling) = (second_index, second_index);
        self.spans.push(second);
        second_index
    }

    /// Adds a span as the first of its siblings, and returns its index.
    #[inline(always)]
    fn push_span(&mut self, span: Span, content_offset: usize, next: u32) -> u32 {
        let index = self.spans.len() as u32;
        let get_id = |&index: &u32| self.spans[index as usize].span.insertion;
        let entry = self.insertions.entry(
            hash_id(span.insertion),
            |index| get_id(index) == span.insertion,
            |index| hash_id(get_id(index)),
        );
        let sibling = std::mem::replace(entry.or_insert(NO_SPAN).into_mut(), index);
        self.spans.push(LinkedSpan {
            span,
            content_offset: content_offset as u32,
            next,
            sibling,
        });
        index
    }
}

#[inline(always)]
fn hash_id(id: OperationId) -> u64 {
    hash_integer(u64::from_le_bytes(id.author.0) ^ u64::from(id.timestamp))
}
