//! Describes the types of the runner protocol, so that different releases understand each other.
//!
//! postcard writes neither field names nor variant names. A runner therefore sends its [`Layout`]
//! once, and afterwards reads and writes only its own encoding. The executor's [`Codec`] converts
//! between that layout and its own by name, or does nothing if the two are equal.
//!
//! Adding to a type of the protocol needs no new protocol version:
//!
//! - **A field** gets its default where the writer lacks it. That is the value in `Default` for
//!   scenarios, contracts and task settings, and otherwise zero: `0`, `false`, `None`, an empty
//!   collection or the first variant. In a plan, zero must mean the behavior without the field.
//! - **A variant** goes at the end of its enum. A reader that lacks it gets the name in its own
//!   variant `Unknown`, if it has one. A set or map omits it. Otherwise it is an error.
//!
//! Renaming a field or a variant, or changing the type of a field, breaks saved builds.

mod codec;
mod conversion;
mod frozen;
mod nesting;
mod reader;
mod tracer;
mod unknown_members;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_generator::scenario::Scenario;

pub use self::codec::{Codec, Converted};
pub use self::conversion::{ConversionError, Omission};
pub use self::frozen::FrozenEncoding;
use self::nesting::deserialize_nested;
pub use self::unknown_members::UnknownMembers;
use super::termination::TerminationCause;
use crate::encoding::encode_value;
use crate::protocol::{
    EngineConfiguration, Request, Response, TaskMessage, TaskRequest, TaskSettings,
};

/// The structs and enums of one release, by name. Its own encoding never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Layout {
    pub definitions: BTreeMap<String, Definition>,
}

/// A named type. The content of a struct variant is a struct with the name `Enum::variant`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Definition {
    Struct(Vec<Field>),
    Enum(Vec<Variant>),
}

/// A field of a struct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub shape: Shape,
    /// The encoded default. `None` means zero.
    pub default: Option<Vec<u8>>,
}

/// A variant of an enum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variant {
    pub name: String,
    pub content: Shape,
}

/// How postcard encodes a value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// This many bytes: 0 for a unit, 1 for a `bool` or `u8`, and 4 or 8 for a float.
    Fixed(u8),
    Unsigned,
    Signed,
    /// A string or a sequence of bytes.
    Bytes,
    Option(#[serde(deserialize_with = "deserialize_nested")] Box<Shape>),
    Sequence(#[serde(deserialize_with = "deserialize_nested")] Box<Shape>),
    Map(
        #[serde(deserialize_with = "deserialize_nested")] Box<Shape>,
        #[serde(deserialize_with = "deserialize_nested")] Box<Shape>,
    ),
    Tuple(#[serde(deserialize_with = "deserialize_nested")] Vec<Shape>),
    /// A key of [`Layout::definitions`].
    Named(String),
}

/// A type that is encoded on its own.
pub trait Message {
    /// Its key in [`Layout::definitions`].
    const TYPE_NAME: &'static str;
}

macro_rules! implement_message {
    ($($name:ident $(<$lifetime:lifetime>)?),*) => {$(
        impl Message for $name $(<$lifetime>)? {
            const TYPE_NAME: &'static str = stringify!($name);
        }
    )*};
}

implement_message!(
    Contract,
    EngineConfiguration,
    ExecutionResult,
    Plan,
    Request<'_>,
    Response<'_>,
    Scenario,
    TaskMessage<'_>,
    TaskRequest<'_>,
    TaskSettings,
    TerminationCause
);

impl Layout {
    /// Returns the layout of this release.
    pub fn get_current() -> &'static Self {
        static LAYOUT: LazyLock<Layout> = LazyLock::new(Layout::trace_protocol);
        &LAYOUT
    }

    /// Returns the layout of the runners of protocol version 1, which cannot send theirs.
    pub fn get_version_1() -> &'static Self {
        static LAYOUT: LazyLock<Layout> = LazyLock::new(|| {
            serde_json::from_str(include_str!("version_1.json")).expect("the file is a layout")
        });
        &LAYOUT
    }

    /// Computes the layout of this release. Unlike [`Layout::get_current`], it retains no memory.
    pub fn trace_protocol() -> Self {
        let mut layout = Self::default();
        layout.add_type::<Request>();
        layout.add_type::<Response>();
        layout.add_type::<TaskMessage>();
        layout.add_type::<EngineConfiguration>();
        layout.add_type::<Plan>();
        layout.add_defaults(&Scenario::default());
        layout.add_defaults(&Contract::default());
        layout.add_defaults(&TaskSettings::default());
        layout
    }

    /// Adds the definitions of `T` and of every type inside it, none of which may be recursive.
    pub fn add_type<T: Deserialize<'static>>(&mut self) {
        self.definitions.extend(tracer::trace_type::<T>());
    }

    /// Records the fields of every struct inside `value` as the defaults of that struct.
    pub fn add_defaults<T: Message + Serialize>(&mut self, value: &T) {
        let bytes = encode_value(value);
        let fields = conversion::list_fields(self, T::TYPE_NAME, &bytes)
            .expect("a value matches the layout of its type");
        for (type_name, index, default) in fields {
            if let Some(Definition::Struct(fields)) = self.definitions.get_mut(&type_name) {
                fields[index].default.get_or_insert(default);
            }
        }
    }

    /// Returns the names of the fields or variants of the type `type_name`.
    pub fn list_members(&self, type_name: &str) -> Vec<&str> {
        match self.definitions.get(type_name) {
            Some(Definition::Struct(fields)) => fields.iter().map(|field| &*field.name).collect(),
            Some(Definition::Enum(variants)) => {
                variants.iter().map(|variant| &*variant.name).collect()
            }
            None => Vec::new(),
        }
    }
}
