//! Judges the final marks of each atom.
//!
//! Each mark of each atom is a register. An edit whose author saw the atom in its range *covers* it, and must take
//! effect. Designs differ in whether a range takes in the text that its author did not see inside or next to it. So
//! an edit *reaches* such an atom: it may have written it, but need not.

use std::collections::BTreeMap;
use std::ops::Range;

use super::record::{Content, SeenRange, TextEdit};
use crate::contract::ConflictPolicy;
use crate::id::EditId;
use crate::model::field::atom::split_tokens;
use crate::model::field::text::{FinalAtoms, TextHistory};
use crate::model::history::{
    ElementIndex, FailureKind, Register, Report, Resolution, WriteOrder, quote_text,
};
use crate::model::rich_text::span::{MARK_NAMES, Span, list_ranges};

type MarkValue<'a> = Option<&'a str>;

/// One write of the register of one mark of one atom.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct MarkWrite<'a> {
    /// The index of its edit. It is the first field, so writes sort in execution order.
    edit_index: usize,
    value: MarkValue<'a>,
    /// What its author read, if the edit covers the atom.
    seen_value: Option<MarkValue<'a>>,
}

pub(super) struct MarkChecker<'a> {
    pub field_name: &'a str,
    pub edits: &'a [TextEdit],
    pub edit_indexes: &'a BTreeMap<EditId, usize>,
    pub text: &'a TextHistory,
    pub atoms: &'a FinalAtoms,
    pub policy: ConflictPolicy,
    /// Whether any value that an edit wrote may be on any atom.
    pub allows_any_position: bool,
}

impl<'a> MarkChecker<'a> {
    /// `spans` concatenate to `body`.
    pub fn check_marks(&self, body: &str, spans: &'a [Span], report: &mut Report<'_>) {
        let elements = Vec::from_iter(self.text.resolve_atoms(body));
        for (name_index, name) in MARK_NAMES.into_iter().enumerate() {
            let writes = self.collect_writes(name_index, elements.len());
            let mut ranges = list_ranges(spans).peekable();
            let mut end = 0;
            for (position, token) in split_tokens(body).enumerate() {
                end += token.len();
                let mut values = Vec::new();
                while let Some((range, span)) = ranges.peek() {
                    values.push(span.marks.get(name).map(String::as_str));
                    let range_end = range.end;
                    if range_end <= end {
                        ranges.next();
                    }
                    if range_end >= end {
                        break;
                    }
                }
                // The rules of plain text report a token that is no atom.
                let Some(element) = elements[position] else {
                    continue;
                };
                let atom = AtomMark {
                    element,
                    token,
                    name_index,
                    value: values[0],
                };
                if values.iter().any(|&value| value != atom.value) {
                    report.add(FailureKind::WrongMark, &[], || {
                        format!("{} changes inside that text", self.describe_mark(&atom))
                    });
                } else if self.allows_any_position
                    || self.atoms.positions[element as usize].is_none()
                {
                    self.check_origin(&atom, false, report);
                } else {
                    self.check_register(&atom, &writes, position, report);
                }
            }
        }
    }

    /// Returns the positions between the nearest surviving atoms that the author saw outside `range`.
    fn find_reach(&self, range: &SeenRange, atom_count: usize) -> Range<usize> {
        if self.is_unanchored(range) {
            return 0..atom_count;
        }
        let find_position = |&element: &ElementIndex| self.atoms.positions[element as usize];
        let [before, after] = &range.surroundings;
        let start = before.iter().rev().find_map(find_position);
        let end = after.iter().find_map(find_position);
        start.map_or(0, |start| start as usize + 1)..end.map_or(atom_count, |end| end as usize)
    }

    /// Returns true if an engine may attach `range` to text that is lost.
    fn is_unanchored(&self, range: &SeenRange) -> bool {
        let neighbors = range.find_neighbors().into_iter().flatten();
        let mut elements = range.list_elements().chain(neighbors);
        elements.any(|element| self.atoms.is_unanchored[element as usize])
    }

    /// Returns the writes of one mark, for each position of the final text, in execution order.
    fn collect_writes(&self, name_index: usize, atom_count: usize) -> Vec<Vec<MarkWrite<'a>>> {
        let mut writes = vec![Vec::new(); atom_count];
        if self.allows_any_position {
            return writes;
        }
        for (edit_index, edit) in self.edits.iter().enumerate() {
            let (content, is_undo) = match edit.content {
                Content::Undo(undone_index) => (&self.edits[undone_index].content, true),
                ref content => (content, false),
            };
            let (range, value) = match content {
                Content::Mark {
                    range,
                    name_index: own_index,
                    value,
                } if *own_index == name_index => (range, value.as_deref()),
                Content::Deletion(range) if is_undo => (range, None),
                _ => continue,
            };
            let seen_atoms = range.atoms.iter();
            let seen_atoms =
                seen_atoms.map(|(element, marks)| (*element, marks[name_index].as_deref()));
            let seen_values =
                BTreeMap::from_iter(seen_atoms.clone().filter_map(|(element, value)| {
                    Some((self.atoms.positions[element as usize]? as usize, value))
                }));
            // An undo writes the old values back, and each of those writes may take in adjacent text.
            let mut reaching_values = vec![value];
            if is_undo {
                reaching_values = seen_atoms.map(|atom| atom.1).chain([None]).collect();
                reaching_values.sort_unstable();
                reaching_values.dedup();
            }
            let create_write = |value, seen_value| MarkWrite {
                edit_index,
                value,
                seen_value,
            };
            for (&position, &seen_value) in &seen_values {
                writes[position].push(if is_undo {
                    create_write(seen_value, None)
                } else {
                    create_write(value, Some(seen_value))
                });
            }
            let reach = self.find_reach(range, atom_count);
            for position in reach.filter(|position| !seen_values.contains_key(position)) {
                let values = reaching_values.iter();
                writes[position].extend(values.map(|&value| create_write(value, None)));
            }
        }
        writes
    }

    /// Returns true if the mark at `edit_index` supersedes earlier writes, provided that it is required.
    fn is_binding(&self, edit_index: usize, report: &Report<'_>) -> bool {
        let edit = &self.edits[edit_index];
        edit.undo.is_none_or(|undo| report.is_rejected(undo))
            && matches!(&edit.content, Content::Mark { range, .. } if !self.is_unanchored(range))
    }

    /// Returns the undo by which the atoms that `write` covers must lack its value.
    fn find_cancellation(&self, write: &MarkWrite<'_>, report: &Report<'_>) -> Option<EditId> {
        let edit = &self.edits[write.edit_index];
        let is_effective = write.seen_value.is_some_and(|seen| seen != write.value)
            && matches!(&edit.content, Content::Mark { range, .. } if !self.is_unanchored(range));
        edit.undo.filter(|&undo| {
            is_effective && report.is_required(undo) && report.is_required(edit.edit)
        })
    }

    /// Returns a mark within whose range the insertion at `edit_index` certainly was.
    fn find_enclosing_mark(
        &self,
        edit_index: usize,
        name_index: usize,
        writes: &[MarkWrite<'a>],
        report: &Report<'_>,
    ) -> Option<EditId> {
        let Content::Insertion([Some(left), Some(right)]) = &self.edits[edit_index].content else {
            return None;
        };
        let value = left.1[name_index].as_deref();
        if value.is_none()
            || left.1[name_index] != right.1[name_index]
            || [left, right]
                .iter()
                .any(|atom| self.text.is_restored(atom.0))
        {
            return None;
        }
        let mut enclosing_mark = None;
        // Each mark that covers a neighbor also reaches the insertion.
        for write in writes
            .iter()
            .filter(|write| write.edit_index < edit_index && write.value == value)
        {
            let TextEdit { edit, content, .. } = &self.edits[write.edit_index];
            let Content::Mark { range, .. } = content else {
                continue;
            };
            let is_covered = |element| range.list_elements().any(|other| other == element);
            match [is_covered(left.0), is_covered(right.0)] {
                [false, false] => {}
                [true, true]
                    if report.is_required(*edit) && self.is_binding(write.edit_index, report) =>
                {
                    enclosing_mark = Some(*edit);
                }
                // The neighbors may have the value from two ranges that do not expand.
                _ => return None,
            }
        }
        enclosing_mark
    }

    fn check_register(
        &self,
        atom: &AtomMark<'a, '_>,
        writes: &[Vec<MarkWrite<'a>>],
        position: usize,
        report: &mut Report<'_>,
    ) {
        let insertion = self.text.get_insertion(atom.element);
        let insertion_index = self.edit_indexes[&insertion];
        let Content::Insertion(neighbors) = &self.edits[insertion_index].content else {
            unreachable!("{insertion} inserted an atom");
        };
        let mut writes = writes[position].clone();
        if writes.is_empty() && atom.value.is_none() {
            return;
        }
        let enclosing_mark =
            self.find_enclosing_mark(insertion_index, atom.name_index, &writes, report);
        let inherited_values = neighbors
            .iter()
            .flatten()
            .filter_map(|neighbor| neighbor.1[atom.name_index].as_deref());
        writes.extend(inherited_values.map(|value| MarkWrite {
            edit_index: insertion_index,
            value: Some(value),
            seen_value: None,
        }));
        writes.sort_unstable();

        let mut register = Register::new(insertion, None, self.policy);
        for write in &writes {
            let edit = self.edits[write.edit_index].edit;
            if let Some(seen_value) = &write.seen_value {
                register.record_read(edit, seen_value);
            }
            // A register does not require a write whose author saw its value.
            let binding_seen_value = write
                .seen_value
                .filter(|_| self.is_binding(write.edit_index, report));
            register.record_write(
                edit,
                &binding_seen_value.unwrap_or(write.value),
                write.value,
            );
        }
        let mut cancellation = None;
        let mut explanations = Vec::new();
        for &index in register.list_write_indexes(&atom.value).iter().rev() {
            match index.checked_sub(1).map(|index| &writes[index]) {
                None => explanations.extend(enclosing_mark.is_none().then_some(0)),
                // An inherited value is the atom's first, so it happens before every write.
                Some(write) if write.edit_index == insertion_index => explanations.push(0),
                Some(write) => match self.find_cancellation(write, report) {
                    Some(undo) => cancellation = Some([undo, self.edits[write.edit_index].edit]),
                    None => explanations.push(index),
                },
            }
        }
        let order = WriteOrder::new(&register);
        let resolution = order.resolve_writes(explanations.into_iter(), report, |_| false);
        match (resolution, cancellation, enclosing_mark) {
            (Resolution::Valid, ..) => {}
            (_, Some([undo, mark]), _) => report.add(FailureKind::WrongUndo, &[undo, mark], || {
                format!(
                    "{} from {mark}, but {undo} undid that",
                    self.describe_value(atom)
                )
            }),
            (Resolution::Unknown, _, Some(mark)) if atom.value.is_none() => {
                report.add(FailureKind::WrongMark, &[insertion, mark], || {
                    let description = self.describe_value(atom);
                    format!("{description}, but {insertion} inserted that text inside the range of {mark}")
                });
            }
            (Resolution::Unknown, ..) => self.check_origin(atom, true, report),
            (resolution, ..) => {
                let name = format!(
                    "mark `{}` on {} of its {}",
                    MARK_NAMES[atom.name_index],
                    quote_text(atom.token),
                    self.field_name
                );
                order.report_resolution(
                    resolution,
                    report,
                    &name,
                    &atom.value,
                    describe_mark_value,
                );
            }
        }
    }

    /// Checks that some edit wrote the value of `atom`. With `is_out_of_reach`, none of them reaches it.
    fn check_origin(
        &self,
        atom: &AtomMark<'_, '_>,
        is_out_of_reach: bool,
        report: &mut Report<'_>,
    ) {
        if atom.value.is_none() {
            return;
        }
        let writer = self
            .edits
            .iter()
            .rev()
            .find(|edit| atom.is_written_by(edit));
        match writer {
            None => report.add(FailureKind::UnknownValue, &[], || {
                format!("{}, which no edit wrote", self.describe_value(atom))
            }),
            Some(writer) if is_out_of_reach => report.add(FailureKind::WrongMark, &[writer.edit], || {
                let description = self.describe_value(atom);
                format!("{description}, but that text is outside the range of each edit that wrote that value")
            }),
            Some(writer) if self.is_only_from_rejected_edits(atom, report) => {
                report.add(FailureKind::RejectedEdit, &[writer.edit], || {
                    format!("{}, but {} was rejected", self.describe_value(atom), writer.edit)
                });
            }
            Some(_) => {}
        }
    }

    /// An accepted edit may copy a value that its author read. So each edit from the first writer on must be rejected.
    fn is_only_from_rejected_edits(&self, atom: &AtomMark<'_, '_>, report: &Report<'_>) -> bool {
        let edits = self.edits.iter();
        edits
            .skip_while(|edit| !atom.is_written_by(edit))
            .all(|edit| report.is_rejected(edit.edit))
    }

    fn describe_mark(&self, atom: &AtomMark<'_, '_>) -> String {
        let name = MARK_NAMES[atom.name_index];
        format!(
            "the mark `{name}` on {} of its {}",
            quote_text(atom.token),
            self.field_name
        )
    }

    fn describe_value(&self, atom: &AtomMark<'_, '_>) -> String {
        format!(
            "{} is {}",
            self.describe_mark(atom),
            describe_mark_value(&atom.value)
        )
    }
}

/// One mark of one atom of the final text.
struct AtomMark<'a, 't> {
    element: ElementIndex,
    token: &'t str,
    name_index: usize,
    value: MarkValue<'a>,
}

impl AtomMark<'_, '_> {
    fn is_written_by(&self, edit: &TextEdit) -> bool {
        matches!(&edit.content, Content::Mark { name_index, value, .. }
            if *name_index == self.name_index && value.as_deref() == self.value)
    }
}

fn describe_mark_value(value: &MarkValue<'_>) -> String {
    value.map_or("absent".into(), quote_text)
}
