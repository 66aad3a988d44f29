//! A serde adapter for a field whose type belongs to `syncsim-core`.
//!
//! From version 2 on, the value is embedded as JSON text, which names its fields and variants. For
//! version 1 it is converted, by those names, as the messages of a runner of that release are.

use std::sync::LazyLock;

use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle, Outcome};
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::layout::{FrozenEncoding, Layout};
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::{AttemptFailureCause, ContainmentLevel, ExecutionLimits};

use super::{ACTIVE_VERSION, ProtocolVersion};

/// A type of `syncsim-core` that the farm sends or stores.
pub trait CoreValue: Serialize + DeserializeOwned + PartialEq {
    /// Its key in [`Layout::definitions`].
    const TYPE_NAME: &'static str;
    /// The value that is encoded as an empty text, because nearly every record has it.
    const USUAL_VALUE: Option<Self> = None;
}

macro_rules! define_core_values {
    ($($name:ident $(= $usual_value:expr)?),*) => {
        $(impl CoreValue for $name {
            const TYPE_NAME: &'static str = stringify!($name);
            $(const USUAL_VALUE: Option<Self> = Some($usual_value);)?
        })*

        fn add_core_types(layout: &mut Layout) {
            $(layout.add_type::<$name>();)*
        }
    };
}

define_core_values!(
    AttemptFailureCause,
    ContainmentLevel,
    Coverage,
    ExecutionLimits,
    FailureGroupKey,
    HarnessErrorReason,
    Oracle,
    Outcome = Outcome::Pass
);

static VERSION_1: LazyLock<FrozenEncoding> = LazyLock::new(|| {
    let mut current = Layout::default();
    add_core_types(&mut current);
    // It has the defaults of `ExecutionLimits`.
    current.add_type::<TaskSettings>();
    current.add_defaults(&TaskSettings::default());
    // The file has the types that no runner knows.
    let mut frozen: Layout =
        serde_json::from_str(include_str!("version_1.json")).expect("the file is a layout");
    (frozen.definitions).extend(Layout::get_version_1().definitions.clone());
    FrozenEncoding { current, frozen }
});

/// A core value that is encoded on its own, not as a field.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Embedded<T: CoreValue>(#[serde(with = "self")] pub T);

/// Fails if the active version lacks a variant in `value`.
pub fn serialize<T: CoreValue, S: Serializer>(value: &T, output: S) -> Result<S::Ok, S::Error> {
    if output.is_human_readable() {
        value.serialize(output)
    } else if ACTIVE_VERSION.get() == ProtocolVersion::FIRST {
        VERSION_1.serialize(T::TYPE_NAME, value, output)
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
        return VERSION_1.deserialize(T::TYPE_NAME, input);
    }
    match (<&[u8]>::deserialize(input)?, T::USUAL_VALUE) {
        ([], Some(value)) => Ok(value),
        (json, _) => serde_json::from_slice(json).map_err(D::Error::custom),
    }
}
