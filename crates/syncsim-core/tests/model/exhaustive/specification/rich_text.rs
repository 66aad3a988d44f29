//! The rules of docs/reference/rich-text.md for the atoms of a text, and for edits without concurrency.

use syncsim_core::model::rich_text::Span;
use syncsim_core::model::schema::{Field, FieldPolicy};

use crate::exhaustive::history::{
    EditSet, contains_edit, filter_edits, list_subsets, select_earlier_edits,
};
use crate::exhaustive::rich_text::history::{Atoms, TextChange, TextEvent, find_atom, find_undo};

pub fn allows_rich_text(field: &Field, events: &[TextEvent], atoms: &Atoms) -> bool {
    let rules = TextRules { events, atoms };
    let may_spread = field.policy == Some(FieldPolicy::MarksMaySpread);
    let sequence = rules.judge_sequence(may_spread);
    rules.allows_atoms()
        && rules.allows_order()
        && sequence != Sequence::Wrong
        && rules.allows_marks(may_spread && sequence != Sequence::Complete)
}

#[derive(PartialEq)]
enum Sequence {
    /// It has every edit.
    Complete,
    Incomplete,
    Wrong,
}

/// The edits of a text, and its final atoms.
pub(super) struct TextRules<'a> {
    pub events: &'a [TextEvent],
    pub atoms: &'a Atoms,
}

impl TextRules<'_> {
    pub fn find_insertion(&self, atom: &String) -> usize {
        let is_insertion = |event: &TextEvent| matches!(&event.change, TextChange::Insert(_, atoms) if atoms.contains(atom));
        self.events.iter().position(is_insertion).unwrap()
    }

    /// Returns the undos of the deletions of `atom`, each with its deletion.
    pub fn list_restorations(
        &self,
        atom: &String,
    ) -> impl Iterator<Item = (&TextEvent, &TextEvent)> {
        self.events.iter().filter_map(move |event| match event.change {
            TextChange::Undo(edit) if matches!(&self.events[edit].change, TextChange::Delete(atoms) if atoms.contains(atom)) => {
                Some((event, &self.events[edit]))
            }
            _ => None,
        })
    }

    fn is_insertion_lost(&self, edit: usize) -> bool {
        let event = &self.events[edit];
        event
            .get_atoms()
            .iter()
            .all(|atom| find_atom(self.atoms, atom).is_none())
            && (!event.is_required()
                || event
                    .list_neighbors()
                    .any(|atom| self.may_be_lost(&atom.text)))
    }

    fn may_be_lost(&self, atom: &String) -> bool {
        self.is_insertion_lost(self.find_insertion(atom))
            || self
                .list_restorations(atom)
                .any(|(undo, deletion)| !undo.is_required() || !deletion.is_required())
    }

    /// Returns true if `atom` may be lost, or was inserted next to such an atom.
    pub fn is_unanchored(&self, atom: &String) -> bool {
        let insertion = &self.events[self.find_insertion(atom)];
        self.may_be_lost(atom)
            || insertion
                .list_neighbors()
                .any(|neighbor| self.is_unanchored(&neighbor.text))
    }

    /// Returns the final index of `atom`, unless it is absent or may be anywhere.
    pub fn find_position(&self, atom: &String) -> Option<usize> {
        find_atom(self.atoms, atom)
            .filter(|_| !self.is_unanchored(atom) && self.list_restorations(atom).next().is_none())
    }

    /// Returns the atoms that a deletion, or an undo of an insertion, removes.
    fn list_removed_atoms(&self, edit: usize) -> Vec<&String> {
        let event = &self.events[edit];
        match &event.change {
            TextChange::Delete(atoms) => atoms.iter().collect(),
            &TextChange::Undo(undone)
                if matches!(self.events[undone].change, TextChange::Insert(..)) =>
            {
                let atoms = self.events[undone].get_atoms().iter();
                atoms
                    .filter(|atom| find_atom(&event.seen, atom).is_some())
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    fn must_be_present(&self, edit: usize) -> bool {
        let event = &self.events[edit];
        event.is_required()
            && match event.change {
                TextChange::Insert(..) => !self.is_insertion_lost(edit),
                TextChange::Undo(undone)
                    if matches!(self.events[undone].change, TextChange::Delete(_)) =>
                {
                    let deletion = &self.events[undone];
                    let neighbors = deletion.list_neighbors().map(|atom| &atom.text);
                    deletion.is_required()
                        && !deletion
                            .get_atoms()
                            .iter()
                            .chain(neighbors)
                            .any(|atom| self.may_be_lost(atom))
                }
                _ => !self.list_removed_atoms(edit).into_iter().any(|atom| {
                    // An edit does not refer to the copy that its own undo would make.
                    let is_own = |(undo, deletion): (&TextEvent, &TextEvent)| {
                        undo.is_rejected() && std::ptr::eq(deletion, event)
                    };
                    if self.list_restorations(atom).all(is_own) {
                        self.is_insertion_lost(self.find_insertion(atom))
                    } else {
                        self.may_be_lost(atom)
                    }
                }),
            }
    }

    /// Returns true if some subset of the edits leaves exactly the final atoms.
    fn allows_atoms(&self) -> bool {
        let all_edits = select_earlier_edits(self.events.len());
        let binding = filter_edits(all_edits, |edit| self.must_be_present(edit));
        let accepted = filter_edits(all_edits, |edit| !self.events[edit].is_rejected());
        let mut actual = Vec::from_iter(self.atoms.iter().map(|atom| &atom.text));
        actual.sort_unstable();
        let list_atoms = |present: EditSet| {
            let mut atoms = Vec::new();
            let edits = (0..self.events.len()).filter(|&edit| contains_edit(present, edit));
            for edit in edits {
                if let TextChange::Insert(_, inserted) = &self.events[edit].change {
                    atoms.extend(inserted);
                } else if find_undo(self.events, edit)
                    .is_none_or(|undo| !contains_edit(present, undo))
                {
                    let removed = self.list_removed_atoms(edit);
                    atoms.retain(|atom| !removed.contains(atom));
                }
            }
            atoms.sort_unstable();
            atoms
        };
        list_subsets(accepted & !binding).any(|subset| list_atoms(subset | binding) == actual)
    }

    fn allows_order(&self) -> bool {
        let is_ever_removed = |atom: &String| {
            (0..self.events.len()).any(|edit| self.list_removed_atoms(edit).contains(&atom))
        };
        self.events.iter().all(|event| {
            let (is_restoration, base) = match event.change {
                TextChange::Insert(..) | TextChange::Delete(_) => (false, event),
                TextChange::Undo(edit)
                    if matches!(self.events[edit].change, TextChange::Delete(_)) =>
                {
                    (true, &self.events[edit])
                }
                _ => return true,
            };
            let (before, after) = base.split_surroundings();
            let [before, after] = [before, after].map(|atoms| {
                let atoms = atoms
                    .iter()
                    .filter(|atom| !is_restoration || !is_ever_removed(&atom.text));
                atoms.filter_map(|atom| self.find_position(&atom.text))
            });
            let own_positions = base
                .get_atoms()
                .iter()
                .filter_map(|atom| match event.change {
                    TextChange::Insert(..) => self.find_position(atom),
                    TextChange::Undo(_) => {
                        let is_latest = self
                            .list_restorations(atom)
                            .last()
                            .is_some_and(|last| std::ptr::eq(last.0, event));
                        find_atom(self.atoms, atom)
                            .filter(|_| is_latest && !self.is_unanchored(atom))
                    }
                    _ => None,
                });
            (is_restoration
                && base
                    .list_neighbors()
                    .any(|atom| self.is_unanchored(&atom.text)))
                || before.chain(own_positions).chain(after).is_sorted()
        })
    }

    /// Returns the result of `edit` on its author, without the marks of inserted text, or `None` if it is unknown.
    fn compute_result(&self, edit: usize) -> Option<Atoms> {
        let event = &self.events[edit];
        let mut atoms = event.seen.clone();
        match &event.change {
            TextChange::Insert(index, inserted) => {
                let create_atom = |text: &String| Span {
                    text: text.clone(),
                    ..Span::default()
                };
                atoms.splice(index..index, inserted.iter().map(create_atom));
            }
            TextChange::Delete(deleted) => atoms.retain(|atom| !deleted.contains(&atom.text)),
            TextChange::Mark { .. } => event.apply_mark(&mut atoms),
            &TextChange::Undo(undone) => {
                let is_cancelled = |other: usize| {
                    matches!(self.events[other].change, TextChange::Undo(earlier) if earlier > undone)
                        || find_undo(self.events, other).is_some_and(|undo| undo < edit)
                };
                return (undone + 1..edit)
                    .all(is_cancelled)
                    .then(|| self.events[undone].seen.clone());
            }
        }
        Some(atoms)
    }

    /// Returns true if the author of `edit`, who read the result of the previous one, had all earlier edits.
    fn has_received_all(&self, edit: usize, has_causal_delivery: bool) -> bool {
        let event = &self.events[edit];
        (0..edit).all(|earlier| {
            let other = &self.events[earlier];
            let is_evident = if has_causal_delivery {
                self.events[..=earlier]
                    .iter()
                    .all(|reader| reader.seen != event.seen)
            } else {
                matches!(other.change, TextChange::Insert(..))
            };
            is_evident || other.record.client == event.record.client
        })
    }

    fn has_same_process(&self, first: usize, second: usize) -> bool {
        let [first, second] = [first, second].map(|edit| &self.events[edit].record);
        (first.client, first.start_count) == (second.client, second.start_count)
    }

    /// Follows the first edits, for as long as each is required and its author had all earlier ones.
    fn judge_sequence(&self, has_causal_delivery: bool) -> Sequence {
        for (edit, event) in self.events.iter().enumerate() {
            let is_certain = (edit > 0 && self.has_same_process(edit - 1, edit))
                || self.has_received_all(edit, has_causal_delivery);
            let Some(expected) = self
                .compute_result(edit)
                .filter(|_| is_certain && event.is_required())
            else {
                return Sequence::Incomplete;
            };
            let reader = self.events.get(edit + 1);
            let mut actual = reader.map_or(self.atoms, |reader| &reader.seen).clone();
            if let TextChange::Insert(_, inserted) = &event.change {
                let atoms = actual
                    .iter_mut()
                    .filter(|atom| inserted.contains(&atom.text));
                atoms.for_each(|atom| atom.marks.clear());
            }
            if actual != expected {
                let has_expected_text = actual
                    .iter()
                    .map(|atom| &atom.text)
                    .eq(expected.iter().map(|atom| &atom.text));
                let is_judged = reader.is_none()
                    || (self.has_same_process(edit, edit + 1)
                        && (has_expected_text || matches!(event.change, TextChange::Undo(_))));
                return if is_judged {
                    Sequence::Wrong
                } else {
                    Sequence::Incomplete
                };
            }
        }
        Sequence::Complete
    }
}
