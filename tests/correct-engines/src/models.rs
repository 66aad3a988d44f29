//! Converts the edits of each model to changes, and records to its items.

use std::collections::BTreeSet;
use std::rc::Rc;

use syncsim::ItemId;
use syncsim::model::Model;
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::model::rows::{Row, RowEdit, RowModel};

use crate::record::{Change, Fields, Record};

const TITLE_FIELD: &str = "title";
const TAG_PREFIX: &str = "#";

/// Returns the record of an item if it is visible.
pub type RecordLookup<'a> = &'a mut dyn FnMut(ItemId) -> Option<Rc<Record>>;

pub trait RecordModel: Model {
    fn get_target(edit: &Self::Edit) -> ItemId;
    fn convert_edit(edit: &Self::Edit, record: &Record) -> Change;
    fn render_item(item: ItemId, get_record: RecordLookup<'_>) -> Option<Self::Item>;
}

fn build_fields(name: &str, value: Option<&str>) -> Fields {
    [(name.to_owned(), value.map(str::to_owned))].into()
}

/// Breaks each cycle of parents at its note with the latest move.
fn resolve_parent(item: ItemId, record: &Record, get_record: RecordLookup<'_>) -> Option<ItemId> {
    let mut visited = BTreeSet::new();
    let mut ancestor = record.get_parent();
    while let Some(id) = ancestor.filter(|&id| visited.insert(id)) {
        if id == item {
            return None;
        }
        ancestor = get_record(id)
            .filter(|other| other.parent < record.parent)
            .and_then(|other| other.get_parent());
    }
    record.get_parent()
}

impl RecordModel for NotebookModel {
    fn get_target(edit: &NoteEdit) -> ItemId {
        edit.get_note_id()
    }

    fn convert_edit(edit: &NoteEdit, record: &Record) -> Change {
        match edit {
            NoteEdit::CreateNote { title, .. } => {
                Change::Create(build_fields(TITLE_FIELD, Some(title)))
            }
            NoteEdit::SetTitle { title, .. } => {
                Change::SetFields(build_fields(TITLE_FIELD, Some(title)))
            }
            NoteEdit::AddTag { tag, .. } => {
                Change::SetFields(build_fields(&format!("{TAG_PREFIX}{tag}"), Some("")))
            }
            NoteEdit::RemoveTag { tag, .. } => {
                Change::SetFields(build_fields(&format!("{TAG_PREFIX}{tag}"), None))
            }
            NoteEdit::IncrementCounter { amount, .. } => Change::Increment(*amount),
            NoteEdit::MoveNote { parent, .. } => Change::Move(*parent),
            NoteEdit::InsertText { offset, text, .. } => {
                Change::InsertText(record.text.find_anchor(offset.bytes), text.as_str().into())
            }
            NoteEdit::DeleteText { start, end, .. } => {
                Change::DeleteText(record.text.find_spans(start.bytes, end.bytes))
            }
            NoteEdit::DeleteNote { .. } => Change::Delete(record.updates.clone()),
        }
    }

    fn render_item(item: ItemId, get_record: RecordLookup<'_>) -> Option<Note> {
        let record = get_record(item)?;
        let present_fields = record
            .fields
            .iter()
            .filter(|(_, (_, value))| value.is_some());
        Some(Note {
            title: record.fields[TITLE_FIELD].1.clone().unwrap_or_default(),
            tags: present_fields
                .filter_map(|(name, _)| name.strip_prefix(TAG_PREFIX))
                .map(str::to_owned)
                .collect(),
            counter: record.increments.values().sum(),
            parent: resolve_parent(item, &record, get_record),
            body: record.text.render_text(),
        })
    }
}

impl RecordModel for RowModel {
    fn get_target(edit: &RowEdit) -> ItemId {
        match edit {
            RowEdit::InsertRow { row, .. }
            | RowEdit::UpdateRow { row, .. }
            | RowEdit::DeleteRow { row } => *row,
        }
    }

    fn convert_edit(edit: &RowEdit, record: &Record) -> Change {
        match edit {
            RowEdit::InsertRow { columns, .. } => Change::Create(
                columns
                    .iter()
                    .map(|(name, value)| (name.clone(), Some(value.clone())))
                    .collect(),
            ),
            RowEdit::UpdateRow { column, value, .. } => {
                Change::SetFields(build_fields(column, Some(value)))
            }
            RowEdit::DeleteRow { .. } => Change::Delete(record.updates.clone()),
        }
    }

    fn render_item(item: ItemId, get_record: RecordLookup<'_>) -> Option<Row> {
        let record = get_record(item)?;
        let columns = record
            .fields
            .iter()
            .filter_map(|(name, (_, value))| Some((name.clone(), value.clone()?)));
        Some(Row {
            columns: columns.collect(),
        })
    }
}
