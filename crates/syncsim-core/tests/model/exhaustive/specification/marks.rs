//! The rules of docs/reference/rich-text.md for marks: each mark of each atom is a register.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::ConflictPolicy;
use syncsim_core::id::ItemId;
use syncsim_core::model::rich_text::{MARK_NAMES, Span};
use syncsim_core::model::schema::{Change, Edit, Field, FieldType};

use super::register::{Read, Unit, select_winners};
use super::rich_text::TextRules;
use crate::exhaustive::history::{Event, FIELD, History, filter_edits, list_edits};
use crate::exhaustive::rich_text::history::{TextChange, TextEvent, find_undo};

type MarkValue<'a> = Option<&'a String>;

struct Write<'a> {
    edit: usize,
    value: MarkValue<'a>,
    /// What its author read, if the edit covers the atom.
    seen_value: Option<MarkValue<'a>>,
}

impl TextRules<'_> {
    pub fn allows_marks(&self, allows_any_position: bool) -> bool {
        self.atoms.iter().all(|atom| {
            MARK_NAMES.into_iter().all(|name| {
                let is_writer = |event: &TextEvent| {
                    matches!(&event.change, TextChange::Mark { name: own_name, value, .. }
                        if own_name == name && value.as_ref() == atom.marks.get(name))
                };
                match self
                    .find_position(&atom.text)
                    .filter(|_| !allows_any_position)
                {
                    Some(position) => self.allows_value(atom, position, name),
                    None => {
                        let mut copiers = self.events.iter().skip_while(|event| !is_writer(event));
                        !atom.marks.contains_key(name) || copiers.any(|event| !event.is_rejected())
                    }
                }
            })
        })
    }

    fn is_range_unanchored(&self, event: &TextEvent) -> bool {
        let neighbors = event.list_neighbors().map(|atom| &atom.text);
        event
            .get_atoms()
            .iter()
            .chain(neighbors)
            .any(|atom| self.is_unanchored(atom))
    }

    /// Returns true if no atom that the author saw outside the range of `event` is at `position` or between the two.
    fn reaches_position(&self, event: &TextEvent, position: usize) -> bool {
        let (before, after) = event.split_surroundings();
        let [mut before, after] = [before, after].map(|atoms| {
            atoms
                .iter()
                .filter_map(|atom| self.find_position(&atom.text))
        });
        self.is_range_unanchored(event)
            || (before.next_back().is_none_or(|other| other < position)
                && after.take(1).all(|other| position < other))
    }

    /// Returns the writes of one mark of `atom` in execution order, after the initial one.
    fn list_writes(&self, atom: &String, position: usize, name: &str) -> Vec<Write<'_>> {
        let insertion = self.find_insertion(atom);
        let mut writes = vec![(insertion, None, None)];
        for (edit, event) in self.events.iter().enumerate() {
            let base = match event.change {
                TextChange::Undo(undone) => &self.events[undone],
                _ => event,
            };
            let is_covered = base.get_atoms().contains(atom);
            let old_value = base.find_seen_mark(atom, name);
            match (&event.change, &base.change) {
                (TextChange::Insert(..), _) if edit == insertion => {
                    let values = event
                        .list_neighbors()
                        .filter_map(|atom| atom.marks.get(name));
                    writes.extend(values.map(|value| (edit, Some(value), None)));
                }
                (
                    _,
                    TextChange::Mark {
                        name: other_name, ..
                    },
                ) if other_name != name => {}
                (TextChange::Mark { value, .. }, _) if is_covered => {
                    writes.push((edit, value.as_ref(), Some(old_value)))
                }
                (TextChange::Mark { value, .. }, _) if self.reaches_position(event, position) => {
                    writes.push((edit, value.as_ref(), None));
                }
                (TextChange::Undo(_), TextChange::Mark { .. }) if is_covered => {
                    writes.push((edit, old_value, None))
                }
                (TextChange::Undo(_), TextChange::Mark { .. } | TextChange::Delete(_))
                    if self.reaches_position(base, position) =>
                {
                    let old_values = base
                        .get_atoms()
                        .iter()
                        .map(|atom| base.find_seen_mark(atom, name));
                    let values = BTreeSet::from_iter(old_values.chain([None]));
                    writes.extend(values.into_iter().map(|value| (edit, value, None)));
                }
                _ => {}
            }
        }
        let create_write = |(edit, value, seen_value)| Write {
            edit,
            value,
            seen_value,
        };
        writes.into_iter().map(create_write).collect()
    }

    /// Returns true if the mark `edit` must take effect on what it changes for its author.
    fn is_mark_binding(&self, edit: usize) -> bool {
        self.events[edit].is_required()
            && !self.is_range_unanchored(&self.events[edit])
            && find_undo(self.events, edit).is_none_or(|undo| self.events[undo].is_rejected())
    }

    /// Returns true if the neighbors of `insertion` certainly had their value from one range.
    fn is_inside_range(&self, insertion: usize, name: &str) -> bool {
        let neighbors = Vec::from_iter(self.events[insertion].list_neighbors());
        let [left, right] = neighbors[..] else {
            return false;
        };
        let count_covered = |edit: usize| {
            let atoms = self.events[edit].get_atoms();
            neighbors
                .iter()
                .filter(|atom| atoms.contains(&atom.text))
                .count()
        };
        let marks = Vec::from_iter((0..insertion).filter(|&edit| {
            count_covered(edit) > 0
                && matches!(&self.events[edit].change, TextChange::Mark { name: own_name, value: Some(value), .. }
                    if own_name == name && Some(value) == left.marks.get(name))
        }));
        left.marks.get(name) == right.marks.get(name)
            && neighbors
                .iter()
                .all(|atom| self.list_restorations(&atom.text).next().is_none())
            && !marks.is_empty()
            && marks
                .into_iter()
                .all(|edit| count_covered(edit) == 2 && self.is_mark_binding(edit))
    }

    /// Returns a history with one event for each of `writes`, for their program order.
    fn create_history(&self, writes: &[Write<'_>]) -> History {
        let create_event = |write: &Write<'_>| Event {
            edit: Edit {
                collection: String::new(),
                item: ItemId(0),
                field: FIELD.into(),
                change: Change::Set {
                    value: write.value.cloned().unwrap_or_default(),
                },
            },
            record: self.events[write.edit].record.clone(),
            reads: BTreeMap::new(),
            result: None,
            inserted: Vec::new(),
            removed: Vec::new(),
        };
        History {
            field: Field::new(FIELD, FieldType::Register),
            policy: ConflictPolicy::default(),
            events: writes.iter().map(create_event).collect(),
            subscribers: BTreeMap::new(),
        }
    }

    fn allows_value(&self, atom: &Span, position: usize, name: &str) -> bool {
        let writes = self.list_writes(&atom.text, position, name);
        let insertion = writes[0].edit;
        let is_change =
            |write: &Write<'_>| write.seen_value.is_some_and(|seen| seen != write.value);
        let all_writes = (1 << writes.len()) - 1;
        let binding = filter_edits(all_writes, |index| {
            is_change(&writes[index]) && self.is_mark_binding(writes[index].edit)
        });
        let unit = Unit::derive(
            &self.create_history(&writes),
            1,
            binding,
            |index| Some(writes[index].value),
            |index| writes[index].seen_value.map_or(Read::Nothing, Read::Value),
        );
        list_edits(unit.select_writes(&atom.marks.get(name))).any(|index| {
            let write = &writes[index];
            let event = &self.events[write.edit];
            let is_undone = is_change(write)
                && event.is_required()
                && !self.is_range_unanchored(event)
                && find_undo(self.events, write.edit)
                    .is_some_and(|undo| self.events[undo].is_required());
            // An inherited value takes the place of the initial one.
            let last = if write.edit == insertion { 0 } else { index };
            let winners = select_winners(binding | 1 << last, binding, &|first, second| {
                unit.precedes(first, second)
            });
            !event.is_rejected()
                && !is_undone
                && (index > 0 || !self.is_inside_range(insertion, name))
                && winners & 1 << last != 0
        })
    }
}
