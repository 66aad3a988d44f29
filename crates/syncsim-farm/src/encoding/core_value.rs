//! A serde adapter for a field whose type belongs to `syncsim-core`.
//!
//! From version 2 on, the value is embedded as JSON text, which names its fields and variants. For
//! version 1 it is converted, by those names, from or to a frozen copy of the released type.

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle, Outcome};
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{AttemptFailureCause, ContainmentLevel, ExecutionLimits};

use super::{ACTIVE_VERSION, ProtocolVersion, version_1};

/// A type of `syncsim-core` that the farm sends or stores.
pub trait CoreValue: Serialize + DeserializeOwned + PartialEq {
    /// The layout in protocol version 1.
    type Version1: Serialize + DeserializeOwned;
    /// The value that is encoded as an empty text, because nearly every record has it.
    const USUAL_VALUE: Option<Self> = None;
}

impl CoreValue for Outcome {
    type Version1 = version_1::Outcome;
    const USUAL_VALUE: Option<Self> = Some(Self::Pass);
}

impl CoreValue for Oracle {
    type Version1 = version_1::Oracle;
}

impl CoreValue for HarnessErrorReason {
    type Version1 = version_1::HarnessErrorReason;
}

impl CoreValue for Coverage {
    type Version1 = version_1::Coverage;
}

impl CoreValue for FailureGroupKey {
    type Version1 = version_1::FailureGroupKey;
}

impl CoreValue for ExecutionLimits {
    type Version1 = version_1::ExecutionLimits;
}

impl CoreValue for AttemptFailureCause {
    type Version1 = version_1::AttemptFailureCause;
}

impl CoreValue for ContainmentLevel {
    type Version1 = version_1::ContainmentLevel;
}

/// A core value that is encoded on its own, not as a field.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Embedded<T: CoreValue>(#[serde(with = "self")] pub T);

fn convert_by_names<T: DeserializeOwned>(value: &impl Serialize) -> serde_json::Result<T> {
    serde_json::from_slice(&serde_json::to_vec(value)?)
}

/// Fails if the active version lacks a variant in `value`.
pub fn serialize<T: CoreValue, S: Serializer>(value: &T, output: S) -> Result<S::Ok, S::Error> {
    if output.is_human_readable() {
        value.serialize(output)
    } else if ACTIVE_VERSION.get() == ProtocolVersion::FIRST {
        let released: T::Version1 = convert_by_names(value).map_err(S::Error::custom)?;
        released.serialize(output)
    } else if T::USUAL_VALUE.as_ref() == Some(value) {
        output.serialize_bytes(&[])
    } else {
        output.serialize_bytes(&serde_json::to_vec(value).map_err(S::Error::custom)?)
    }
}

/// Ignores unknown fields, and gives missing ones their defaults.
pub fn deserialize<'de, T: CoreValue, D: Deserializer<'de>>(input: D) -> Result<T, D::Error> {
    if input.is_human_readable() {
        return T::deserialize(input);
    }
    if ACTIVE_VERSION.get() == ProtocolVersion::FIRST {
        return convert_by_names(&T::Version1::deserialize(input)?).map_err(D::Error::custom);
    }
    match (<&[u8]>::deserialize(input)?, T::USUAL_VALUE) {
        ([], Some(value)) => Ok(value),
        (json, _) => serde_json::from_slice(json).map_err(D::Error::custom),
    }
}

/// Returns whether `version` has every variant in `value`.
pub fn is_known_in<T: CoreValue>(value: &T, version: ProtocolVersion) -> bool {
    version > ProtocolVersion::FIRST || convert_by_names::<T::Version1>(value).is_ok()
}
