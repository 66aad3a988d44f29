//! The edits and reads that a client answers, as the stdio and driver protocols send them.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, ser};
use serde_json::{Value, json};

use crate::id::{EditId, ItemId, NotebookId};

/// One call of a method of [`Client`](crate::engine::Client).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant is documented as its method")]
pub enum ClientRequest {
    ApplyEdit {
        notebook: NotebookId,
        edit: EditId,
        kind: String,
        arguments: Value,
    },
    ListItems {
        notebook: NotebookId,
    },
    ReadItem {
        notebook: NotebookId,
        item: ItemId,
    },
    ReadNotebook {
        notebook: NotebookId,
    },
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
