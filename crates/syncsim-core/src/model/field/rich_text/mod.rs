//! The history of the marks and the undos of one text. Its atoms and their order are in `TextHistory`.

mod marks;
mod record;
mod sequence;

use std::collections::BTreeMap;
use std::ops::Range;

use self::marks::MarkChecker;
use self::record::{Content, MarkValues, SeenRange, TextEdit};
use self::sequence::{Effect, Sequence};
use super::atom::{find_next_boundary, find_previous_boundary, split_tokens};
use super::text::{FinalAtoms, TextHistory};
use crate::contract::ConflictPolicy;
use crate::contract::schema::{Field, FieldPolicy};
use crate::id::EditId;
use crate::model::history::{ElementIndex, Report};
use crate::model::rich_text::span::{
    MARK_NAMES, Marks, Span, change_marks, list_ranges, replace_range,
};
use crate::model::undo_stack::UndoSession;

/// A text as the author of an edit read it.
#[derive(Clone, Copy)]
pub(in crate::model) struct SeenText<'a> {
    pub body: &'a str,
    /// They concatenate to `body`.
    pub spans: &'a [Span],
}

impl SeenText<'_> {
    /// Returns the atoms in the bytes `range`, whose ends are token boundaries, with their marks.
    fn list_atoms(
        self,
        text: &TextHistory,
        range: Range<usize>,
    ) -> Vec<(ElementIndex, MarkValues)> {
        let part = &self.body[range.clone()];
        let mut end = range.start;
        let mut spans = list_ranges(self.spans).peekable();
        let atoms = split_tokens(part).zip(text.resolve_atoms(part));
        let atoms = atoms.filter_map(|(token, element)| {
            end += token.len();
            while spans.next_if(|(range, _)| range.end < end).is_some() {}
            let (_, span) = spans.peek().expect("the spans concatenate to the body");
            Some((
                element?,
                MARK_NAMES.map(|name| span.marks.get(name).cloned()),
            ))
        });
        atoms.collect()
    }

    fn read_range(self, text: &TextHistory, range: Range<usize>) -> SeenRange {
        SeenRange {
            atoms: self.list_atoms(text, range.clone()),
            surroundings: text.list_surroundings(self.body, range),
        }
    }
}

#[derive(Default)]
pub(in crate::model) struct RichTextHistory {
    /// In execution order.
    edits: Vec<TextEdit>,
    edit_indexes: BTreeMap<EditId, usize>,
    sequence: Sequence,
    /// The session whose undo has restored each atom.
    restorers: BTreeMap<ElementIndex, UndoSession>,
}

impl RichTextHistory {
    fn push_edit(&mut self, edit: EditId, content: Content) {
        self.edit_indexes.insert(edit, self.edits.len());
        self.edits.push(TextEdit {
            edit,
            content,
            undo: None,
        });
    }

    /// Records the insertion of `inserted` at the byte `offset`.
    pub fn record_insertion(
        &mut self,
        text: &TextHistory,
        edit: EditId,
        seen: SeenText<'_>,
        offset: usize,
        inserted: &str,
    ) {
        let start = find_previous_boundary(seen.body, offset.saturating_sub(1));
        let end = find_next_boundary(seen.body, offset + 1);
        let neighbors =
            [start..offset, offset..end].map(|range| seen.list_atoms(text, range).pop());
        self.push_edit(edit, Content::Insertion(neighbors));
        self.sequence.record_edit(edit, seen.spans, || {
            let span = Span {
                text: inserted.into(),
                marks: Marks::new(),
            };
            let spans = replace_range(seen.spans, offset..offset, &[span]);
            Effect::Insertion(spans, offset..offset + inserted.len())
        });
    }

    /// Returns false if an undo of another session has restored some of `elements`. Most engines restore a
    /// copy, and a read does not tell it from the original, so the result of such a removal is unknown. The same
    /// holds within a session if the deletion or its undo may still be rejected.
    pub fn may_remove(
        &self,
        mut elements: impl Iterator<Item = ElementIndex>,
        session: Option<UndoSession>,
    ) -> bool {
        elements.all(|element| {
            let restorer = self.restorers.get(&element);
            restorer.is_none_or(|&restorer| Some(restorer) == session && !restorer.may_be_rejected)
        })
    }

    pub fn record_deletion(
        &mut self,
        text: &TextHistory,
        edit: EditId,
        seen: SeenText<'_>,
        range: Range<usize>,
    ) {
        self.push_edit(
            edit,
            Content::Deletion(seen.read_range(text, range.clone())),
        );
        self.sequence.record_edit(edit, seen.spans, || {
            Effect::Change(replace_range(seen.spans, range, &[]))
        });
    }

    /// Records that `edit` gives the mark `MARK_NAMES[name_index]` the `value` on the bytes `range`.
    pub fn record_mark(
        &mut self,
        text: &TextHistory,
        edit: EditId,
        seen: SeenText<'_>,
        range: Range<usize>,
        (name_index, value): (usize, Option<&str>),
    ) {
        let content = Content::Mark {
            range: seen.read_range(text, range.clone()),
            name_index,
            value: value.map(String::from),
        };
        self.push_edit(edit, content);
        let name = MARK_NAMES[name_index];
        self.sequence.record_edit(edit, seen.spans, || {
            Effect::Change(change_marks(seen.spans, range, |marks| match value {
                Some(value) => _ = marks.insert(name.into(), value.into()),
                None => _ = marks.remove(name),
            }))
        });
    }

    /// Records that `edit` undoes `undone_edit`. Returns false, and records nothing, if its author sees no effect
    /// of that edit or if correct engines would disagree on the resulting text.
    pub fn record_undo(
        &mut self,
        text: &mut TextHistory,
        [edit, undone_edit]: [EditId; 2],
        seen: SeenText<'_>,
        session: UndoSession,
    ) -> bool {
        let undone_index = self.edit_indexes[&undone_edit];
        let visible_atoms = BTreeMap::from_iter(seen.list_atoms(text, 0..seen.body.len()));
        match &self.edits[undone_index].content {
            Content::Insertion(_) => {
                let elements = text.list_inserted_elements(undone_edit);
                let visible =
                    Vec::from_iter(visible_atoms.range(elements.clone()).map(|atom| *atom.0));
                // An engine removes restored atoms too, even while its reads do not show them yet.
                let lacks_restored_atom = self
                    .restorers
                    .range(elements.clone())
                    .any(|(element, _)| !visible_atoms.contains_key(element));
                if visible.is_empty()
                    || lacks_restored_atom
                    || !self.may_remove(elements, Some(session))
                {
                    return false;
                }
                text.record_removal(edit, visible);
            }
            Content::Deletion(range) => {
                // An engine that undoes an insertion by disabling it also hides what was deleted of it.
                let is_insertion_undone = |element| {
                    self.edits[self.edit_indexes[&text.get_insertion(element)]]
                        .undo
                        .is_some()
                };
                if range.atoms.is_empty()
                    || range.list_elements().any(|element| {
                        visible_atoms.contains_key(&element) || is_insertion_undone(element)
                    })
                    || text.has_overlapping_removal(undone_edit)
                {
                    return false;
                }
                text.record_restoration(edit, undone_edit, range.surroundings.clone());
                self.restorers
                    .extend(range.list_elements().map(|element| (element, session)));
            }
            Content::Mark {
                range,
                name_index,
                value,
            } => {
                let has_visible_effect = range.atoms.iter().any(|(element, old_values)| {
                    old_values[*name_index] != *value
                        && visible_atoms
                            .get(element)
                            .is_some_and(|values| values[*name_index] == *value)
                });
                if !has_visible_effect {
                    return false;
                }
            }
            Content::Undo(_) => unreachable!("an undo is on no undo stack"),
        }
        self.edits[undone_index].undo = Some(edit);
        self.push_edit(edit, Content::Undo(undone_index));
        self.sequence
            .record_edit(edit, seen.spans, || Effect::Undo(undone_edit));
        true
    }

    /// An engine may keep the text of a re-created item, or clear it.
    pub fn record_recreation(&mut self) {
        self.sequence.end();
    }

    /// Checks the marks of the final text `seen`, whose `atoms` the history `text` has checked.
    pub(super) fn check_marks(
        &self,
        (field, policy): (&Field, ConflictPolicy),
        (text, atoms): (&TextHistory, &FinalAtoms),
        seen: SeenText<'_>,
        report: &mut Report<'_>,
    ) {
        let may_spread = field.policy == Some(FieldPolicy::MarksMaySpread);
        // A wall clock may order even the edits of one author in reverse.
        let is_sequential = !policy.uses_wall_clock()
            && self
                .sequence
                .check_result(&field.name, seen.spans, may_spread, report);
        let checker = MarkChecker {
            field_name: &field.name,
            edits: &self.edits,
            edit_indexes: &self.edit_indexes,
            text,
            atoms,
            policy,
            allows_any_position: may_spread && !is_sequential,
        };
        checker.check_marks(seen.body, seen.spans, report);
    }
}
