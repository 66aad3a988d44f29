//! The written form of a schema: a TOML file, or the same structure in another format.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, IntoDeserializer, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use syncsim_core::contract::ConflictPolicy;
use syncsim_core::contract::schema::{
    Collection, ElementType, Field, FieldPolicy, FieldType, Schema, SchemaError, SchemaProblem,
};
use toml::de::{DeTable, DeValue};

/// The version of the format.
const SCHEMA_VERSION: u32 = 1;

/// A schema as it is written. Collections and fields are in the order of their names.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchemaDeclaration {
    #[serde(default, deserialize_with = "check_version", rename = "version")]
    _version: (),
    collections: BTreeMap<String, CollectionDeclaration>,
    /// The file and line of each `COLLECTION` and `COLLECTION.FIELD`, for errors.
    #[serde(default)]
    locations: BTreeMap<String, String>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct CollectionDeclaration {
    #[serde(default)]
    fields: BTreeMap<String, FieldDeclaration>,
    #[serde(default)]
    policy: ConflictPolicy,
}

/// Its names are resolved later, so that an error has the field's location in every format.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct FieldTable {
    r#type: String,
    policy: Option<String>,
    collection: Option<String>,
    elements: Option<String>,
}

/// A table, or only the name of a type.
#[derive(Debug)]
struct FieldDeclaration(FieldTable);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TypeName {
    Register,
    Set,
    Counter,
    Text,
    List,
    Reference,
}

/// The limit of a schema file. Parsing takes about 20 times its size in memory.
pub const MAX_SCHEMA_BYTES: usize = 8 << 20;

/// Parses the TOML `text` of the schema file `file_name`.
///
/// # Errors
/// For any mistake, with its line.
pub fn parse_schema(file_name: &str, text: &str) -> Result<Schema, SchemaError> {
    if text.len() > MAX_SCHEMA_BYTES {
        return Err(SchemaError {
            location: file_name.into(),
            problem: SchemaProblem::Syntax(format!(
                "it is larger than the limit of {MAX_SCHEMA_BYTES} bytes"
            )),
        });
    }
    let line_ends = Vec::from_iter(text.match_indices('\n').map(|(offset, _)| offset));
    let format_location = |offset: usize| {
        let line = 1 + line_ends.partition_point(|&end| end < offset);
        format!("{file_name}:{line}")
    };
    let convert_error = |error: toml::de::Error| SchemaError {
        location: format_location(error.span().map_or(0, |span| span.start)),
        problem: SchemaProblem::Syntax(error.message().into()),
    };
    let mut declaration: SchemaDeclaration = toml::from_str(text).map_err(convert_error)?;
    let root = DeTable::parse(text).map_err(convert_error)?;
    let locations = &mut declaration.locations;
    for (name, collection) in find_table(root.get_ref(), "collections")
        .into_iter()
        .flatten()
    {
        locations.insert(name.to_string(), format_location(name.span().start));
        let fields =
            (collection.get_ref().as_table()).and_then(|table| find_table(table, "fields"));
        for (field, _) in fields.into_iter().flatten() {
            locations.insert(
                format!("{name}.{field}"),
                format_location(field.span().start),
            );
        }
    }
    declaration.into_schema()
}

fn find_table<'a, 'i>(table: &'a DeTable<'i>, key: &str) -> Option<&'a DeTable<'i>> {
    DeValue::as_table(table.get(key)?.get_ref())
}

impl SchemaDeclaration {
    /// Resolves the names and checks the result.
    ///
    /// # Errors
    /// For an unknown type, a dangling name or an impossible policy.
    pub fn into_schema(self) -> Result<Schema, SchemaError> {
        let get_location = |path: &str| self.locations.get(path).cloned().unwrap_or_default();
        let mut collections = Vec::new();
        for (name, declaration) in &self.collections {
            let mut collection = Collection::new(name, []).with_policy(declaration.policy);
            collection.location = get_location(name);
            for (field_name, FieldDeclaration(table)) in &declaration.fields {
                let path = format!("{name}.{field_name}");
                let mut field = table
                    .resolve_field(field_name)
                    .map_err(|error| SchemaError {
                        location: get_location(&path),
                        problem: SchemaProblem::Syntax(format!("`{path}`: {error}")),
                    })?;
                field.location = get_location(&path);
                collection.fields.push(field);
            }
            collections.push(collection);
        }
        Schema::new(collections)
    }
}

impl FieldTable {
    fn resolve_field(&self, name: &str) -> Result<Field, de::value::Error> {
        let field_type = match (parse_name(&self.r#type)?, &self.collection, &self.elements) {
            (TypeName::Register, None, None) => FieldType::Register,
            (TypeName::Set, None, None) => FieldType::Set,
            (TypeName::Counter, None, None) => FieldType::Counter,
            (TypeName::Text, None, None) => FieldType::Text,
            (TypeName::List, None, None) => FieldType::List(ElementType::Register),
            (TypeName::List, None, Some(elements)) => FieldType::List(parse_name(elements)?),
            (TypeName::Reference, Some(collection), None) => {
                FieldType::Reference(collection.clone())
            }
            (TypeName::Reference, None, _) => return Err(de::Error::missing_field("collection")),
            _ => {
                let message = "only a reference takes `collection`, and only a list `elements`";
                return Err(de::Error::custom(message));
            }
        };
        let mut field = Field::new(name, field_type);
        field.policy = (self.policy.as_deref().map(parse_name::<FieldPolicy>)).transpose()?;
        Ok(field)
    }
}

fn parse_name<'a, T: Deserialize<'a>>(name: &'a str) -> Result<T, de::value::Error> {
    T::deserialize(name.into_deserializer())
}

fn check_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    match u32::deserialize(deserializer)? {
        SCHEMA_VERSION => Ok(()),
        version => Err(de::Error::custom(format!(
            "`version` is {version}, but this syncsim reads version {SCHEMA_VERSION}"
        ))),
    }
}

struct FieldVisitor;

impl<'de> Visitor<'de> for FieldVisitor {
    type Value = FieldTable;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the name of a type, or a table with `type`")
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<FieldTable, E> {
        Ok(FieldTable {
            r#type: name.into(),
            ..FieldTable::default()
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<FieldTable, A::Error> {
        FieldTable::deserialize(MapAccessDeserializer::new(map))
    }
}

impl<'de> Deserialize<'de> for FieldDeclaration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(FieldVisitor).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mistake_is_reported_with_its_line() {
        for (line, expected) in [
            (r#"b = "txt""#, "`card.b`: unknown variant `txt`"),
            (r#"b = 3"#, "the name of a type"),
            (
                r#"b = { type = "list", elements = "text" }"#,
                "unknown variant `text`",
            ),
            (
                r#"b = { type = "set", order = "x" }"#,
                "unknown field `order`",
            ),
            (
                r#"b = { type = "text", collection = "card" }"#,
                "only a reference",
            ),
            (r#"b = "reference""#, "missing field `collection`"),
            (
                r#"b = { type = "reference", collection = "board" }"#,
                "collections are: card",
            ),
            (
                r#"b = { type = "reference", collection = "card" }"#,
                "second reference",
            ),
            (
                r#"b = { type = "counter", policy = "wall_clock" }"#,
                "takes no policy",
            ),
            (
                r#"b = { type = "list", policy = "causal" }"#,
                "a list takes",
            ),
            (
                r#"b = { type = "set", policy = "delete_wins" }"#,
                "takes `causal`",
            ),
            (r#"b = { type = "set", policy = "causal" }"#, "whole items"),
            (r#""b c" = "set""#, "must start with"),
            (r#"a = "set""#, "duplicate key"),
        ] {
            let text = format!(
                "version = 1\n[collections.card]\npolicy.scope = \"per_row\"\n[collections.card.fields]\n\
                 a = {{ type = \"reference\", collection = \"card\" }}\n{line}\n"
            );
            let message = parse_schema("schema.toml", &text).unwrap_err().to_string();
            assert!(
                message.starts_with("invalid schema at schema.toml:6: "),
                "{message}"
            );
            assert!(message.contains(expected), "{message}");
        }
    }
}
