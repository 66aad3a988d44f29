//! JSON documents that the store keeps and forwards without parsing them.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The JSON text of a value that has its own versioned format, such as a scenario or shrunk failure.
///
/// Postcard is not self-describing, so embedding such values would tie the store's disk format to
/// each of their fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Document(Arc<str>);

impl Document {
    pub fn from_value(value: &impl Serialize) -> Self {
        let text = serde_json::to_string(value).expect("documents have string keys only");
        Self(text.into())
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, serde_json::Error> {
        serde_json::from_str(&self.0)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}
