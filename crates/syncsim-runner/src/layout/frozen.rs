//! Embeds values in a frozen layout into other postcard data, such as the rows of a released store.

use std::fmt;

use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::ser::{self, SerializeTuple};
use serde::{Deserializer, Serialize, Serializer};

use super::conversion::convert_message;
use super::reader::Input;
use super::{ConversionError, Layout, Shape};
use crate::encoding::encode_value;

/// Converts between some types of this release and an earlier layout of them.
pub struct FrozenEncoding {
    pub current: Layout,
    /// It is trusted not to be recursive.
    pub frozen: Layout,
}

impl FrozenEncoding {
    /// Omits the fields that the frozen `type_name` lacks. Fails for a variant that it lacks.
    pub fn encode_value(
        &self,
        type_name: &str,
        value: &impl Serialize,
    ) -> Result<Vec<u8>, ConversionError> {
        Ok(convert_message(&encode_value(value), type_name, &self.current, &self.frozen)?.0)
    }

    /// Writes the result of [`Self::encode_value`] to the postcard `output`, without a length.
    pub fn serialize<S: Serializer>(
        &self,
        type_name: &str,
        value: &impl Serialize,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        let bytes = (self.encode_value(type_name, value)).map_err(ser::Error::custom)?;
        let mut tuple = output.serialize_tuple(bytes.len())?;
        (bytes.iter()).try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }

    /// Reads what [`Self::serialize`] has written. A missing field gets its default.
    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        &self,
        type_name: &str,
        input: D,
    ) -> Result<T, D::Error> {
        let visitor = ValueVisitor {
            layout: &self.frozen,
            shape: Shape::Named(type_name.into()),
        };
        let bytes = input.deserialize_tuple(usize::MAX, visitor)?;
        let converted = convert_message(&bytes, type_name, &self.frozen, &self.current);
        postcard::from_bytes(&converted.map_err(de::Error::custom)?.0).map_err(de::Error::custom)
    }
}

/// Takes the bytes of one value from a tuple of all remaining bytes.
struct ValueVisitor<'a> {
    layout: &'a Layout,
    shape: Shape,
}

impl<'de> Visitor<'de> for ValueVisitor<'_> {
    type Value = Vec<u8>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the bytes of {:?}", self.shape)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut source: A) -> Result<Vec<u8>, A::Error> {
        let mut bytes = Vec::new();
        let mut input = || (source.next_element().ok()?).inspect(|&byte: &u8| bytes.push(byte));
        (input.skip_value(self.layout, &self.shape, 0)).map_err(de::Error::custom)?;
        Ok(bytes)
    }
}

impl<F: FnMut() -> Option<u8>> Input for F {
    fn read_byte(&mut self) -> Result<u8, ConversionError> {
        self().ok_or(ConversionError::Malformed)
    }
}
