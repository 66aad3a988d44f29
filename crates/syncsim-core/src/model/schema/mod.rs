//! The schema model: the edits and every check for the collections that a contract declares.
//!
//! An engine applies each [`Edit`] and returns each [`Item`]. The notebook and row models are two
//! schemas with types of their own.

pub(super) mod edit;
pub(super) mod item;

pub use self::edit::{Change, Edit};
pub use self::item::{Element, ElementId, Item, Value};
use super::checker::Checker;
pub use super::field::tree::resolve_parent;
use super::kind_table::KindTable;
use super::operation::Operation;
use super::record::Record;
pub use super::text_offset::TextOffset;
use crate::contract::Contract;
pub use crate::contract::schema::*;

/// The model of an engine whose contract has a [`Schema`].
pub type SchemaModel = Checker<Item>;

impl Record for Item {
    type Edit = Edit;
    const MODEL_NAME: &'static str = "schema";
    const NOUN: &'static str = "item";
    const USES_CONTRACT_SCHEMA: bool = true;

    fn create_kind_table(contract: &Contract) -> KindTable {
        KindTable::for_schema(contract, Schema::list_edit_kinds)
    }

    fn convert_operation(operation: &Operation) -> Edit {
        Edit {
            collection: operation.collection.name.clone(),
            item: operation.item,
            field: operation.get_field_name().into(),
            change: operation.copy_plain_change(),
        }
    }

    fn apply_edit(edit: &Edit, before: Option<Self>) -> Option<Self> {
        edit.apply_to(before)
    }

    fn remove_empty_fields(&mut self, contract: &Contract) {
        let collection = (contract.schema.iter())
            .flat_map(|schema| schema.get_collections())
            .find(|collection| collection.name == self.get_collection());
        for field in collection.iter().flat_map(|collection| &collection.fields) {
            // In a reference, 0 is the ID of a parent.
            if field.field_type == FieldType::Counter && self.get_number(&field.name) == Some(0) {
                self.set_field(&field.name, Value::Null);
            }
        }
    }

    fn find_collection_name(&self) -> Option<&str> {
        Some(self.get_collection())
    }

    fn read_string(&self, field: &Field) -> &str {
        self.get_string(&field.name)
    }

    fn read_number(&self, field: &Field) -> Option<u64> {
        self.get_number(&field.name)
    }

    fn read_set(&self, field: &Field) -> impl ExactSizeIterator<Item = &String> {
        self.get_set(&field.name).iter()
    }

    fn read_list(&self, field: &Field) -> &[Element] {
        self.get_list(&field.name)
    }

    fn describe_undeclared_part(&self, collection: &Collection) -> Option<String> {
        if self.get_collection() != collection.name {
            return Some(format!("the collection {:?}", self.get_collection()));
        }
        let (name, value) = self.get_fields().iter().find(|(name, value)| {
            (collection.find_field(name)).is_none_or(|field| !has_type(value, &field.field_type))
        })?;
        Some(format!(
            "the field {name:?} with {:.120}",
            format!("{value:?}")
        ))
    }
}

fn has_type(value: &Value, field_type: &FieldType) -> bool {
    match (value, field_type) {
        (Value::String(_), FieldType::Register | FieldType::Text)
        | (Value::Number(_), FieldType::Counter)
        | (Value::Set(_), FieldType::Set) => true,
        (Value::Number(id), FieldType::Reference(_)) => u32::try_from(*id).is_ok(),
        (Value::List(list), FieldType::List(ElementType::Register)) => {
            list.iter().all(|element| element.counter == 0)
        }
        (Value::List(list), FieldType::List(ElementType::Counter)) => {
            list.iter().all(|element| element.value.is_empty())
        }
        _ => false,
    }
}
