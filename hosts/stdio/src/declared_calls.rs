//! The JSON form of the calls that `syncsim_core::with_declared_calls` declares. Bytes are base64, and
//! a `Duration` is a number of microseconds.

use std::time::Duration;

use serde_json::{Value, json};
use syncsim_core::boundary::types::{
    AcknowledgementLevel, ClientId, DeviceSession, EditId, Metadata, NotebookId, Query,
    StorageResult, SyncStatus,
};

use crate::protocol::{Bytes, call};

/// The type of a declared parameter, without its `&`.
pub trait JsonParameter {
    /// The type of its field in a message.
    type Field;
    type Argument<'a>;

    fn convert_field(field: &Self::Field) -> Self::Argument<'_>;
}

/// The result of a declared query. An error becomes the answer's `errno`.
pub trait JsonResult {
    fn into_json(self) -> StorageResult<Value>;
}

macro_rules! define_results {
    ($(|$result:ident: $type:ty| $into_json:expr),*) => {$(
        impl<'a> JsonResult for $type {
            fn into_json(self) -> StorageResult<Value> {
                let $result = self;
                Ok(json!($into_json))
            }
        }
    )*};
}

macro_rules! define_conversions {
    ($($type:ty),*) => {
        $(define_conversions!($type as $type, |field: $type| *field, |result| result);)*
    };
    (
        $type:ty as $argument:ty,
        |$field:ident: $field_type:ty| $from_field:expr, |$result:ident| $into_json:expr
    ) => {
        impl JsonParameter for $type {
            type Field = $field_type;
            type Argument<'a> = $argument;

            fn convert_field($field: &Self::Field) -> Self::Argument<'_> {
                $from_field
            }
        }

        define_results!(|$result: $argument| $into_json);
    };
}

define_conversions!((), bool, i64, u16, u32, u64, usize);
define_conversions!(
    AcknowledgementLevel,
    ClientId,
    EditId,
    NotebookId,
    SyncStatus
);
define_conversions!(str as &'a str, |text: String| text, |text| text);
define_conversions!(
    [u8] as &'a [u8],
    |bytes: Bytes<'static>| &bytes.0,
    |bytes| Bytes(bytes.into())
);
define_conversions!(
    Duration as Duration,
    |micros: u64| Duration::from_micros(*micros),
    |duration| duration.as_micros()
);

impl<T: JsonParameter> JsonParameter for Option<T> {
    type Field = Option<T::Field>;
    type Argument<'a> = Option<T::Argument<'a>>;

    fn convert_field(field: &Self::Field) -> Self::Argument<'_> {
        field.as_ref().map(T::convert_field)
    }
}

impl<T: JsonResult> JsonResult for Option<T> {
    fn into_json(self) -> StorageResult<Value> {
        self.map_or(Ok(Value::Null), T::into_json)
    }
}

impl<T: JsonResult> JsonResult for StorageResult<T> {
    fn into_json(self) -> StorageResult<Value> {
        self?.into_json()
    }
}

define_results!(
    |text: String| text,
    |names: Vec<String>| names,
    |bytes: Vec<u8>| Bytes(bytes.into()),
    |memberships: Vec<(ClientId, NotebookId)>| memberships,
    |session: DeviceSession| session,
    |query: Query| query,
    |metadata: Metadata| call::Metadata::from(metadata)
);

/// Defines an enum of messages: the variants that are written out, and one for each call of the
/// sections that follow `with`. Its method `make_declared_call` makes the call of such a variant, and
/// panics for any other.
#[macro_export]
macro_rules! define_call_messages {
    ($(#[$attribute:meta])* $visibility:vis enum $name:ident $variants:tt with $($selection:ident),+) => {
        syncsim_core::with_declared_calls!(
            $crate::define_call_messages,
            @select [$($selection)+] [$(#[$attribute])* $visibility enum $name $variants]
        );
    };
    (@type [u8]) => { [u8] };
    (@type $name:ident $($inner:ident)?) => {
        syncsim_core::boundary::types::$name $(<syncsim_core::boundary::types::$inner>)?
    };
    (@select [reports] $enum:tt reports $reports:tt $($rest:tt)*) => {
        $crate::define_call_messages!(@define $enum $reports);
    };
    (@select [reports effects] $enum:tt reports $reports:tt effects $effects:tt $($rest:tt)*) => {
        $crate::define_call_messages!(@define $enum $reports $effects);
    };
    (@select [queries] $enum:tt reports $reports:tt effects $effects:tt queries $queries:tt $($rest:tt)*) => {
        $crate::define_call_messages!(@define $enum $queries);
    };
    (
        @define [$(#[$attribute:meta])* $visibility:vis enum $name:ident { $($variants:tt)* }]
        $({ $(
            $(#[$doc:meta])*
            fn $call:ident(&$(mut)? self $(, $argument:ident: $(&$slice:tt)? $($value:ident $(<$inner:ident>)?)?)*) $(-> $result:ty)?;
        )* })+
    ) => {
        $(#[$attribute])*
        #[allow(non_camel_case_types, reason = "a declared variant has the name of its call")]
        $visibility enum $name {
            $($variants)*
            $($($call { $(
                $argument: <$crate::define_call_messages!(@type $($slice)? $($value $($inner)?)?)
                    as $crate::JsonParameter>::Field,
            )* },)*)+
        }

        impl $name {
            $visibility fn make_declared_call(
                self,
                context: &mut syncsim_core::engine::Context<'_>,
            ) -> syncsim_core::engine::file_system::StorageResult<serde_json::Value> {
                match self {
                    $($(Self::$call { $($argument),* } => $crate::JsonResult::into_json(context.$call($(
                        <$crate::define_call_messages!(@type $($slice)? $($value $($inner)?)?)
                            as $crate::JsonParameter>::convert_field(&$argument)
                    ),*)),)*)+
                    _ => unreachable!("the caller handles each variant that is written out"),
                }
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use serde_json::from_value;

    use super::*;

    #[test]
    fn bytes_are_base64_and_a_duration_is_in_microseconds() {
        let field = from_value(json!("AQID")).unwrap();
        let bytes = <[u8]>::convert_field(&field);
        assert_eq!(bytes, [1, 2, 3]);
        assert_eq!(bytes.into_json(), Ok(json!("AQID")));
        assert_eq!(bytes.to_vec().into_json(), Ok(json!("AQID")));
        for (value, duration) in [
            (json!(1_500), Some(Duration::from_micros(1_500))),
            (Value::Null, None),
        ] {
            let field = from_value(value.clone()).unwrap();
            assert_eq!(Option::<Duration>::convert_field(&field), duration);
            assert_eq!(duration.into_json(), Ok(value));
        }
    }
}
