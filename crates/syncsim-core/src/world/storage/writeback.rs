//! The background writeback, which makes every change durable after a delay, whichever call made it.
//!
//! Programs written for Linux rely on it. LevelDB, for one, never syncs the rename that names its manifest.

use super::{Disk, SyncScope};
use crate::time::{VirtualDuration, VirtualTime};

/// By default, Linux writes back pages that have been dirty for 30 s, and looks for them every 5 s.
pub(crate) const WRITEBACK_DELAY: VirtualDuration = VirtualDuration(35_000_000);
/// Changes within this time share a writeback, which bounds the number of pending ones.
const WRITEBACK_RESOLUTION: VirtualDuration = VirtualDuration(1_000_000);

/// When the changes before each sequence number become durable. Both ascend.
#[derive(Clone, Default)]
pub(super) struct Writebacks(Vec<(VirtualTime, u64)>);

impl Disk {
    /// Records that the effect of the next change has happened, and schedules its writeback.
    #[inline]
    pub(in crate::world) fn issue_change(&mut self, now: VirtualTime) {
        self.issued_count += 1;
        let due_time = now + WRITEBACK_DELAY;
        match self.writebacks.0.last_mut() {
            Some((time, end_sequence)) if *time > due_time => *end_sequence = self.issued_count,
            _ => (self.writebacks.0).push((due_time + WRITEBACK_RESOLUTION, self.issued_count)),
        }
    }

    /// Commits what has been written back by `end_time`. Only a loss of unsynced changes can observe
    /// that, so call it before one.
    pub(super) fn complete_writebacks(&mut self, end_time: VirtualTime) {
        let count = (self.writebacks.0).partition_point(|&(time, _)| time <= end_time);
        let latest_writeback = self.writebacks.0.drain(..count).next_back();
        if let Some((_, end_sequence)) = latest_writeback {
            self.commit(SyncScope::All, end_sequence);
        }
    }
}
