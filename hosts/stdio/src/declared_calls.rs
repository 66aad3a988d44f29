//! The JSON form of the calls that `syncsim_core::with_declared_calls` declares.

use serde_json::{Value, json};
use syncsim_core::boundary::types::{DeviceSession, Metadata, StorageResult};
use syncsim_core::id::{ClientId, NotebookId};

use crate::protocol::{Bytes, call};

/// What a declared parameter of the type `&Self` is in a message.
pub trait JsonSlice {
    type Owned;

    fn borrow_from(owned: &Self::Owned) -> &Self;
}

impl JsonSlice for str {
    type Owned = String;

    fn borrow_from(owned: &String) -> &str {
        owned
    }
}

impl JsonSlice for [u8] {
    type Owned = Bytes<'static>;

    fn borrow_from<'a>(owned: &'a Bytes<'static>) -> &'a [u8] {
        &owned.0
    }
}

/// The result of a declared query. An error becomes the answer's `errno`.
pub trait JsonResult {
    fn into_json(self) -> StorageResult<Value>;
}

impl<T: JsonResult> JsonResult for StorageResult<T> {
    fn into_json(self) -> StorageResult<Value> {
        self?.into_json()
    }
}

impl JsonResult for Metadata {
    fn into_json(self) -> StorageResult<Value> {
        Ok(json!(call::Metadata::from(self)))
    }
}

macro_rules! serialize_results {
    ($($type:ty),*) => {$(
        impl JsonResult for $type {
            fn into_json(self) -> StorageResult<Value> {
                Ok(json!(self))
            }
        }
    )*};
}

serialize_results!((), bool, u32, u64, String, Vec<String>, DeviceSession);
serialize_results!(Vec<(ClientId, NotebookId)>);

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
            fn $call:ident(&$(mut)? self $(, $argument:ident: $(&$slice:tt)? $($value:ident)?)*) $(-> $result:ty)?;
        )* })+
    ) => {
        $(#[$attribute])*
        #[allow(non_camel_case_types, reason = "a declared variant has the name of its call")]
        $visibility enum $name {
            $($variants)*
            $($($call { $(
                $argument: $(<$slice as $crate::JsonSlice>::Owned)?
                    $(syncsim_core::boundary::types::$value)?,
            )* },)*)+
        }

        impl $name {
            $visibility fn make_declared_call(
                self,
                context: &mut syncsim_core::engine::Context<'_>,
            ) -> syncsim_core::engine::file_system::StorageResult<serde_json::Value> {
                match self {
                    $($(Self::$call { $($argument),* } => $crate::JsonResult::into_json(context.$call($(
                        $(<$slice as $crate::JsonSlice>::borrow_from(&$argument))?
                        $(std::convert::identity::<syncsim_core::boundary::types::$value>($argument))?
                    ),*)),)*)+
                    _ => unreachable!("the caller handles each variant that is written out"),
                }
            }
        }
    };
}
