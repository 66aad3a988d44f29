//! Serde adapters for a field that earlier protocol versions lack: it takes no bytes in those.

macro_rules! define_adapter {
    ($name:ident, $version:literal) => {
        #[doc = concat!("The adapter for a field that protocol version ", $version, " adds.")]
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            use crate::encoding::{ACTIVE_VERSION, ProtocolVersion};

            fn is_present(is_human_readable: bool) -> bool {
                is_human_readable || ACTIVE_VERSION.get() >= ProtocolVersion($version)
            }

            /// Writes nothing in an earlier version.
            pub fn serialize<T, S>(value: &T, output: S) -> Result<S::Ok, S::Error>
            where
                T: Serialize,
                S: Serializer,
            {
                match is_present(output.is_human_readable()) {
                    true => value.serialize(output),
                    false => output.serialize_unit(),
                }
            }

            /// Returns the default in an earlier version.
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
        }
    };
}

define_adapter!(since_version_2, 2);
define_adapter!(since_version_3, 3);
define_adapter!(since_version_4, 4);
define_adapter!(since_version_5, 5);
