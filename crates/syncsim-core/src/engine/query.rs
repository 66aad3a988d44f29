//! The queries of the fault `subscription`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Selects the items of a notebook that a client replicates.
///
/// An item of `collection` matches if its register `field` starts with one of `prefixes`. Every item of
/// another collection matches.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Query {
    /// `note`, `row`, or a collection of the schema. It is the same in the whole execution.
    pub collection: String,
    /// `title`, `name`, or a register of that collection. It is the same in the whole execution.
    pub field: String,
    /// They are compared byte by byte. If there is none, no item of `collection` matches.
    pub prefixes: Vec<String>,
}

impl Query {
    /// Returns true if an item of `collection` matches when its `field` has `value`.
    pub fn matches_value(&self, value: &str) -> bool {
        self.prefixes.iter().any(|prefix| value.starts_with(prefix))
    }
}

impl fmt::Display for Query {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}.{} starts with one of {:?}",
            self.collection, self.field, self.prefixes
        )
    }
}
