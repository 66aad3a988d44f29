//! JSON documents that the store keeps and forwards without parsing them.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_DOCUMENT_BYTES;

/// A compressed document is a JSON object with only this key.
const COMPRESSED_PREFIX: &str = r#"{"zstd_base64":""#;
const COMPRESSED_SUFFIX: &str = r#""}"#;
const MAX_UNCOMPRESSED_BYTES: usize = 64 << 20;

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

    /// Like [`Self::from_value`], but compresses a value that would exceed the limit, as the
    /// description of an engine with a very large schema does.
    pub fn from_large_value(value: &impl Serialize) -> Self {
        let document = Self::from_value(value);
        if !(MAX_DOCUMENT_BYTES + 1..=MAX_UNCOMPRESSED_BYTES).contains(&document.0.len()) {
            return document;
        }
        let frame =
            zstd::bulk::compress(document.0.as_bytes(), 0).expect("zstd compresses any input");
        Self(
            format!(
                "{COMPRESSED_PREFIX}{}{COMPRESSED_SUFFIX}",
                BASE64_STANDARD.encode(frame)
            )
            .into(),
        )
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, serde_json::Error> {
        let Some(text) = self.0.strip_prefix(COMPRESSED_PREFIX) else {
            return serde_json::from_str(&self.0);
        };
        let frame = BASE64_STANDARD.decode(text.trim_end_matches(COMPRESSED_SUFFIX));
        let bytes = zstd::bulk::decompress(&frame.map_err(Error::custom)?, MAX_UNCOMPRESSED_BYTES);
        serde_json::from_slice(&bytes.map_err(Error::custom)?)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_value_above_the_limit_is_compressed() {
        let largest_text = "a".repeat(MAX_DOCUMENT_BYTES - 2);
        let document = Document::from_large_value(&largest_text);
        assert!(document == Document::from_value(&largest_text));
        let text = largest_text + "a";
        let document = Document::from_large_value(&text);
        assert!(document.as_str().len() < 1000);
        assert!(document.parse::<String>().unwrap() == text);
    }
}
