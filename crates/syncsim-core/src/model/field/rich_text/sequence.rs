//! The first edits of a text, as long as each author had received all earlier ones.
//!
//! Without concurrency there is no conflict for a design to resolve, so each result is known exactly, except for
//! the marks of newly inserted text. Only this rule judges an undo's marks exactly, and an engine whose marks
//! may spread at all.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::id::EditId;
use crate::model::history::{FailureKind, Report, hash_value};
use crate::model::rich_text::span::{Span, change_marks, describe_first_difference};
use crate::model::undo_stack::MAX_UNDO_DEPTH;

/// What an edit does to the text that its author read.
pub(super) enum Effect {
    /// The result, and the range of the inserted bytes in it.
    Insertion(Vec<Span>, Range<usize>),
    /// The result of a deletion or a mark.
    Change(Vec<Span>),
    Undo(EditId),
}

struct Step {
    edit: EditId,
    is_insertion: bool,
    undone_edit: Option<EditId>,
    /// The index of the first step whose author read the same text and marks.
    first_reader_index: usize,
}

/// How a read differs from the result of the latest step.
struct Mismatch {
    descriptions: [String; 2],
    has_expected_text: bool,
}

#[derive(Default)]
pub(super) struct Sequence {
    /// The author of each read the result of the previous one.
    steps: Vec<Step>,
    /// The result of the latest step.
    expected_spans: Vec<Span>,
    /// The bytes of `expected_spans` that the latest step inserted. Their marks are the engine's choice.
    inserted_range: Range<usize>,
    /// By the hash of each version, the index of the first step whose author read it.
    first_reader_indexes: BTreeMap<u128, usize>,
    /// The latest steps that can be undone, each with the text that its author read.
    undo_stack: Vec<(EditId, Vec<Span>)>,
    has_ended: bool,
    /// The edit whose author's read ended the sequence.
    last_reader: Option<(EditId, Mismatch)>,
}

impl Sequence {
    /// Records an edit whose author read `seen`. `compute_effect` is called only while the sequence lasts.
    pub fn record_edit(
        &mut self,
        edit: EditId,
        seen: &[Span],
        compute_effect: impl FnOnce() -> Effect,
    ) {
        if self.has_ended {
            return;
        }
        if let Some(mismatch) = self.compare_spans(seen) {
            self.last_reader = Some((edit, mismatch));
            return self.end();
        }
        let effect = compute_effect();
        let first_reader = self.first_reader_indexes.entry(hash_value(&seen));
        let step = Step {
            edit,
            is_insertion: matches!(effect, Effect::Insertion(..)),
            undone_edit: match effect {
                Effect::Undo(undone_edit) => Some(undone_edit),
                Effect::Insertion(..) | Effect::Change(_) => None,
            },
            first_reader_index: *first_reader.or_insert(self.steps.len()),
        };
        (self.expected_spans, self.inserted_range) = match effect {
            Effect::Insertion(spans, range) => (spans, range),
            Effect::Change(spans) => (spans, 0..0),
            Effect::Undo(undone_edit) => match self.undo_stack.pop() {
                Some((latest_edit, spans)) if latest_edit == undone_edit => (spans, 0..0),
                // Designs differ in how an undo treats the edits that other authors have made since.
                _ => return self.end(),
            },
        };
        if step.undone_edit.is_none() {
            if self.undo_stack.len() == MAX_UNDO_DEPTH {
                self.undo_stack.remove(0);
            }
            self.undo_stack.push((edit, seen.to_vec()));
        }
        self.steps.push(step);
    }

    /// Makes the result of all further edits unknown.
    pub fn end(&mut self) {
        self.has_ended = true;
        self.expected_spans = Vec::new();
        self.undo_stack = Vec::new();
        self.first_reader_indexes.clear();
    }

    fn compare_spans(&self, actual: &[Span]) -> Option<Mismatch> {
        fn list_bytes(spans: &[Span]) -> impl Iterator<Item = u8> {
            spans.iter().flat_map(|span| span.text.bytes())
        }
        let has_expected_text = list_bytes(actual).eq(list_bytes(&self.expected_spans));
        // In another text, the ends of `inserted_range` may be inside a character.
        let range = if has_expected_text {
            self.inserted_range.clone()
        } else {
            0..0
        };
        let actual = change_marks(actual, range, BTreeMap::clear);
        Some(Mismatch {
            descriptions: describe_first_difference([&actual, &self.expected_spans])?,
            has_expected_text,
        })
    }

    /// Returns true if each step is required, and its author had certainly received all earlier ones.
    /// `has_causal_delivery` tells that a replica has the steps only in their order.
    fn is_certain(&self, has_causal_delivery: bool, report: &Report<'_>) -> bool {
        self.steps.iter().enumerate().all(|(index, step)| {
            let is_own = |earlier: &Step| report.precedes_in_program_order(earlier.edit, step.edit);
            let has_received_all = || {
                if has_causal_delivery {
                    // An equal read may come from a replica that lacks the steps between the two.
                    self.steps[step.first_reader_index..index]
                        .iter()
                        .all(is_own)
                } else {
                    // A deletion or a mark may have left no trace in the read.
                    let mut earlier_steps = self.steps[..index].iter();
                    earlier_steps.all(|earlier| earlier.is_insertion || is_own(earlier))
                }
            };
            let continues_process = self.steps[..index]
                .last()
                .is_some_and(|previous| report.has_same_process(previous.edit, step.edit));
            report.is_required(step.edit) && (continues_process || has_received_all())
        })
    }

    /// Checks the read that ended the sequence, or else the `final_spans`. Returns true if the sequence has all
    /// edits of the text.
    pub fn check_result(
        &self,
        name: &str,
        final_spans: &[Span],
        has_causal_delivery: bool,
        report: &mut Report<'_>,
    ) -> bool {
        let Some(step) = self.steps.last() else {
            return false;
        };
        if !self.is_certain(has_causal_delivery, report) {
            return false;
        }
        let edit = step.edit;
        let final_mismatch;
        let (reader, mismatch) = match &self.last_reader {
            Some((reader, mismatch))
                if report.has_same_process(edit, *reader)
                    && report.must_show_own_edit(edit, *reader) =>
            {
                (Some(*reader), Some(mismatch))
            }
            _ if self.has_ended => return false,
            _ => {
                final_mismatch = self.compare_spans(final_spans);
                (None, final_mismatch.as_ref())
            }
        };
        // The `view` oracle judges whether a read shows an insertion or a deletion, and knows its excuses.
        if let Some(mismatch) = mismatch.filter(|mismatch| {
            reader.is_none() || mismatch.has_expected_text || step.undone_edit.is_some()
        }) {
            let [actual, expected] = &mismatch.descriptions;
            let (kind, cause) = match step.undone_edit {
                Some(undone) => (FailureKind::WrongUndo, format!("{edit} undid {undone}")),
                None if mismatch.has_expected_text => (FailureKind::WrongMark, edit.to_string()),
                // The rules of plain text have reported any other difference, but not the position of restored text.
                None => (FailureKind::MisorderedText, edit.to_string()),
            };
            let edits = Vec::from_iter([edit].into_iter().chain(step.undone_edit));
            let describe = || {
                format!(
                    "after {cause}, with no concurrent edit, its {name} has {actual} in place of {expected}"
                )
            };
            match reader {
                Some(reader) => report.add_wrong_read(kind, &edits, reader, describe),
                None => report.add(kind, &edits, describe),
            }
        }
        !self.has_ended
    }
}
