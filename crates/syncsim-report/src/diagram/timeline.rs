//! Turns a trace into the entries of a sequence diagram.
//!
//! Most of a trace is heartbeats and polls. Every entry belongs to a causal chain: a step, start or
//! timer, and all messages that follow from it. A chain that a timer began is idle unless it writes to
//! storage, acknowledges an edit or meets a fault; the layout replaces idle chains with one line.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::engine::{CloseReason, ConnectionId};
use syncsim_core::id::{EditId, MessageKey, NodeId, NotebookId, StepId, TraceHash};
use syncsim_core::plan::Plan;
use syncsim_core::result::Violation;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{DropCause, TraceEvent, TraceRecord};

use super::lanes::{LaneIndex, Lanes};
use crate::explanation::NumberedSteps;
use crate::payload_text::decode_text_payload;
use crate::stream_text::StreamDecoder;
use crate::text::get_level_name;
use crate::text::{format_quantity, truncate_text};
use crate::trace_text::{EventText, describe_close_reason, describe_drop};

/// Bounds memory for an engine that never stops sending.
const MAX_ENTRY_COUNT: usize = 200_000;
const MAX_PAYLOAD_TEXT_BYTES: usize = 400;
const MAX_NOTE_CHARACTER_COUNT: usize = 1_000;
/// Bounds memory for an engine that logs much.
const MAX_TOTAL_TEXT_BYTES: usize = 16 << 20;

/// A period in which a device is not working normally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outage {
    Offline,
    Suspended,
    Frozen,
    Partitioned,
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum EntryKind {
    /// A box on the lane. `class` is its CSS class.
    Note {
        class: &'static str,
        text: String,
        tooltip: String,
    },
    /// A line across all lanes.
    Banner {
        class: &'static str,
        text: String,
    },
    OutageChange {
        outage: Outage,
        is_active: bool,
    },
    Send {
        message: MessageKey,
    },
    Delivery {
        message: MessageKey,
        from: LaneIndex,
        label: String,
    },
    Drop {
        message: MessageKey,
        to: LaneIndex,
        label: &'static str,
    },
}

pub(super) struct Entry {
    pub time: VirtualTime,
    pub lane: LaneIndex,
    pub chain_index: usize,
    pub kind: EntryKind,
}

#[derive(Default)]
pub(super) struct Chain {
    /// The timer that began the chain, for as long as the chain is idle.
    pub idle_timer: Option<String>,
    pub is_witness: bool,
}

/// The entries of one execution. Pass it every trace record in order.
pub struct Timeline {
    pub(super) lanes: Lanes,
    pub(super) entries: Vec<Entry>,
    pub(super) chains: Vec<Chain>,
    /// The last line of the diagram.
    pub(super) finding: String,
    text_bytes: usize,
    numbered_steps: NumberedSteps,
    latest_digests: BTreeMap<(Option<LaneIndex>, NotebookId), TraceHash>,
    witness_edit: Option<EditId>,
    /// Sync statuses are drawn only for a violation of their check.
    shows_sync_statuses: bool,
    current_chains: BTreeMap<NodeId, usize>,
    message_chains: BTreeMap<MessageKey, usize>,
    connection_chains: BTreeMap<ConnectionId, usize>,
    /// The lane from which each message was sent.
    message_lanes: BTreeMap<MessageKey, LaneIndex>,
    /// The lanes whose process has stopped at least once.
    stopped_lanes: BTreeSet<LaneIndex>,
    stream_decoder: StreamDecoder,
}

impl Timeline {
    pub fn new(plan: &Plan, violation: &Violation) -> Self {
        let witness = &violation.witness;
        Self {
            lanes: Lanes::new(plan, witness),
            entries: Vec::new(),
            chains: vec![Chain::default()],
            text_bytes: 0,
            numbered_steps: NumberedSteps::new(plan),
            finding: format!("FAIL {}: {}", violation.oracle, violation.kind),
            latest_digests: BTreeMap::new(),
            witness_edit: witness.edit,
            shows_sync_statuses: ["synced_with_unconfirmed_edit", "syncing_after_settlement"]
                .contains(&violation.kind.as_str()),
            current_chains: BTreeMap::new(),
            message_chains: BTreeMap::new(),
            connection_chains: BTreeMap::new(),
            message_lanes: BTreeMap::new(),
            stopped_lanes: BTreeSet::new(),
            stream_decoder: StreamDecoder::default(),
        }
    }

    pub fn add_record(&mut self, record: &TraceRecord<'_>) {
        let is_witness_edit =
            matches!(record.event, TraceEvent::Edit { id, .. } if self.witness_edit == Some(id));
        if self.is_truncated() && !is_witness_edit {
            return;
        }
        let node = record.node.unwrap_or(NodeId::Backend);
        let lane = self.lanes.assign_lane(node, record.process.as_deref());
        if let TraceEvent::Digest { notebook, digest } = record.event
            && self.latest_digests.insert((lane, notebook), digest) == Some(digest)
        {
            return;
        }
        let chain_index = self.follow_chain(node, &record.event);
        let is_banner = matches!(
            record.event,
            TraceEvent::Step { .. } | TraceEvent::Phase { .. }
        );
        let banner_lane = || self.lanes.list_node_lanes(NodeId::Backend).next();
        let Some(lane) = lane.or_else(|| banner_lane().filter(|_| is_banner)) else {
            return;
        };
        if let TraceEvent::MessageSent { message, .. } = record.event {
            self.message_lanes.insert(message, lane);
        }
        let create_entry = |(lane, kind)| Entry {
            time: record.time,
            lane,
            chain_index: if is_banner { 0 } else { chain_index },
            kind,
        };
        let decoded_payload = self.stream_decoder.decode_record(record);
        let kind = self.convert_event(lane, record, decoded_payload.as_deref());
        if let Some(EntryKind::Note { text, tooltip, .. }) = &kind {
            self.text_bytes += text.len() + tooltip.len();
        }
        let outage_changes = self.list_lane_changes(lane, &record.event);
        let kinds = (kind.map(|kind| (lane, kind)).into_iter()).chain(outage_changes);
        self.entries.extend(kinds.map(create_entry));
    }

    /// Returns true once further records are ignored, which bounds memory.
    pub fn is_truncated(&self) -> bool {
        self.entries
            .len()
            .max(self.chains.len())
            .max(self.message_chains.len())
            >= MAX_ENTRY_COUNT
            || self.text_bytes >= MAX_TOTAL_TEXT_BYTES
    }

    /// Returns the changes of outages that `event` on `lane` causes. The processes of a client share a
    /// device, and each service has its own.
    fn list_lane_changes(
        &mut self,
        lane: LaneIndex,
        event: &TraceEvent<'_>,
    ) -> Vec<(LaneIndex, EntryKind)> {
        let Some((outage, is_active)) = find_outage_change(event) else {
            return Vec::new();
        };
        let node = self.lanes.get_lane(lane).node;
        let is_device_event = matches!(outage, Outage::Offline | Outage::Suspended)
            || matches!(event, TraceEvent::Wiped | TraceEvent::Restored);
        let mut lanes = vec![lane];
        if is_device_event && node != NodeId::Backend {
            lanes = self.lanes.list_node_lanes(node).collect();
        }
        if (outage, is_active) == (Outage::Stopped, true) {
            self.stopped_lanes.extend(&lanes);
        }
        let create_change = |lane| (lane, EntryKind::OutageChange { outage, is_active });
        lanes.into_iter().map(create_change).collect()
    }

    /// Returns the chain of `event`, and ends its idleness if the event changes something.
    fn follow_chain(&mut self, node: NodeId, event: &TraceEvent<'_>) -> usize {
        let current = self.current_chains.get(&node).copied().unwrap_or(0);
        let chain_index = match event {
            TraceEvent::MessageDropped { message, cause, .. } => {
                let chain_index = self.message_chains.get(message).copied().unwrap_or(current);
                if *cause == DropCause::Fault {
                    self.chains[chain_index].idle_timer = None;
                }
                return chain_index;
            }
            TraceEvent::TimerFired { name } => self.add_chain(Some(name.to_string()), false),
            TraceEvent::Edit { id, .. } => self.add_chain(None, self.witness_edit == Some(*id)),
            TraceEvent::MessageSent { message, .. } => {
                self.message_chains.insert(*message, current);
                current
            }
            TraceEvent::MessageDelivered { message, .. } => {
                self.message_chains.get(message).copied().unwrap_or(0)
            }
            TraceEvent::Connecting { connection, .. } => {
                self.connection_chains.insert(*connection, current);
                current
            }
            TraceEvent::ConnectionOpened { connection, .. } => {
                self.connection_chains.get(connection).copied().unwrap_or(0)
            }
            TraceEvent::Storage { .. }
            | TraceEvent::Acknowledged { .. }
            | TraceEvent::Rejected { .. }
            | TraceEvent::MessageDuplicated { .. }
            | TraceEvent::StorageFailed { .. }
            | TraceEvent::FaultPoint { .. } => {
                self.chains[current].idle_timer = None;
                current
            }
            TraceEvent::Digest { .. } | TraceEvent::Read { .. } => return 0,
            TraceEvent::AccessChanged { .. } | TraceEvent::ErrorResponse { .. } => 0,
            TraceEvent::StaleResponse { .. } | TraceEvent::AlteredResponse { .. } => 0,
            TraceEvent::Evicted | TraceEvent::Upgraded { .. } => 0,
            TraceEvent::ThreadPaused { .. } | TraceEvent::Cloned { .. } => 0,
            TraceEvent::AppStateChanged { .. } | TraceEvent::QueryChanged { .. } => 0,
            event if find_outage_change(event).is_some() => 0,
            TraceEvent::ConnectionClosed {
                reason: Some(CloseReason::Reset | CloseReason::TimedOut),
                ..
            } => 0,
            _ => current,
        };
        self.current_chains.insert(node, chain_index);
        chain_index
    }

    fn add_chain(&mut self, idle_timer: Option<String>, is_witness: bool) -> usize {
        self.chains.push(Chain {
            idle_timer,
            is_witness,
        });
        self.chains.len() - 1
    }

    fn convert_event(
        &self,
        lane: LaneIndex,
        record: &TraceRecord<'_>,
        decoded_payload: Option<&[u8]>,
    ) -> Option<EntryKind> {
        let note = |class, text: String| {
            let text = match &record.process {
                Some(name)
                    if Some(name.as_ref()) != self.lanes.get_lane(lane).process.as_deref() =>
                {
                    format!("[{name}] {text}")
                }
                _ => text,
            };
            let tooltip = EventText(&record.event).to_string();
            Some(EntryKind::Note {
                class,
                text: truncate_text(&text, MAX_NOTE_CHARACTER_COUNT).into_owned(),
                tooltip: truncate_text(&tooltip, MAX_NOTE_CHARACTER_COUNT).into_owned(),
            })
        };
        let is_client = self.lanes.get_lane(lane).node != NodeId::Backend;
        match &record.event {
            TraceEvent::Step { step } => {
                let (number, step) = self.numbered_steps.find_step(*step)?;
                let text = format!("Step {number}: {}", self.numbered_steps.describe_step(step));
                step.action
                    .get_edit()
                    .is_none()
                    .then_some(EntryKind::Banner {
                        class: "step",
                        text,
                    })
            }
            TraceEvent::Phase { name } => describe_phase(name).map(|text| EntryKind::Banner {
                class: "phase",
                text: text.to_owned(),
            }),
            TraceEvent::Edit { id, kind, .. } => {
                let number = self
                    .numbered_steps
                    .find_step(StepId(id.0))
                    .map_or(0, |step| step.0);
                let class = if self.witness_edit == Some(*id) {
                    "edit witness"
                } else {
                    "edit"
                };
                note(class, format!("Step {number}: {kind} ({id})"))
            }
            TraceEvent::Acknowledged { edit, level } => {
                let class = if self.witness_edit == Some(*edit) {
                    "acknowledgement witness"
                } else {
                    "acknowledgement"
                };
                note(
                    class,
                    format!("{edit} acknowledged: {}", get_level_name(*level)),
                )
            }
            TraceEvent::Started
                if record.time == VirtualTime(0) && !self.stopped_lanes.contains(&lane) =>
            {
                None
            }
            TraceEvent::Upgraded { .. } => note("fault", format!("▲ {}", EventText(&record.event))),
            TraceEvent::StaleResponse { .. } => {
                note("fault", format!("↺ {}", EventText(&record.event)))
            }
            TraceEvent::AlteredResponse { .. } => {
                note("fault", format!("≠ {}", EventText(&record.event)))
            }
            TraceEvent::PartitionChanged { .. } => {
                note("fault", format!("∥ {}", EventText(&record.event)))
            }
            TraceEvent::Crashed
            | TraceEvent::Wiped
            | TraceEvent::Restored
            | TraceEvent::AccessChanged { .. }
            | TraceEvent::ErrorResponse { .. }
            | TraceEvent::StorageFailed { .. }
            | TraceEvent::UnsyncedWritesDropped
            | TraceEvent::Exited
            | TraceEvent::Evicted
            | TraceEvent::Closed
            | TraceEvent::Frozen
            | TraceEvent::ThreadPaused { .. }
            | TraceEvent::Cloned { .. }
            | TraceEvent::AppStateChanged { .. }
            | TraceEvent::QueryChanged { .. }
            | TraceEvent::FaultPoint { .. } => note("fault", EventText(&record.event).to_string()),
            TraceEvent::Started
            | TraceEvent::Suspended
            | TraceEvent::Unfrozen
            | TraceEvent::Resumed
            | TraceEvent::Rejected { .. }
            | TraceEvent::ConnectivityChanged { .. } => {
                note("state", EventText(&record.event).to_string())
            }
            TraceEvent::ConnectionOpened { .. } if is_client => {
                note("detail", "connected".to_owned())
            }
            TraceEvent::ConnectionClosed { reason, .. }
                if is_client && *reason != Some(CloseReason::Unreachable) =>
            {
                note(
                    "detail",
                    format!("connection {}", describe_close_reason(*reason)),
                )
            }
            TraceEvent::SyncStatusReported { .. } if self.shows_sync_statuses => {
                note("state", EventText(&record.event).to_string())
            }
            TraceEvent::SyncStatusReported { .. } => None,
            TraceEvent::NotificationDelivered { .. } => note("detail", "notified".to_owned()),
            TraceEvent::TimerFired { .. } => note("detail", EventText(&record.event).to_string()),
            TraceEvent::SyncCompleted => note("detail", "storage synced".to_owned()),
            TraceEvent::Log { message } => note("detail", format!("log: {message}")),
            TraceEvent::Read { .. } => note("digest", EventText(&record.event).to_string()),
            TraceEvent::Digest { notebook, digest } => note(
                "digest",
                format!("state of {notebook}: {:08x}", digest.0 >> 96),
            ),
            TraceEvent::MessageSent { message, .. } => Some(EntryKind::Send { message: *message }),
            TraceEvent::MessageDelivered {
                message, payload, ..
            } => Some(EntryKind::Delivery {
                message: *message,
                from: *self.message_lanes.get(message)?,
                label: describe_payload(decoded_payload.unwrap_or(payload)),
            }),
            TraceEvent::MessageDropped { message, to, cause } => Some(EntryKind::Drop {
                message: *message,
                to: self.lanes.list_node_lanes(*to).next()?,
                label: describe_drop(*cause),
            }),
            _ => None,
        }
    }
}

/// Returns the outage that `event` begins (true) or ends (false).
fn find_outage_change(event: &TraceEvent<'_>) -> Option<(Outage, bool)> {
    Some(match event {
        TraceEvent::Started => (Outage::Stopped, false),
        TraceEvent::Exited
        | TraceEvent::Closed
        | TraceEvent::Crashed
        | TraceEvent::Wiped
        | TraceEvent::Restored => (Outage::Stopped, true),
        TraceEvent::Suspended => (Outage::Suspended, true),
        TraceEvent::Resumed => (Outage::Suspended, false),
        TraceEvent::Frozen => (Outage::Frozen, true),
        TraceEvent::Unfrozen => (Outage::Frozen, false),
        TraceEvent::PartitionChanged { is_partitioned } => (Outage::Partitioned, *is_partitioned),
        TraceEvent::ConnectivityChanged { is_online } => (Outage::Offline, !is_online),
        _ => return None,
    })
}

fn describe_phase(name: &str) -> Option<&'static str> {
    match name {
        "barrier" => Some("Barrier: faults stop and the system settles"),
        "quiescence" => Some("Settlement timeout: the visible state must not change any more"),
        "fresh_start" => Some("Nodes restart with empty disks"),
        "idle_probe" => Some("Idle probe: faults stop and later steps wait"),
        "leak_check" => Some("Leak check: the system runs on without edits"),
        "plan" => Some("The plan continues"),
        "recovery" => Some("Recovery check: nodes restart from their storage"),
        _ => None,
    }
}

/// Returns a text payload itself, and the size of a binary one.
fn describe_payload(payload: &[u8]) -> String {
    match decode_text_payload(payload, MAX_PAYLOAD_TEXT_BYTES) {
        Some(text) if text.len() > 3 => text.to_owned(),
        _ => format_quantity(payload.len() as u64, "byte"),
    }
}
