//! Parses the results of reads without losing a repeated key or element.

use std::collections::BTreeSet;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use syncsim_core::engine::{EngineResult, InvalidRead, collect_items};
use syncsim_core::id::ItemId;
use syncsim_core::model::notebook::{NotebookModel, collect_tags};
use syncsim_core::model::rows::RowModel;
use syncsim_core::model::{Model, NotebookState};

use crate::custom_model::CustomModel;
use crate::session::{parse_json, parse_state};

/// The entries of a JSON object, with those whose key is repeated.
pub struct Entries<K, V>(Vec<(K, V)>);

struct EntriesVisitor<K, V>(PhantomData<(K, V)>);

impl<'de, K: Deserialize<'de>, V: Deserialize<'de>> Visitor<'de> for EntriesVisitor<K, V> {
    type Value = Entries<K, V>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry().transpose());
        entries.collect::<Result<_, _>>().map(Entries)
    }
}

impl<'de, K: Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for Entries<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(EntriesVisitor(PhantomData))
    }
}

/// An item as the engine sent it. `None` is JSON's `null`.
pub type RawItem = Option<Box<RawValue>>;

#[derive(Deserialize)]
struct NoteTags {
    tags: Vec<String>,
}

#[derive(Deserialize)]
struct RowColumns {
    columns: Entries<String, IgnoredAny>,
}

/// Parses the result of `read_item`.
pub fn parse_item<M: Model>(item: RawItem) -> EngineResult<Option<M::Item>> {
    let Some(text) = item.as_deref().map(RawValue::get) else {
        return Ok(None);
    };
    match M::NAME {
        NotebookModel::NAME => _ = collect_tags(parse_json::<NoteTags>(text)?.tags)?,
        RowModel::NAME => {
            let mut names = BTreeSet::new();
            let mut columns = parse_json::<RowColumns>(text)?.columns.0.into_iter();
            if let Some(name) = columns.find_map(|(name, _)| names.replace(name)) {
                return Err(InvalidRead::DuplicatedColumn(name).into());
            }
        }
        CustomModel::NAME => return parse_state(text).map(Some),
        _ => {}
    }
    parse_json(text).map(Some)
}

/// Parses the result of `read_notebook`.
pub fn parse_notebook<M: Model>(
    entries: Entries<ItemId, RawItem>,
) -> EngineResult<NotebookState<M>> {
    let entries = (entries.0.into_iter()).map(|(id, item)| Ok((id, parse_item::<M>(item)?)));
    Ok(collect_items::<M>(
        entries.collect::<EngineResult<Vec<_>>>()?,
    )?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of items, or the failure kind.
    fn get_outcome<M: Model>(text: &str) -> String {
        match parse_notebook::<M>(parse_json(text).unwrap()) {
            Ok(state) => state.len().to_string(),
            Err(error) => error.get_kind().into(),
        }
    }

    #[test]
    fn a_repeated_or_unreadable_entry_is_an_invalid_read() {
        let format_note = |tags| {
            format!(r#"{{"title": "", "tags": {tags}, "counter": 0, "parent": null, "body": ""}}"#)
        };
        let note = format_note(r#"["b", "a"]"#);
        for (text, expected) in [
            (format!(r#"{{"2": {note}, "1": {note}}}"#), "2"),
            (
                format!(r#"{{"1": {note}, "2": {note}, "1": {note}}}"#),
                "duplicated_item",
            ),
            (
                format!(r#"{{"1": {}}}"#, format_note(r#"["a", "b", "a"]"#)),
                "duplicated_value",
            ),
            (r#"{"1": null}"#.into(), "unreadable_item"),
        ] {
            assert_eq!(get_outcome::<NotebookModel>(&text), expected, "{text}");
        }
        for (text, expected) in [
            (r#"{"1": {"columns": {"name": "a", "owner": "a"}}}"#, "1"),
            (
                r#"{"1": {"columns": {"name": "a", "name": "b"}}}"#,
                "duplicated_value",
            ),
        ] {
            assert_eq!(get_outcome::<RowModel>(text), expected, "{text}");
        }
    }

    #[test]
    fn custom_states_with_adjacent_numbers_differ() {
        let parse = |text| parse_item::<CustomModel>(parse_json(text).unwrap()).unwrap();
        for [first, second] in [
            ["103.88999999999999", "103.89"],
            ["103.88999999999999", "103.89000000000001"],
            [
                "1267650600228229401496703205376",
                "1267650600228229401496703205377",
            ],
        ] {
            assert_ne!(parse(first), parse(second));
        }
    }

    #[test]
    fn custom_states_keep_repeated_keys_and_lone_surrogates() {
        let parse = |text| parse_item::<CustomModel>(parse_json(text).unwrap()).unwrap();
        for [first, second] in [
            [r#"{"x":1,"x":0}"#, r#"{"x":2,"x":0}"#],
            [r#"{"x":1,"\u0078" :0}"#, r#"{"x":0}"#],
            [r#"{"x":1,"x":0}"#, r#"{"x":0,"x":1}"#],
            [r#""\ud83d""#, r#""\ud83e""#],
            [r#""\ud83d""#, r#""\ufffd""#],
        ] {
            assert_ne!(parse(first), parse(second));
        }
        for [first, second] in [
            [r#"{"x":1,"y":2,"x":0}"#, r#"{"y":2,"x":1,"\u0078":0}"#],
            [r#""\ud83d""#, r#""\uD83D""#],
            [r#""\ud83d\ud83d\ude00""#, r#""\ud83d😀""#],
        ] {
            assert_eq!(parse(first), parse(second));
        }
    }

    #[test]
    fn a_custom_state_may_be_null_or_have_equal_elements() {
        assert_eq!(get_outcome::<CustomModel>(r#"{"0": null}"#), "0");
        assert_eq!(
            get_outcome::<CustomModel>(r#"{"0": {"tags": ["a", "a"]}}"#),
            "1"
        );
    }
}
