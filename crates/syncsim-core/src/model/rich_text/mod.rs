//! The rich text model: a [schema](super::schema) whose texts also have marks and undo.
//!
//! An engine applies each [`RichEdit`] and returns each [`RichItem`]. They are types of their own, because
//! engines match the variants of a schema's `Change` and `Value` exhaustively.

mod edit;
mod item;
pub(super) mod span;

pub use self::edit::{MarkText, RichEdit, Undo};
pub use self::item::RichItem;
pub use self::span::{BOLD_VALUE, MARK_NAMES, Marks, Span};
use super::checker::Checker;
use super::kind_table::KindTable;
use super::operation::{AnyChange, Operation};
use super::record::Record;
use super::schema::item::{Element, Item};
use crate::contract::Contract;
use crate::contract::schema::{Collection, Field, FieldType, Schema};

/// The model of an engine whose contract comes from [`Contract::from_rich_text_schema`].
pub type RichTextModel = Checker<RichItem>;

impl Record for RichItem {
    type Edit = RichEdit;
    const MODEL_NAME: &'static str = "rich_text";
    const NOUN: &'static str = Item::NOUN;
    const USES_CONTRACT_SCHEMA: bool = true;
    const HAS_RICH_TEXT: bool = true;

    fn create_kind_table(contract: &Contract) -> KindTable {
        KindTable::for_schema(contract, Schema::list_rich_text_edit_kinds)
    }

    fn convert_operation(operation: &Operation) -> RichEdit {
        let collection = operation.collection.name.clone();
        let item = operation.item;
        let field = operation.get_field_name().into();
        match &operation.change {
            AnyChange::Plain(_) => RichEdit::Plain(Item::convert_operation(operation)),
            AnyChange::MarkText { range, name, value } => RichEdit::MarkText(MarkText {
                collection,
                item,
                field,
                start: range.start,
                end: range.end,
                name: (*name).into(),
                value: value.clone(),
            }),
            &AnyChange::Undo { undone_edit } => RichEdit::Undo(Undo {
                collection,
                item,
                field,
                undone_edit,
            }),
        }
    }

    fn apply_edit(edit: &RichEdit, before: Option<Self>) -> Option<Self> {
        // The model computes only creations, parents and whole versions, which have no marks.
        let RichEdit::Plain(edit) = edit else {
            unreachable!("the result of {edit:?} is the engine's choice");
        };
        let (item, spans) = before.map(|before| (before.item, before.spans)).unzip();
        Some(Self {
            item: edit.apply_to(item)?,
            spans: spans.unwrap_or_default(),
        })
    }

    fn remove_empty_fields(&mut self, contract: &Contract) {
        self.item.remove_empty_fields(contract);
    }

    fn find_collection_name(&self) -> Option<&str> {
        self.item.find_collection_name()
    }

    fn read_string(&self, field: &Field) -> &str {
        self.item.read_string(field)
    }

    fn read_spans(&self, field: &Field) -> Vec<Span> {
        self.list_spans(&field.name)
    }

    fn read_number(&self, field: &Field) -> Option<u64> {
        self.item.read_number(field)
    }

    fn read_set(&self, field: &Field) -> impl ExactSizeIterator<Item = &String> {
        self.item.read_set(field)
    }

    fn read_list(&self, field: &Field) -> &[Element] {
        self.item.read_list(field)
    }

    fn describe_undeclared_part(&self, collection: &Collection) -> Option<String> {
        self.item.describe_undeclared_part(collection).or_else(|| {
            self.spans.iter().find_map(|(name, spans)| {
                let field = collection.find_field(name)?;
                let has_marks =
                    field.field_type == FieldType::Text && collection.allows_rich_text();
                let mut mark_names = spans.iter().flat_map(|span| span.marks.keys());
                let mark =
                    mark_names.find(|mark| !has_marks || !MARK_NAMES.contains(&mark.as_str()))?;
                Some(format!(
                    "the field {name:?} with the mark {:.120}",
                    format!("{mark:?}")
                ))
            })
        })
    }
}
