//! The name of an oracle or reason that only a newer release knows.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const MAX_NAME_BYTES: usize = 32;

/// A snake-case name of at most 32 bytes. It is inline, so that the enums that hold it are `Copy`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnknownName([u8; MAX_NAME_BYTES]);

/// A text that is not a valid [`UnknownName`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a name of 1 to {MAX_NAME_BYTES} lowercase letters, digits and underscores")]
pub struct InvalidNameError;

impl UnknownName {
    pub fn as_str(&self) -> &str {
        let text = std::str::from_utf8(&self.0).expect("a name is ASCII");
        text.trim_end_matches('\0')
    }
}

impl FromStr for UnknownName {
    type Err = InvalidNameError;

    fn from_str(text: &str) -> Result<Self, InvalidNameError> {
        let is_valid_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        if !(1..=MAX_NAME_BYTES).contains(&text.len()) || !text.bytes().all(is_valid_byte) {
            return Err(InvalidNameError);
        }
        let mut bytes = [0; MAX_NAME_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Debug for UnknownName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl Serialize for UnknownName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for UnknownName {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = String::deserialize(input)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}

/// Implements serde and `Display` for an enum of unit variants and `Unknown(UnknownName)` that
/// derives serde with `remote = "Self"`. As text, every variant is its bare name.
macro_rules! implement_open_enum {
    ($name:ident) => {
        impl ::serde::Serialize for $name {
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match self {
                    Self::Unknown(name) if serializer.is_human_readable() => {
                        serializer.serialize_str(name.as_str())
                    }
                    _ => Self::serialize(self, serializer),
                }
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            fn deserialize<D: ::serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                if !input.is_human_readable() {
                    return Self::deserialize(input);
                }
                let text: String = ::serde::Deserialize::deserialize(input)?;
                Self::deserialize(::serde::de::value::StrDeserializer::new(&text))
                    .or_else(|error| text.parse().map(Self::Unknown).map_err(|_| error))
            }
        }

        impl ::std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                ::serde::Serialize::serialize(self, formatter)
            }
        }
    };
}

pub(crate) use implement_open_enum;
