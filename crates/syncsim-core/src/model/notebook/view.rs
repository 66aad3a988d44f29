//! The cells of a note.

use std::collections::BTreeSet;

use super::atom::{Alphabet, find_previous_boundary};
use super::cells::Run;
use super::insertion_order::{Insertion, Neighbor, find_misordered_insertion};
use super::{Note, NoteEdit, NotebookModel};
use crate::model::history::quote_text;
use crate::model::view::{
    CellKind, InvalidValue, ItemCells, PRESENCE_CELL, Reader, Value, ViewSchema,
};

const TITLE_CELL: usize = PRESENCE_CELL + 1;
const PARENT_CELL: usize = PRESENCE_CELL + 2;
/// Before an edit, the tags, counter and body of a note are checked only up to these sizes.
const MAX_SMALL_BODY_BYTES: usize = 256;
const MAX_SMALL_TAG_COUNT: usize = 16;

pub(super) const SCHEMA: ViewSchema<NotebookModel> = ViewSchema {
    item_noun: "note",
    get_item_id: NoteEdit::get_note_id,
    apply_edit: NoteEdit::apply_to,
    record_edit,
    read_cells,
    find_cycle: super::tree::find_cycle,
    is_large: |note| {
        note.body.len() > MAX_SMALL_BODY_BYTES || note.tags.len() > MAX_SMALL_TAG_COUNT
    },
    header_cell_count: PARENT_CELL + 1,
};

fn record_edit(item: &mut ItemCells, edit: &NoteEdit, seen: Option<&Note>) {
    let empty_note = Note::default();
    let note = seen.unwrap_or(&empty_note);
    match edit {
        NoteEdit::CreateNote { title, .. } => item.record_creation([
            (CellKind::Register("title"), Value::from_text(title)),
            (CellKind::Parent, Value::ABSENT),
        ]),
        NoteEdit::DeleteNote { .. } => item.record_deletion(seen.is_some()),
        NoteEdit::MoveNote { parent, .. } => item.record_write(
            PARENT_CELL,
            Value::from_parent(note.parent),
            Value::from_parent(*parent),
        ),
        NoteEdit::SetTitle { title, .. } => item.record_write(
            TITLE_CELL,
            Value::from_text(&note.title),
            Value::from_text(title),
        ),
        NoteEdit::AddTag { tag, .. } => record_tag_edit(item, note, tag, Value::PRESENT),
        NoteEdit::RemoveTag { tag, .. } => record_tag_edit(item, note, tag, Value::ABSENT),
        NoteEdit::IncrementCounter { amount, .. } => {
            let cell = item.add_cell(CellKind::Increment, Value::PRESENT, Vec::new());
            item.note_cells.increments.push((*amount, cell));
        }
        NoteEdit::InsertText { offset, text, .. } => {
            record_text_insertion(item, &note.body, offset.bytes, text);
        }
        NoteEdit::DeleteText { start, end, .. } => {
            record_text_deletion(item, &note.body[start.bytes..end.bytes]);
        }
    }
}

fn record_tag_edit(item: &mut ItemCells, seen: &Note, tag: &str, value: Value) {
    match item.note_cells.tag_cells.get(tag) {
        Some(&cell) => item.record_write(cell, Value::from_flag(seen.tags.contains(tag)), value),
        None => {
            let cell = item.add_cell(CellKind::Tag, value, Vec::new());
            item.note_cells.tag_cells.insert(tag.to_owned(), cell);
        }
    }
}

fn record_text_insertion(item: &mut ItemCells, body: &str, offset: usize, text: &str) {
    let start = find_previous_boundary(body, offset.saturating_sub(1));
    let find_first_atom = |text| item.note_cells.resolve_tokens(text).next()?.1;
    let neighbors = [&body[start..offset], &body[offset..]].map(find_first_atom);
    let dependencies = neighbors
        .iter()
        .flatten()
        .map(|(run, _)| run.cell)
        .collect();
    let run = Run {
        cell: item.add_cell(CellKind::TextInsertion, Value::PRESENT, dependencies),
        insertion_index: item.note_cells.insertions.len(),
        first_atom: item.note_cells.is_atom_deleted.len(),
        atom_count: item.note_cells.inserted_text.append_atoms(text),
        alphabet: Alphabet::from_text(text),
    };
    let edit = item.get_origin().edit;
    let note_cells = &mut item.note_cells;
    note_cells
        .is_atom_deleted
        .resize(run.first_atom + run.atom_count, false);
    note_cells.runs.insert(edit, run);
    let [left, right] = neighbors.map(|entry| {
        entry.map(|(run, atom)| Neighbor {
            atom,
            insertion_index: run.insertion_index,
        })
    });
    note_cells.insertions.push(Insertion {
        cell: run.cell,
        atoms: run.first_atom..run.first_atom + run.atom_count,
        left,
        right,
    });
}

fn record_text_deletion(item: &mut ItemCells, text: &str) {
    let entries = item.note_cells.list_atoms(text);
    let (mut dependencies, atoms): (Vec<_>, Vec<_>) =
        entries.map(|(run, atom)| (run.cell, atom)).unzip();
    dependencies.dedup();
    let cell = item.add_cell(CellKind::TextDeletion, Value::PRESENT, dependencies);
    for &atom in &atoms {
        item.note_cells.is_atom_deleted[atom] = true;
    }
    item.note_cells.text_deletions.push((cell, atoms));
}

fn read_cells(
    item: &ItemCells,
    reader: &Reader,
    note: &Note,
    values: &mut [Value],
) -> Result<(), InvalidValue> {
    values[TITLE_CELL] = item.read_register(TITLE_CELL, &note.title)?;
    values[PARENT_CELL] = Value::from_parent(note.parent);
    if let Some(parent) = note.parent
        && !item.cells[PARENT_CELL].has_write(values[PARENT_CELL])
    {
        return Err(InvalidValue::Unknown(format!(
            "the parent note {}",
            parent.0
        )));
    }
    if values.len() < item.cells.len() {
        return Ok(());
    }
    for tag in &note.tags {
        let cell = item
            .note_cells
            .tag_cells
            .get(tag)
            .filter(|&&cell| item.cells[cell].has_write(Value::PRESENT));
        let cell =
            cell.ok_or_else(|| InvalidValue::Unknown(format!("the tag {}", quote_text(tag))))?;
        values[*cell] = Value::PRESENT;
    }
    read_counter(item, note.counter, values)?;
    read_body(item, reader, &note.body, values)
}

fn read_counter(item: &ItemCells, counter: u64, values: &mut [Value]) -> Result<(), InvalidValue> {
    let increments = &item.note_cells.increments;
    let digit_mask = increments
        .iter()
        .fold(0, |mask, &(amount, _)| mask | (3 * amount));
    if counter & !digit_mask != 0 {
        return Err(InvalidValue::Unknown(format!("the counter {counter}")));
    }
    for equal_increments in increments.chunk_by(|first, second| first.0 == second.0) {
        let (amount, first_cell) = equal_increments[0];
        let count = (counter / amount % 4) as usize;
        let value = match count {
            0 => Value::ABSENT,
            _ if count < equal_increments.len() => Value::UNDETERMINED,
            _ if count == equal_increments.len() => Value::PRESENT,
            _ => {
                let description = format!("the increment by {amount} (counter: {counter})");
                let edit = item.cells[first_cell].writes[0].origin.edit;
                return Err(InvalidValue::Duplicated(description, edit));
            }
        };
        for &(_, cell) in equal_increments {
            values[cell] = value;
        }
    }
    Ok(())
}

/// Returns the number of other processes that have edited the body. An engine may deliver an edit
/// one character at a time, so the latest edit of each may be visible up to the middle of an atom.
fn count_remote_text_authors(item: &ItemCells, reader: &Reader) -> usize {
    let text_cells = item.cells.iter().filter(|cell| cell.kind.is_text());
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

fn read_body(
    item: &ItemCells,
    reader: &Reader,
    body: &str,
    values: &mut [Value],
) -> Result<(), InvalidValue> {
    let note_cells = &item.note_cells;
    let mut positions = vec![None; note_cells.is_atom_deleted.len()];
    let mut fragments = Vec::new();
    let mut position = 0;
    let mut rest = body;
    while let Some((token, entry)) = note_cells.resolve_tokens(rest).next() {
        let Some((run, first_atom)) = entry else {
            fragments.push(token);
            rest = &rest[token.len()..];
            continue;
        };
        let candidates = first_atom..run.first_atom + run.atom_count;
        let (atoms, length) = note_cells.inserted_text.match_prefix(candidates, rest);
        rest = &rest[length..];
        for atom in atoms {
            if positions[atom].replace(position).is_some() {
                let edit = item.cells[run.cell].writes[0].origin.edit;
                let token = note_cells.inserted_text.get_atom(atom);
                return Err(InvalidValue::Duplicated(describe_token(token), edit));
            }
            position += 1;
        }
    }
    if let Some(&fragment) = fragments.first() {
        if fragments.len() > count_remote_text_authors(item, reader) {
            return Err(InvalidValue::Unknown(describe_token(fragment)));
        }
        for (value, cell) in values.iter_mut().zip(&item.cells) {
            if cell.kind.is_text() {
                *value = Value::UNDETERMINED;
            }
        }
        return Ok(());
    }
    if let Some(insertion) = find_misordered_insertion(&note_cells.insertions, &positions) {
        let edit = item.cells[insertion.cell].writes[0].origin.edit;
        return Err(InvalidValue::MisorderedText(quote_text(body), edit));
    }
    let is_shown = |atom: usize| positions[atom].is_some();
    for Insertion { cell, atoms, .. } in &note_cells.insertions {
        let mut kept_atoms = atoms
            .clone()
            .filter(|&atom| !note_cells.is_atom_deleted[atom]);
        values[*cell] = if kept_atoms.any(|atom| !is_shown(atom)) {
            Value::ABSENT
        } else if atoms.clone().any(is_shown) {
            Value::PRESENT
        } else {
            Value::UNDETERMINED
        };
    }
    for (cell, atoms) in &note_cells.text_deletions {
        values[*cell] = Value::from_flag(!atoms.iter().any(|&atom| is_shown(atom)));
    }
    Ok(())
}

fn describe_token(token: &str) -> String {
    format!("the text {}", quote_text(token))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::contract::ConflictPolicy;
    use crate::id::EditId;
    use crate::id::{ClientId, ItemId, NotebookId};
    use crate::ledger::{EditRecord, Requirement};
    use crate::model::view::ViewLog;
    use crate::time::VirtualTime;

    const AUTHOR: ClientId = ClientId(0);
    const PEER: ClientId = ClientId(1);

    /// Reads `body` on `client`, after `AUTHOR` has created a note and inserted `"2a 2b "`.
    fn read_note(client: ClientId, body: &str) -> Option<InvalidValue> {
        let note = ItemId(1);
        let edits = [
            NoteEdit::CreateNote {
                note,
                title: "title-1".into(),
            },
            NoteEdit::InsertText {
                note,
                offset: Default::default(),
                text: "2a 2b ".into(),
            },
        ];
        let mut log = ViewLog::new::<NotebookModel>(ConflictPolicy::default());
        for (index, edit) in (0..).zip(&edits) {
            let record = EditRecord {
                process: Default::default(),
                id: EditId(index + 1),
                client: AUTHOR,
                notebook: NotebookId(0),
                time: VirtualTime(0),
                wall_clock_micros: 0,
                start_count: 1,
                disk_replacement_count: 0,
                acknowledged_local_at: None,
                acknowledged_backend_at: None,
                is_queued: false,
                rejected_at: None,
                requirement: Requirement::Optional,
                exemption: None,
                replica_generation: 0,
            };
            log.record_edit::<NotebookModel>(&record, index, edit, &[]);
        }
        let reader = Reader {
            process: Default::default(),
            client,
            notebook: NotebookId(0),
            start_count: 1,
            disk_replacement_count: 0,
            time: VirtualTime(0),
            edit_count: 2,
            discarded_edit_count: 0,
            reachable_edit_count: 2,
        };
        let shown = Note {
            body: body.into(),
            ..Note::default()
        };
        log.record_item::<NotebookModel>(reader, note, Some(&shown));
        log.invalid_read.map(|entry| entry.2)
    }

    #[test]
    fn only_a_remote_insertion_may_end_inside_an_atom() {
        assert!(read_note(PEER, "2a 2").is_none());
        assert!(matches!(
            read_note(AUTHOR, "2a 2"),
            Some(InvalidValue::Unknown(_))
        ));
        assert!(matches!(
            read_note(PEER, "22b a "),
            Some(InvalidValue::Unknown(_))
        ));
    }

    #[test]
    fn repeated_atom_is_a_duplicate() {
        assert!(read_note(PEER, "2a 2b ").is_none());
        assert!(matches!(
            read_note(PEER, "2a 2b 2a "),
            Some(InvalidValue::Duplicated(_, EditId(2)))
        ));
    }
}
