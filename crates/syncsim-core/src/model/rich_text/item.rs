//! The state that an engine with rich text returns from its reads.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::span::{Marks, Span, append_span};
use crate::model::schema::item::{Item, Value};

/// An [`Item`] whose texts may have marks.
///
/// In JSON it is an item in which a text is a string or an array of [`Span`]s.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RichItem {
    pub(super) item: Item,
    /// The spans of each text that has a mark. `item` has their concatenation.
    pub(super) spans: BTreeMap<String, Vec<Span>>,
}

impl From<Item> for RichItem {
    fn from(item: Item) -> Self {
        Self {
            item,
            spans: BTreeMap::new(),
        }
    }
}

impl RichItem {
    /// Returns the item without its marks.
    pub fn get_plain_item(&self) -> &Item {
        &self.item
    }

    /// Replaces the text `field`. Spans may be empty, and adjacent ones may have equal marks.
    pub fn set_spans(&mut self, field: &str, spans: impl IntoIterator<Item = Span>) {
        let mut merged = Vec::new();
        for span in spans {
            append_span(&mut merged, &span.text, &span.marks);
        }
        let text = merged.iter().map(|span| span.text.as_str()).collect();
        self.item.set_field(field, Value::String(text));
        if merged.iter().all(|span| span.marks.is_empty()) {
            self.spans.remove(field);
        } else {
            self.spans.insert(field.into(), merged);
        }
    }

    /// Returns the text `field`. No span is empty, and adjacent ones have different marks.
    pub fn list_spans(&self, field: &str) -> Vec<Span> {
        self.spans.get(field).cloned().unwrap_or_else(|| {
            let mut spans = Vec::new();
            append_span(&mut spans, self.item.get_string(field), &Marks::new());
            spans
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
#[serde(
    expecting = "expected null, a string, a natural number, or an array of strings, of elements, or of spans with `text` and `marks`, whose values are strings"
)]
enum JsonValue {
    Plain(Value),
    Spans(Vec<Span>),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonItem {
    collection: String,
    fields: BTreeMap<String, JsonValue>,
}

impl Serialize for RichItem {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return (&self.item, &self.spans).serialize(serializer);
        }
        let fields = self.item.get_fields().iter().map(|(name, value)| {
            let spans = self.spans.get(name).cloned();
            let value = spans.map_or_else(|| JsonValue::Plain(value.clone()), JsonValue::Spans);
            (name.clone(), value)
        });
        let item = JsonItem {
            collection: self.item.get_collection().into(),
            fields: fields.collect(),
        };
        item.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RichItem {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (item, texts): (Item, BTreeMap<String, Vec<Span>>) = if deserializer.is_human_readable()
        {
            let json = JsonItem::deserialize(deserializer)?;
            let mut item = Item::new(&json.collection);
            let mut texts = BTreeMap::new();
            for (name, value) in json.fields {
                match value {
                    JsonValue::Plain(value) => item.set_field(&name, value),
                    JsonValue::Spans(spans) => _ = texts.insert(name, spans),
                }
            }
            (item, texts)
        } else {
            Deserialize::deserialize(deserializer)?
        };
        // The checks rely on the invariant of `spans`, whatever an engine has sent.
        let mut item = Self::from(item);
        for (name, spans) in texts {
            item.set_spans(&name, spans);
        }
        Ok(item)
    }
}
