//! What the simulator knows about one process, apart from its engine's memory.

pub(crate) mod crash;
mod exit;
pub(super) mod handler;
pub(super) mod lifecycle;
pub(crate) mod operation;
mod reads;
pub(super) mod syncs;
mod tabs;
pub(crate) mod timers;

use self::crash::PendingCrashes;
use self::syncs::RunningSyncs;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::operation::state::Operation;
use super::scheduler::pending::{Cause, DeviceInput, Effect, Input};
use crate::engine::ConnectionId;
use crate::id::NodeId;
use crate::index::DeviceIndex;
use crate::process_table::ProcessRow;
use crate::world::storage::errors::WriteLoss;

/// What the current start of a process has met of storage errors and evictions.
#[derive(Default)]
pub(crate) struct StorageHistory {
    pub(super) has_met_fault: bool,
    /// The `event_count` of the latest handler that has met one.
    pub(super) fault_event_count: u64,
    /// Whether no failed read of the client has been attributed to the latest error.
    pub(super) has_unreported_error: bool,
    /// What each failed sync loses when the process learns of the failure, by its number.
    pub(super) write_losses: BTreeMap<u32, WriteLoss>,
    /// What is lost when the process has exited.
    pub(super) exit_loss: Option<WriteLoss>,
    /// Whether an `Effect::Exit` has been emitted.
    is_exiting: bool,
}

/// The fields that every event uses come first, so that they share two cache lines. Faults overlap,
/// so each state that a fault causes has the number of reasons for it.
#[repr(C, align(64))]
pub(crate) struct Process {
    is_running: bool,
    /// A blocking sync of this or another process of the device is running.
    is_blocked: bool,
    /// Whether the current start has read its disk.
    pub(super) has_read_storage: bool,
    suspension_count: u32,
    start_count: u32,
    // The next three are copies from the process table.
    number: u32,
    node: NodeId,
    device: DeviceIndex,
    /// The number of further messages after each of which the client is read.
    pub(crate) pending_read_count: u32,
    /// The read or edit that is waiting.
    pub(crate) operation: Option<Box<Operation>>,
    pub(crate) handled_event_count: u64,
    /// The latest handler that sent to this process, and how many messages it sent.
    pub(super) latest_sender: (u64, u32),
    pub(crate) crashes: PendingCrashes,
    downtime_count: u32,
    /// The connections that are opening or open.
    pub(crate) connections: BTreeSet<ConnectionId>,
    pub(super) listening_ports: BTreeSet<u16>,
    /// Empty whenever the process is ready.
    pub(crate) inbox: VecDeque<(Input, Cause)>,
    /// The effects that follow a blocking sync.
    pub(crate) deferred_effects: VecDeque<(Effect, Cause)>,
    pub(super) running_syncs: RunningSyncs,
    /// The part of `suspension_count` that concerns this process alone.
    freeze_count: u32,
    /// A closed process does not start, and is no replica.
    pub(crate) is_closed: bool,
    /// The start by which the oracles know the process. A loss of stored data under a running
    /// process counts as a new one.
    pub(crate) logical_start_count: u32,
    pub(super) is_watching_locks: bool,
    /// The latest argument of `Context::report_lock_use`.
    pub(super) is_using_lock: bool,
    /// The cause of the handler that has called `Context::watch_wall_clock`.
    pub(super) wall_clock_watch: Option<Cause>,
    pub(super) storage_history: StorageHistory,
}

impl Process {
    /// Returns a process in the downtime before its first start.
    pub(crate) fn new(row: &ProcessRow) -> Self {
        Self {
            is_running: false,
            is_blocked: false,
            has_read_storage: false,
            suspension_count: 0,
            start_count: 0,
            number: row.number,
            node: row.node,
            device: row.plan.device,
            pending_read_count: 0,
            operation: None,
            handled_event_count: 0,
            latest_sender: (0, 0),
            crashes: PendingCrashes::default(),
            downtime_count: 1,
            connections: BTreeSet::new(),
            listening_ports: BTreeSet::new(),
            inbox: VecDeque::new(),
            deferred_effects: VecDeque::new(),
            running_syncs: RunningSyncs::default(),
            freeze_count: 0,
            is_closed: row.plan.starts_closed,
            logical_start_count: 0,
            is_watching_locks: false,
            is_using_lock: false,
            wall_clock_watch: None,
            storage_history: StorageHistory::default(),
        }
    }

    /// Returns [`ProcessRow::number`].
    #[inline(always)]
    pub(crate) fn get_number(&self) -> u64 {
        self.number.into()
    }

    #[inline(always)]
    pub(crate) fn get_node_id(&self) -> NodeId {
        self.node
    }

    #[inline(always)]
    pub(crate) fn get_device(&self) -> DeviceIndex {
        self.device
    }

    /// Returns the number of the process's latest start among all starts on its device, or 0.
    #[inline(always)]
    pub(crate) fn get_start_count(&self) -> u32 {
        self.start_count
    }

    #[inline(always)]
    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    #[inline(always)]
    pub(super) fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Whether its device is suspended.
    pub(super) fn is_suspended(&self) -> bool {
        self.suspension_count > self.freeze_count
    }

    /// Whether the process can handle an input now.
    #[inline]
    pub(crate) fn is_ready(&self) -> bool {
        self.is_running && !self.is_blocked && self.suspension_count == 0
    }

    /// Whether the process is ready, and has no operation that could hold an input back.
    #[inline]
    pub(crate) fn accepts_any_input(&self) -> bool {
        self.is_ready() && self.operation.is_none()
    }

    pub(crate) fn can_start(&self) -> bool {
        !self.is_running
            && !self.is_blocked
            && self.downtime_count == 0
            && self.suspension_count == 0
            && !self.is_closed
    }

    /// Whether the process has run without interruption since its start number `start_count`.
    #[inline]
    pub(crate) fn is_running_since(&self, start_count: u32) -> bool {
        self.is_running && self.start_count == start_count
    }

    pub(crate) fn start(&mut self, start_count: u32) {
        assert!(self.can_start(), "a process starts only when it may");
        assert!(start_count > self.start_count, "start numbers increase");
        assert!(
            self.connections.is_empty() && self.deferred_effects.is_empty(),
            "a process starts without connections and effects"
        );
        self.is_running = true;
        self.has_read_storage = false;
        self.start_count = start_count;
        self.logical_start_count = start_count;
    }

    /// Stops the process, if it runs, and begins a downtime.
    pub(crate) fn stop(&mut self) {
        self.is_running = false;
        self.running_syncs.clear();
        self.listening_ports.clear();
        self.is_watching_locks = false;
        self.is_using_lock = false;
        self.wall_clock_watch = None;
        self.storage_history = StorageHistory::default();
        self.begin_downtime();
    }

    #[inline]
    fn set_blocked(&mut self, is_blocked: bool) {
        self.is_blocked = is_blocked;
    }

    pub(crate) fn begin_downtime(&mut self) {
        assert!(!self.is_running, "only a stopped process has a downtime");
        self.downtime_count += 1;
    }

    pub(crate) fn end_downtime(&mut self) {
        assert!(self.downtime_count > 0, "a downtime ends after it began");
        self.downtime_count -= 1;
    }

    /// Returns an input that only the current start handles.
    pub(super) fn create_device_input(&self, input: DeviceInput) -> Input {
        let start_count = self.start_count;
        Input::Device { start_count, input }
    }

    fn begin_freeze(&mut self) {
        self.freeze_count += 1;
        self.suspension_count += 1;
    }

    /// Returns true if no other freeze remains.
    fn end_freeze(&mut self) -> bool {
        assert!(self.freeze_count > 0, "a freeze ends after it began");
        self.freeze_count -= 1;
        self.suspension_count -= 1;
        self.freeze_count == 0
    }

    /// Lets the process handle inputs, whatever has suspended or frozen it.
    pub(super) fn end_all_suspensions(&mut self) {
        self.suspension_count = 0;
        self.freeze_count = 0;
    }

    pub(super) fn begin_suspension(&mut self) {
        self.suspension_count += 1;
    }

    pub(super) fn end_suspension(&mut self) {
        assert!(self.is_suspended(), "a suspension ends after it began");
        self.suspension_count -= 1;
    }
}
