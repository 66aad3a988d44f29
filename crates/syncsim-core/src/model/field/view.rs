//! Maps the edits and the reads of an item to its cells.

use super::cells::{CounterCells, SetCells};
use super::list_cells::ListCells;
use super::text_cells::TextCells;
use super::tree::describe_parent;
use crate::contract::schema::{Collection, Field, FieldPolicy, FieldType};
use crate::model::operation::{AnyChange, Operation};
use crate::model::record::Record;
use crate::model::schema::edit::Change;
use crate::model::view::cell::{CellKind, Value};
use crate::model::view::item::{InvalidValue, ItemCells, Misordering, PRESENCE_CELL};
use crate::model::view::reader::Reader;

/// Before an edit, only the registers and the parent of an item are checked if a field is larger.
const MAX_SMALL_TEXT_BYTES: usize = 256;
const MAX_SMALL_ELEMENT_COUNT: usize = 16;

/// Where one field has its cells.
pub(in crate::model) enum FieldCells {
    /// The one cell of a register or a reference. These directly follow `PRESENCE_CELL`.
    Header(usize),
    Set(SetCells),
    Counter(CounterCells),
    Text(Box<TextCells>),
    List(Box<ListCells>),
}

/// Returns the cells of each field of `collection` before any edit, and the number of header cells.
pub(in crate::model) fn create_field_cells(collection: &Collection) -> (Vec<FieldCells>, usize) {
    let mut header_cell_count = PRESENCE_CELL + 1;
    let create_cells = |field: &Field| match field.field_type {
        FieldType::Register | FieldType::Reference(_) => {
            header_cell_count += 1;
            FieldCells::Header(header_cell_count - 1)
        }
        FieldType::Set => FieldCells::Set(SetCells::default()),
        FieldType::Counter => FieldCells::Counter(CounterCells::default()),
        FieldType::Text => FieldCells::Text(Box::default()),
        FieldType::List(_) => FieldCells::List(Box::default()),
    };
    (
        collection.fields.iter().map(create_cells).collect(),
        header_cell_count,
    )
}

pub(in crate::model) fn is_large<I: Record>(collection: &Collection, item: &I) -> bool {
    collection
        .fields
        .iter()
        .any(|field| match field.field_type {
            FieldType::Text => item.read_string(field).len() > MAX_SMALL_TEXT_BYTES,
            FieldType::Set => item.read_set(field).len() > MAX_SMALL_ELEMENT_COUNT,
            FieldType::List(_) => item.read_list(field).len() > MAX_SMALL_ELEMENT_COUNT,
            FieldType::Register | FieldType::Counter | FieldType::Reference(_) => false,
        })
}

/// Records the writes of `operation`, whose author read `seen`.
pub(in crate::model) fn record_edit<I: Record>(
    table: &mut ItemCells,
    field_cells: &mut [FieldCells],
    operation: &Operation,
    seen: Option<&I>,
) {
    let fields = &operation.collection.fields;
    let Some((index, seen)) = operation.field_index.zip(seen) else {
        let Some(Change::Create { values }) = operation.find_plain_change() else {
            return table.record_deletion(seen.is_some());
        };
        let header_cells =
            fields
                .iter()
                .enumerate()
                .filter_map(|(index, field)| match field.field_type {
                    FieldType::Register => Some((
                        index,
                        CellKind::Register,
                        Value::from_text(values.get(&field.name).map_or("", String::as_str)),
                    )),
                    FieldType::Reference(_) => Some((index, CellKind::Parent, Value::ABSENT)),
                    _ => None,
                });
        return table.record_creation(header_cells);
    };
    let field = &fields[index];
    table.select_field(index);
    let change = match (&mut field_cells[index], &operation.change) {
        (_, AnyChange::Plain(change)) => change,
        (FieldCells::Text(cells), &AnyChange::Undo { undone_edit }) => {
            return cells.record_undo(table, seen.read_string(field), undone_edit);
        }
        // Marks have no cells. The model judges the reads of their authors.
        _ => return,
    };
    match (&mut field_cells[index], change) {
        (&mut FieldCells::Header(cell), Change::Set { value }) => {
            table.record_write(
                cell,
                Value::from_text(seen.read_string(field)),
                Value::from_text(value),
            );
        }
        (&mut FieldCells::Header(cell), &Change::SetParent { parent }) => {
            table.record_write(
                cell,
                Value::from_parent(seen.read_parent(field)),
                Value::from_parent(parent),
            );
        }
        (
            FieldCells::Set(set),
            change @ (Change::AddToSet { value } | Change::RemoveFromSet { value }),
        ) => {
            let was_present = Value::from_flag(seen.has_set_element(field, value));
            let is_present = Value::from_flag(matches!(change, Change::AddToSet { .. }));
            set.record_write(table, value, was_present, is_present);
        }
        (FieldCells::Counter(counter), &Change::Increment { amount }) => {
            counter.record_increment(table, amount, Vec::new());
        }
        (FieldCells::Text(cells), Change::InsertText { offset, text }) => {
            cells.record_insertion(table, seen.read_string(field), offset.bytes, text);
        }
        (FieldCells::Text(cells), Change::DeleteText { start, end }) => {
            cells.record_deletion(table, &seen.read_string(field)[start.bytes..end.bytes]);
        }
        (FieldCells::List(list), change) => {
            let update_may_win = field.policy == Some(FieldPolicy::UpdateMayWin);
            list.record_change(table, change, seen.read_list(field), update_may_win);
        }
        (_, change) => unreachable!("{change:?} does not fit the field {}", field.name),
    }
}

/// Sets the value of each cell but `PRESENCE_CELL`, in `values`, which are all absent. It may have
/// only the header cells.
pub(in crate::model) fn read_cells<I: Record>(
    table: &ItemCells,
    field_cells: &[FieldCells],
    reader: &Reader,
    item: &I,
    values: &mut [Value],
    misorderings: &mut Vec<Misordering>,
) -> Result<(), InvalidValue> {
    if let Some(part) = item.describe_undeclared_part(&table.collection) {
        return Err(InvalidValue::Unknown(part));
    }
    let reads_header_only = values.len() < table.cells.len();
    for (field, cells) in table.collection.fields.iter().zip(field_cells) {
        let name = &field.name;
        match cells {
            &FieldCells::Header(cell) if table.cells[cell].kind == CellKind::Register => {
                values[cell] = table.read_register(cell, name, item.read_string(field))?;
            }
            &FieldCells::Header(cell) => {
                let parent = item.read_parent(field);
                values[cell] = Value::from_parent(parent);
                if parent.is_some() && !table.cells[cell].has_write(values[cell]) {
                    let parent = describe_parent(field, parent);
                    return Err(InvalidValue::Unknown(format!("the {name} {parent}")));
                }
            }
            _ if reads_header_only => {}
            FieldCells::Set(set) => set.read_set(table, field, item.read_set(field), values)?,
            FieldCells::Counter(counter) => {
                counter.read_counter(table, name, item.read_counter(field), values)?;
            }
            FieldCells::Text(text) => {
                let body = item.read_string(field);
                text.read_text(table, name, reader, body, values, misorderings)?
            }
            FieldCells::List(list) => {
                list.read_list(table, name, item.read_list(field), values, misorderings)?
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::id::{ClientId, EditId, NotebookId};
    use crate::model::view::cell::Origin;
    use crate::time::VirtualTime;

    const AUTHOR: ClientId = ClientId(0);
    const PEER: ClientId = ClientId(1);

    /// Reads `body` on `client`, after `AUTHOR` has inserted `"2a 2b "`.
    fn read_note(client: ClientId, body: &str) -> Option<InvalidValue> {
        let collection = Collection::new("note", [Field::new("body", FieldType::Text)]);
        let mut table = ItemCells::new(0, NotebookId(0), Rc::new(collection));
        table.edits.push(Origin {
            edit: EditId(2),
            client: AUTHOR,
            start_count: 1,
            ..Origin::default()
        });
        let mut cells = TextCells::default();
        cells.record_insertion(&mut table, "", 0, "2a 2b ");
        let reader = Reader {
            process: Default::default(),
            client,
            notebook: NotebookId(0),
            start_count: 1,
            disk_replacement_count: 0,
            time: VirtualTime(0),
            edit_count: 2,
            reachable_edit_count: 2,
            received_edit_count: 2,
            discarded_edit_count: 0,
            query_history_length: 0,
            restore_count: 0,
            last_input_at: VirtualTime(0),
        };
        cells
            .read_text(
                &table,
                "body",
                &reader,
                body,
                &mut [Value::ABSENT],
                &mut Vec::new(),
            )
            .err()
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
