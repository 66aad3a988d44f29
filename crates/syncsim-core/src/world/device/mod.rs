//! What the processes of one device share: its disk, its wall clock and its network link.

mod app_state;
pub(super) mod backend_backups;
pub(super) mod backend_pause;
mod backend_restore;
mod background;
pub(crate) mod clock;
mod clone;
pub(crate) mod events;
mod eviction;
mod subscription;
mod suspension;
mod versions;

use std::collections::BTreeMap;
use std::time::Duration;

use self::app_state::BackgroundState;
use self::clock::{SuspensionClock, WallClock};
use super::scheduler::pending::Cause;
use super::storage::Disk;
use super::storage::errors::StorageErrors;
use crate::id::StepId;
use crate::index::ProcessIndex;
use crate::plan::UnsyncedWrites;
use crate::random::RandomKey;
use crate::time::VirtualTime;

/// The version of one device.
#[derive(Clone, Copy, Default)]
pub(crate) struct DeviceVersion {
    age: u32,
    /// The device's `Upgrade` steps that have not been applied. `age` is at most this.
    pub(crate) pending_upgrade_count: u32,
}

#[repr(C, align(64))]
pub(crate) struct Device {
    pub(crate) clock: WallClock,
    /// Faults overlap, so this is the number of reasons for which the link is down.
    offline_count: u32,
    /// The starts of all processes.
    start_count: u32,
    disk_replacement_count: u32,
    serial_number_count: u64,
    /// The process whose blocking sync is running. Only it can have disk changes that are not issued,
    /// because no other process of the device runs until that sync completes.
    blocking_process: Option<ProcessIndex>,
    pub(crate) disk: Disk,
    /// If set, the next crash finds only what was written back by this time.
    pub(crate) writeback_end: Option<VirtualTime>,
    pub(crate) version: DeviceVersion,
    /// The number of reasons for which this device of the backend does not reach the others.
    pub(super) partition_count: u32,
    /// By the step that will restore them.
    backups: BTreeMap<StepId, Disk>,
    pub(crate) storage_errors: StorageErrors,
    /// An eviction that waits for a blocking sync.
    pending_eviction: Option<Cause>,
    eviction_count: u32,
    /// See `DeviceSession::number`.
    pub(super) session_number: u32,
    pub(super) suspension_clock: SuspensionClock,
    /// `None` while its app is in the foreground.
    pub(crate) background: Option<Box<BackgroundState>>,
    /// See `Context::get_boot_times`. It is `None` from a power loss until the next start of a process.
    pub(super) boot_times: Option<(Duration, Duration)>,
}

impl Device {
    pub(crate) fn new() -> Self {
        Self {
            clock: WallClock::default(),
            offline_count: 0,
            start_count: 0,
            disk_replacement_count: 0,
            serial_number_count: 0,
            blocking_process: None,
            disk: Disk::new(),
            writeback_end: None,
            version: DeviceVersion::default(),
            partition_count: 0,
            backups: BTreeMap::new(),
            storage_errors: StorageErrors::default(),
            pending_eviction: None,
            eviction_count: 0,
            session_number: 0,
            suspension_clock: SuspensionClock::default(),
            background: None,
            boot_times: Some((Duration::ZERO, Duration::ZERO)),
        }
    }

    #[inline]
    pub(crate) fn is_online(&self) -> bool {
        self.offline_count == 0
    }

    /// Returns true if the device was online before.
    pub(crate) fn begin_outage(&mut self) -> bool {
        self.offline_count += 1;
        self.offline_count == 1
    }

    /// Returns true if no other outage remains.
    pub(crate) fn end_outage(&mut self) -> bool {
        assert!(!self.is_online(), "an outage ends after it began");
        self.offline_count -= 1;
        self.is_online()
    }

    pub(crate) fn has_started(&self) -> bool {
        self.start_count > 0
    }

    /// Counts the start of a process, and returns its number, from 1 on.
    /// Does nothing unless the device has lost power or its disk since its latest boot.
    pub(crate) fn record_boot(&mut self, now: VirtualTime) {
        let micros = [now.0, self.suspension_clock.get_total_micros()];
        (self.boot_times).get_or_insert(micros.map(Duration::from_micros).into());
    }

    pub(crate) fn count_start(&mut self) -> u32 {
        self.start_count += 1;
        self.start_count
    }

    pub(super) fn allocate_serial_number(&mut self) -> u64 {
        self.serial_number_count += 1;
        self.serial_number_count - 1
    }

    pub(crate) fn get_disk_replacement_count(&self) -> u32 {
        self.disk_replacement_count
    }

    pub(crate) fn replace_disk(&mut self, disk: Disk) {
        assert!(
            self.blocking_process.is_none(),
            "the processes stop before their disk is replaced"
        );
        self.disk = disk;
        self.boot_times = None;
        self.pending_eviction = None;
        self.session_number += 1;
        self.disk_replacement_count += 1;
    }

    /// Clears the disk under the running processes.
    fn evict_disk(&mut self) {
        self.disk.remove_all();
        self.eviction_count += 1;
        self.disk_replacement_count += 1;
    }

    /// Returns what a power loss would leave of the disk.
    fn copy_synced_data(&self, key: RandomKey, now: VirtualTime) -> Disk {
        let mut copy = self.disk.clone();
        copy.crash(UnsyncedWrites::Lose, key, now);
        copy
    }

    /// Copies the synced data for `step`.
    pub(crate) fn back_up_disk(&mut self, step: StepId, key: RandomKey, now: VirtualTime) {
        let backup = self.copy_synced_data(key, now);
        let earlier_backup = self.backups.insert(step, backup);
        assert!(earlier_backup.is_none(), "a step makes one backup");
    }

    pub(crate) fn take_backup(&mut self, step: StepId) -> Disk {
        self.backups
            .remove(&step)
            .expect("the step has made its backup")
    }

    pub(super) fn get_blocking_process(&self) -> Option<ProcessIndex> {
        self.blocking_process
    }

    /// Records the start of a blocking sync, or for `None` its end.
    #[inline]
    pub(super) fn set_blocking_process(&mut self, process: Option<ProcessIndex>) {
        assert!(
            self.blocking_process.is_some() != process.is_some(),
            "the blocking syncs of a device do not overlap"
        );
        self.blocking_process = process;
    }
}
