//! Passing messages through the links that have a limited bandwidth.
//!
//! A message passes the sender's upload link, then the receiver's download link, and then has its latency.
//! It occupies a link only while its connection can still deliver it.

use super::PROMPT_LATENCY;
use super::conditions::Delivery;
use super::ends::EndState;
use super::link_queue::{Content, FlowId, LinkId, Transfer};
use super::payloads::PayloadId;
use crate::contract::FaultKind;
use crate::engine::{CloseReason, ConnectionId};
use crate::id::MessageKey;
use crate::index::ProcessIndex;
use crate::plan::LinkDirection;
use crate::trace::DropCause;
use crate::world::World;
use crate::world::scheduler::pending::{Cause, Internal};

impl World {
    fn get_flow(&mut self, connection: ConnectionId, sender: ProcessIndex) -> FlowId {
        FlowId {
            connection,
            sender,
            receiver: self.get_ends(connection, sender).1.process,
        }
    }

    /// Returns the limited links that `flow` passes, in that order.
    fn list_limited_links(&self, flow: FlowId) -> impl DoubleEndedIterator<Item = LinkId> + use<> {
        let nodes = [flow.sender, flow.receiver].map(|process| self.get_node_id(process));
        let links = [
            self.links.find_link(nodes[0], LinkDirection::Upload),
            self.links.find_link(nodes[1], LinkDirection::Download),
        ];
        // Processes of one device do not use its link.
        let is_remote = nodes[0] != nodes[1];
        links.into_iter().flatten().filter(move |_| is_remote)
    }

    /// Returns whether what `sender` sends on `connection` passes a limited link.
    #[inline]
    pub(in crate::world) fn is_bandwidth_limited(
        &mut self,
        connection: ConnectionId,
        sender: ProcessIndex,
    ) -> bool {
        if self.links.is_empty() {
            return false;
        }
        let flow = self.get_flow(connection, sender);
        self.list_limited_links(flow).next().is_some()
    }

    /// Call it only if [`World::is_bandwidth_limited`].
    pub(super) fn queue_message(
        &mut self,
        connection: ConnectionId,
        sender: ProcessIndex,
        payload: PayloadId,
        delivery: Delivery,
        cause: Cause,
    ) {
        let transfer = Transfer {
            content: Content::Message(payload, delivery),
            byte_count: self.payloads.get(&payload).len(),
            cause,
            sent_at: self.now,
        };
        let flow = self.get_flow(connection, sender);
        let link = self.list_limited_links(flow).next();
        self.queue_transfer(link.expect("the flow is limited"), flow, transfer);
    }

    /// Returns true if the close of the end of `receiver` waits behind queued messages. A reset discards
    /// them instead, as TCP discards its send buffer.
    pub(super) fn queue_close(
        &mut self,
        connection: ConnectionId,
        receiver: ProcessIndex,
        reason: CloseReason,
        cause: Cause,
    ) -> bool {
        let sender = self.get_ends(connection, receiver).1.process;
        let flow = self.get_flow(connection, sender);
        if reason != CloseReason::ClosedByPeer {
            self.discard_flow(flow);
            return false;
        }
        let mut links = self.list_limited_links(flow);
        let Some(link) = links.find(|&link| self.links.get_queue(link).has_flow(flow)) else {
            return false;
        };
        let transfer = Transfer {
            content: Content::Close,
            byte_count: 0,
            cause,
            sent_at: self.now,
        };
        self.queue_transfer(link, flow, transfer);
        true
    }

    fn queue_transfer(&mut self, link: LinkId, flow: FlowId, transfer: Transfer) {
        self.links.get_queue(link).push_transfer(flow, transfer);
        self.begin_packet(link);
    }

    /// Does nothing if `link` is busy, or has nothing to transmit.
    fn begin_packet(&mut self, link: LinkId) {
        let (client, direction) = link;
        let process = self.table.get_main_process(client.into());
        while let Some(flow) = self.links.get_queue(link).find_next_flow() {
            if self.get_ends(flow.connection, flow.receiver).0.state == EndState::Closed {
                // The receiver rejects these as they arrive, so they need no bandwidth.
                for transfer in self.links.get_queue(link).remove_flow(flow) {
                    self.deliver_transfer(flow, transfer);
                }
            } else if !self.get_device(process).is_online() {
                // An outage breaks only the connections that the device has not closed.
                self.lose_flow(flow);
            } else {
                let duration = self.links.get_queue(link).begin_packet();
                let event = Internal::FinishPacket(direction);
                self.schedule_internal(duration, process, Cause::default(), event);
            }
        }
    }

    /// Handles an [`Internal::FinishPacket`] of the client of `process`.
    pub(crate) fn finish_packet(&mut self, process: ProcessIndex, direction: LinkDirection) {
        let link = (self.get_client_id(process), direction);
        if let Some((flow, transfer)) = self.links.get_queue(link).finish_packet() {
            let last_link = self.list_limited_links(flow).next_back();
            if let Some(next_link) = last_link.filter(|&last_link| last_link != link) {
                self.queue_transfer(next_link, flow, transfer);
            } else {
                // A shorter delay is within the latency of a plan without faults.
                if self.now - transfer.sent_at > PROMPT_LATENCY {
                    self.count_link_fault([flow.sender, flow.receiver], FaultKind::BandwidthLimit);
                }
                self.deliver_transfer(flow, transfer);
            }
        }
        self.begin_packet(link);
    }

    fn deliver_transfer(&mut self, flow: FlowId, transfer: Transfer) {
        let cause = transfer.cause;
        match transfer.content {
            Content::Message(payload, delivery) => {
                self.schedule_message(flow.sender, flow.connection, payload, delivery, cause);
            }
            Content::Close => {
                let reason = CloseReason::ClosedByPeer;
                self.notify_closed_after_arrivals(flow.connection, flow.receiver, reason, cause);
            }
        }
    }

    /// Drops what `connection`, which a fault has broken, has queued in either direction.
    pub(super) fn lose_queued_messages(&mut self, connection: ConnectionId) {
        if self.links.is_empty() {
            return;
        }
        let ends = &self.connections[connection].ends;
        for sender in ends.each_ref().map(|end| end.process) {
            let flow = self.get_flow(connection, sender);
            self.lose_flow(flow);
        }
    }

    /// Like `discard_flow`. The sender learns of the loss like one that sends on a broken connection.
    fn lose_flow(&mut self, flow: FlowId) {
        if let Some(cause) = self.discard_flow(flow) {
            self.time_out_send(flow.sender, flow.connection, cause.derive(3));
        }
    }

    /// Drops the queued messages of `flow`, and returns the cause of the first one.
    fn discard_flow(&mut self, flow: FlowId) -> Option<Cause> {
        let mut first_cause = None;
        // The last link has the oldest messages.
        for link in self.list_limited_links(flow).rev() {
            for Transfer { content, cause, .. } in self.links.get_queue(link).remove_flow(flow) {
                match content {
                    Content::Message(payload, _) => {
                        first_cause.get_or_insert(cause);
                        let key = MessageKey(cause.key.0);
                        let reason = DropCause::Disconnected;
                        self.drop_message(flow.sender, flow.receiver, key, payload, reason);
                    }
                    // An orderly close would claim that everything before it has arrived.
                    Content::Close => self.notify_closed_after_arrivals(
                        flow.connection,
                        flow.receiver,
                        CloseReason::Reset,
                        cause,
                    ),
                }
            }
        }
        first_cause
    }
}
