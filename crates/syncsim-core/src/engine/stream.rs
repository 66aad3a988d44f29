//! The types of listeners and byte streams, which behave as non-blocking TCP sockets do.

use std::io;

use serde::{Deserialize, Serialize};

use super::ConnectionId;
use crate::id::NodeId;

/// A listener on this port accepts the streams to every port.
pub const ANY_PORT: u16 = 0;

/// The result of a call on a listener or a stream.
pub type StreamResult<T> = Result<T, StreamError>;

/// A byte stream. Both ends use the same ID, and IDs are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub(crate) ConnectionId);

/// What [`Node::handle_stream_event`](super::Node::handle_stream_event) receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub enum StreamEvent {
    /// `peer` has connected to `port`, on which this process listens.
    Accepted {
        /// The new stream.
        stream: StreamId,
        /// The node that connected.
        peer: NodeId,
        /// The listener's port.
        port: u16,
    },
    /// This process's `connect_stream` succeeded.
    Connected {
        /// The stream whose state changed.
        stream: StreamId,
    },
    /// Bytes or the end of the peer's data have arrived. Bytes that stay unread are not reported again.
    Readable {
        /// The stream whose state changed.
        stream: StreamId,
    },
    /// The send buffer, which was full, has room again.
    Writable {
        /// The stream whose state changed.
        stream: StreamId,
    },
    /// `connect_stream` failed, or the stream broke. It is the stream's last event. What arrived
    /// earlier can still be read.
    Failed {
        /// The stream that failed.
        stream: StreamId,
        /// The cause.
        error: StreamError,
    },
}

/// Why a call on a listener or a stream failed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, Serialize, Deserialize,
)]
#[non_exhaustive]
pub enum StreamError {
    /// This process has no such open stream.
    #[error("the stream is closed, or belongs to another process")]
    BadStream,
    /// There is nothing to read, or no room to write.
    #[error("the call can succeed only after the stream's next event")]
    WouldBlock,
    /// The stream can no longer be written.
    #[error("this end has shut down its writes, or the peer has reset after the end of its data")]
    BrokenPipe,
    /// The port already has a listener.
    #[error("this process already listens on the port")]
    AddressInUse,
    /// The peer cannot be reached.
    #[error("the peer was offline or stopped, or this device was offline")]
    Unreachable,
    /// The stream was aborted.
    #[error("the stream was reset")]
    Reset,
    /// The peer stopped answering.
    #[error("the peer did not answer data or a keepalive")]
    TimedOut,
    /// The port has no listener.
    #[error("the peer does not listen on the port")]
    Refused,
}

impl StreamError {
    /// Returns the error number of Linux on x86_64, whichever platform runs the simulator.
    pub fn get_linux_errno(self) -> i32 {
        self.get_equivalents().0
    }

    fn get_equivalents(self) -> (i32, io::ErrorKind) {
        match self {
            Self::BadStream => (9, io::ErrorKind::InvalidInput),
            Self::WouldBlock => (11, io::ErrorKind::WouldBlock),
            Self::BrokenPipe => (32, io::ErrorKind::BrokenPipe),
            Self::AddressInUse => (98, io::ErrorKind::AddrInUse),
            Self::Reset => (104, io::ErrorKind::ConnectionReset),
            Self::TimedOut => (110, io::ErrorKind::TimedOut),
            Self::Refused => (111, io::ErrorKind::ConnectionRefused),
            Self::Unreachable => (113, io::ErrorKind::HostUnreachable),
        }
    }
}

impl From<StreamError> for io::Error {
    fn from(error: StreamError) -> Self {
        Self::new(error.get_equivalents().1, error)
    }
}
