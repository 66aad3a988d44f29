//! The encoding of each type of field, whose other end is `message-buffers.ts`.
//!
//! A number is an `f64`, and bytes and text follow their length as a `u32`. All are little-endian.

use syncsim_core::contract::AcknowledgementLevel;
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId};

use crate::protocol::{Bytes, NodeName, Scope};

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("a field needs {expected_bytes} bytes, but {remaining_bytes} remain")]
    Truncated {
        expected_bytes: usize,
        remaining_bytes: usize,
    },
    #[error("unknown tag {0}")]
    UnknownTag(u8),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    ExactJson(#[from] crate::exact_json::ExactJsonError),
    #[error(transparent)]
    Utf8(#[from] std::str::Utf8Error),
}

pub type Decoded<T> = Result<T, DecodeError>;

pub trait Encode {
    fn encode(&self, output: &mut Vec<u8>);
}

pub trait Decode: Sized {
    /// Removes the value from the start of `input`.
    fn decode(input: &mut &[u8]) -> Decoded<Self>;
}

impl Encode for f64 {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.to_le_bytes());
    }
}

impl Encode for bool {
    fn encode(&self, output: &mut Vec<u8>) {
        output.push((*self).into());
    }
}

impl Encode for [u8] {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend((self.len() as u32).to_le_bytes());
        output.extend_from_slice(self);
    }
}

impl Encode for [(String, Bytes<'_>)] {
    fn encode(&self, output: &mut Vec<u8>) {
        (self.len() as f64).encode(output);
        for (key, value) in self {
            key.encode(output);
            value.encode(output);
        }
    }
}

macro_rules! encode_by_conversion {
    ($($value:ident: $source:ty => $converted:expr,)*) => {$(
        impl Encode for $source {
            fn encode(&self, output: &mut Vec<u8>) {
                let $value = self;
                $converted.encode(output);
            }
        }
    )*};
}

encode_by_conversion! {
    number: i32 => f64::from(*number),
    number: u16 => f64::from(*number),
    number: u64 => *number as f64,
    micros: u128 => *micros as u64,
    item: ItemId => f64::from(item.0),
    notebook: NotebookId => f64::from(notebook.0),
    text: str => text.as_bytes(),
    bytes: Bytes<'_> => bytes.0,
    node: NodeName => match node.0 {
        NodeId::Backend => -1.0,
        NodeId::Client(client) => f64::from(client.0),
    },
}

pub fn take_bytes<'a>(input: &mut &'a [u8], expected_bytes: usize) -> Decoded<&'a [u8]> {
    let remaining_bytes = input.len();
    (input.split_off(..expected_bytes)).ok_or(DecodeError::Truncated {
        expected_bytes,
        remaining_bytes,
    })
}

/// Removes a length and that many bytes from the start of `input`.
pub fn take_slice<'a>(input: &mut &'a [u8]) -> Decoded<&'a [u8]> {
    let length = u32::from_le_bytes(Decode::decode(input)?);
    take_bytes(input, length as usize)
}

impl<const LENGTH: usize> Decode for [u8; LENGTH] {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        Ok((take_bytes(input, LENGTH)?.try_into()).expect("the slice has LENGTH bytes"))
    }
}

impl Decode for u8 {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        Decode::decode(input).map(Self::from_le_bytes)
    }
}

impl Decode for u64 {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        Ok(f64::from_le_bytes(Decode::decode(input)?) as Self)
    }
}

impl Decode for Bytes<'static> {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        Ok(Self(take_slice(input)?.to_vec().into()))
    }
}

impl Decode for String {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        Ok(str::from_utf8(take_slice(input)?)?.into())
    }
}

/// These fields are JSON text, so that their declarations validate what an engine has passed.
macro_rules! decode_as_json {
    ($($target:ty),*) => {$(
        impl Decode for $target {
            fn decode(input: &mut &[u8]) -> Decoded<Self> {
                Ok(serde_json::from_slice(take_slice(input)?)?)
            }
        }
    )*};
}

decode_as_json!(bool, AcknowledgementLevel, EditId, Scope);

impl<T: Decode> Decode for Option<T> {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        ((u8::decode(input)? != 0).then(|| T::decode(input))).transpose()
    }
}

impl<K: Decode, V: Decode> Decode for Vec<(K, V)> {
    fn decode(input: &mut &[u8]) -> Decoded<Self> {
        (0..u64::decode(input)?)
            .map(|_| Ok((K::decode(input)?, V::decode(input)?)))
            .collect()
    }
}
