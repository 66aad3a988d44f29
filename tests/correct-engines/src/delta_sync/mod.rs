//! One request pushes a client's changed records and pulls those that changed since its cursor. The
//! backend checks membership, and detects a restore from the cursor alone. The transport must be
//! ordered.

mod backend;
mod client;

use serde::{Deserialize, Serialize};
use syncsim::{EditId, NotebookId};

use crate::record::Records;

pub use backend::DeltaBackend;
pub use client::DeltaClient;

/// The payload of a client's ping and of its answer, which is the encoding of `()`. No request or response is empty.
const PING: &[u8] = &[];

/// A commit of one notebook. A restored backend gives the same index another random tag.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Cursor {
    index: u32,
    tag: u64,
}

#[derive(Serialize, Deserialize)]
struct Request {
    notebook: NotebookId,
    id: u64,
    cursor: Cursor,
    records: Records,
    /// The pending edits that `records` contain.
    edits: Vec<EditId>,
}

#[derive(Serialize, Deserialize)]
struct Response {
    notebook: NotebookId,
    id: u64,
    /// `None` if the backend does not know the request's cursor, and has ignored its records.
    delta: Option<(Cursor, Records)>,
    /// The edits of the request that the backend has.
    stored_edits: Vec<EditId>,
}
