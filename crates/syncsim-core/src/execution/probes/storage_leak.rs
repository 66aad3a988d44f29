//! Finding disks that grow although no edit or fault follows.
//!
//! A log of heartbeats may be compacted at any size, once a day or at a start. So only a large and
//! long growth that survives a restart fails.

use super::fresh_start::EmptyDisks;

use crate::engine::Engine;
use crate::execution::checkers::oracle::settlement;
use crate::execution::simulation::{Abort, Simulation};
use crate::index::{DeviceIndex, IndexedVec, ProcessIndex};
use crate::time::VirtualDuration;

/// One in this many seeds looks for a leak. Such a defect hardly depends on the plan.
const CHECK_INTERVAL: u64 = 8;
const WINDOW: VirtualDuration = VirtualDuration::from_secs(900);
/// A leak grows by this much, for at least `MIN_WINDOW_COUNT` windows.
const MIN_LEAK_BYTES: u64 = 16 << 20;
const MIN_WINDOW_COUNT: u64 = 100;
/// This growth is a leak after any time.
const MAX_LEAK_BYTES: u64 = 128 << 20;
/// A growth that needs more events to reach those limits is not followed.
const MAX_EVENT_COUNT: u64 = 3_000_000;

/// A device that has grown in every window so far.
#[derive(Clone, Copy)]
struct Suspect {
    process: ProcessIndex,
    initial_bytes: u64,
    bytes: u64,
}

impl Suspect {
    fn get_growth(self) -> u64 {
        self.bytes - self.initial_bytes
    }

    /// Returns after how many windows the growth of `window_count` windows becomes a leak.
    fn count_needed_windows(self, window_count: u64) -> u64 {
        let count_windows = |bytes: u64| (bytes * window_count).div_ceil(self.get_growth());
        (count_windows(MIN_LEAK_BYTES).max(MIN_WINDOW_COUNT)).min(count_windows(MAX_LEAK_BYTES))
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Returns the number of changes of each disk, or `None` if this seed does not look for a leak.
    pub(in crate::execution) fn count_disk_changes(&self) -> Option<IndexedVec<DeviceIndex, u64>> {
        let key = self.world.seed_key.derive_named("storage leak check");
        let is_due = key.draw_below(CHECK_INTERVAL) == 0 && self.is_any_activity_checked();
        is_due.then(|| (self.world.devices).map(|device| device.disk.change_count))
    }

    /// Notes the devices that have written since `count_disk_changes` returned `initial_counts`.
    pub(in crate::execution) fn record_idle_writers(
        &mut self,
        initial_counts: Option<IndexedVec<DeviceIndex, u64>>,
    ) {
        let world = &self.world;
        self.idle_writers = (initial_counts.iter().flat_map(IndexedVec::iter_indexed))
            .filter(|&(device, &count)| world.devices[device].disk.change_count != count)
            .map(|(device, _)| world.table.device_processes[device][0])
            .filter(|&process| self.is_activity_checked(process))
            .collect();
    }

    /// Follows the devices that wrote during quiescence. It restarts every process of a suspect
    /// execution, so it follows the other oracles.
    pub(in crate::execution) fn check_storage_growth(&mut self) -> Result<(), Abort> {
        if self.idle_writers.is_empty() {
            return Ok(());
        }
        self.begin_leak_check();
        let start = self.world.now;
        let Some(suspect) = self.find_growing_device()? else {
            return Ok(());
        };
        let period = start..self.world.now;
        if self.survives_all_crashes() {
            self.restart_with_empty_disks(EmptyDisks::None)?;
            self.run_until(self.world.now + WINDOW)?;
            if self.measure_disk(suspect.process) < suspect.bytes {
                return Ok(());
            }
        }
        let node = self.world.get_node_id(suspect.process);
        Err(
            settlement::report_storage_leak(node, period, suspect.initial_bytes..suspect.bytes)
                .into(),
        )
    }

    fn find_growing_device(&mut self) -> Result<Option<Suspect>, Abort> {
        let create_suspect = |&process| {
            let bytes = self.measure_disk(process);
            Suspect {
                process,
                initial_bytes: bytes,
                bytes,
            }
        };
        let mut suspects: Vec<_> = self.idle_writers.iter().map(create_suspect).collect();
        let initial_event_count = self.world.event_count;
        let max_event_count = MAX_EVENT_COUNT.min(self.count_spare_events());
        let mut window_count = 0;
        while !suspects.is_empty() {
            self.run_until(self.world.now + WINDOW)?;
            window_count += 1;
            let window_event_count = (self.world.event_count - initial_event_count) / window_count;
            suspects.retain_mut(|suspect| {
                let bytes = self.measure_disk(suspect.process);
                std::mem::replace(&mut suspect.bytes, bytes) < bytes
                    && window_event_count * suspect.count_needed_windows(window_count)
                        <= max_event_count
            });
            let is_leak =
                |suspect: &&Suspect| suspect.count_needed_windows(window_count) <= window_count;
            if let Some(&suspect) = suspects.iter().find(is_leak) {
                return Ok(Some(suspect));
            }
        }
        Ok(None)
    }

    fn measure_disk(&self, process: ProcessIndex) -> u64 {
        self.world.get_device(process).disk.count_used_bytes()
    }
}
