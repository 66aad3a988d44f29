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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// This node's `connect` succeeded, or it accepted a connection from `peer`.
    ConnectionOpened {
        connection: ConnectionId,
        peer: NodeId,
    },
    /// A connection ended, or `connect` failed. A node gets no event for its own `close`.
    ConnectionClosed {
        connection: ConnectionId,
        reason: CloseReason,
    },
    Message {
        connection: ConnectionId,
        peer: NodeId,
        payload: &'a [u8],
    },
    /// `name` and `token` are those passed to `Context::set_timer`.
    Timer {
        timer: TimerId,
        name: &'static str,
        token: u64,
    },
    SyncCompleted {
        sync: SyncId,
    },
    /// The device's network went away or came back.
    ConnectivityChanged {
        is_online: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CloseReason {
    /// `connect` failed, because one end was offline or stopped.
    Unreachable,
    ClosedByPeer,
    Reset,
    TimedOut,
}
