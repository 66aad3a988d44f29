//! What the simulator knows about one device, apart from its engine's memory.

use std::collections::{BTreeSet, VecDeque};

use super::clock::WallClock;
use super::effect::Effect;
use super::idle::ReconnectMeter;
use super::pending::{Cause, Input};
use super::storage::{Disk, SyncScope};
use crate::engine::ConnectionId;
use crate::plan::{CrashTrigger, UnsyncedWrites};
use crate::time::{VirtualDuration, VirtualTime};

#[derive(Clone, Copy)]
pub(super) struct Crash {
    pub(super) unsynced_writes: UnsyncedWrites,
    pub(super) downtime: VirtualDuration,
    pub(super) cause: Cause,
}

pub(super) struct RunningSync {
    pub(super) scope: SyncScope,
    /// The sync covers the disk's changes before this sequence number.
    pub(super) end_sequence: u64,
    /// `None` for a blocking sync.
    pub(super) sync_number: Option<u32>,
    pub(super) completion_time: VirtualTime,
}

/// The fields that every event uses come first, so that they share two cache lines.
#[repr(C, align(64))]
pub(super) struct NodeState {
    pub(super) is_running: bool,
    /// A blocking sync is running.
    pub(super) is_blocked: bool,
    /// Faults overlap, so each state has the number of reasons for it.
    pub(super) suspension_count: u32,
    pub(super) offline_count: u32,
    pub(super) start_count: u32,
    pub(super) serial_number_count: u64,
    /// The number of further messages after each of which the client is read.
    pub(super) pending_read_count: u32,
    pub(super) handled_event_count: u64,
    /// The latest handler that sent to this node, and how many messages it sent.
    pub(super) latest_sender: (u64, u32),
    pub(super) clock: WallClock,
    pub(super) reconnect_meter: ReconnectMeter,
    /// The node has crashed inside its current handler, whose further effects are discarded.
    pub(super) triggered_crash: Option<Crash>,
    /// Each trigger's count is the number of effects that remain.
    pub(super) armed_crashes: Vec<(CrashTrigger, Crash)>,
    pub(super) downtime_count: u32,
    pub(super) sync_count: u32,
    pub(super) disk_replacement_count: u32,
    pub(super) disk: Disk,
    /// The connections that are opening or open.
    pub(super) connections: BTreeSet<ConnectionId>,
    /// Empty whenever the node is ready.
    pub(super) inbox: VecDeque<(Input, Cause)>,
    /// The effects that follow a blocking sync.
    pub(super) deferred_effects: VecDeque<(Effect, Cause)>,
    pub(super) running_syncs: VecDeque<RunningSync>,
}

impl NodeState {
    /// Returns a node that has not joined yet.
    pub(super) fn new() -> Self {
        Self {
            is_running: false,
            is_blocked: false,
            downtime_count: 1,
            offline_count: 0,
            suspension_count: 0,
            start_count: 0,
            disk_replacement_count: 0,
            sync_count: 0,
            serial_number_count: 0,
            pending_read_count: 0,
            handled_event_count: 0,
            latest_sender: (0, 0),
            clock: WallClock::default(),
            reconnect_meter: ReconnectMeter::default(),
            disk: Disk::new(),
            connections: BTreeSet::new(),
            inbox: VecDeque::new(),
            deferred_effects: VecDeque::new(),
            running_syncs: VecDeque::new(),
            armed_crashes: Vec::new(),
            triggered_crash: None,
        }
    }

    /// Whether the node can handle an input now.
    #[inline]
    pub(super) fn is_ready(&self) -> bool {
        self.is_running && !self.is_blocked && self.suspension_count == 0
    }

    pub(super) fn can_start(&self) -> bool {
        !self.is_running && self.downtime_count == 0 && self.suspension_count == 0
    }

    /// Whether the node has run without interruption since its start number `start_count`.
    #[inline]
    pub(super) fn is_running_since(&self, start_count: u32) -> bool {
        self.is_running && self.start_count == start_count
    }
}
