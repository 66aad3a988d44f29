//! Serializes a `&[u8]` with one copy. Serde would visit each byte, which gives the same encoding.

use serde::{Serialize, Serializer};

/// For `#[serde(serialize_with)]`.
#[inline]
pub fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Bytes that serialize with one copy.
#[derive(Debug, Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct Bytes<'a>(#[serde(serialize_with = "serialize_bytes")] pub &'a [u8]);

/// Wraps an argument of a declared call. The inherent `into_encodable` of bytes hides the trait's.
pub(super) struct Argument<T>(pub T);

impl<'a> Argument<&'a [u8]> {
    pub fn into_encodable(self) -> Bytes<'a> {
        Bytes(self.0)
    }
}

pub(super) trait IntoEncodable<T> {
    fn into_encodable(self) -> T;
}

impl<T> IntoEncodable<T> for Argument<T> {
    fn into_encodable(self) -> T {
        self.0
    }
}
