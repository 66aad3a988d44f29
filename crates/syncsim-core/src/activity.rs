//! The record of when each node ran and of where the data of an edit can have gone, for the `view`
//! and `acknowledgement` oracles.
//!
//! Data flow is tracked in edit counts: a write or a message can hold only the edits that were made
//! before it. The harness does not interpret the bytes, so each count is an upper bound.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use crate::contract::AcknowledgementLevel;
use crate::id::{ClientId, EditId, NodeId};
use crate::plan::UnsyncedWrites;
use crate::time::{VirtualDuration, VirtualTime};

const BACKEND: usize = 0;
/// Every timeout is extended by this many of the execution's longest sync.
const TIMEOUT_SYNC_COUNT: u64 = 8;

/// For each kind of event of one node, the number of edits made before its latest occurrence.
#[derive(Clone, Copy, Default)]
struct EditCounts {
    /// The node's current process received a message.
    received: u32,
    /// Another node received a message of this one.
    delivered: u32,
    written: u32,
    /// A write that may still be on the disk.
    stored: u32,
    /// A write that a power loss may keep.
    synced: u32,
}

/// One start of a node.
pub(crate) struct Process {
    pub started_at: VirtualTime,
    pub stopped_at: Option<VirtualTime>,
    /// Whether writes were discarded before the next start.
    pub has_lost_writes: bool,
    stored_edit_count: u32,
    has_read_storage: Cell<bool>,
}

impl Process {
    /// Returns true if the process started on a disk that was written after some edit.
    pub fn has_stored_data(&self) -> bool {
        self.stored_edit_count > 0
    }
}

#[derive(Default)]
struct Device {
    /// Process `start_count` has the index `start_count - 1`.
    processes: Vec<Process>,
    /// The times at which suspensions begin and end, alternately.
    suspension_times: Vec<VirtualTime>,
}

/// What had not happened to an edit when it was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MissingEvent {
    AuthorWrite,
    Delivery,
    RemoteWrite,
}

/// An acknowledgement that is false, unless its edit needs no storage.
pub(crate) struct SuspectAcknowledgement {
    pub edit: EditId,
    /// The edit's index in the ledger.
    pub index: u32,
    pub level: AcknowledgementLevel,
    pub missing_event: MissingEvent,
    /// The number of edits made before it.
    pub edit_count: u32,
}

pub(crate) struct ActivityLog {
    edit_count: u32,
    /// By node number. It is apart from `devices` because every message changes it.
    edit_counts: Vec<EditCounts>,
    devices: Vec<Device>,
    longest_sync: VirtualDuration,
    has_peer_message: bool,
    /// The last two different nodes that wrote, the latest first, with their `EditCounts::written`.
    latest_writes: [(u32, u32); 2],
    pub suspect_acknowledgements: Vec<SuspectAcknowledgement>,
    /// For each edit that its own client rejected, the `start_count` of that process.
    pub author_rejections: BTreeMap<EditId, u32>,
    /// The edits that wait for their client's start to finish.
    pub queued_edits: BTreeSet<EditId>,
    pub offline_edit_count: u32,
}

/// Recording.
impl ActivityLog {
    pub fn new(node_count: u32) -> Self {
        Self {
            edit_count: 0,
            edit_counts: vec![EditCounts::default(); node_count as usize],
            devices: (0..node_count).map(|_| Device::default()).collect(),
            longest_sync: VirtualDuration::ZERO,
            has_peer_message: false,
            latest_writes: [(0, 0); 2],
            suspect_acknowledgements: Vec::new(),
            author_rejections: BTreeMap::new(),
            queued_edits: BTreeSet::new(),
            offline_edit_count: 0,
        }
    }

    pub fn record_edit(&mut self, is_offline: bool) {
        self.edit_count += 1;
        self.offline_edit_count += u32::from(is_offline);
    }

    pub fn record_start(&mut self, node: u32, now: VirtualTime) {
        let counts = &mut self.edit_counts[node as usize];
        counts.received = 0;
        self.devices[node as usize].processes.push(Process {
            started_at: now,
            stopped_at: None,
            has_lost_writes: false,
            stored_edit_count: counts.stored,
            has_read_storage: Cell::new(false),
        });
    }

    pub fn record_stop(&mut self, node: u32, now: VirtualTime) {
        if let Some(process) = self.devices[node as usize].processes.last_mut() {
            process.stopped_at.get_or_insert(now);
        }
    }

    /// Records what a crash did to the disk of a stopped node.
    pub fn record_crash(&mut self, node: u32, mode: UnsyncedWrites, had_unsynced_writes: bool) {
        let counts = &mut self.edit_counts[node as usize];
        match mode {
            UnsyncedWrites::Keep => return,
            UnsyncedWrites::Lose => counts.stored = counts.synced,
            UnsyncedWrites::KeepPrefix | UnsyncedWrites::Tear => counts.synced = counts.stored,
        }
        if had_unsynced_writes {
            self.record_lost_writes(node);
        }
    }

    /// Records a wipe, or the restore of a backup.
    pub fn record_disk_replacement(&mut self, node: u32, is_empty: bool) {
        self.record_lost_writes(node);
        let counts = &mut self.edit_counts[node as usize];
        counts.stored = if is_empty { 0 } else { counts.written };
        counts.synced = counts.stored;
    }

    fn record_lost_writes(&mut self, node: u32) {
        if let Some(process) = self.devices[node as usize].processes.last_mut() {
            process.has_lost_writes = true;
        }
    }

    /// Records the beginning or the end of the union of a node's suspensions.
    pub fn record_suspension_change(&mut self, node: u32, now: VirtualTime) {
        self.devices[node as usize].suspension_times.push(now);
    }

    #[inline]
    pub fn record_delivery(&mut self, sender: u32, receiver: u32) {
        self.edit_counts[sender as usize].delivered = self.edit_count;
        self.edit_counts[receiver as usize].received = self.edit_count;
        self.has_peer_message |= sender as usize != BACKEND && receiver as usize != BACKEND;
    }

    #[inline]
    pub fn record_write(&mut self, node: u32) {
        let counts = &mut self.edit_counts[node as usize];
        counts.written = self.edit_count;
        counts.stored = self.edit_count;
        if self.latest_writes[0].0 != node {
            self.latest_writes[1] = self.latest_writes[0];
        }
        self.latest_writes[0] = (node, self.edit_count);
    }

    #[inline]
    pub fn record_sync(&mut self, node: u32, duration: VirtualDuration) {
        let counts = &mut self.edit_counts[node as usize];
        counts.synced = counts.stored;
        self.longest_sync = self.longest_sync.max(duration);
    }

    #[inline]
    pub fn record_storage_read(&self, node: u32) {
        if let Some(process) = self.devices[node as usize].processes.last() {
            process.has_read_storage.set(true);
        }
    }

    /// Records the first acknowledgement at `level` of the edit with the ledger index `index`.
    pub fn record_acknowledgement(
        &mut self,
        edit: EditId,
        index: u32,
        author: ClientId,
        level: AcknowledgementLevel,
    ) {
        let author_node = NodeId::Client(author).to_number();
        let author = self.edit_counts[author_node as usize];
        let is_delivered = author.delivered > index;
        let is_written_remotely = (self.latest_writes.iter())
            .any(|&(node, edit_count)| node != author_node && edit_count > index);
        let missing_event = match level {
            // An edit that another node stores also survives a crash of its author.
            AcknowledgementLevel::Local
                if author.written <= index && !(is_delivered && is_written_remotely) =>
            {
                MissingEvent::AuthorWrite
            }
            AcknowledgementLevel::Backend if !is_delivered => MissingEvent::Delivery,
            AcknowledgementLevel::Backend if !is_written_remotely => MissingEvent::RemoteWrite,
            AcknowledgementLevel::Local | AcknowledgementLevel::Backend => return,
        };
        self.suspect_acknowledgements.push(SuspectAcknowledgement {
            edit,
            index,
            level,
            missing_event,
            edit_count: self.edit_count,
        });
    }
}

/// Queries.
impl ActivityLog {
    pub fn get_edit_count(&self) -> u32 {
        self.edit_count
    }

    /// Returns the number of edits whose data the running process of `client` can have obtained
    /// from its storage or from the network.
    pub fn count_reachable_edits(&self, client: ClientId) -> u32 {
        let received_count = self.edit_counts[NodeId::Client(client).to_number() as usize].received;
        let process = self.list_processes(client).last();
        let stored_count = process
            .filter(|process| process.has_read_storage.get())
            .map_or(0, |process| process.stored_edit_count);
        received_count.max(stored_count)
    }

    /// Returns true if the backend restarted on its own writes, but none of its processes has read
    /// its storage since.
    pub fn has_backend_ignored_storage(&self) -> bool {
        let processes = self.devices[BACKEND].processes.iter();
        let mut restarts = processes
            .filter(|process| process.has_stored_data())
            .peekable();
        !self.has_peer_message
            && restarts.peek().is_some()
            && restarts.all(|process| !process.has_read_storage.get())
    }

    pub fn list_processes(&self, client: ClientId) -> &[Process] {
        &self.get_device(client).processes
    }

    pub fn get_process(&self, client: ClientId, start_count: u32) -> &Process {
        &self.list_processes(client)[start_count as usize - 1]
    }

    /// Returns true if `client` was not suspended for at least `timeout` between `start` and `end`,
    /// and had time for its syncs besides.
    pub fn has_run_for(
        &self,
        client: ClientId,
        start: VirtualTime,
        end: VirtualTime,
        timeout: VirtualDuration,
    ) -> bool {
        let required = timeout
            .0
            .saturating_add(TIMEOUT_SYNC_COUNT * self.longest_sync.0);
        let elapsed = end.0.saturating_sub(start.0);
        if elapsed < required {
            return false;
        }
        let times = &self.get_device(client).suspension_times;
        let first_index = times.partition_point(|&time| time <= start) / 2 * 2;
        let suspended: u64 = (times[first_index..].chunks(2))
            .take_while(|period| period[0] < end)
            .map(|period| {
                let period_end = period.get(1).map_or(end, |&time| time.min(end));
                period_end.0 - period[0].max(start).0
            })
            .sum();
        elapsed - suspended >= required
    }

    fn get_device(&self, client: ClientId) -> &Device {
        &self.devices[NodeId::Client(client).to_number() as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::RandomKey;

    #[test]
    fn running_time_equals_the_count_of_instants_outside_suspensions() {
        for seed in 0..2_000 {
            let draw = |index, bound| RandomKey(seed).derive(index).draw_below(bound);
            let mut times: Vec<_> = (0..draw(0, 8)).map(|index| draw(10 + index, 40)).collect();
            times.sort_unstable();
            let mut log = ActivityLog::new(2);
            for &time in &times {
                log.record_suspension_change(1, VirtualTime(time));
            }
            let start = draw(1, 40);
            let end = start + draw(2, 20);
            let is_running = |instant: &u64| times.partition_point(|time| time <= instant) % 2 == 0;
            let expected = (start..end).filter(is_running).count() as u64;
            let has_run_for = |timeout| {
                log.has_run_for(
                    ClientId(0),
                    VirtualTime(start),
                    VirtualTime(end),
                    VirtualDuration(timeout),
                )
            };
            assert!(has_run_for(expected), "seed {seed}");
            assert!(!has_run_for(expected + 1), "seed {seed}");
        }
    }
}
