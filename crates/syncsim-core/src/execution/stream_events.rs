//! Turns the inputs of a connection that is a byte stream into the engine's stream events.

use std::borrow::Cow;

use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::engine::stream::{StreamError, StreamEvent, StreamId};
use crate::engine::{CloseReason, ConnectionId, Engine};
use crate::id::{MessageKey, NodeId};
use crate::index::ProcessIndex;
use crate::trace::{DropCause, Handler, TraceEvent};
use crate::world::network::EndState;
use crate::world::network::payloads::PayloadId;
use crate::world::scheduler::pending::{Cause, Input};

impl<E: Engine> Simulation<'_, E> {
    /// Call it once the handler of `Input::Opened` has been entered.
    #[cold]
    #[inline(never)]
    pub(super) fn report_opened_stream(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        peer: NodeId,
    ) -> Result<(), Abort> {
        let stream = StreamId(connection);
        let accepting_end = &mut self.world.connections[connection].ends[1];
        let event = if accepting_end.process == process {
            let port = accepting_end.get_stream_mut().port;
            StreamEvent::Accepted { stream, peer, port }
        } else {
            StreamEvent::Connected { stream }
        };
        self.call_stream_handler(process, event)
    }

    /// Call it once the handler of `Input::Closed` has been entered.
    #[cold]
    #[inline(never)]
    pub(super) fn report_failed_stream(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        reason: CloseReason,
    ) -> Result<(), Abort> {
        let state = self.world.get_ends(connection, process).0.get_stream_mut();
        let error = match reason {
            CloseReason::Unreachable if state.is_refused => StreamError::Refused,
            CloseReason::Unreachable => StreamError::Unreachable,
            CloseReason::Reset if state.has_peer_shut_down => StreamError::BrokenPipe,
            CloseReason::Reset | CloseReason::ClosedByPeer => StreamError::Reset,
            CloseReason::TimedOut => StreamError::TimedOut,
        };
        state.error = Some(error);
        let stream = StreamId(connection);
        self.call_stream_handler(process, StreamEvent::Failed { stream, error })
    }

    /// Handles the orderly close of the peer, which leaves this end open.
    #[cold]
    #[inline(never)]
    pub(super) fn handle_peer_close(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) -> Result<(), Abort> {
        let (end, peer_end) = self.world.get_ends(connection, process);
        if end.state != EndState::Open {
            return Ok(());
        }
        let had_peer_shut_down =
            std::mem::replace(&mut end.get_stream_mut().has_peer_shut_down, true);
        let peer = peer_end.process;
        if end.get_stream_mut().send_capacity == 0 {
            // A writer that waits for room probes the window of the closed end.
            (self.world).reject_segment(process, connection, cause.derive(3));
        }
        let peer = self.world.get_node_id(peer);
        self.world
            .record_trace(process, || TraceEvent::ConnectionClosed {
                connection,
                peer,
                reason: Some(CloseReason::ClosedByPeer),
            });
        if had_peer_shut_down {
            return Ok(());
        }
        self.report_readable_stream(process, connection, cause)
    }

    #[cold]
    #[inline(never)]
    pub(super) fn handle_segment(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let message = MessageKey(cause.key.0);
        let (end, peer_end) = world.connections[connection].get_ends(process);
        let sender = peer_end.process;
        let bytes = world.payloads.get(&payload);
        if end.state != EndState::Open {
            if !bytes.is_empty() {
                world.reject_segment(sender, connection, cause.derive(3));
            }
            world.drop_message(sender, process, message, payload, DropCause::Disconnected);
            return Ok(());
        }
        let undelivered_count = &mut peer_end.get_stream_mut().undelivered_byte_count;
        *undelivered_count = undelivered_count.saturating_sub(bytes.len() as u32);
        let state = end.get_stream_mut();
        state.received.extend(bytes);
        state.has_peer_shut_down |= bytes.is_empty();
        // A queued notification lets the segments that are due at the same time arrive first.
        let was_queued = state.is_notification_queued;
        let is_queued = was_queued || cause.key.derive_named("coalesce").draw_below(2) == 0;
        state.is_notification_queued = is_queued;
        if is_queued && !was_queued {
            world.schedule_input(world.now, process, cause, Input::Readable(connection));
        }
        self.search_delivery(process, Some(connection), payload);
        self.record_delivery(sender, process, cause);
        let world = &mut self.world;
        if !is_queued {
            world.enter_handler(process, Handler::Message, cause, message.0);
        }
        let from = world.get_node_id(sender);
        let buffer = world.payloads.take(payload);
        world.record_trace(process, || TraceEvent::MessageDelivered {
            message,
            connection,
            from,
            payload: Cow::Borrowed(
                (buffer.as_deref().or(payload.get_inline_bytes())).unwrap_or_default(),
            ),
        });
        world.payloads.release(payload, buffer);
        if is_queued {
            return Ok(());
        }
        let stream = StreamId(connection);
        self.call_stream_handler(process, StreamEvent::Readable { stream })
    }

    #[cold]
    #[inline(never)]
    pub(super) fn report_readable_stream(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        cause: Cause,
    ) -> Result<(), Abort> {
        let end = self.world.get_ends(connection, process).0;
        end.get_stream_mut().is_notification_queued = false;
        if end.state != EndState::Open {
            return Ok(());
        }
        (self.world).enter_handler(process, Handler::Message, cause, cause.key.0);
        let stream = StreamId(connection);
        self.call_stream_handler(process, StreamEvent::Readable { stream })
    }

    #[cold]
    #[inline(never)]
    pub(super) fn handle_window_update(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        byte_count: u32,
        cause: Cause,
    ) -> Result<(), Abort> {
        let end = self.world.get_ends(connection, process).0;
        let is_open = end.state == EndState::Open;
        let state = end.get_stream_mut();
        let was_full = state.send_capacity == 0;
        state.send_capacity += byte_count;
        if !is_open || !was_full || state.has_shut_down {
            return Ok(());
        }
        (self.world).enter_handler(process, Handler::Message, cause, byte_count.into());
        let stream = StreamId(connection);
        self.call_stream_handler(process, StreamEvent::Writable { stream })
    }

    fn call_stream_handler(
        &mut self,
        process: ProcessIndex,
        event: StreamEvent,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let result = self.instances[process].handle_stream_event(&mut Context::new(world), event);
        self.finish_event_handler(result)
    }
}
