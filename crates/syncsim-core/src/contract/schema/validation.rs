//! Finds the mistakes in a schema, and in a contract that has one.

use super::{Collection, Field, FieldPolicy, FieldType, SchemaEditKind, SchemaOperation};
use crate::contract::{
    ConflictPolicy, ConflictScope, Contract, EditKind, FaultKind, OptionalEditKind,
};

/// The most collections of one schema.
pub const MAX_COLLECTION_COUNT: usize = 256;
/// The most fields of one collection.
pub const MAX_FIELD_COUNT: usize = 256;

/// A mistake in a schema.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid schema{}: {problem}", format_location(location))]
pub struct SchemaError {
    /// The file and line of the declaration. It is empty if no single one is wrong.
    pub location: String,
    /// What is wrong.
    pub problem: SchemaProblem,
}

fn format_location(location: &str) -> String {
    match location {
        "" => String::new(),
        _ => format!(" at {location}"),
    }
}

/// What is wrong with a schema. A `path` is `COLLECTION` or `COLLECTION.FIELD`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum SchemaProblem {
    #[error("{0}")]
    Syntax(String),
    #[error("it has {0} collections; declare 1 to {MAX_COLLECTION_COUNT}")]
    CollectionCount(usize),
    #[error("`{path}` has {count} fields; the limit is {MAX_FIELD_COUNT}")]
    FieldCount { path: String, count: usize },
    #[error("the name {0:?} must start with an ASCII letter, followed by letters, digits or `_`")]
    MalformedName(String),
    #[error("`{0}` is declared twice")]
    RepeatedName(String),
    #[error("`{path}` refers to the collection {name:?}, but the collections are: {known_names}")]
    DanglingReference {
        path: String,
        name: String,
        known_names: String,
    },
    #[error("`{0}` is the second reference of its collection; an item has one parent")]
    SecondReference(String),
    #[error("the policy of `{path}` is impossible: {reason}")]
    ImpossiblePolicy { path: String, reason: &'static str },
    #[error("the contract has the edit kind {name:?}, but those of the schema are: {known_names}")]
    UnknownEditKind { name: String, known_names: String },
    #[error("the contract has the edit kind `{name}`, so it needs `{creation}` too")]
    MissingCreation { name: String, creation: String },
    #[error("the contract has no edit kind that creates an item")]
    NoCreation,
    #[error("the contract has a `conflict_policy`; declare it for each collection instead")]
    ContractPolicy,
    #[error("the contract has a schema, but the engine's model is `{0}`")]
    OtherModel(&'static str),
    #[error(
        "the fault `subscription` needs a register that every version has, but the model `{0}` declares none"
    )]
    NoQueriedRegister(&'static str),
    #[error("the engine's model takes a schema, but its contract has none")]
    Missing,
}

impl From<SchemaProblem> for SchemaError {
    fn from(problem: SchemaProblem) -> Self {
        Self {
            location: String::new(),
            problem,
        }
    }
}

pub(super) fn check_collections(collections: &[Collection]) -> Result<(), SchemaError> {
    if !(1..=MAX_COLLECTION_COUNT).contains(&collections.len()) {
        return Err(SchemaProblem::CollectionCount(collections.len()).into());
    }
    let locate_error = |location: &str, problem| SchemaError {
        location: location.into(),
        problem,
    };
    for (index, collection) in collections.iter().enumerate() {
        check_collection(collection, &collections[..index])
            .map_err(|problem| locate_error(&collection.location, problem))?;
        for (index, field) in collection.fields.iter().enumerate() {
            check_field(field, &collection.fields[..index], collection, collections)
                .map_err(|problem| locate_error(&field.location, problem))?;
        }
    }
    Ok(())
}

fn check_name(name: &str) -> Result<(), SchemaProblem> {
    let is_identifier = name.starts_with(|first: char| first.is_ascii_alphabetic())
        && (name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    (is_identifier.then_some(())).ok_or_else(|| SchemaProblem::MalformedName(name.into()))
}

fn check_collection(collection: &Collection, earlier: &[Collection]) -> Result<(), SchemaProblem> {
    check_name(&collection.name)?;
    let path = collection.name.clone();
    let count = collection.fields.len();
    if earlier.iter().any(|other| other.name == path) {
        Err(SchemaProblem::RepeatedName(path))
    } else if count > MAX_FIELD_COUNT {
        Err(SchemaProblem::FieldCount { path, count })
    } else {
        Ok(())
    }
}

fn check_field(
    field: &Field,
    earlier: &[Field],
    collection: &Collection,
    collections: &[Collection],
) -> Result<(), SchemaProblem> {
    check_name(&field.name)?;
    let path = format!("{}.{}", collection.name, field.name);
    if earlier.iter().any(|other| other.name == field.name) {
        return Err(SchemaProblem::RepeatedName(path));
    }
    if let FieldType::Reference(name) = &field.field_type {
        let names: Vec<&str> = collections.iter().map(|other| &*other.name).collect();
        if !names.contains(&name.as_str()) {
            return Err(SchemaProblem::DanglingReference {
                path,
                name: name.clone(),
                known_names: names.join(", "),
            });
        }
        if collection.find_reference() != Some(field) {
            return Err(SchemaProblem::SecondReference(path));
        }
    }
    match find_policy_conflict(field, collection) {
        Some(reason) => Err(SchemaProblem::ImpossiblePolicy { path, reason }),
        None => Ok(()),
    }
}

/// Returns why no engine can have the policy of `field`.
fn find_policy_conflict(field: &Field, collection: &Collection) -> Option<&'static str> {
    let is_write_order = matches!(field.policy?, FieldPolicy::Causal | FieldPolicy::WallClock);
    let is_mark_policy = field.policy == Some(FieldPolicy::MarksMaySpread);
    match field.field_type {
        FieldType::Counter => Some("a counter keeps all concurrent edits, so it takes no policy"),
        FieldType::Text if !is_mark_policy => {
            Some("a text keeps all concurrent edits, so it takes no policy but `marks_may_spread`")
        }
        _ if is_mark_policy && field.field_type != FieldType::Text => {
            Some("only a text takes `marks_may_spread`")
        }
        FieldType::List(_) if is_write_order => {
            Some("a list takes `delete_wins` or `update_may_win`")
        }
        FieldType::Register | FieldType::Set | FieldType::Reference(_) if !is_write_order => {
            Some("a register, a set or a reference takes `causal` or `wall_clock`")
        }
        _ if collection.policy.scope != ConflictScope::PerField => {
            Some("the `scope` of its collection resolves conflicts of whole items")
        }
        _ => None,
    }
}

impl Contract {
    /// Checks that no client declares the fault `subscription`, unless the model has a register to query.
    pub(crate) fn check_subscription(
        &self,
        model_name: &'static str,
        has_register: bool,
    ) -> Result<(), SchemaError> {
        let is_declared = self
            .client_kinds
            .iter()
            .map(|kind| &kind.survived_faults)
            .chain([&self.survived_faults])
            .any(|faults| faults.contains(&FaultKind::Subscription));
        if is_declared && !has_register {
            return Err(SchemaProblem::NoQueriedRegister(model_name).into());
        }
        Ok(())
    }

    /// Checks that the contract agrees with its schema. `uses_schema` tells whether the model,
    /// whose name is `model_name`, takes one, and `has_rich_text` whether its texts have marks and undo.
    pub(crate) fn check_schema(
        &self,
        model_name: &'static str,
        uses_schema: bool,
        has_rich_text: bool,
    ) -> Result<(), SchemaError> {
        let schema = match (&self.schema, uses_schema) {
            (None, false) => return Ok(()),
            (None, true) => return Err(SchemaProblem::Missing.into()),
            (Some(_), false) => return Err(SchemaProblem::OtherModel(model_name).into()),
            (Some(schema), true) => schema,
        };
        check_collections(schema.get_collections())?;
        if self.conflict_policy != ConflictPolicy::default() {
            return Err(SchemaProblem::ContractPolicy.into());
        }
        let known_kinds = if has_rich_text {
            schema.list_rich_text_edit_kinds()
        } else {
            schema.list_edit_kinds()
        };
        for kind in &self.edit_kinds {
            let name = kind.to_string();
            if let Some(parsed) = SchemaEditKind::from_edit_kind(kind)
                && known_kinds.contains(kind)
            {
                let creation = EditKind::from(SchemaEditKind {
                    operation: SchemaOperation::Create,
                    field: None,
                    ..parsed
                });
                if !self.edit_kinds.contains(&creation) {
                    let creation = creation.to_string();
                    return Err(SchemaProblem::MissingCreation { name, creation }.into());
                }
            } else if OptionalEditKind::from_edit_kind(kind).is_none() {
                let names: Vec<_> = known_kinds.iter().map(ToString::to_string).collect();
                let known_names = names.join(", ");
                return Err(SchemaProblem::UnknownEditKind { name, known_names }.into());
            }
        }
        if self.edit_kinds.is_disjoint(&known_kinds) {
            return Err(SchemaProblem::NoCreation.into());
        }
        Ok(())
    }
}
