//! The cells of a text: one for each insertion and one for each deletion.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use super::atom::{Alphabet, Atom, find_previous_boundary, split_tokens};
use super::inserted_text::InsertedText;
use super::insertion_order::{Insertion, Neighbor, list_misordered_insertions};
use crate::id::EditId;
use crate::model::history::quote_text;
use crate::model::view::cell::{CellKind, Value};
use crate::model::view::item::{InvalidValue, ItemCells, Misordering};
use crate::model::view::reader::Reader;

/// The atoms of one insertion.
#[derive(Clone, Copy)]
struct Run {
    cell: usize,
    insertion_index: usize,
    first_atom: usize,
    atom_count: usize,
    alphabet: Alphabet,
}

#[derive(Default)]
pub(in crate::model) struct TextCells {
    runs: BTreeMap<EditId, Run>,
    insertions: Vec<Insertion>,
    inserted_text: InsertedText,
    /// For each atom, whether any edit deleted it.
    is_atom_deleted: Vec<bool>,
    /// The cell and the atoms of each text deletion.
    text_deletions: Vec<(usize, Vec<usize>)>,
    /// The indexes in `text_deletions` of those that an edit has undone.
    undone_deletions: Vec<usize>,
    /// The atoms of those deletions. An engine may restore a copy, which a replica may get before the deletion.
    restored_atoms: BTreeSet<usize>,
}

impl TextCells {
    /// Returns each token of `text`, with its run and its atom's index if an edit inserted it.
    fn resolve_tokens<'a>(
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

    fn list_atoms(&self, text: &str) -> impl Iterator<Item = (Run, usize)> {
        self.resolve_tokens(text).filter_map(|(_, entry)| entry)
    }

    pub(super) fn record_insertion(
        &mut self,
        table: &mut ItemCells,
        body: &str,
        offset: usize,
        text: &str,
    ) {
        let start = find_previous_boundary(body, offset.saturating_sub(1));
        let find_first_atom = |text| self.resolve_tokens(text).next()?.1;
        let neighbors = [&body[start..offset], &body[offset..]].map(find_first_atom);
        let dependencies = neighbors
            .iter()
            .flatten()
            .map(|(run, _)| run.cell)
            .collect();
        let run = Run {
            cell: table.add_cell(CellKind::TextInsertion, Value::PRESENT, dependencies),
            insertion_index: self.insertions.len(),
            first_atom: self.is_atom_deleted.len(),
            atom_count: self.inserted_text.append_atoms(text),
            alphabet: Alphabet::from_text(text),
        };
        let edit = table.get_origin().edit;
        self.is_atom_deleted
            .resize(run.first_atom + run.atom_count, false);
        self.runs.insert(edit, run);
        let [left, right] = neighbors.map(|entry| {
            entry.map(|(run, atom)| Neighbor {
                atom,
                insertion_index: run.insertion_index,
            })
        });
        self.insertions.push(Insertion {
            cell: run.cell,
            atoms: run.first_atom..run.first_atom + run.atom_count,
            left,
            right,
        });
    }

    pub(super) fn record_deletion(&mut self, table: &mut ItemCells, text: &str) {
        let entries = self.list_atoms(text);
        let (mut dependencies, atoms): (Vec<_>, Vec<_>) =
            entries.map(|(run, atom)| (run.cell, atom)).unzip();
        dependencies.dedup();
        let cell = table.add_cell(CellKind::TextDeletion, Value::PRESENT, dependencies);
        for &atom in &atoms {
            self.is_atom_deleted[atom] = true;
        }
        self.text_deletions.push((cell, atoms));
    }

    /// Records an undo whose author read `body`.
    pub(super) fn record_undo(&mut self, table: &mut ItemCells, body: &str, undone_edit: EditId) {
        let is_undone =
            |(cell, _): &(usize, _)| table.cells[*cell].writes[0].origin.edit == undone_edit;
        if let Some(index) = self.text_deletions.iter().rposition(is_undone) {
            self.undone_deletions.push(index);
            self.restored_atoms.extend(&self.text_deletions[index].1);
        } else if self.runs.contains_key(&undone_edit) {
            let is_inserted =
                |token: &&str| Atom::parse(token).is_some_and(|atom| atom.edit == undone_edit);
            self.record_deletion(
                table,
                &String::from_iter(split_tokens(body).filter(is_inserted)),
            );
        }
    }

    /// Returns the number of other processes that have edited the body. An engine may deliver an edit
    /// one character at a time, so the latest edit of each may be visible up to the middle of an atom.
    fn count_remote_authors(&self, table: &ItemCells, reader: &Reader) -> usize {
        let text_cells = self.list_cells().map(|cell| &table.cells[cell]);
        let mut processes: BTreeSet<_> = text_cells
            .map(|cell| {
                (
                    cell.writes[0].origin.client,
                    cell.writes[0].origin.start_count,
                )
            })
            .collect();
        processes.remove(&(reader.client, reader.start_count));
        processes.len()
    }

    pub(super) fn read_text(
        &self,
        table: &ItemCells,
        name: &str,
        reader: &Reader,
        body: &str,
        values: &mut [Value],
        misorderings: &mut Vec<Misordering>,
    ) -> Result<(), InvalidValue> {
        let mut positions = vec![None; self.is_atom_deleted.len()];
        let mut fragments = Vec::new();
        let mut position = 0;
        let mut rest = body;
        while let Some((token, entry)) = self.resolve_tokens(rest).next() {
            let Some((run, first_atom)) = entry else {
                fragments.push(token);
                rest = &rest[token.len()..];
                continue;
            };
            let candidates = first_atom..run.first_atom + run.atom_count;
            let (atoms, length) = self.inserted_text.match_prefix(candidates, rest);
            rest = &rest[length..];
            for atom in atoms {
                if positions[atom].replace(position).is_some()
                    && !self.restored_atoms.contains(&atom)
                {
                    let edit = table.cells[run.cell].writes[0].origin.edit;
                    let token = self.inserted_text.get_atom(atom);
                    return Err(InvalidValue::Duplicated(describe_token(token), edit));
                }
                position += 1;
            }
        }
        if let Some(&fragment) = fragments.first() {
            if fragments.len() > self.count_remote_authors(table, reader) {
                return Err(InvalidValue::Unknown(describe_token(fragment)));
            }
            self.list_cells()
                .for_each(|cell| values[cell] = Value::UNDETERMINED);
            return Ok(());
        }
        // A restored copy need not be where its original was, among the text of other authors.
        let mut ordered_positions = Cow::from(&positions);
        for &atom in &self.restored_atoms {
            ordered_positions.to_mut()[atom] = None;
        }
        for &Insertion { cell, .. } in
            list_misordered_insertions(&self.insertions, &ordered_positions)
        {
            let edit = table.cells[cell].writes[0].origin.edit;
            let description = format!("{name} {}", quote_text(body));
            misorderings.push((cell, InvalidValue::MisorderedText(description, edit)));
        }
        let is_shown = |atom: usize| positions[atom].is_some();
        for Insertion { cell, atoms, .. } in &self.insertions {
            let mut kept_atoms = atoms.clone().filter(|&atom| !self.is_atom_deleted[atom]);
            values[*cell] = if kept_atoms.any(|atom| !is_shown(atom)) {
                Value::ABSENT
            } else if atoms.clone().any(is_shown) {
                Value::PRESENT
            } else {
                Value::UNDETERMINED
            };
        }
        for (cell, atoms) in &self.text_deletions {
            values[*cell] = Value::from_flag(!atoms.iter().any(|&atom| is_shown(atom)));
        }
        for &index in &self.undone_deletions {
            values[self.text_deletions[index].0] = Value::UNDETERMINED;
        }
        Ok(())
    }

    fn list_cells(&self) -> impl Iterator<Item = usize> {
        (self.insertions.iter().map(|insertion| insertion.cell))
            .chain(self.text_deletions.iter().map(|&(cell, _)| cell))
    }
}

fn describe_token(token: &str) -> String {
    format!("the text {}", quote_text(token))
}
