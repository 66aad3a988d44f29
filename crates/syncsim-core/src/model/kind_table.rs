//! The meaning of each edit kind of a model, and which of them the contract declares.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::operation::Operation;
use super::queried_register::QueriedRegister;
use crate::contract::schema::{Collection, Schema, SchemaEditKind, SchemaOperation};
use crate::contract::{Contract, EditKind, PreviousVersion};

/// The operations that replace an impossible edit, in order of preference. Each is always possible.
const FALLBACK_OPERATIONS: [SchemaOperation; 4] = [
    SchemaOperation::InsertText,
    SchemaOperation::ChangeSet,
    SchemaOperation::Set,
    SchemaOperation::InsertElement,
];

pub(super) struct KindMeaning {
    pub operation: SchemaOperation,
    pub collection: Rc<Collection>,
    /// The indexes of the fields among which an edit's selector chooses.
    pub field_indexes: Vec<usize>,
    is_declared: bool,
}

/// The collections of a model, and its edit kinds but the optional ones.
pub struct KindTable {
    pub(super) collections: Vec<Rc<Collection>>,
    meanings: BTreeMap<EditKind, KindMeaning>,
    previous_versions: Vec<PreviousVersion>,
}

impl KindTable {
    /// A kind that names no field changes any that has its operation.
    pub(super) fn new<'a>(
        collections: Vec<Collection>,
        kinds: impl Iterator<Item = (&'a EditKind, SchemaEditKind<'a>)>,
        contract: &Contract,
    ) -> Self {
        let collections: Vec<_> = collections.into_iter().map(Rc::new).collect();
        let meanings = kinds.map(|(kind, meaning)| {
            let collection = (collections.iter())
                .find(|collection| collection.name == meaning.collection)
                .expect("an edit kind names a collection of its model");
            let field_indexes = (0..collection.fields.len()).filter(|&index| {
                let field = &collection.fields[index];
                meaning.field.is_none_or(|name| name == field.name)
                    && meaning.operation.applies_to(&field.field_type)
            });
            let meaning = KindMeaning {
                operation: meaning.operation,
                collection: collection.clone(),
                field_indexes: field_indexes.collect(),
                is_declared: contract.edit_kinds.contains(kind),
            };
            (kind.clone(), meaning)
        });
        Self {
            meanings: meanings.collect(),
            previous_versions: contract.previous_versions.clone(),
            collections,
        }
    }

    /// Returns the table of the contract's schema, whose edit kinds `list_kinds` returns.
    pub(super) fn for_schema(
        contract: &Contract,
        list_kinds: fn(&Schema) -> BTreeSet<EditKind>,
    ) -> Self {
        let schema = contract
            .schema
            .as_ref()
            .expect("`check_contract` requires a schema");
        let kinds = list_kinds(schema);
        let meanings = kinds.iter().map(|kind| {
            let meaning = SchemaEditKind::from_edit_kind(kind).expect("a schema's kinds parse");
            (kind, meaning)
        });
        Self::new(schema.get_collections().to_vec(), meanings, contract)
    }

    pub(super) fn find_queried_register(&self) -> Option<QueriedRegister> {
        QueriedRegister::find(&self.collections, &self.previous_versions)
    }

    /// Returns whether a previous version lacks `field` of a schema's `collection`.
    pub(super) fn is_added_field(&self, collection: &str, field: &str) -> bool {
        (self.previous_versions.iter()).any(|version| version.lacks_field(Some(collection), field))
    }

    /// The one `collection` gets the contract's policy, and `operations` are those of `kinds`.
    pub(super) fn for_built_in_model(
        collection: Collection,
        kinds: &[EditKind],
        operations: &[SchemaOperation],
        contract: &Contract,
    ) -> Self {
        let name = collection.name.clone();
        let meanings = operations.iter().map(|&operation| SchemaEditKind {
            operation,
            collection: &name,
            field: None,
        });
        let collections = vec![collection.with_policy(contract.conflict_policy)];
        Self::new(collections, kinds.iter().zip(meanings), contract)
    }

    pub(super) fn find_meaning(&self, kind: &EditKind) -> Option<&KindMeaning> {
        self.meanings.get(kind)
    }

    /// Returns the collection of an item that an optional kind creates because it has no target.
    pub(super) fn get_default_collection(&self) -> &Rc<Collection> {
        let mut meanings = self.meanings.values();
        (meanings.find(|kind| kind.is_declared && kind.operation == SchemaOperation::Create))
            .map_or(&self.collections[0], |kind| &kind.collection)
    }

    /// Returns the indexes of the fields of `collection` for which the contract has `operation`.
    /// `is_allowed` selects the kinds that the author has.
    pub(super) fn list_declared_fields(
        &self,
        collection: &Rc<Collection>,
        operation: SchemaOperation,
        is_allowed: impl Fn(&EditKind) -> bool,
    ) -> Vec<usize> {
        self.list_declared_kinds(collection, operation)
            .filter(|(kind, _)| is_allowed(kind))
            .flat_map(|(_, kind)| kind.field_indexes.iter().copied())
            .collect()
    }

    /// Returns the kind that replaces an impossible one, such as a deletion from an empty text.
    /// `is_allowed` selects the kinds that the author has.
    pub(super) fn find_fallback(
        &self,
        collection: &Rc<Collection>,
        is_allowed: impl Fn(&EditKind) -> bool,
    ) -> Option<&KindMeaning> {
        FALLBACK_OPERATIONS.into_iter().find_map(|operation| {
            let mut kinds = self.list_declared_kinds(collection, operation);
            Some(kinds.find(|(kind, _)| is_allowed(kind))?.1)
        })
    }

    /// Returns the declared kind of `substitute`, which is a creation or has a fallback operation.
    pub(super) fn find_substitute_kind(&self, substitute: &Operation) -> Option<&EditKind> {
        let operations: &[_] = match substitute.field_index {
            Some(_) => &FALLBACK_OPERATIONS,
            None => &[SchemaOperation::Create],
        };
        let mut kinds = (operations.iter())
            .flat_map(|&operation| self.list_declared_kinds(&substitute.collection, operation));
        let (kind, _) = kinds.find(|(_, meaning)| {
            (substitute.field_index).is_none_or(|index| meaning.field_indexes.contains(&index))
        })?;
        Some(kind)
    }

    /// Returns whether only other authors create the items of `collection`. `is_allowed` selects the
    /// kinds that this author has.
    pub(super) fn is_created_by_others(
        &self,
        collection: &Rc<Collection>,
        is_allowed: impl Fn(&EditKind) -> bool,
    ) -> bool {
        let mut kinds = self.list_declared_kinds(collection, SchemaOperation::Create);
        kinds.next().is_some_and(|(kind, _)| !is_allowed(kind))
    }

    pub(super) fn is_creation(&self, kind: &EditKind) -> bool {
        (self.find_meaning(kind))
            .is_some_and(|meaning| meaning.operation == SchemaOperation::Create)
    }

    fn list_declared_kinds(
        &self,
        collection: &Rc<Collection>,
        operation: SchemaOperation,
    ) -> impl Iterator<Item = (&EditKind, &KindMeaning)> + use<'_> {
        let collection = Rc::as_ptr(collection);
        self.meanings.iter().filter(move |(_, kind)| {
            kind.operation == operation
                && kind.is_declared
                && Rc::as_ptr(&kind.collection) == collection
        })
    }
}
