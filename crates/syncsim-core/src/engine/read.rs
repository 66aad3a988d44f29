//! Validates what a client's reads return, before a map or a set can hide a defect.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::id::{EditId, ItemId, NodeId};
use crate::ledger::Ledger;
use crate::model::{Model, NotebookState, quote_text};
use crate::result::{Oracle, Violation};
use crate::time::VirtualTime;

/// A result of a read that no correct state has. As an [`EngineError`](super::EngineError) it fails
/// the `model` oracle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum InvalidRead {
    /// The item is listed more than once.
    DuplicatedItem(ItemId),
    /// A note has the tag more than once.
    DuplicatedTag(String),
    /// A row has the column more than once.
    DuplicatedColumn(String),
    /// The item is listed, but reads as absent.
    UnreadableItem(ItemId),
    /// The item can be read, but is not listed.
    UnlistedItem(ItemId),
    /// `read_item` and `read_notebook` return different content for the item.
    InconsistentItem(ItemId),
}

impl InvalidRead {
    pub(super) fn get_kind(&self) -> &'static str {
        match self {
            Self::DuplicatedItem(_) => "duplicated_item",
            Self::DuplicatedTag(_) | Self::DuplicatedColumn(_) => "duplicated_value",
            Self::UnreadableItem(_) => "unreadable_item",
            Self::UnlistedItem(_) => "unlisted_item",
            Self::InconsistentItem(_) => "inconsistent_item",
        }
    }

    pub(crate) fn create_violation(
        &self,
        node: NodeId,
        time: VirtualTime,
        ledger: &Ledger,
    ) -> Box<Violation> {
        let message = format!("A read of {node} at {time} is invalid: {self}.");
        let mut violation = Violation::new(Oracle::Model, self.get_kind(), message);
        if let NodeId::Client(client) = node {
            violation.witness.clients = vec![client];
        }
        violation.witness.item = match self {
            Self::DuplicatedItem(item)
            | Self::UnreadableItem(item)
            | Self::UnlistedItem(item)
            | Self::InconsistentItem(item) => Some(*item),
            Self::DuplicatedTag(_) | Self::DuplicatedColumn(_) => None,
        };
        // An item of a built-in model has the number of the edit that created it.
        if let Some(creation) = violation
            .witness
            .item
            .and_then(|item| ledger.get_record(EditId(item.0)))
        {
            violation.witness.edit = Some(creation.id);
            violation.witness.notebook = Some(creation.notebook);
        }
        violation
    }
}

impl fmt::Display for InvalidRead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::DuplicatedItem(item) => write!(formatter, "it lists {item} more than once"),
            Self::DuplicatedTag(tag) => write!(
                formatter,
                "a note has the tag {} more than once",
                quote_text(tag)
            ),
            Self::DuplicatedColumn(column) => write!(
                formatter,
                "a row has the column {} more than once",
                quote_text(column)
            ),
            Self::UnreadableItem(item) => {
                write!(formatter, "it lists {item}, but reads it as absent")
            }
            Self::UnlistedItem(item) => write!(formatter, "it reads {item}, but does not list it"),
            Self::InconsistentItem(item) => write!(
                formatter,
                "`read_item` and `read_notebook` differ in the content of {item}"
            ),
        }
    }
}

/// Checks that `items`, a result of `list_items`, has no item twice.
pub(crate) fn validate_item_list(items: &[ItemId]) -> Result<(), InvalidRead> {
    if items.is_sorted_by(|first, second| first < second) {
        return Ok(());
    }
    let mut items = items.to_vec();
    items.sort_unstable();
    let duplicate = items.windows(2).find(|pair| pair[0] == pair[1]);
    duplicate.map_or(Ok(()), |pair| Err(InvalidRead::DuplicatedItem(pair[0])))
}

/// Converts each listed item and the result of reading it into the result of `read_notebook`.
///
/// # Errors
/// If an item occurs twice or was read as absent, which `collect` would hide.
pub fn collect_items<M: Model>(
    entries: impl IntoIterator<Item = (ItemId, Option<M::Item>)>,
) -> Result<NotebookState<M>, InvalidRead> {
    let mut state = NotebookState::<M>::new();
    for (id, item) in entries {
        match item.map(|item| state.insert(id, item)) {
            Some(Some(_)) => return Err(InvalidRead::DuplicatedItem(id)),
            None if !M::ALLOWS_UNREADABLE_ITEMS => return Err(InvalidRead::UnreadableItem(id)),
            _ => {}
        }
    }
    Ok(state)
}
