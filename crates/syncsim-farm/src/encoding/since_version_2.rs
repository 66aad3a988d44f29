//! A serde adapter for a field that protocol version 1 lacks: it takes no bytes in that version.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ACTIVE_VERSION, ProtocolVersion};

fn is_present(is_human_readable: bool) -> bool {
    is_human_readable || ACTIVE_VERSION.get() >= ProtocolVersion(2)
}

/// Writes nothing in version 1.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, output: S) -> Result<S::Ok, S::Error> {
    match is_present(output.is_human_readable()) {
        true => value.serialize(output),
        false => output.serialize_unit(),
    }
}

/// Returns the default in version 1.
pub fn deserialize<'de, T, D>(input: D) -> Result<T, D::Error>
where
    T: Deserialize<'de> + Default,
    D: Deserializer<'de>,
{
    match is_present(input.is_human_readable()) {
        true => T::deserialize(input),
        false => Ok(T::default()),
    }
}
