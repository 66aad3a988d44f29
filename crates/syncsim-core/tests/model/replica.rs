//! A family of correct engines that is small enough to verify by reading: a replica is a set of
//! operations, and its state is their replay in one total order.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::ItemId;
use syncsim_core::model::notebook::{Note, NoteEdit, resolve_parent};

pub type State = BTreeMap<ItemId, Note>;

#[derive(Clone, Copy, Debug)]
pub struct Variant {
    /// Whether an insertion is positioned before its right neighbor, not after its left one as in RGA.
    pub anchors_right: bool,
    /// Whether a move that closes a cycle is ignored, not resolved when reading.
    pub ignores_cyclic_moves: bool,
    /// Whether a deleted parent is shown as none.
    pub hides_deleted_parents: bool,
    /// Whether an update that no deleting author had received keeps a note.
    pub is_update_wins: bool,
}

/// An edit whose offsets are replaced by the atoms that they referred to.
#[derive(Clone, Debug)]
pub struct Operation {
    pub edit: NoteEdit,
    number: usize,
    /// The numbers of the operations that its author had received.
    received: BTreeSet<usize>,
    anchor: Option<String>,
    atoms: Vec<String>,
}

fn split_atoms(text: &str) -> Vec<String> {
    text.split_inclusive(' ').map(String::from).collect()
}

impl Operation {
    pub fn new(
        number: usize,
        edit: NoteEdit,
        seen: &State,
        received: BTreeSet<usize>,
        variant: Variant,
    ) -> Self {
        let (anchor, atoms) = match &edit {
            NoteEdit::InsertText { note, offset, text } => {
                let (before, after) = seen[note].body.split_at(offset.bytes);
                assert_eq!(offset.chars, before.chars().count());
                assert_eq!(offset.utf16, before.encode_utf16().count());
                let anchor = if variant.anchors_right {
                    split_atoms(after).into_iter().next()
                } else {
                    split_atoms(before).pop()
                };
                (anchor, split_atoms(text))
            }
            NoteEdit::DeleteText { note, start, end } => {
                let body = &seen[note].body;
                assert!(start.bytes < end.bytes);
                assert_eq!(end.utf16, body[..end.bytes].encode_utf16().count());
                (None, split_atoms(&body[start.bytes..end.bytes]))
            }
            _ => (None, Vec::new()),
        };
        Self {
            edit,
            number,
            received,
            anchor,
            atoms,
        }
    }
}

/// Replays `operations`, in which dependencies come first. One whose dependency is absent has no
/// effect.
pub fn replay_operations<'a>(
    operations: impl Iterator<Item = &'a Operation>,
    variant: Variant,
) -> State {
    let mut notes = State::new();
    let mut sequences: BTreeMap<ItemId, Vec<&String>> = BTreeMap::new();
    let mut deleted_atoms = BTreeSet::new();
    // By note: the operations that its deleting authors had received, and all its other operations.
    let mut deleted_operations: BTreeMap<ItemId, BTreeSet<usize>> = BTreeMap::new();
    let mut updates: BTreeMap<ItemId, BTreeSet<usize>> = BTreeMap::new();
    for operation in operations {
        let id = operation.edit.get_note_id();
        if !matches!(operation.edit, NoteEdit::DeleteNote { .. }) {
            updates.entry(id).or_default().insert(operation.number);
        }
        match &operation.edit {
            NoteEdit::InsertText { .. } => {
                insert_atoms(sequences.entry(id).or_default(), operation, variant);
            }
            NoteEdit::DeleteText { .. } => deleted_atoms.extend(&operation.atoms),
            NoteEdit::DeleteNote { .. } => {
                deleted_operations
                    .entry(id)
                    .or_default()
                    .extend(&operation.received);
            }
            NoteEdit::MoveNote { parent, .. }
                if variant.ignores_cyclic_moves
                    && std::iter::successors(*parent, |id| notes.get(id)?.parent)
                        .any(|ancestor| ancestor == id) => {}
            edit => {
                let note = edit.apply_to(notes.remove(&id));
                notes.extend(note.map(|note| (id, note)));
            }
        }
    }
    notes.retain(|id, _| {
        (deleted_operations.get(id))
            .is_none_or(|deleted| variant.is_update_wins && !updates[id].is_subset(deleted))
    });
    let stored = notes.clone();
    for (id, note) in &mut notes {
        let atoms = sequences.remove(id).into_iter().flatten();
        note.body = (atoms.filter(|atom| !deleted_atoms.contains(atom)).cloned()).collect();
        note.parent = resolve_parent(*id, |id| stored.get(&id)?.parent)
            .filter(|parent| !variant.hides_deleted_parents || stored.contains_key(parent));
    }
    notes
}

fn insert_atoms<'a>(sequence: &mut Vec<&'a String>, operation: &'a Operation, variant: Variant) {
    let index = match &operation.anchor {
        None => Some(if variant.anchors_right {
            sequence.len()
        } else {
            0
        }),
        Some(anchor) => (sequence.iter().position(|atom| *atom == anchor))
            .map(|index| index + usize::from(!variant.anchors_right)),
    };
    if let Some(index) = index {
        sequence.splice(index..index, &operation.atoms);
    }
}
