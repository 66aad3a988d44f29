//! Turns each input of a ready process into a call of its engine.

use std::borrow::Cow;

use super::checkers::oracle::settlement;
use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::engine::{CloseReason, ConnectionId, Engine, Event, SyncId, TimerId};
use crate::id::{MessageKey, NodeId};
use crate::index::ProcessIndex;
use crate::result::HarnessErrorReason;
use crate::trace::{DropCause, Handler, TraceEvent};
use crate::world::network::EndState;
use crate::world::network::payloads::PayloadId;
use crate::world::process::timers::Timer;
use crate::world::scheduler::pending::{Cause, Input};

impl<E: Engine> Simulation<'_, E> {
    /// Handles an input of a ready process, unless it was meant for an earlier start or a closed end.
    #[inline(always)]
    pub(super) fn handle_input(
        &mut self,
        process: ProcessIndex,
        input: Input,
        cause: Cause,
    ) -> Result<(), Abort> {
        if cause.get_depth() > self.max_causal_depth || self.world.event_count >= self.event_limit {
            return Err(self.report_exceeded_limit(process, cause));
        }
        let world = &mut self.world;
        let event = match input {
            Input::Operation(id, event) => return self.handle_operation_event(process, id, event),
            Input::Message {
                connection,
                payload,
                is_copy,
            } => return self.handle_message(process, connection, payload, is_copy, cause),
            Input::Device { start_count, input } => {
                return self.handle_device_input(process, start_count, input, cause);
            }
            Input::Edit(_) | Input::Read { .. }
                if world.postpone_user_input(process, input, cause) =>
            {
                return Ok(());
            }
            Input::Edit(step_index) => return self.apply_edit(process, step_index, cause, None),
            Input::Read { message_count } => return self.apply_read(process, message_count),
            Input::Timer(timer) => return self.handle_timer(process, timer, cause),
            Input::Readable(connection) => {
                return self.report_readable_stream(process, connection, cause);
            }
            Input::WindowUpdate {
                connection,
                byte_count,
            } => {
                return self.handle_window_update(process, connection, byte_count, cause);
            }
            Input::Closed(connection, CloseReason::ClosedByPeer) if world.is_stream(connection) => {
                return self.handle_peer_close(process, connection, cause);
            }
            Input::Closed(connection, CloseReason::TimedOut)
                if world.is_timeout_obsolete(process, connection) =>
            {
                return Ok(());
            }
            Input::Opened(connection) => {
                let (end, peer_end) = world.get_ends(connection, process);
                if end.state != EndState::Opening {
                    return Ok(());
                }
                end.state = EndState::Open;
                let peer = peer_end.process;
                let peer = world.get_node_id(peer);
                world.enter_handler(
                    process,
                    Handler::ConnectionOpened,
                    cause,
                    connection.0.into(),
                );
                world.record_trace(process, || TraceEvent::ConnectionOpened {
                    connection,
                    peer,
                });
                if world.is_stream(connection) {
                    return self.report_opened_stream(process, connection, peer);
                }
                Event::ConnectionOpened { connection, peer }
            }
            Input::Closed(connection, reason) => {
                let Some(peer) = world.close_end(process, connection) else {
                    return Ok(());
                };
                if reason == CloseReason::Unreachable {
                    (self.checkers.meters).check_reconnect_rate(
                        world.now,
                        process,
                        cause.get_depth(),
                    )?;
                }
                let peer = world.get_node_id(peer);
                world.enter_handler(
                    process,
                    Handler::ConnectionClosed,
                    cause,
                    u64::from(connection.0) << 8 | reason as u64,
                );
                world.record_trace(process, || TraceEvent::ConnectionClosed {
                    connection,
                    peer,
                    reason: Some(reason),
                });
                if world.is_stream(connection) {
                    return self.report_failed_stream(process, connection, reason);
                }
                Event::ConnectionClosed { connection, reason }
            }
            Input::SyncCompleted { start_count, .. }
            | Input::ConnectivityChanged { start_count, .. }
            | Input::AccessChanged { start_count, .. }
                if start_count != world.processes[process].get_start_count() =>
            {
                return Ok(());
            }
            Input::AccessChanged { change_index, .. } => {
                return self.handle_access_change(process, change_index, cause);
            }
            Input::ProxyResponse(connection, response) => {
                return self.handle_proxy_response(process, connection, response, cause);
            }
            Input::SyncCompleted { sync_number, .. } => {
                world.enter_handler(process, Handler::SyncCompleted, cause, sync_number.into());
                Event::SyncCompleted {
                    sync: SyncId(sync_number.into()),
                }
            }
            Input::ConnectivityChanged { is_online, .. } => {
                world.enter_handler(
                    process,
                    Handler::ConnectivityChanged,
                    cause,
                    is_online.into(),
                );
                Event::ConnectivityChanged { is_online }
            }
        };
        self.call_handler(process, event)
    }

    #[inline(always)]
    fn handle_timer(
        &mut self,
        process: ProcessIndex,
        timer: TimerId,
        mut cause: Cause,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let start_count = world.processes[process].get_start_count();
        let removed = world.timers.remove(timer, process);
        let Some(fired @ Timer { name, token, .. }) =
            removed.filter(|fired| fired.start_count == start_count)
        else {
            return Ok(());
        };
        let is_backend = world.get_node_id(process) == NodeId::Backend;
        let had_delay = cause.get_depth() == 0;
        let is_overdue =
            is_backend && !had_delay && world.backend_pause.consume_skipped_timer(name);
        if is_overdue {
            cause.record_delay(0);
        }
        world.counters.count_timer(name);
        world.enter_handler(process, Handler::Timer, cause, cause.key.0);
        world.record_trace(process, || TraceEvent::TimerFired {
            name: Cow::Borrowed(name),
        });
        self.call_handler(process, Event::Timer { timer, name, token })?;
        if !is_overdue {
            self.meter_timer(&fired);
        }
        if is_backend && had_delay {
            self.world.pause_backend_if_idle(name);
        }
        Ok(())
    }

    #[inline(always)]
    fn handle_message(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        is_copy: bool,
        cause: Cause,
    ) -> Result<(), Abort> {
        if self.world.payloads.get(&payload).len()
            >= self.checkers.meters.payloads.min_examined_length
        {
            let sender = self.world.get_ends(connection, process).1.process;
            let bytes = self.world.payloads.get(&payload);
            (self.checkers.meters).check_payload(self.world.now, sender, bytes)?;
        }
        let world = &mut self.world;
        let message = MessageKey(cause.key.0);
        if world.proxy.is_enabled && !world.pass_proxy(process, connection, payload, cause) {
            let sender = world.get_ends(connection, process).1.process;
            world.drop_message(sender, process, message, payload, DropCause::Fault);
            return Ok(());
        }
        let (end, peer_end) = world.get_ends(connection, process);
        if end.stream.is_some() {
            return self.handle_segment(process, connection, payload, cause);
        }
        let sender = peer_end.process;
        let peer = peer_end.node;
        if end.state != EndState::Open {
            world.drop_message(sender, process, message, payload, DropCause::Disconnected);
            return Ok(());
        }
        self.search_delivery(process, None, payload);
        self.record_delivery(sender, process, cause);
        let world = &mut self.world;
        let buffer = world.payloads.take(payload);
        let bytes = (buffer.as_deref().or(payload.get_inline_bytes())).unwrap_or_default();
        world.enter_handler(
            process,
            Handler::Message,
            if is_copy { cause.derive(2) } else { cause },
            message.0,
        );
        world.record_trace(process, || TraceEvent::MessageDelivered {
            message,
            connection,
            from: peer,
            payload: Cow::Borrowed(bytes),
        });
        let result = self.call_handler(
            process,
            Event::Message {
                connection,
                peer,
                payload: bytes,
            },
        );
        self.world.payloads.release(payload, buffer);
        if self.world.payloads.get_backlog_bytes() >= self.next_backlog_check_bytes {
            return result.and_then(|()| self.check_message_backlog());
        }
        result
    }

    #[inline(always)]
    fn call_handler(&mut self, process: ProcessIndex, event: Event<'_>) -> Result<(), Abort> {
        let context = &mut Context::new(&mut self.world);
        let result = self.instances[process].handle_event(context, event);
        self.finish_event_handler(result)
    }

    #[cold]
    pub(super) fn report_exceeded_limit(&self, process: ProcessIndex, cause: Cause) -> Abort {
        let node = self.world.get_node_id(process);
        let now = self.world.now;
        let activity = self.describe_activity(&Default::default());
        if cause.get_depth() > self.max_causal_depth {
            return settlement::report_endless_chain(node, now, self.max_causal_depth, &activity)
                .into();
        }
        let message = format!(
            "the execution reached the event limit of {} at {now}; {activity}",
            self.event_limit
        );
        Abort::from_reason(HarnessErrorReason::EventLimit, message)
    }
}
