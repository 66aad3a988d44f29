//! The edits and reads that a client answers, for every protocol.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, ser};
use serde_json::{Value, json};

use crate::id::{EditId, ItemId, NotebookId};

/// Calls the macro `$consumer` with an enum that has a variant for each method of
/// [`Client`](crate::engine::Client), between the variants `$before` and `$after`. `$content` are the
/// fields in which the protocol sends an edit.
///
/// Saved builds know the variants by their indexes, so a new one goes behind `$after`.
#[doc(hidden)]
#[macro_export]
macro_rules! with_client_requests {
    (
        $consumer:ident! { $($header:tt)* }
        before { $($before:tt)* }
        content { $($content:tt)* }
        after { $($after:tt)* }
    ) => {
        $consumer! {
            $($header)* {
                $($before)*
                ApplyEdit { notebook: NotebookId, edit: EditId, $($content)* },
                ListItems { notebook: NotebookId },
                ReadItem { notebook: NotebookId, item: ItemId },
                ReadNotebook { notebook: NotebookId },
                $($after)*
            }
        }
    };
}

macro_rules! define_with_source {
    ($($declaration:tt)*) => {
        $($declaration)*

        impl ClientRequest {
            /// The declaration, from which the TypeScript type is generated.
            #[doc(hidden)]
            pub const SOURCE: &str = stringify!($($declaration)*);
        }
    };
}

with_client_requests! {
    define_with_source! {
        /// One call of a method of [`Client`](crate::engine::Client), as the JSON protocols send it.
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(tag = "type", rename_all = "snake_case")]
        #[expect(missing_docs, reason = "each variant is documented as its method")]
        pub enum ClientRequest
    }
    before {}
    content { kind: String, arguments: Value }
    after {}
}

impl ClientRequest {
    /// Returns the request for `edit`. The edit of every model serializes as its arguments by its kind.
    pub fn from_edit(
        notebook: NotebookId,
        id: EditId,
        edit: &impl Serialize,
    ) -> serde_json::Result<Self> {
        let mut entries = BTreeMap::<String, Value>::deserialize(serde_json::to_value(edit)?)?;
        let (kind, arguments) =
            (entries.pop_first().filter(|_| entries.is_empty())).ok_or_else(|| {
                <serde_json::Error as ser::Error>::custom(format!(
                    "{id} does not have exactly one kind"
                ))
            })?;
        Ok(Self::ApplyEdit {
            notebook,
            edit: id,
            kind,
            arguments,
        })
    }

    /// Converts the `kind` and the `arguments` of [`Self::ApplyEdit`] back into an edit.
    pub fn parse_edit<T: DeserializeOwned>(kind: &str, arguments: Value) -> serde_json::Result<T> {
        serde_json::from_value(json!({kind: arguments}))
    }

    /// Names the request in the error for one that is never answered.
    pub fn get_description(&self) -> &'static str {
        match self {
            Self::ApplyEdit { .. } => "`apply_edit`",
            Self::ListItems { .. } => "`list_items`",
            Self::ReadItem { .. } => "`read_item`",
            Self::ReadNotebook { .. } => "`read_notebook`",
        }
    }
}
