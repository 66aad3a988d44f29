//! Clients push whole records, and poll for those that changed since their cursor. The backend
//! merges them, and keeps nothing in memory. The transport must be ordered.

mod backend;
mod caching_client;
mod client_tables;
mod storing_client;
mod subset;

use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::{EditId, ItemId, NotebookId, Query};

use crate::record::{Record, Records};

pub use backend::RecordBackend;
pub use caching_client::CachingClient;
pub use storing_client::StoringClient;
pub use subset::QueryChangePolicy;

const POLL_INTERVAL: Duration = Duration::from_secs(45);

#[derive(Serialize, Deserialize)]
enum Request {
    /// `edit` is the latest local edit that `record` contains.
    Push {
        item: ItemId,
        record: Rc<Record>,
        edit: EditId,
    },
    PullRecords {
        cursor: u32,
    },
    PullIndex {
        cursor: u32,
    },
    Fetch(Vec<ItemId>),
    PullSubset {
        query: Option<Query>,
        cursor: u32,
    },
}

#[derive(Serialize, Deserialize)]
enum Response {
    Stored {
        item: ItemId,
        edit: EditId,
    },
    Records {
        cursor: u32,
        records: Records,
    },
    /// Tells whether each changed item is visible.
    Index {
        cursor: u32,
        items: Vec<(ItemId, bool)>,
    },
    /// It precedes each `Stored` of a backend that serves queries.
    Head(u32),
    Subset(SubsetChanges),
}

/// The items that have changed from `cursor` to `head`.
#[derive(Serialize, Deserialize)]
struct SubsetChanges {
    query: Option<Query>,
    cursor: u32,
    head: u32,
    /// Those that exist and match `query`.
    records: Records,
    /// The others.
    removed_items: Vec<ItemId>,
}

type Message<T> = (NotebookId, T);

/// Removes and returns the prefix of `pending_edits` that ends with `edit`.
fn take_stored_edits(pending_edits: &mut Vec<EditId>, edit: EditId) -> Vec<EditId> {
    let stored_count = pending_edits
        .iter()
        .position(|&pending| pending == edit)
        .map_or(0, |index| index + 1);
    pending_edits.drain(..stored_count).collect()
}
