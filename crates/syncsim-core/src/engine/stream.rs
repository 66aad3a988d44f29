//! The types of listeners and byte streams, which behave as non-blocking TCP sockets do.

use std::io;

use super::ConnectionId;
use crate::id::NodeId;

/// The result of a call on a listener or a stream.
pub type StreamResult<T> = Result<T, StreamError>;

/// A byte stream. Both ends use the same ID, and IDs are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub(crate) ConnectionId);

/// What [`Node::handle_stream_event`](super::Node::handle_stream_event) receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum StreamEvent {
    /// `peer` has connected to `port`, on which this process listens.
    Accepted {
        stream: StreamId,
        peer: NodeId,
        port: u16,
    },
    /// This process's `connect_stream` succeeded.
    Connected { stream: StreamId },
    /// Bytes or the end of the peer's data have arrived. Bytes that stay unread are not reported again.
    Readable { stream: StreamId },
    /// The send buffer, which was full, has room again.
    Writable { stream: StreamId },
    /// `connect_stream` failed, or the stream broke. It is the stream's last event. What arrived
    /// earlier can still be read.
    Failed {
        stream: StreamId,
        error: StreamError,
    },
}

/// Why a call on a listener or a stream failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[non_exhaustive]
pub enum StreamError {
    #[error("the stream is closed, or belongs to another process")]
    BadStream,
    #[error("the call can succeed only after the stream's next event")]
    WouldBlock,
    #[error("this end has shut down its writes")]
    BrokenPipe,
    #[error("this process already listens on the port")]
    AddressInUse,
    #[error("the peer was offline or stopped, or this device was offline")]
    Unreachable,
    #[error("the stream was reset")]
    Reset,
    #[error("the peer did not answer data or a keepalive")]
    TimedOut,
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
