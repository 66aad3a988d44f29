//! The events that a node handles.

use serde::{Deserialize, Serialize};

use crate::id::NodeId;

/// A connection. Both ends use the same ID, and IDs are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u32);

/// A pending timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimerId(pub u64);

/// A sync that was started. A node's syncs from `Context::start_sync` complete in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SyncId(pub u64);

/// Something that happened to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event<'a> {
    /// This node's `connect` succeeded, or it accepted a connection from `peer`.
    ConnectionOpened {
        /// The new connection.
        connection: ConnectionId,
        /// The node at the other end.
        peer: NodeId,
    },
    /// A connection ended, or `connect` failed. A node gets no event for its own `close`.
    ConnectionClosed {
        /// The connection that ended.
        connection: ConnectionId,
        /// Why it ended.
        reason: CloseReason,
    },
    /// A message arrived.
    Message {
        /// The connection that carried it.
        connection: ConnectionId,
        /// The sender.
        peer: NodeId,
        /// The bytes that the sender passed to `Context::send`.
        #[serde(serialize_with = "crate::boundary::serialize_bytes")]
        payload: &'a [u8],
    },
    /// `name` and `token` are those passed to `Context::set_timer`.
    Timer {
        /// The ID that `Context::set_timer` returned.
        timer: TimerId,
        /// The timer's name.
        #[serde(skip)]
        name: &'static str,
        /// The timer's token.
        token: u64,
    },
    /// A sync from `Context::start_sync` completed.
    SyncCompleted {
        /// The ID that `Context::start_sync` returned.
        sync: SyncId,
    },
    /// The device's network went away or came back.
    ConnectivityChanged {
        /// Whether the device now has a network.
        is_online: bool,
    },
}

/// Why a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CloseReason {
    /// `connect` failed, because one end was offline or stopped.
    Unreachable,
    /// The peer closed it.
    ClosedByPeer,
    /// It was aborted.
    Reset,
    /// The transport detected that it was silently broken.
    TimedOut,
}
