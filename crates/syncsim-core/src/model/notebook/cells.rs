//! Where the tags, increments and text of a note have their cells.

use std::collections::BTreeMap;

use super::atom::{Alphabet, Atom, split_tokens};
use super::inserted_text::InsertedText;
use super::insertion_order::Insertion;
use crate::id::EditId;

/// The atoms of one insertion.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub(super) cell: usize,
    pub(super) insertion_index: usize,
    pub(super) first_atom: usize,
    pub(super) atom_count: usize,
    pub(super) alphabet: Alphabet,
}

/// Where the tags, increments and atoms of one note have their cells.
#[derive(Default)]
pub(in crate::model) struct NoteCells {
    pub(super) tag_cells: BTreeMap<String, usize>,
    /// The amount and the cell of each increment. Each amount is a power of 4, and equal ones are adjacent.
    pub(super) increments: Vec<(u64, usize)>,
    pub(super) runs: BTreeMap<EditId, Run>,
    pub(super) insertions: Vec<Insertion>,
    pub(super) inserted_text: InsertedText,
    /// For each atom, whether any edit deleted it.
    pub(super) is_atom_deleted: Vec<bool>,
    /// The cell and the atoms of each text deletion.
    pub(super) text_deletions: Vec<(usize, Vec<usize>)>,
}

impl NoteCells {
    /// Returns each token of `text`, with its run and its atom's index if an edit inserted it.
    pub(super) fn resolve_tokens<'a>(
        &self,
        text: &'a str,
    ) -> impl Iterator<Item = (&'a str, Option<(Run, usize)>)> {
        // Consecutive atoms mostly belong to one run.
        let mut last_run: Option<(EditId, Run)> = None;
        split_tokens(text).map(move |token| {
            let entry = Atom::parse(token).and_then(|atom| {
                let run = match last_run {
                    Some((edit, run)) if edit == atom.edit => run,
                    _ => last_run.insert((atom.edit, *self.runs.get(&atom.edit)?)).1,
                };
                let offset = atom.offset as usize;
                (offset < run.atom_count && atom.alphabet == run.alphabet)
                    .then_some((run, run.first_atom + offset))
            });
            (token, entry)
        })
    }

    pub(super) fn list_atoms(&self, text: &str) -> impl Iterator<Item = (Run, usize)> {
        self.resolve_tokens(text).filter_map(|(_, entry)| entry)
    }
}
