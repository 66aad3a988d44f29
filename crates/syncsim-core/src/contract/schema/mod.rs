//! The declaration of an application's data: collections, their fields and their conflict policies.

mod edit_kind;
mod validation;

use std::collections::BTreeSet;
use std::panic::Location;

use serde::{Deserialize, Serialize};

pub use self::edit_kind::{SchemaEditKind, SchemaOperation};
pub use self::validation::{MAX_COLLECTION_COUNT, MAX_FIELD_COUNT, SchemaError, SchemaProblem};
use super::{ConflictPolicy, EditKind, RegisterPolicy};

/// The collections of an application. A notebook holds items of all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schema {
    collections: Box<[Collection]>,
}

impl Schema {
    /// Creates a schema.
    ///
    /// # Errors
    /// For a name that is malformed, repeated or dangling, and for an impossible policy.
    pub fn new(collections: impl IntoIterator<Item = Collection>) -> Result<Self, SchemaError> {
        let collections: Box<[_]> = collections.into_iter().collect();
        validation::check_collections(&collections)?;
        Ok(Self { collections })
    }

    /// Returns the collections, in the order of declaration.
    pub fn get_collections(&self) -> &[Collection] {
        &self.collections
    }

    /// Returns the collection with this name.
    pub fn find_collection(&self, name: &str) -> Option<&Collection> {
        self.collections.iter().find(|other| other.name == name)
    }

    /// Returns `COLLECTION.FIELD` for each field.
    pub fn list_field_names(&self) -> impl Iterator<Item = String> {
        self.collections.iter().flat_map(|collection| {
            let fields = collection.fields.iter();
            fields.map(|field| format!("{}.{}", collection.name, field.name))
        })
    }

    /// Returns the kinds that create and delete items and change each field. An
    /// [`OptionalEditKind`](super::OptionalEditKind) is not among them.
    pub fn list_edit_kinds(&self) -> BTreeSet<EditKind> {
        (self.collections.iter())
            .flat_map(edit_kind::list_collection_kinds)
            .map(EditKind::from)
            .collect()
    }

    /// Like [`Self::list_edit_kinds`], with the marks and the undo of each text, for the rich text model.
    pub fn list_rich_text_edit_kinds(&self) -> BTreeSet<EditKind> {
        let mut kinds = self.list_edit_kinds();
        let collections = self.collections.iter();
        kinds.extend(
            collections
                .flat_map(edit_kind::list_rich_text_kinds)
                .map(EditKind::from),
        );
        kinds
    }
}

/// One type of item, such as a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct Collection {
    /// ASCII letters, digits and underscores.
    pub name: String,
    /// The fields of each item.
    pub fields: Vec<Field>,
    /// Its `registers` is the default of each field.
    pub policy: ConflictPolicy,
    /// The file and line of the declaration, for errors.
    #[serde(skip)]
    pub location: String,
}

impl Collection {
    /// Declares a collection with the default [`ConflictPolicy`].
    #[track_caller]
    pub fn new(name: &str, fields: impl IntoIterator<Item = Field>) -> Self {
        Self {
            name: name.into(),
            fields: fields.into_iter().collect(),
            policy: ConflictPolicy::default(),
            location: format_location(Location::caller()),
        }
    }

    /// Replaces the conflict policy.
    #[must_use]
    pub fn with_policy(self, policy: ConflictPolicy) -> Self {
        Self { policy, ..self }
    }

    /// Returns the field with this name.
    pub fn find_field(&self, name: &str) -> Option<&Field> {
        self.fields.iter().find(|field| field.name == name)
    }

    /// Returns the reference to the parent, of which a collection has at most one.
    pub fn find_reference(&self) -> Option<&Field> {
        (self.fields.iter()).find(|field| matches!(field.field_type, FieldType::Reference(_)))
    }

    /// Returns false if conflicts replace whole versions. Those cannot be computed for a text with marks, because
    /// an engine chooses the marks of inserted text.
    pub(crate) fn allows_rich_text(&self) -> bool {
        !self.policy.keeps_whole_versions()
    }

    /// Returns the collection's policy, with the order of writes that `field` declares.
    pub(crate) fn get_field_policy(&self, field: &Field) -> ConflictPolicy {
        let registers = match field.policy {
            Some(FieldPolicy::Causal) => RegisterPolicy::Causal,
            Some(FieldPolicy::WallClock) => RegisterPolicy::WallClock,
            Some(
                FieldPolicy::DeleteWins | FieldPolicy::UpdateMayWin | FieldPolicy::MarksMaySpread,
            )
            | None => self.policy.registers,
        };
        ConflictPolicy {
            registers,
            ..self.policy
        }
    }
}

/// One field of a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct Field {
    /// ASCII letters, digits and underscores.
    pub name: String,
    /// What it holds, and so how it merges.
    pub field_type: FieldType,
    /// `None` for the default of its type and collection.
    pub policy: Option<FieldPolicy>,
    /// The file and line of the declaration, for errors.
    #[serde(skip)]
    pub location: String,
}

impl Field {
    /// Declares a field with the default policy.
    #[track_caller]
    pub fn new(name: &str, field_type: FieldType) -> Self {
        Self {
            name: name.into(),
            field_type,
            policy: None,
            location: format_location(Location::caller()),
        }
    }

    /// Replaces the conflict policy.
    #[must_use]
    pub fn with_policy(self, policy: FieldPolicy) -> Self {
        Self {
            policy: Some(policy),
            ..self
        }
    }
}

/// What a field holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FieldType {
    /// A string that each write replaces.
    Register,
    /// Strings that are added and removed one at a time.
    Set,
    /// The sum of all increments. It stays below 2^53.
    Counter,
    /// A string in which edits insert and delete ranges.
    Text,
    /// Elements that are inserted, deleted, moved and changed.
    List(ElementType),
    /// The optional parent, an item of the named collection. Parents must not form a cycle.
    Reference(String),
}

/// What each element of a list holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ElementType {
    /// A string that each write replaces.
    Register,
    /// The sum of all increments. It stays below 2^32.
    Counter,
}

/// How conflicting edits of one field are resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FieldPolicy {
    /// For a register, a set or a reference: [`RegisterPolicy::Causal`].
    Causal,
    /// For a register, a set or a reference: [`RegisterPolicy::WallClock`].
    WallClock,
    /// For a list, and its default: a deleted element stays deleted.
    DeleteWins,
    /// For a list: a concurrent move or change of an element may undo its deletion.
    UpdateMayWin,
    /// For a text of the rich text model: concurrent edits may move marks beyond their ranges, as in Yjs.
    MarksMaySpread,
}

fn format_location(location: &Location<'_>) -> String {
    format!("{}:{}", location.file(), location.line())
}
