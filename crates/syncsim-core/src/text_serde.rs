//! Newtypes that are text in JSON and TOML, and their raw value in postcard.

/// Implements serde for a newtype with `Display` and `FromStr`.
///
/// `from_raw` and `to_raw` convert the field from and to the value that postcard encodes. With
/// `describes_errors`, the error of `FromStr` already names the type and the text.
#[doc(hidden)]
#[macro_export]
macro_rules! implement_text_serde {
    ($name:ident) => {
        $crate::implement_text_serde!($name, to_raw = |raw| raw, from_raw = |raw| raw);
    };
    ($name:ident, describes_errors) => {
        $crate::implement_text_serde!(@implement $name, |raw| raw, |raw| raw, |_, error| error);
    };
    ($name:ident, to_raw = $to_raw:expr, from_raw = $from_raw:expr) => {
        $crate::implement_text_serde!(@implement $name, $to_raw, $from_raw, |text, error| {
            format!("invalid {} {text:?}: {error}", stringify!($name))
        });
    };
    (@implement $name:ident, $to_raw:expr, $from_raw:expr, $describe_error:expr) => {
        impl ::serde::Serialize for $name {
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    ::serde::Serialize::serialize(&$to_raw(self.0), serializer)
                }
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            fn deserialize<D: ::serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                if !input.is_human_readable() {
                    return ::serde::Deserialize::deserialize(input).map($from_raw).map(Self);
                }
                let text: String = ::serde::Deserialize::deserialize(input)?;
                text.parse()
                    .map_err(|error| ::serde::de::Error::custom($describe_error(&text, error)))
            }
        }
    };
}
