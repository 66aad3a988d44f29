//! What docs/reference/rich-text.md certainly forbids of a note whose edits are all required. It shares no code with
//! the oracles. It knows only program order, and allows every state that the wrapper's record does not decide.

use std::ops::Range;

use syncsim::model::rich_text::{MARK_NAMES, RichEdit, Span};
use syncsim::model::schema::Change;

use crate::wrapper::{Atoms, ObservedEdit};

/// The length of the text on each side of a range that an edit records.
const WINDOW_BYTES: usize = 96;

/// The edits of the body of one note.
pub struct Specification<'a>(pub Vec<&'a ObservedEdit>);

pub fn find_atom<'a>(atoms: &'a [Span], text: &str) -> Option<&'a Span> {
    atoms.iter().find(|atom| atom.text == text)
}

impl ObservedEdit {
    pub fn find_change(&self) -> Option<&Change> {
        match &self.edit {
            RichEdit::Plain(edit) => Some(&edit.change),
            _ => None,
        }
    }

    /// Returns the indexes in `seen` of the atoms that it deletes or marks, or the index of an insertion.
    pub fn find_range(&self) -> Range<usize> {
        let offsets = match (&self.edit, self.find_change()) {
            (RichEdit::MarkText(mark), _) => [mark.start, mark.end],
            (_, Some(&Change::DeleteText { start, end })) => [start, end],
            (_, Some(&Change::InsertText { offset, .. })) => [offset; 2],
            _ => return 0..0,
        };
        let text = String::from_iter(self.seen.iter().map(|atom| atom.text.as_str()));
        let [start, end] = offsets.map(|offset| text[..offset.bytes].matches(' ').count());
        start..end
    }

    pub fn has_inserted(&self, atom: &str) -> bool {
        matches!(self.find_change(), Some(Change::InsertText { text, .. }) if text.split_inclusive(' ').any(|other| other == atom))
    }

    fn has_deleted(&self, atom: &str) -> bool {
        matches!(self.find_change(), Some(Change::DeleteText { .. }))
            && find_atom(&self.seen[self.find_range()], atom).is_some()
    }

    /// Returns false if its author saw `atom` outside its range and near it.
    fn may_reach(&self, atom: &str) -> bool {
        let range = self.find_range();
        let is_near = |atoms: Vec<&Span>| {
            let mut distance = 0;
            atoms.into_iter().any(|other| {
                distance += other.text.len();
                other.text == atom && distance <= WINDOW_BYTES
            })
        };
        !is_near(self.seen[..range.start].iter().rev().collect())
            && !is_near(self.seen[range.end..].iter().collect())
    }
}

impl Specification<'_> {
    pub fn find_undone_edit(&self, undo: &ObservedEdit) -> Option<&ObservedEdit> {
        let RichEdit::Undo(undo) = &undo.edit else {
            return None;
        };
        self.0
            .iter()
            .copied()
            .find(|edit| edit.id == undo.undone_edit)
    }

    fn is_undone(&self, edit: &ObservedEdit) -> bool {
        let is_undo = |other: &&ObservedEdit| matches!(&other.edit, RichEdit::Undo(undo) if undo.undone_edit == edit.id);
        self.0.iter().any(is_undo)
    }

    /// `correct` is the final text of the correct engine.
    pub fn allows_text(&self, correct: &Atoms, corrupted: &Atoms) -> bool {
        // One process leaves the engine no choice but the marks of the last insertion.
        let is_exact = self.0.iter().all(|edit| edit.process == self.0[0].process)
            && self
                .0
                .last()
                .is_some_and(|last| !matches!(last.find_change(), Some(Change::InsertText { .. })));
        // The workload makes no undo whose resulting atoms would depend on the design.
        let has_correct_atoms = correct.len() == corrupted.len()
            && corrupted
                .iter()
                .all(|atom| find_atom(correct, &atom.text).is_some());
        let mut changed_atoms = corrupted.iter().filter(|atom| !correct.contains(atom));
        !is_exact
            && has_correct_atoms
            && changed_atoms.all(|atom| {
                MARK_NAMES
                    .into_iter()
                    .all(|name| self.allows_mark(atom, name))
            })
    }

    fn allows_mark(&self, atom: &Span, name: &str) -> bool {
        let value = atom.marks.get(name);
        if self.0.iter().any(|edit| edit.has_deleted(&atom.text)) {
            return true;
        }
        let find_covered_value = |edit: &ObservedEdit| {
            find_atom(&edit.seen[edit.find_range()], &atom.text)
                .map(|atom| atom.marks.get(name).cloned())
        };
        let is_change = |edit: &ObservedEdit| {
            matches!(&edit.edit, RichEdit::MarkText(mark)
                if mark.name == name && find_covered_value(edit).is_some_and(|seen| seen != mark.value))
        };
        let binding_edits = Vec::from_iter(
            self.0
                .iter()
                .enumerate()
                .filter(|(_, edit)| is_change(edit) && !self.is_undone(edit)),
        );
        self.0.iter().enumerate().any(|(index, edit)| {
            let is_superseded = binding_edits
                .iter()
                .any(|(later_index, later)| *later_index > index && later.process == edit.process);
            match (&edit.edit, self.find_undone_edit(edit)) {
                (RichEdit::MarkText(mark), _) => {
                    mark.name == name
                        && mark.value.as_ref() == value
                        && edit.may_reach(&atom.text)
                        && !is_superseded
                        && !(is_change(edit) && self.is_undone(edit))
                }
                (_, Some(undone)) => {
                    let mut old_values = undone.seen[undone.find_range()]
                        .iter()
                        .map(|atom| atom.marks.get(name));
                    let may_write = match find_covered_value(undone) {
                        Some(old_value) => old_value.as_ref() == value,
                        None => {
                            undone.may_reach(&atom.text)
                                && (value.is_none()
                                    || old_values.any(|old_value| old_value == value))
                        }
                    };
                    may_write && !is_superseded
                }
                _ => {
                    let index = edit.find_range().start;
                    let mut neighbors = edit.seen[..index]
                        .last()
                        .into_iter()
                        .chain(edit.seen.get(index));
                    edit.has_inserted(&atom.text)
                        && binding_edits.is_empty()
                        && (value.is_none()
                            || neighbors.any(|neighbor| neighbor.marks.get(name) == value))
                }
            }
        })
    }
}
