//! Sending one message.

use std::borrow::Cow;

use super::conditions::{Delivery, Link};
use super::{PROMPT_LATENCY, PayloadId};
use crate::contract::FaultKind;
use crate::engine::{CloseReason, ConnectionId};
use crate::id::{MessageKey, NodeId};
use crate::plan::MessageFault;
use crate::simulator::pending::{Cause, Input};
use crate::simulator::world::World;
use crate::trace::hasher::Tag;
use crate::trace::{DropCause, FiredFault, Interest, TraceEvent};

impl World {
    /// The key of `cause` is the message's key.
    #[inline(always)]
    pub(in crate::simulator) fn send_message(
        &mut self,
        node: u32,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) {
        let content_hash = self.payloads.compute_hash(payload);
        (self.hasher).update(Tag::Send, connection.0.into(), content_hash);
        let state = &mut self.connections[connection.0 as usize];
        let is_plain = !state.is_broken && self.interest == Interest::default();
        let peer_end = state.get_ends(node).1;
        let peer = peer_end.node;
        if is_plain
            && let Some(delay) = (self.conditions).draw_fault_free_delay((node, peer), cause.key)
        {
            let arrival = peer_end.reserve_arrival(self.now + delay, self.is_ordered);
            let message = Input::Message {
                connection,
                payload,
                is_copy: false,
            };
            return self.schedule_input(arrival, peer, cause, message);
        }
        self.route_message(node, connection, payload, cause);
    }

    /// Handles any message, also one that is observed or gets a fault.
    #[inline(never)]
    fn route_message(
        &mut self,
        node: u32,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) {
        let state = &mut self.connections[connection.0 as usize];
        let is_broken = state.is_broken;
        let peer = state.get_ends(node).1.node;
        let (message, to) = (MessageKey(cause.key.0), NodeId::from_number(peer));
        if self.interest.trace {
            let payload = Cow::Borrowed(self.payloads.get(&payload));
            let record = self.create_record(
                Some(node),
                TraceEvent::MessageSent {
                    message,
                    connection,
                    to,
                    payload,
                },
            );
            self.observer.record_trace(&record);
        }
        if is_broken {
            self.time_out_send(node, connection, cause.derive(3));
            return self.drop_message((node, peer), message, payload, DropCause::Disconnected);
        }
        let plan_time = self.get_plan_time();
        let delivery = self
            .conditions
            .decide_delivery((node, peer), cause.key, plan_time);
        if self.interest.fired_faults {
            self.report_faults(node, connection, message, delivery);
        }
        if delivery.is_dropped {
            return self.lose_message((node, peer), connection, payload, cause);
        }
        if let Some(fault) = delivery.delay_fault {
            self.counters.count_fault(fault, 1);
        }
        let peer_end = self.connections[connection.0 as usize].get_ends(node).1;
        let earliest_arrival = peer_end.earliest_arrival;
        let arrival = peer_end.reserve_arrival(
            self.now + delivery.delay.unwrap_or(PROMPT_LATENCY),
            self.is_ordered,
        );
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
            self.counters.count_fault(FaultKind::MessageDuplication, 1);
            self.record_trace(node, || TraceEvent::MessageDuplicated { message, to });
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

    pub(in crate::simulator) fn drop_message(
        &mut self,
        link: Link,
        message: MessageKey,
        payload: PayloadId,
        cause: DropCause,
    ) {
        self.payloads.discard(payload);
        self.record_trace(link.0, || TraceEvent::MessageDropped {
            message,
            to: NodeId::from_number(link.1),
            cause,
        });
    }

    /// An ordered connection cannot have a gap, so it is reset.
    fn lose_message(
        &mut self,
        link: Link,
        connection: ConnectionId,
        payload: PayloadId,
        cause: Cause,
    ) {
        self.counters.count_fault(FaultKind::MessageLoss, 1);
        self.drop_message(link, MessageKey(cause.key.0), payload, DropCause::Fault);
        if self.is_ordered {
            self.counters.count_fault(FaultKind::ConnectionReset, 1);
            self.send_close(link.0, connection, CloseReason::Reset, cause.derive(0));
            self.notify_closed(
                connection,
                link.0,
                PROMPT_LATENCY,
                CloseReason::Reset,
                cause.derive(1),
            );
        }
    }

    #[cold]
    fn report_faults(
        &mut self,
        node: u32,
        connection: ConnectionId,
        key: MessageKey,
        delivery: Delivery,
    ) {
        let time = self.get_plan_time();
        let peer_end = self.get_ends(connection, node).1;
        if std::mem::replace(&mut peer_end.last_send_time, time) != time {
            peer_end.simultaneous_send_count = 0;
        }
        let skip_count = peer_end.simultaneous_send_count;
        peer_end.simultaneous_send_count += 1;
        let (from, to) = (
            NodeId::from_number(node),
            NodeId::from_number(peer_end.node),
        );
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
            self.observer.record_fired_fault(&FiredFault {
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
