//! The versioned binary encoding of messages, log entries and rows.
//!
//! Postcard writes neither names nor tags, so both sides must agree on a [`ProtocolVersion`]. One
//! set of types serves all versions:
//!
//! - A field that a released version lacks has `#[serde(default, with = "since_version_N")]`,
//!   where `N` is the version that adds it.
//! - A field whose type belongs to `syncsim-core` has `#[serde(with = "core_value")]`. That type may
//!   then gain variants, and fields with `#[serde(default)]`, with no change in the farm.
//! - A new variant goes last, and is sent only to a peer whose version has it. Requests and
//!   the store's operations state that version in their `get_min_version`.
//!
//! JSON is self-describing, and always has every field.

mod added_field;
pub mod core_value;

use std::cell::Cell;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::added_field::{since_version_2, since_version_3, since_version_4, since_version_5};

/// What to say of a store node below [`ProtocolVersion::OLDEST_SUPPORTED`].
pub const OUTDATED_STORE_MESSAGE: &str = "runs syncsim 0.2.0 or earlier, which cannot work with \
    this version; stop all store nodes, and start them with this version";

/// The layout of messages and stored data, and the verdicts that they can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ProtocolVersion(pub u8);

thread_local! {
    /// Serde passes no context to a field's adapter.
    static ACTIVE_VERSION: Cell<ProtocolVersion> = const { Cell::new(ProtocolVersion::CURRENT) };
}

impl ProtocolVersion {
    /// The version of release 0.1.0.
    pub const FIRST: Self = Self(1);
    /// The version of the second release.
    pub const SECOND: Self = Self(2);
    /// The lowest version of a program that can work with this one. Lower versions remain only in
    /// stored data and in JSON requests.
    pub const OLDEST_SUPPORTED: Self = Self(4);
    /// The highest version that this program knows.
    pub const CURRENT: Self = Self(5);

    /// Returns the versions that this program knows, newest first.
    pub fn list_known() -> impl Iterator<Item = Self> {
        (Self::FIRST.0..=Self::CURRENT.0).rev().map(Self)
    }

    /// Omits the fields that this version lacks. Fails for a variant that it lacks.
    pub fn encode(self, value: &impl Serialize) -> Result<Vec<u8>, EncodingError> {
        let result = self.run_as_active(|| postcard::to_stdvec(value));
        result.map_err(|_| EncodingError::NewerValue { version: self })
    }

    /// Gives the fields that this version lacks their defaults.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, EncodingError> {
        let result = self.run_as_active(|| postcard::from_bytes(bytes));
        result.map_err(|source| EncodingError::InvalidBytes {
            version: self,
            source,
        })
    }

    fn run_as_active<T>(self, function: impl FnOnce() -> T) -> T {
        let previous = ACTIVE_VERSION.replace(self);
        let result = function();
        ACTIVE_VERSION.set(previous);
        result
    }
}

/// A message that states no version is of the first one.
impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Why a value cannot be encoded or decoded.
#[derive(Clone, Debug, thiserror::Error)]
pub enum EncodingError {
    #[error("protocol version {version} lacks an oracle, reason or other variant of the message")]
    NewerValue { version: ProtocolVersion },
    #[error("invalid data for protocol version {version}: {source}")]
    InvalidBytes {
        version: ProtocolVersion,
        source: postcard::Error,
    },
}

/// Returns bytes for a digest. They stay the same when the type gains variants, or fields whose
/// default is empty.
pub fn encode_canonically<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> Vec<u8> {
    let first = ProtocolVersion::FIRST;
    if let Ok(bytes) = first.encode(value)
        && first
            .decode::<T>(&bytes)
            .is_ok_and(|decoded| decoded == *value)
    {
        return bytes;
    }
    let mut json = serde_json::to_value(value).expect("farm types have string keys only");
    normalize_json(&mut json);
    json.to_string().into_bytes()
}

/// Sorts the fields of each object, and removes the empty ones.
fn normalize_json(value: &mut Value) {
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(normalize_json),
        Value::Object(fields) => {
            fields.sort_keys();
            fields.retain(|_, field| {
                normalize_json(field);
                !is_empty_json(field)
            });
        }
        _ => {}
    }
}

fn is_empty_json(value: &Value) -> bool {
    match value {
        Value::Null => true,
        Value::Bool(is_set) => !is_set,
        Value::Number(number) => number.as_u64() == Some(0),
        Value::String(text) => text.is_empty(),
        Value::Array(elements) => elements.is_empty(),
        Value::Object(fields) => fields.is_empty(),
    }
}
