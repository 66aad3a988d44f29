//! The postcard encoding of values.

use serde::Serialize;

/// Returns the postcard encoding of `value`.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("protocol types have a postcard encoding")
}
