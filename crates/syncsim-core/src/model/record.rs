//! How the checks read the fields of an item, whichever Rust type a model gives it.

use std::fmt::Debug;
use std::rc::Rc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::kind_table::KindTable;
use super::operation::Operation;
use super::rich_text::span::Span;
use super::schema::item::Element;
use crate::contract::Contract;
use crate::contract::schema::{Collection, Field};
use crate::id::ItemId;

/// The item type of a model with a schema. Each read names a field of the right type, and a field
/// that the item lacks is empty.
pub trait Record: Clone + Debug + PartialEq + Serialize + DeserializeOwned + 'static {
    /// An edit as the engine receives it.
    type Edit: Clone + Debug + Serialize + DeserializeOwned;
    const MODEL_NAME: &'static str;
    /// The name in messages of an item that no edit created.
    const NOUN: &'static str;
    const USES_CONTRACT_SCHEMA: bool = false;
    /// Whether its texts have marks and undo.
    const HAS_RICH_TEXT: bool = false;

    /// Returns the collections and the meaning of each edit kind.
    fn create_kind_table(contract: &Contract) -> KindTable;

    fn convert_operation(operation: &Operation) -> Self::Edit;

    fn apply_edit(edit: &Self::Edit, before: Option<Self>) -> Option<Self>;

    /// Removes the fields whose value is empty only for the type that `contract` declares.
    fn remove_empty_fields(&mut self, _contract: &Contract) {}

    /// Returns `None` if the schema has only one collection.
    fn find_collection_name(&self) -> Option<&str> {
        None
    }

    fn read_string(&self, field: &Field) -> &str;

    /// Returns a text with its marks. It is called only if `HAS_RICH_TEXT`.
    fn read_spans(&self, _field: &Field) -> Vec<Span> {
        Vec::new()
    }

    fn read_number(&self, _field: &Field) -> Option<u64> {
        None
    }

    /// Returns a set, ascending.
    fn read_set(&self, _field: &Field) -> impl ExactSizeIterator<Item = &String> {
        [].iter()
    }

    fn read_list(&self, _field: &Field) -> &[Element] {
        &[]
    }

    /// Describes a field that `collection` lacks, or declares with another type.
    fn describe_undeclared_part(&self, _collection: &Collection) -> Option<String> {
        None
    }

    fn read_counter(&self, field: &Field) -> u64 {
        self.read_number(field).unwrap_or(0)
    }

    fn read_parent(&self, field: &Field) -> Option<ItemId> {
        self.read_number(field).map(|id| ItemId(id as u32))
    }

    fn has_set_element(&self, field: &Field, value: &str) -> bool {
        self.read_set(field).any(|other| other == value)
    }

    /// Returns the collection that the item claims to be in.
    fn find_collection<'a>(&self, collections: &'a [Rc<Collection>]) -> Option<&'a Collection> {
        let collection = match self.find_collection_name() {
            Some(name) => collections.iter().find(|other| other.name == name),
            None => collections.first(),
        };
        collection.map(Rc::as_ref)
    }

    fn find_parent(&self, collections: &[Rc<Collection>]) -> Option<ItemId> {
        self.read_parent(self.find_collection(collections)?.find_reference()?)
    }
}
