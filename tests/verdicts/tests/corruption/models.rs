//! Converts notes and rows to the items and edits of a schema, so that each corruption is written once.

use syncsim::ItemId;
use syncsim::model::Model;
use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::model::rows::{COLUMN_NAMES, Row, RowEdit, RowModel};
use syncsim::model::schema::{Change, Edit, Item, SchemaModel, Value};

pub trait ConvertibleModel: Model {
    fn convert_edit(edit: Self::Edit) -> Edit;
    fn convert_item(item: Self::Item) -> Item;
    fn restore_item(item: Item) -> Self::Item;
}

fn create_edit(item: ItemId, field: &str, change: Change) -> Edit {
    Edit {
        collection: String::new(),
        item,
        field: field.into(),
        change,
    }
}

impl ConvertibleModel for SchemaModel {
    fn convert_edit(edit: Edit) -> Edit {
        edit
    }

    fn convert_item(item: Item) -> Item {
        item
    }

    fn restore_item(item: Item) -> Item {
        item
    }
}

impl ConvertibleModel for NotebookModel {
    fn convert_edit(edit: NoteEdit) -> Edit {
        let item = edit.get_note_id();
        let (field, change) = match edit {
            NoteEdit::CreateNote { title, .. } => (
                "",
                Change::Create {
                    values: [("title".into(), title)].into(),
                },
            ),
            NoteEdit::DeleteNote { .. } => ("", Change::Delete {}),
            NoteEdit::MoveNote { parent, .. } => ("parent", Change::SetParent { parent }),
            NoteEdit::SetTitle { title, .. } => ("title", Change::Set { value: title }),
            NoteEdit::AddTag { tag, .. } => ("tags", Change::AddToSet { value: tag }),
            NoteEdit::RemoveTag { tag, .. } => ("tags", Change::RemoveFromSet { value: tag }),
            NoteEdit::IncrementCounter { amount, .. } => ("counter", Change::Increment { amount }),
            NoteEdit::InsertText { offset, text, .. } => {
                ("body", Change::InsertText { offset, text })
            }
            NoteEdit::DeleteText { start, end, .. } => ("body", Change::DeleteText { start, end }),
        };
        create_edit(item, field, change)
    }

    fn convert_item(note: Note) -> Item {
        let mut item = Item::new("");
        item.set_field("title", Value::String(note.title));
        item.set_field("tags", Value::Set(note.tags.into_iter().collect()));
        item.set_field("counter", Value::Number(note.counter));
        item.set_field("parent", note.parent.into());
        item.set_field("body", Value::String(note.body));
        item
    }

    fn restore_item(item: Item) -> Note {
        Note {
            title: item.get_string("title").into(),
            tags: item.get_set("tags").iter().cloned().collect(),
            counter: item.get_number("counter").unwrap_or(0),
            parent: item.get_number("parent").map(|id| ItemId(id as u32)),
            body: item.get_string("body").into(),
        }
    }
}

impl ConvertibleModel for RowModel {
    fn convert_edit(edit: RowEdit) -> Edit {
        match edit {
            RowEdit::InsertRow { row, columns } => {
                create_edit(row, "", Change::Create { values: columns })
            }
            RowEdit::UpdateRow { row, column, value } => {
                create_edit(row, &column, Change::Set { value })
            }
            RowEdit::DeleteRow { row } => create_edit(row, "", Change::Delete {}),
        }
    }

    fn convert_item(row: Row) -> Item {
        let mut item = Item::new("");
        for (column, value) in row.columns {
            item.set_field(&column, Value::String(value));
        }
        item
    }

    fn restore_item(item: Item) -> Row {
        let columns = COLUMN_NAMES.map(|name| (name.into(), item.get_string(name).into()));
        Row {
            columns: columns.into(),
        }
    }
}
