//! The messages between clients and the backend. Any of them may be lost, duplicated or reordered.
//!
//! A position is an index into a notebook's log at the backend. A client's cursor is the position of
//! the first operation that it has not received, and the head is the length of the synced log.
//! Positions belong to an epoch, which each restore of the backend raises.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim::{ConnectionId, Context, EngineResult, NotebookId};

use crate::document::Document;
use crate::encoding::append_encoded;
use crate::operation::{AuthorId, OperationId};

/// The most operations in one request or response.
pub const MAX_PAGE_LENGTH: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub enum ClientMessage<'a> {
    Heartbeat,
    #[serde(borrow)]
    Request(Request<'a>),
}

/// The encoding of [`ClientMessage::Heartbeat`], and the prefix of that of the backend's answer.
/// Nine messages in ten are heartbeats, so they bypass the decoder of whole messages.
pub const HEARTBEAT_TAG: &[u8] = &[0];

/// The prefix of the encoding of [`BackendMessage::Update`].
const UPDATE_TAG: &[u8] = &[1];

/// Returns false for a message of another protocol, such as the page of a captive portal.
#[inline(always)]
pub fn is_backend_message(payload: &[u8]) -> bool {
    payload.starts_with(HEARTBEAT_TAG) || payload.starts_with(UPDATE_TAG)
}

/// Pushes the start of the outbox and pulls the log from `cursor` on.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request<'a> {
    pub notebook: NotebookId,
    /// The same in all retries of one request.
    pub id: u32,
    pub epoch: u32,
    pub cursor: u64,
    #[serde(with = "serde_bytes")]
    pub operations: &'a [u8],
}

#[derive(Debug, Serialize, Deserialize)]
pub enum BackendMessage<'a> {
    /// The sum of the heads of the client's notebooks. No cursor exceeds its head, so the client is
    /// up to date exactly if its cursors have the same sum.
    Heartbeat { head_sum: u64 },
    #[serde(borrow)]
    Update(Update<'a>),
}

/// A response or a broadcast.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Update<'a> {
    pub notebook: NotebookId,
    /// `None` in a broadcast.
    pub request_id: Option<u32>,
    pub epoch: u32,
    pub head: u64,
    #[serde(borrow)]
    pub content: Content<'a>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Content<'a> {
    #[serde(borrow)]
    Page(Page<'a>),
    /// An encoded [`Snapshot`], for a cursor that precedes the retained log.
    Snapshot(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// The operations at the positions `start..end`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Page<'a> {
    pub start: u64,
    pub end: u64,
    #[serde(with = "serde_bytes")]
    pub operations: &'a [u8],
}

/// The result of all operations before `position`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub position: u64,
    pub versions: VersionVector,
    pub document: Document,
}

/// The latest timestamp of each author in a log.
///
/// Every push starts at the oldest unconfirmed operation, so the log holds a prefix of each
/// author's operations and one timestamp per author describes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionVector(BTreeMap<AuthorId, u32>);

impl VersionVector {
    pub fn contains(&self, id: OperationId) -> bool {
        let latest = self.0.get(&id.author);
        latest.is_some_and(|&timestamp| id.timestamp <= timestamp)
    }

    pub fn insert(&mut self, id: OperationId) {
        let latest = self.0.entry(id.author).or_default();
        *latest = id.timestamp.max(*latest);
    }
}

/// Encodes messages into a reused buffer.
#[derive(Default)]
pub struct Encoder {
    buffer: Vec<u8>,
}

impl Encoder {
    #[inline(always)]
    pub fn encode_message(&mut self, message: &impl Serialize) -> EngineResult<&[u8]> {
        self.buffer.clear();
        append_encoded(&mut self.buffer, message)?;
        Ok(&self.buffer)
    }

    #[inline(always)]
    pub fn send_message(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        message: &impl Serialize,
    ) -> EngineResult<()> {
        context.send(connection, self.encode_message(message)?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeat_tag_matches_the_encoding_of_both_heartbeats() {
        let encoder = &mut Encoder::default();
        let request = encoder.encode_message(&ClientMessage::Heartbeat);
        assert_eq!(request.unwrap(), HEARTBEAT_TAG);
        let answer = encoder.encode_message(&BackendMessage::Heartbeat { head_sum: 300 });
        let head_sum = answer.unwrap().strip_prefix(HEARTBEAT_TAG).unwrap();
        assert_eq!(postcard::from_bytes(head_sum), Ok(300_u64));
    }
}
