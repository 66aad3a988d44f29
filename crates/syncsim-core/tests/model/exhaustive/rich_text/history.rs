//! A small history of one rich text. Edits are named by their index in execution order.

use syncsim_core::ledger::{EditRecord, Requirement};
use syncsim_core::model::rich_text::Span;

/// A text with one span for each atom.
pub type Atoms = Vec<Span>;

#[derive(Debug)]
pub enum TextChange {
    /// The index of the first atom, and the atoms.
    Insert(usize, Vec<String>),
    Delete(Vec<String>),
    Mark {
        atoms: Vec<String>,
        name: String,
        value: Option<String>,
    },
    Undo(usize),
}

pub struct TextEvent {
    pub change: TextChange,
    pub record: EditRecord,
    /// What its author read directly before it.
    pub seen: Atoms,
}

pub fn find_atom(atoms: &Atoms, text: &str) -> Option<usize> {
    atoms.iter().position(|atom| atom.text == text)
}

impl TextEvent {
    pub fn is_required(&self) -> bool {
        self.record.requirement == Requirement::Required
    }

    pub fn is_rejected(&self) -> bool {
        self.record.requirement == Requirement::Rejected
    }

    /// Returns the atoms that it inserts, deletes or marks.
    pub fn get_atoms(&self) -> &[String] {
        match &self.change {
            TextChange::Insert(_, atoms)
            | TextChange::Delete(atoms)
            | TextChange::Mark { atoms, .. } => atoms,
            TextChange::Undo(_) => &[],
        }
    }

    /// Returns what its author saw before and after its atoms.
    pub fn split_surroundings(&self) -> (&[Span], &[Span]) {
        if let TextChange::Insert(index, _) = self.change {
            return self.seen.split_at(index);
        }
        let start = find_atom(&self.seen, &self.get_atoms()[0]).unwrap();
        (
            &self.seen[..start],
            &self.seen[start + self.get_atoms().len()..],
        )
    }

    pub fn list_neighbors(&self) -> impl Iterator<Item = &Span> {
        let (before, after) = self.split_surroundings();
        before.last().into_iter().chain(after.first())
    }

    pub fn find_seen_mark(&self, atom: &str, name: &str) -> Option<&String> {
        self.seen[find_atom(&self.seen, atom)?].marks.get(name)
    }

    /// Applies a mark to `atoms`.
    pub fn apply_mark(&self, atoms: &mut [Span]) {
        let TextChange::Mark { name, value, .. } = &self.change else {
            return;
        };
        for atom in atoms
            .iter_mut()
            .filter(|atom| self.get_atoms().contains(&atom.text))
        {
            set_mark(atom, name, value.as_ref());
        }
    }
}

pub fn set_mark(atom: &mut Span, name: &str, value: Option<&String>) {
    atom.marks.remove(name);
    atom.marks
        .extend(value.map(|value| (name.into(), value.clone())));
}

/// Returns the index of the edit that undoes `edit`.
pub fn find_undo(events: &[TextEvent], edit: usize) -> Option<usize> {
    events
        .iter()
        .position(|event| matches!(event.change, TextChange::Undo(undone) if undone == edit))
}
