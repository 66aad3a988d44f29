//! The record of when each process ran and of where the data of an edit can have gone, for the `view`
//! and `acknowledgement` oracles.
//!
//! Data flow is tracked in edit counts: a write or a message can hold only the edits that were made
//! before it. The harness does not interpret the bytes, so each count is an upper bound.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use super::disk_copies::{DiskCopies, DiskCopy};
use super::stall_log::StallLog;
use crate::contract::AcknowledgementLevel;
use crate::id::{ClientId, EditId, NodeId};
use crate::index::{DeviceIndex, IndexedVec, ProcessIndex};
use crate::plan::UnsyncedWrites;
use crate::process_table::ProcessTable;
use crate::time::{VirtualDuration, VirtualTime};

/// Every timeout is extended by this many of the execution's longest sync.
const TIMEOUT_SYNC_COUNT: u64 = 8;

/// For each kind of message of one process, the number of edits made before the latest one.
#[derive(Clone, Copy, Default)]
struct MessageCounts {
    /// The process received a message since its latest start.
    received: u32,
    /// Another process received a message of this one.
    delivered: u32,
    // The next two are copies from the process table.
    device: DeviceIndex,
    is_client: bool,
}

/// For each kind of write to one disk, the number of edits made before the latest one.
#[derive(Clone, Copy, Default)]
struct WriteCounts {
    written: u32,
    /// A write that may still be on the disk.
    stored: u32,
    /// A write that a power loss may keep.
    synced: u32,
    /// The time of the first write that `synced` does not cover.
    first_unsynced_time: Option<VirtualTime>,
}

impl WriteCounts {
    fn mark_synced(&mut self) {
        self.synced = self.stored;
        self.first_unsynced_time = None;
    }
}

/// One start of a process.
#[derive(Clone)]
pub(crate) struct ProcessStart {
    pub process: ProcessIndex,
    pub started_at: VirtualTime,
    pub stopped_at: Option<VirtualTime>,
    /// `started_at`, unless the engine reports that it is loading. `None` while it does.
    pub loaded_at: Option<VirtualTime>,
    /// Whether writes were discarded before the next start on the device.
    pub has_lost_writes: bool,
    stored_edit_count: u32,
    has_read_storage: bool,
}

impl ProcessStart {
    /// Returns true if the process started on a disk that was written after some edit.
    pub fn has_stored_data(&self) -> bool {
        self.stored_edit_count > 0
    }
}

/// The fields that every message and write changes come first, in one cache line.
#[derive(Default)]
#[repr(C, align(64))]
struct DeviceLog {
    writes: WriteCounts,
    /// The time of the latest start, message or change of access of any of its processes.
    last_input_at: VirtualTime,
    /// The number of edits made before the latest message to any of its processes.
    received_edit_count: u32,
    /// The starts of all its processes. The start `start_count` has the index `start_count - 1`.
    starts: Vec<ProcessStart>,
    stalls: StallLog,
    /// The same without the freezes of processes. It is `None` until the first of them.
    device_stalls: Option<StallLog>,
    /// For each process that has been frozen, `stalls` with the whole length of its own freezes.
    process_stalls: BTreeMap<ProcessIndex, StallLog>,
    freeze_times: Vec<VirtualTime>,
    storage_failure_times: Vec<VirtualTime>,
    /// The times of its permanent errors, ascending.
    refusal_times: Vec<VirtualTime>,
    disk_replacement_count: u32,
}

impl DeviceLog {
    #[inline]
    fn update_stalls(&mut self, update_log: impl Fn(&mut StallLog)) {
        update_log(&mut self.stalls);
        if let Some(stalls) = &mut self.device_stalls {
            update_log(stalls);
            self.process_stalls.values_mut().for_each(update_log);
        }
    }
}

/// What had not happened to an edit when it was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MissingEvent {
    AuthorWrite,
    Delivery,
    RemoteWrite,
    /// The edit was made after a revocation that no grant has ended.
    Authorization,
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
    table: Rc<ProcessTable>,
    message_counts: IndexedVec<ProcessIndex, MessageCounts>,
    devices: IndexedVec<DeviceIndex, DeviceLog>,
    longest_sync: VirtualDuration,
    has_peer_message: bool,
    /// The last two different devices that wrote, the latest first, with their `WriteCounts::written`.
    latest_writes: [(DeviceIndex, u32); 2],
    pub disk_copies: DiskCopies,
    pub suspect_acknowledgements: Vec<SuspectAcknowledgement>,
    /// For each edit that its own client rejected, the `start_count` of that process.
    pub author_rejections: BTreeMap<EditId, u32>,
    pub offline_edit_count: u32,
}

/// Recording.
impl ActivityLog {
    pub fn new(table: Rc<ProcessTable>) -> Self {
        Self {
            edit_count: 0,
            message_counts: table.rows.map(|row| MessageCounts {
                device: row.plan.device,
                is_client: row.node != NodeId::Backend,
                ..MessageCounts::default()
            }),
            devices: table.device_processes.map(|_| DeviceLog::default()),
            table,
            longest_sync: VirtualDuration::ZERO,
            has_peer_message: false,
            latest_writes: Default::default(),
            disk_copies: DiskCopies::default(),
            suspect_acknowledgements: Vec::new(),
            author_rejections: BTreeMap::new(),
            offline_edit_count: 0,
        }
    }

    pub fn record_edit(&mut self, is_offline: bool) {
        self.edit_count += 1;
        self.offline_edit_count += u32::from(is_offline);
    }

    pub fn record_start(&mut self, process: ProcessIndex, now: VirtualTime) {
        self.message_counts[process].received = 0;
        let device = &mut self.devices[self.table.get_device(process)];
        device.last_input_at = now;
        device.starts.push(ProcessStart {
            process,
            started_at: now,
            stopped_at: None,
            loaded_at: Some(now),
            has_lost_writes: false,
            stored_edit_count: device.writes.stored,
            has_read_storage: false,
        });
    }

    /// Ends the latest start of `process` and begins another, which has the memory of the first.
    pub fn record_logical_start(&mut self, process: ProcessIndex, now: VirtualTime) {
        self.record_input(process, now);
        self.message_counts[process].received = self.edit_count;
        let starts = &mut self.devices[self.table.get_device(process)].starts;
        let start = starts.iter_mut().rfind(|start| start.process == process);
        let start = start.expect("a running process has started");
        let continuation = ProcessStart {
            has_lost_writes: false,
            ..start.clone()
        };
        start.stopped_at = Some(now);
        starts.push(continuation);
    }

    /// Records that `process` has received a notification from another process of its device.
    pub fn record_notification(&mut self, process: ProcessIndex) {
        self.message_counts[process].received = self.edit_count;
    }

    pub fn record_loading(&mut self, process: ProcessIndex, is_loading: bool, now: VirtualTime) {
        let starts = &mut self.devices[self.table.get_device(process)].starts;
        if let Some(start) = starts.iter_mut().rfind(|start| start.process == process) {
            start.loaded_at = (!is_loading).then(|| start.loaded_at.unwrap_or(now));
        }
    }

    pub fn record_stop(&mut self, process: ProcessIndex, now: VirtualTime) {
        let starts = &mut self.devices[self.table.get_device(process)].starts;
        if let Some(start) = starts.iter_mut().rfind(|start| start.process == process) {
            start.stopped_at.get_or_insert(now);
        }
    }

    /// Records what a crash did to the disk of a stopped process.
    pub fn record_crash(
        &mut self,
        process: ProcessIndex,
        mode: UnsyncedWrites,
        had_unsynced_writes: bool,
        written_back_until: Option<VirtualTime>,
    ) {
        let counts = &mut self.devices[self.table.get_device(process)].writes;
        let has_written_back =
            (counts.first_unsynced_time).is_some_and(|time| Some(time) <= written_back_until);
        match mode {
            UnsyncedWrites::Keep => return,
            UnsyncedWrites::Lose if !has_written_back => counts.stored = counts.synced,
            UnsyncedWrites::Lose | UnsyncedWrites::KeepPrefix | UnsyncedWrites::Tear => {}
        }
        counts.mark_synced();
        if had_unsynced_writes {
            self.record_lost_writes(process);
        }
    }

    /// Records a wipe, or the restore of a backup.
    pub fn record_disk_replacement(&mut self, process: ProcessIndex, is_empty: bool) {
        self.devices[self.table.get_device(process)].disk_replacement_count += 1;
        self.record_lost_writes(process);
        let counts = &mut self.devices[self.table.get_device(process)].writes;
        counts.stored = if is_empty { 0 } else { counts.written };
        counts.mark_synced();
    }

    /// Records that the device of `process`, which has never started, has what that of `source` has stored.
    pub fn record_disk_copy(
        &mut self,
        process: ProcessIndex,
        source: ProcessIndex,
        now: VirtualTime,
    ) {
        let holder = self.table.get_device(process);
        let author = self.table.get_device(source);
        let stored_count = self.devices[author].writes.stored;
        let device = &mut self.devices[holder];
        device.writes.written = device.writes.written.max(stored_count);
        device.writes.stored = stored_count;
        device.writes.mark_synced();
        device.received_edit_count = device.received_edit_count.max(stored_count);
        self.disk_copies.record_copy(DiskCopy {
            author,
            holder,
            edit_count: stored_count,
            time: now,
        });
    }

    /// Records that the disk may lack something that the processes so far have written.
    pub fn record_lost_writes(&mut self, process: ProcessIndex) {
        if let Some(start) = self.devices[self.table.get_device(process)]
            .starts
            .last_mut()
        {
            start.has_lost_writes = true;
        }
    }

    /// Records the beginning or the end of the union of a device's suspensions.
    pub fn record_suspension_change(&mut self, process: ProcessIndex, now: VirtualTime) {
        self.devices[self.table.get_device(process)]
            .update_stalls(|stalls| stalls.toggle_suspension(now));
    }

    #[inline(always)]
    pub fn record_delivery(
        &mut self,
        sender: ProcessIndex,
        receiver: ProcessIndex,
        now: VirtualTime,
    ) {
        let [sender_counts, receiver_counts] =
            [sender, receiver].map(|process| self.message_counts[process]);
        self.has_peer_message |= sender_counts.is_client & receiver_counts.is_client;
        self.message_counts[sender].delivered = self.edit_count;
        self.message_counts[receiver].received = self.edit_count;
        self.devices[receiver_counts.device].last_input_at = now;
        self.devices[receiver_counts.device].received_edit_count = self.edit_count;
    }

    /// Returns true if a client has received a message from another client.
    pub fn has_peer_message(&self) -> bool {
        self.has_peer_message
    }

    #[inline]
    pub fn record_write(&mut self, process: ProcessIndex, now: VirtualTime) {
        let device = self.message_counts[process].device;
        let counts = &mut self.devices[device].writes;
        counts.written = self.edit_count;
        counts.stored = self.edit_count;
        counts.first_unsynced_time.get_or_insert(now);
        if self.latest_writes[0].0 != device {
            self.latest_writes[1] = self.latest_writes[0];
        }
        self.latest_writes[0] = (device, self.edit_count);
    }

    /// Records that the device of `process` may make no progress until `end`: because the simulator
    /// repeats a read or pauses a thread, or a storage call has failed.
    pub fn record_timer_delay(
        &mut self,
        process: ProcessIndex,
        now: VirtualTime,
        end: VirtualTime,
    ) {
        self.devices[self.table.get_device(process)]
            .update_stalls(|stalls| stalls.record_stall(now, end));
    }

    /// Records that `process` is frozen until `resume_time`, and that the others of its device may
    /// wait for it until `end`.
    pub fn record_freeze(
        &mut self,
        process: ProcessIndex,
        now: VirtualTime,
        end: VirtualTime,
        resume_time: VirtualTime,
    ) {
        let device = &mut self.devices[self.table.get_device(process)];
        (device.device_stalls).get_or_insert_with(|| device.stalls.clone());
        device.stalls.record_stall(now, end);
        (device.process_stalls.entry(process)).or_insert_with(|| device.stalls.clone());
        for (&other, stalls) in &mut device.process_stalls {
            stalls.record_stall(now, if other == process { resume_time } else { end });
        }
        device.freeze_times.push(now);
    }

    pub fn record_storage_failure(&mut self, process: ProcessIndex, now: VirtualTime) {
        (self.devices[self.table.get_device(process)].storage_failure_times).push(now);
    }

    /// Records that `process` handles a message or a change of access.
    #[inline]
    pub fn record_input(&mut self, process: ProcessIndex, now: VirtualTime) {
        self.devices[self.table.get_device(process)].last_input_at = now;
    }

    #[inline]
    pub fn record_sync(&mut self, process: ProcessIndex, now: VirtualTime, end: VirtualTime) {
        let device = &mut self.devices[self.table.get_device(process)];
        device.writes.mark_synced();
        device.update_stalls(|stalls| stalls.record_stall(now, end));
        self.longest_sync = self.longest_sync.max(end - now);
    }

    pub fn record_storage_read(&mut self, process: ProcessIndex) {
        let starts = &mut self.devices[self.table.get_device(process)].starts;
        if let Some(start) = starts.iter_mut().rfind(|start| start.process == process) {
            start.has_read_storage = true;
        }
    }

    /// Records the first acknowledgement at `level` of the edit with the ledger index `index`.
    pub fn record_acknowledgement(
        &mut self,
        edit: EditId,
        index: u32,
        author: ProcessIndex,
        level: AcknowledgementLevel,
    ) {
        let author_device = self.table.get_device(author);
        let author_writes = self.devices[author_device].writes;
        // Another process may have read the edit from the disk, or from a copy of that, and sent it.
        let copies = self.disk_copies.list_copies(author_device, index);
        let is_delivered = std::iter::once(author_device)
            .chain(copies.map(|copy| copy.holder))
            .flat_map(|device| &self.table.device_processes[device])
            .any(|&process| self.message_counts[process].delivered > index);
        let is_written_remotely = (self.latest_writes.iter())
            .any(|&(device, edit_count)| device != author_device && edit_count > index);
        let missing_event = match level {
            // An edit that another device stores also survives a crash of its author.
            AcknowledgementLevel::Local
                if author_writes.written <= index && !(is_delivered && is_written_remotely) =>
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
    pub fn get_table(&self) -> &ProcessTable {
        &self.table
    }

    pub fn get_edit_count(&self) -> u32 {
        self.edit_count
    }

    /// Returns the number of edits made before the latest message to the device of `process`.
    pub fn count_received_edits(&self, process: ProcessIndex) -> u32 {
        self.devices[self.table.get_device(process)].received_edit_count
    }

    /// Returns the number of edits whose data the running `process` can have obtained from its
    /// storage or from the network.
    pub fn count_reachable_edits(&self, process: ProcessIndex) -> u32 {
        let device = &self.devices[self.table.get_device(process)];
        let is_disk_shared = self.table.list_device_processes(process).len() > 1;
        let stored_count = match device.starts.iter().rfind(|start| start.process == process) {
            Some(start) if !start.has_read_storage => 0,
            Some(_) if is_disk_shared => device.writes.stored,
            Some(start) => start.stored_edit_count,
            None => 0,
        };
        self.message_counts[process].received.max(stored_count)
    }

    /// Returns true if the backend that runs now has restarted on its own writes, but none of its
    /// processes has read its storage after any such restart.
    pub fn has_backend_ignored_storage(&self) -> bool {
        let services = self.table.list_node_processes(NodeId::Backend).iter();
        let device_starts =
            services.map(|&service| &self.devices[self.table.get_device(service)].starts);
        !self.has_peer_message
            && (device_starts.clone())
                .any(|starts| starts.last().is_some_and(ProcessStart::has_stored_data))
            && (device_starts.flatten())
                .all(|start| !start.has_stored_data() || !start.has_read_storage)
    }

    /// Returns the starts of all processes of `client`, in their order.
    pub fn list_starts(&self, client: ClientId) -> &[ProcessStart] {
        &self.get_device(client).starts
    }

    pub fn get_start(&self, client: ClientId, start_count: u32) -> &ProcessStart {
        &self.list_starts(client)[start_count as usize - 1]
    }

    /// Returns true if `process` was not suspended, frozen or syncing for at least `timeout` between
    /// `start` and `end`, and had time for a few more syncs besides.
    pub fn has_run_for(
        &self,
        process: ProcessIndex,
        start: VirtualTime,
        end: VirtualTime,
        timeout: VirtualDuration,
    ) -> bool {
        let device = &self.devices[self.table.get_device(process)];
        let stalls = device
            .process_stalls
            .get(&process)
            .unwrap_or(&device.stalls);
        stalls.has_run_for(start, end, self.extend_timeout(timeout))
    }

    /// Like `has_run_for` from the acknowledgement of an edit that was made at `edit_time`. A process
    /// that was already frozen then did not prevent the acknowledgement, so it delays nothing.
    pub fn has_run_since_acknowledgement(
        &self,
        client: ClientId,
        edit_time: VirtualTime,
        period: Range<VirtualTime>,
        timeout: VirtualDuration,
    ) -> bool {
        let device = self.get_device(client);
        let is_later_freeze = |time| (edit_time..period.end).contains(time);
        let stalls = (device.device_stalls.as_ref())
            .filter(|_| !device.freeze_times.iter().any(is_later_freeze))
            .unwrap_or(&device.stalls);
        stalls.has_run_for(period.start, period.end, self.extend_timeout(timeout))
    }

    fn extend_timeout(&self, timeout: VirtualDuration) -> VirtualDuration {
        VirtualDuration((timeout.0).saturating_add(TIMEOUT_SYNC_COUNT * self.longest_sync.0))
    }

    /// Returns the time of the latest failed storage call of `client` up to `end`.
    pub fn find_storage_failure(&self, client: ClientId, end: VirtualTime) -> Option<VirtualTime> {
        find_latest_time(&self.get_device(client).storage_failure_times, end)
    }

    pub fn record_refusal(&mut self, process: ProcessIndex, time: VirtualTime) {
        (self.devices[self.table.get_device(process)].refusal_times).push(time);
    }

    /// Returns the time of the latest permanent error of `client` up to `end`.
    pub fn find_refusal(&self, client: ClientId, end: VirtualTime) -> Option<VirtualTime> {
        find_latest_time(&self.get_device(client).refusal_times, end)
    }

    pub fn count_disk_replacements(&self, client: ClientId) -> u32 {
        self.get_device(client).disk_replacement_count
    }

    pub fn get_last_input_time(&self, client: ClientId) -> VirtualTime {
        self.get_device(client).last_input_at
    }

    fn get_device(&self, client: ClientId) -> &DeviceLog {
        let process = self.table.get_main_process(client.into());
        &self.devices[self.table.get_device(process)]
    }
}

/// Returns the latest of the ascending `times` up to `end`.
fn find_latest_time(times: &[VirtualTime], end: VirtualTime) -> Option<VirtualTime> {
    let count = times.partition_point(|&time| time <= end);
    times[..count].last().copied()
}
