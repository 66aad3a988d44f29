//! The buffer and the flow control of one end of a byte stream.

use std::collections::VecDeque;

use crate::engine::stream::StreamError;
use crate::time::{VirtualDuration, VirtualTime};

/// The time after which the transport gives up on a message that it sent on a broken connection.
pub(super) const SEND_TIMEOUT: VirtualDuration = VirtualDuration::from_secs(60);

/// The most bytes of one direction that are written and not yet read.
const WINDOW_BYTES: u32 = 128 << 10;

/// What one end of a stream has beyond that of a message connection.
pub(crate) struct StreamEnd {
    pub(crate) port: u16,
    pub(crate) received: VecDeque<u8>,
    /// The bytes that may be written before the peer reports that it has read more.
    pub(crate) send_capacity: u32,
    /// The bytes that were written and have not reached the peer.
    pub(crate) undelivered_byte_count: u32,
    /// The bytes that were read and not yet reported to the peer.
    unreported_byte_count: u32,
    pub(in crate::world) keepalive: Option<VirtualDuration>,
    /// Whether the keepalive has been disabled, which cancels its pending timeout.
    pub(in crate::world) is_keepalive_canceled: bool,
    /// Replaces `SEND_TIMEOUT`.
    pub(in crate::world) send_timeout: Option<VirtualDuration>,
    /// When `send_timeout` expires for the first segment that was lost.
    pub(super) retransmission_end: Option<VirtualTime>,
    /// Whether the end of the process resets the stream even if nothing is unread.
    pub(in crate::world) resets_on_exit: bool,
    pub(crate) has_shut_down: bool,
    pub(crate) has_peer_shut_down: bool,
    /// Whether an `Input::Readable` is queued.
    pub(crate) is_notification_queued: bool,
    pub(crate) is_refused: bool,
    /// Set from the failure until the process closes the stream.
    pub(crate) error: Option<StreamError>,
}

impl StreamEnd {
    pub(super) fn new(port: u16) -> Self {
        Self {
            port,
            received: VecDeque::new(),
            send_capacity: WINDOW_BYTES,
            undelivered_byte_count: 0,
            unreported_byte_count: 0,
            keepalive: None,
            is_keepalive_canceled: false,
            send_timeout: None,
            retransmission_end: None,
            resets_on_exit: true,
            has_shut_down: false,
            has_peer_shut_down: false,
            is_notification_queued: false,
            is_refused: false,
            error: None,
        }
    }

    /// Returns how long a silently broken stream stays unreported, or `None` for ever. A sender with
    /// a full buffer probes the peer's window.
    pub(super) fn get_silence_timeout(&self) -> Option<VirtualDuration> {
        let send_timeout = self.send_timeout.unwrap_or(SEND_TIMEOUT);
        let probe_timeout = (self.send_capacity == 0).then_some(send_timeout);
        probe_timeout.into_iter().chain(self.keepalive).min()
    }

    /// Moves received bytes into `buffer`. Returns their number, and the number of bytes that must
    /// now be reported to the peer as read.
    pub(in crate::world) fn take_bytes(&mut self, buffer: &mut [u8]) -> (usize, u32) {
        let length = buffer.len().min(self.received.len());
        buffer[..length].copy_from_slice(&self.received.make_contiguous()[..length]);
        self.received.drain(..length);
        if self.received.is_empty() {
            // Ends are never dropped, so none may keep its largest buffer.
            self.received = VecDeque::new();
        }
        self.unreported_byte_count += length as u32;
        if self.unreported_byte_count < WINDOW_BYTES / 2 {
            return (length, 0);
        }
        (length, std::mem::take(&mut self.unreported_byte_count))
    }
}
