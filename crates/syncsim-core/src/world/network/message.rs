//! Sending one message.

use std::borrow::Cow;

use super::PROMPT_LATENCY;
use super::conditions::{Delivery, Link};
use super::payloads::PayloadId;
use crate::contract::FaultKind;
use crate::engine::{CloseReason, ConnectionId};
use crate::id::MessageKey;
use crate::index::ProcessIndex;
use crate::plan::MessageFault;
use crate::trace::hasher::Tag;
use crate::trace::{DropCause, FiredFault, Interest, TraceEvent};
use crate::world::scheduler::pending::{Cause, Input};
use crate::world::{World, create_record};

impl World {
    /// The key of `cause` is the message's key.
    #[inline(always)]
    pub(in crate::world) fn send_message(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) {
        let content_hash = self.payloads.compute_hash(payload);
        (self.tracer.hasher).update(Tag::Send, connection.0.into(), content_hash);
        let state = &mut self.connections[connection];
        let is_plain = !state.is_broken
            && self.links.is_empty()
            && self.tracer.get_interest() == Interest::default();
        let peer_end = state.get_ends(process).1;
        let peer = peer_end.process;
        let link = Link {
            sender: process,
            receiver: peer,
            is_ordered: peer_end.is_ordered,
            table: &self.table,
        };
        if is_plain
            && let Some(delay) = (self.faults.conditions).draw_fault_free_delay(link, cause.key)
        {
            let arrival = peer_end.reserve_arrival(self.now + delay);
            let message = Input::Message {
                connection,
                payload,
                is_copy: false,
            };
            return self.schedule_input(arrival, peer, cause, message);
        }
        self.route_message(process, connection, payload, cause);
    }

    /// Handles any message, also one that is observed or gets a fault.
    #[inline(never)]
    fn route_message(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) {
        let state = &mut self.connections[connection];
        let is_broken = state.is_broken;
        let is_ordered = state.ends[0].is_ordered;
        let peer = state.get_ends(process).1.process;
        let message = MessageKey(cause.key.0);
        let to = self.get_node_id(peer);
        if self.tracer.get_interest().trace {
            let payload = Cow::Borrowed(self.payloads.get(&payload));
            let record = create_record(
                &self.table,
                self.event_count,
                self.now,
                Some(process),
                TraceEvent::MessageSent {
                    message,
                    connection,
                    to,
                    payload,
                },
            );
            self.tracer.observer.record_trace(&record);
        }
        if is_broken {
            self.time_out_send(process, connection, cause.derive(3));
            return self.drop_message(process, peer, message, payload, DropCause::Disconnected);
        }
        let link = Link {
            sender: process,
            receiver: peer,
            is_ordered,
            table: &self.table,
        };
        let delivery = self
            .faults
            .conditions
            .decide_delivery(link, cause.key, self.now);
        if self.tracer.get_interest().fired_faults {
            self.report_faults(process, connection, message, delivery);
        }
        if delivery.is_dropped {
            return self.lose_message(process, peer, connection, payload, cause);
        }
        if let Some(fault) = delivery.delay_fault {
            self.count_link_fault([process, peer], fault);
        }
        if self.is_bandwidth_limited(connection, process) {
            return self.queue_message(connection, process, payload, delivery, cause);
        }
        self.schedule_message(process, connection, payload, delivery, cause);
    }

    /// Schedules the arrival of a message that `process` has sent, and of its copy. Their delays begin now.
    pub(super) fn schedule_message(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        delivery: Delivery,
        cause: Cause,
    ) {
        let peer_end = self.connections[connection].get_ends(process).1;
        let peer = peer_end.process;
        let to = peer_end.node;
        let message = MessageKey(cause.key.0);
        let earliest_arrival = peer_end.earliest_arrival;
        let arrival = peer_end.reserve_arrival(self.now + delivery.delay.unwrap_or(PROMPT_LATENCY));
        self.schedule_input(
            arrival,
            peer,
            cause,
            Input::Message {
                connection,
                payload,
                is_copy: false,
            },
        );
        if let Some(delay) = delivery.duplicate_delay {
            self.count_link_fault([process, peer], FaultKind::MessageDuplication);
            self.record_trace(process, || TraceEvent::MessageDuplicated { message, to });
            let payload = self.payloads.duplicate(payload);
            let arrival = earliest_arrival.max(self.now + delay);
            self.schedule_input(
                arrival,
                peer,
                cause,
                Input::Message {
                    connection,
                    payload,
                    is_copy: true,
                },
            );
        }
    }

    pub(crate) fn drop_message(
        &mut self,
        sender: ProcessIndex,
        receiver: ProcessIndex,
        message: MessageKey,
        payload: PayloadId,
        cause: DropCause,
    ) {
        self.payloads.discard(payload);
        let to = self.get_node_id(receiver);
        self.record_trace(sender, || TraceEvent::MessageDropped { message, to, cause });
    }

    /// An ordered connection cannot have a gap, so it is reset.
    fn lose_message(
        &mut self,
        sender: ProcessIndex,
        receiver: ProcessIndex,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) {
        self.count_link_fault([sender, receiver], FaultKind::MessageLoss);
        self.drop_message(
            sender,
            receiver,
            MessageKey(cause.key.0),
            payload,
            DropCause::Fault,
        );
        if self.get_ends(connection, sender).0.is_ordered {
            self.count_link_fault([sender, receiver], FaultKind::ConnectionReset);
            self.send_close(sender, connection, CloseReason::Reset, cause.derive(0));
            self.notify_closed(
                connection,
                sender,
                PROMPT_LATENCY,
                CloseReason::Reset,
                cause.derive(1),
            );
        }
    }

    #[cold]
    fn report_faults(
        &mut self,
        process: ProcessIndex,
        connection: ConnectionId,
        key: MessageKey,
        delivery: Delivery,
    ) {
        let time = self.now;
        let peer_end = self.get_ends(connection, process).1;
        if std::mem::replace(&mut peer_end.last_send_time, time) != time {
            peer_end.simultaneous_send_count = 0;
        }
        let skip_count = peer_end.simultaneous_send_count;
        peer_end.simultaneous_send_count += 1;
        let peer = peer_end.process;
        let from = self.get_node_id(process);
        let to = self.get_node_id(peer);
        let faults = if delivery.is_dropped {
            [Some(MessageFault::Drop), None]
        } else {
            [
                delivery.delay.map(MessageFault::Delay),
                delivery.duplicate_delay.map(MessageFault::Duplicate),
            ]
        };
        for fault in faults.into_iter().flatten() {
            let is_latency =
                matches!(fault, MessageFault::Delay(_)) && delivery.delay_fault.is_none();
            self.tracer.observer.record_fired_fault(&FiredFault {
                time,
                from,
                to,
                key,
                skip_count,
                fault,
                is_latency,
            });
        }
    }
}
