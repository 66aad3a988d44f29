//! A replicated growable array (RGA) of text runs.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use syncsim::EditId;

use crate::record::Stamp;

/// The position after the first `offset` bytes of `run`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    run: EditId,
    offset: usize,
}

/// The bytes `start..end` of `run`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    run: EditId,
    start: usize,
    end: usize,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Run {
    stamp: Stamp,
    anchor: Option<Anchor>,
    content: Rc<str>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Text {
    runs: BTreeMap<EditId, Run>,
    deleted_spans: BTreeSet<Span>,
}

impl Text {
    pub fn insert_run(&mut self, stamp: Stamp, anchor: Option<Anchor>, content: Rc<str>) {
        self.runs.entry(stamp.edit).or_insert(Run {
            stamp,
            anchor,
            content,
        });
    }

    pub fn delete_spans(&mut self, spans: &[Span]) {
        self.deleted_spans.extend(spans);
    }

    pub fn contains_anchor(&self, anchor: Anchor) -> bool {
        self.runs.contains_key(&anchor.run)
    }

    pub fn merge_text(&mut self, other: &Self) {
        for (id, run) in &other.runs {
            self.runs.entry(*id).or_insert_with(|| run.clone());
        }
        self.deleted_spans.extend(&other.deleted_spans);
    }

    pub fn render_text(&self) -> String {
        self.list_visible_spans()
            .iter()
            .map(|span| &self.runs[&span.run].content[span.start..span.end])
            .collect()
    }

    /// Returns the anchor for an insertion at the byte `offset` of the visible text.
    pub fn find_anchor(&self, offset: usize) -> Option<Anchor> {
        self.find_spans(0, offset).last().map(|span| Anchor {
            run: span.run,
            offset: span.end,
        })
    }

    /// Returns the spans that hold the bytes `start..end` of the visible text.
    pub fn find_spans(&self, start: usize, end: usize) -> Vec<Span> {
        let mut spans = Vec::new();
        let mut position = 0;
        for span in self.list_visible_spans() {
            let length = span.end - span.start;
            let low = start.saturating_sub(position);
            let high = end.saturating_sub(position).min(length);
            if low < high {
                spans.push(Span {
                    run: span.run,
                    start: span.start + low,
                    end: span.start + high,
                });
            }
            position += length;
        }
        spans
    }

    /// Traverses the tree of runs depth first. Of runs with one anchor, the highest stamp is first.
    fn list_visible_spans(&self) -> Vec<Span> {
        let mut children: BTreeMap<Option<EditId>, Vec<(usize, std::cmp::Reverse<Stamp>)>> =
            BTreeMap::new();
        for run in self.runs.values() {
            let offset = run.anchor.map_or(0, |anchor| anchor.offset);
            children
                .entry(run.anchor.map(|anchor| anchor.run))
                .or_default()
                .push((offset, std::cmp::Reverse(run.stamp)));
        }
        children
            .values_mut()
            .for_each(|siblings| siblings.sort_by(|left, right| right.cmp(left)));
        let mut spans = Vec::new();
        let mut stack = vec![(None, 0)];
        while let Some((parent, start)) = stack.pop() {
            let child = children.get_mut(&parent).and_then(Vec::pop);
            if let Some(run) = parent {
                let end = child.map_or(self.runs[&run].content.len(), |(offset, _)| offset);
                self.append_undeleted_spans(Span { run, start, end }, &mut spans);
            }
            if let Some((offset, stamp)) = child {
                stack.extend([(parent, offset), (Some(stamp.0.edit), 0)]);
            }
        }
        spans
    }

    fn append_undeleted_spans(&self, mut span: Span, spans: &mut Vec<Span>) {
        let first = Span {
            start: 0,
            end: 0,
            ..span
        };
        let last = Span {
            start: span.end,
            end: 0,
            ..span
        };
        for deleted in self.deleted_spans.range(first..last) {
            if span.start < deleted.start {
                spans.push(Span {
                    end: deleted.start,
                    ..span
                });
            }
            span.start = span.start.max(deleted.end);
        }
        if span.start < span.end {
            spans.push(span);
        }
    }
}
