//! Finding the documents in the JSON encoding of a notebook's state.
//!
//! They are its items, or the elements of an array or object inside of one: a custom model may have a
//! single item.

use serde_json::Value;

/// The array or object that has one element for each document.
pub(super) struct DocumentCollection {
    /// The keys that lead to it from the root.
    path: Vec<String>,
}

impl DocumentCollection {
    /// Returns the first collection, outermost first, that has gained `min_growth` elements from `before` to `after`.
    pub(super) fn find_grown(before: &Value, after: &Value, min_growth: usize) -> Option<Self> {
        let elements = list_elements(after);
        if elements.len() >= list_elements(before).len() + min_growth {
            return Some(Self { path: Vec::new() });
        }
        elements.into_iter().find_map(|(key, element)| {
            let mut collection = Self::find_grown(get_element(before, &key), element, min_growth)?;
            collection.path.insert(0, key);
            Some(collection)
        })
    }

    pub(super) fn count_documents(&self, state: &Value) -> usize {
        list_elements(self.get_value(state)).len()
    }

    /// Counts the documents that are equal in the first two `states`, and have other content in the third.
    pub(super) fn count_updated_documents(&self, states: [&Value; 3]) -> usize {
        let [initial, before, after] = states.map(|state| self.get_value(state));
        if list_elements(after).len() < list_elements(before).len() {
            return 0;
        }
        let is_updated = |(key, document): &(String, &Value)| {
            let new_document = get_element(after, key);
            let is_moved = (after.as_array()).is_some_and(|elements| elements.contains(document));
            get_element(initial, key) == *document
                && new_document != *document
                && !new_document.is_null()
                && !is_moved
        };
        list_elements(before).into_iter().filter(is_updated).count()
    }

    fn get_value<'a>(&self, state: &'a Value) -> &'a Value {
        (self.path.iter()).fold(state, |value, key| get_element(value, key))
    }
}

/// Returns the number of values in `json`, at any depth.
pub(super) fn count_values(json: &Value) -> usize {
    let elements = list_elements(json).into_iter();
    1 + elements
        .map(|(_, element)| count_values(element))
        .sum::<usize>()
}

/// Returns the members of an object, or the elements of an array with their indexes as keys.
fn list_elements(json: &Value) -> Vec<(String, &Value)> {
    match json {
        Value::Array(elements) => (0_usize..)
            .map(|index| index.to_string())
            .zip(elements)
            .collect(),
        Value::Object(members) => members.keys().cloned().zip(members.values()).collect(),
        _ => Vec::new(),
    }
}

/// Returns null if `json` has no element `key`.
fn get_element<'a>(json: &'a Value, key: &str) -> &'a Value {
    match (json, key.parse::<usize>()) {
        (Value::Array(_), Ok(index)) => &json[index],
        _ => &json[key],
    }
}
