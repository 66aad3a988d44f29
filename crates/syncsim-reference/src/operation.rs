//! Operations: the replicated form of edits.

use serde::{Deserialize, Serialize};
use syncsim::{EngineResult, ItemId};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextRange {
    pub insertion: OperationId,
    pub start: u32,
    pub end: u32,
}

/// The point right after the first `offset` bytes of the text that one operation inserted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextAnchor {
    pub insertion: OperationId,
    pub offset: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation<'a> {
    pub id: OperationId,
    pub note: ItemId,
    #[serde(borrow)]
    pub change: Change<'a>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change<'a> {
    Create {
        title: &'a str,
    },
    SetDeleted(bool),
    SetParent(Option<ItemId>),
    SetTitle(&'a str),
    AddTag(&'a str),
    RemoveTag(&'a str),
    Increment(u64),
    /// Without an anchor the text goes to the start of the body.
    InsertText {
        anchor: Option<TextAnchor>,
        text: &'a str,
    },
    DeleteText(Vec<TextRange>),
}

/// Decodes concatenated operations one at a time, without copying their text.
pub struct OperationReader<'a> {
    remainder: &'a [u8],
}

impl<'a> OperationReader<'a> {
    pub fn new(encoded: &'a [u8]) -> Self {
        Self { remainder: encoded }
    }

    /// Returns the next operation and its encoding, or `None` at the end.
    #[inline]
    pub fn read_operation(&mut self) -> EngineResult<Option<(Operation<'a>, &'a [u8])>> {
        if self.remainder.is_empty() {
            return Ok(None);
        }
        let (operation, remainder) = postcard::take_from_bytes(self.remainder)?;
        let encoded = &self.remainder[..self.remainder.len() - remainder.len()];
        self.remainder = remainder;
        Ok(Some((operation, encoded)))
    }

    pub fn skip_operations(&mut self, count: u64) -> EngineResult<()> {
        for _ in 0..count {
            self.read_operation()?;
        }
        Ok(())
    }

    /// Returns the encoding of the operations that have not been read.
    pub fn get_remainder(&self) -> &'a [u8] {
        self.remainder
    }
}
