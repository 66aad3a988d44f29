//! The notebook model: notes with a title (register), tags (set), a counter, a parent (tree) and a
//! body (sequence).
//!
//! An engine applies each [`NoteEdit`] and returns each [`Note`]. Values name the edit that wrote
//! them, so the final state shows which edits it reflects.

mod note;

pub use self::note::{Note, NoteEdit, collect_tags};
use super::checker::Checker;
pub use super::field::set::SHARED_TAG;
pub use super::field::tree::resolve_parent;
use super::kind_table::KindTable;
use super::operation::Operation;
use super::record::Record;
use super::schema::edit::Change;
pub use super::text_offset::TextOffset;
use crate::contract::schema::{Collection, Field, FieldType, SchemaOperation};
use crate::contract::{Contract, EditKind};

/// The built-in model of a note-taking application.
pub type NotebookModel = Checker<Note>;

/// The operation of each of [`EditKind::NOTEBOOK_KINDS`].
const OPERATIONS: [SchemaOperation; 8] = [
    SchemaOperation::Create,
    SchemaOperation::Delete,
    SchemaOperation::SetParent,
    SchemaOperation::Set,
    SchemaOperation::ChangeSet,
    SchemaOperation::Increment,
    SchemaOperation::InsertText,
    SchemaOperation::DeleteText,
];

impl Record for Note {
    type Edit = NoteEdit;
    const MODEL_NAME: &'static str = "notebook";
    const NOUN: &'static str = "note";

    fn create_kind_table(contract: &Contract) -> KindTable {
        let fields = [
            Field::new("title", FieldType::Register),
            Field::new("tags", FieldType::Set),
            Field::new("counter", FieldType::Counter),
            Field::new("parent", FieldType::Reference(Self::NOUN.into())),
            Field::new("body", FieldType::Text),
        ];
        let collection = Collection::new(Self::NOUN, fields);
        KindTable::for_built_in_model(collection, &EditKind::NOTEBOOK_KINDS, &OPERATIONS, contract)
    }

    fn convert_operation(operation: &Operation) -> NoteEdit {
        let note = operation.item;
        match operation.copy_plain_change() {
            Change::Create { mut values } => NoteEdit::CreateNote {
                note,
                title: values.remove("title").unwrap_or_default(),
            },
            Change::Delete {} => NoteEdit::DeleteNote { note },
            Change::Set { value: title } => NoteEdit::SetTitle { note, title },
            Change::AddToSet { value: tag } => NoteEdit::AddTag { note, tag },
            Change::RemoveFromSet { value: tag } => NoteEdit::RemoveTag { note, tag },
            Change::Increment { amount } => NoteEdit::IncrementCounter { note, amount },
            Change::InsertText { offset, text } => NoteEdit::InsertText { note, offset, text },
            Change::DeleteText { start, end } => NoteEdit::DeleteText { note, start, end },
            Change::SetParent { parent } => NoteEdit::MoveNote { note, parent },
            change => unreachable!("a note has no list for {change:?}"),
        }
    }

    fn apply_edit(edit: &NoteEdit, before: Option<Self>) -> Option<Self> {
        edit.apply_to(before)
    }

    fn read_string(&self, field: &Field) -> &str {
        match field.field_type {
            FieldType::Register => &self.title,
            _ => &self.body,
        }
    }

    fn read_number(&self, field: &Field) -> Option<u64> {
        match field.field_type {
            FieldType::Counter => Some(self.counter),
            _ => self.parent.map(|parent| parent.0.into()),
        }
    }

    fn read_set(&self, _: &Field) -> impl ExactSizeIterator<Item = &String> {
        self.tags.iter()
    }

    fn has_set_element(&self, _: &Field, value: &str) -> bool {
        self.tags.contains(value)
    }
}
