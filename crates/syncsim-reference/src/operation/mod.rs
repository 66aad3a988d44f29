//! Operations: the replicated form of edits.

mod codec;

use serde::{Deserialize, Serialize};
use syncsim::ItemId;

pub use self::codec::OperationReader;

/// The author of operations. A client draws a new one at every start, so that it never reuses an
/// operation ID, even after its disk is wiped or restored from a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AuthorId(#[serde(with = "serde_bytes")] pub [u8; 8]);

/// A unique ID. An operation's ID is greater than that of every operation that its author had seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId {
    /// A Lamport timestamp.
    pub timestamp: u32,
    pub author: AuthorId,
}

/// Consecutive bytes of the text that one operation inserted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextRange {
    pub insertion: OperationId,
    pub start: u32,
    pub end: u32,
}

/// The point right after the first `offset` bytes of the text that one operation inserted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TextAnchor {
    pub insertion: OperationId,
    pub offset: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation<'a> {
    pub id: OperationId,
    pub note: ItemId,
    /// How often the note had been created again, as far as the author knew.
    pub generation: u32,
    pub change: Change<'a>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    Create {
        title: &'a str,
    },
    SetDeleted(bool),
    SetParent(Option<ItemId>),
    SetTitle(&'a str),
    AddTag(&'a str),
    /// Cancels these additions, so a concurrent addition of the same tag survives.
    RemoveTag(Vec<OperationId>),
    Increment(u64),
    /// Without an anchor the text goes to the start of the body. It is UTF-8, which is validated
    /// when the body is read: one long validation is faster than many short ones.
    InsertText {
        anchor: Option<TextAnchor>,
        text: &'a [u8],
    },
    DeleteText(Vec<TextRange>),
}
