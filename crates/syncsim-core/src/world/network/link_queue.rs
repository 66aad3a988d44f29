//! The queues of the links that have a limited bandwidth.
//!
//! A link transmits one packet at a time. Its connections take turns, so a large message delays only the
//! later messages of its own connection by more than a packet.

use std::collections::{BTreeMap, VecDeque};

use super::conditions::Delivery;
use super::payloads::PayloadId;
use crate::engine::ConnectionId;
use crate::id::{ClientId, NodeId};
use crate::index::ProcessIndex;
use crate::plan::{LinkDirection, Plan, compute_transfer_time};
use crate::time::{VirtualDuration, VirtualTime};
use crate::world::scheduler::pending::Cause;

/// The payload of a full packet, as in TCP over Ethernet.
pub(in crate::world) const PACKET_BYTES: usize = 1_460;

pub(super) type LinkId = (ClientId, LinkDirection);

/// One direction of one connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FlowId {
    pub(super) connection: ConnectionId,
    pub(super) sender: ProcessIndex,
    pub(super) receiver: ProcessIndex,
}

#[derive(Clone, Copy)]
pub(super) enum Content {
    /// A message or a segment, with the faults that were drawn when it was sent.
    Message(PayloadId, Delivery),
    /// An orderly close, which must not overtake the messages.
    Close,
}

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub(super) content: Content,
    pub(super) byte_count: usize,
    pub(super) cause: Cause,
    pub(super) sent_at: VirtualTime,
}

struct Flow {
    id: FlowId,
    /// Never empty, and the oldest first.
    transfers: VecDeque<Transfer>,
    /// The bytes of the first transfer that have been transmitted.
    transmitted_byte_count: usize,
}

impl Flow {
    fn get_packet_length(&self) -> usize {
        PACKET_BYTES.min(self.transfers[0].byte_count - self.transmitted_byte_count)
    }
}

pub(super) struct LinkQueue {
    bits_per_second: u32,
    /// In the order of their turns.
    flows: VecDeque<Flow>,
    /// The flow whose packet is being transmitted, and the packet's length. The length is 0 once that flow
    /// has been removed.
    packet: Option<(FlowId, usize)>,
}

impl LinkQueue {
    pub(super) fn push_transfer(&mut self, id: FlowId, transfer: Transfer) {
        match self.flows.iter_mut().find(|flow| flow.id == id) {
            Some(flow) => flow.transfers.push_back(transfer),
            None => self.flows.push_back(Flow {
                id,
                transfers: [transfer].into(),
                transmitted_byte_count: 0,
            }),
        }
    }

    pub(super) fn has_flow(&self, id: FlowId) -> bool {
        self.flows.iter().any(|flow| flow.id == id)
    }

    /// Returns the flow that transmits next, unless a packet is being transmitted.
    pub(super) fn find_next_flow(&self) -> Option<FlowId> {
        let flow = self.flows.front().filter(|_| self.packet.is_none())?;
        Some(flow.id)
    }

    /// Begins a packet of the flow that `find_next_flow` has returned, and returns its duration.
    pub(super) fn begin_packet(&mut self) -> VirtualDuration {
        debug_assert!(self.packet.is_none(), "a link has one packet at a time");
        let flow = &self.flows[0];
        let length = flow.get_packet_length();
        self.packet = Some((flow.id, length));
        compute_transfer_time(length as u64, self.bits_per_second)
    }

    /// Ends the packet and the turn of its flow. Returns the transfer that the packet completes.
    pub(super) fn finish_packet(&mut self) -> Option<(FlowId, Transfer)> {
        let (id, length) = self.packet.take()?;
        let mut flow = self.flows.pop_front_if(|flow| flow.id == id)?;
        flow.transmitted_byte_count += length;
        let transmitted_byte_count = flow.transmitted_byte_count;
        let is_complete = |transfer: &mut Transfer| transfer.byte_count == transmitted_byte_count;
        let transfer = flow.transfers.pop_front_if(is_complete);
        if transfer.is_some() {
            flow.transmitted_byte_count = 0;
        }
        if !flow.transfers.is_empty() {
            self.flows.push_back(flow);
        }
        Some((id, transfer?))
    }

    /// Removes the flow `id`, and returns its transfers.
    pub(super) fn remove_flow(&mut self, id: FlowId) -> VecDeque<Transfer> {
        if let Some((_, length)) = self.packet.as_mut().filter(|packet| packet.0 == id) {
            *length = 0;
        }
        let index = self.flows.iter().position(|flow| flow.id == id);
        let flow = index.and_then(|index| self.flows.remove(index));
        flow.map(|flow| flow.transfers).unwrap_or_default()
    }
}

/// Unlike the ambient faults, these outlast the barrier.
pub(crate) struct LimitedLinks {
    queues: BTreeMap<LinkId, LinkQueue>,
}

impl LimitedLinks {
    pub(crate) fn new(plan: &Plan) -> Self {
        let create_queue = |(link, bits_per_second)| {
            let queue = LinkQueue {
                bits_per_second,
                flows: VecDeque::new(),
                packet: None,
            };
            (link, queue)
        };
        let limits = plan.list_bandwidth_limits().into_iter();
        Self {
            queues: limits.map(create_queue).collect(),
        }
    }

    #[inline(always)]
    pub(crate) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns the link of `node` in `direction`, if it is limited.
    pub(super) fn find_link(&self, node: NodeId, direction: LinkDirection) -> Option<LinkId> {
        let NodeId::Client(client) = node else {
            return None;
        };
        Some((client, direction)).filter(|link| self.queues.contains_key(link))
    }

    pub(super) fn get_queue(&mut self, link: LinkId) -> &mut LinkQueue {
        self.queues.get_mut(&link).expect("the link is limited")
    }

    /// Returns whether any link has something to transmit.
    pub(crate) fn has_transfers(&self) -> bool {
        self.queues.values().any(|queue| !queue.flows.is_empty())
    }

    /// Returns the client with the longest queue in either direction, and the bytes in that queue.
    pub(crate) fn find_longest_queue(&self) -> Option<(ClientId, u64)> {
        let lengths = self.queues.iter().map(|(&(client, _), queue)| {
            let transfers = queue.flows.iter().flat_map(|flow| &flow.transfers);
            let byte_counts = transfers.map(|transfer| transfer.byte_count as u64);
            (client, byte_counts.sum())
        });
        lengths.max_by_key(|entry| entry.1)
    }
}
