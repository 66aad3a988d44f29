//! The background writeback, which makes every change durable after a delay, whichever call made it.
//!
//! Programs written for Linux rely on it. LevelDB, for one, never syncs the rename that names its manifest.

use super::{Disk, WriteAtomicity};
use crate::engine::{FileId, SyncScope};
use crate::time::{VirtualDuration, VirtualTime};

/// By default, Linux writes back pages that have been dirty for 30 s, and looks for them every 5 s.
pub(crate) const WRITEBACK_DELAY: VirtualDuration = VirtualDuration(35_000_000);
/// Changes within this time share a writeback, which bounds the number of pending ones.
const WRITEBACK_RESOLUTION: VirtualDuration = VirtualDuration(1_000_000);
/// A mapped file with more unsynced changes is written back without waiting for a power loss.
const MAX_RETAINED_STORE_COUNT: usize = 256;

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

    /// Writes a page of a shared mapping. Many programs never sync such a file, and each of its unsynced
    /// changes holds a copy of a page.
    ///
    /// Returns whether the store counts as a write. It takes no system call, so it costs nothing if the
    /// file already waits for its writeback. A JVM updates its counters that way every 50 ms.
    pub(in crate::world) fn store_page(
        &mut self,
        file: FileId,
        offset: usize,
        page: &[u8],
        now: VirtualTime,
    ) -> bool {
        let inode = &mut self.inodes[file.0 as usize];
        let is_write = inode.file.is_synced() || now >= inode.store_writeback_time;
        if is_write {
            inode.store_writeback_time = now + WRITEBACK_DELAY;
        } else {
            self.coalesced_store_count += 1;
        }
        let content = &mut inode.file;
        if content.count_unsynced_changes() > MAX_RETAINED_STORE_COUNT {
            let count = self.writebacks.0.partition_point(|&(time, _)| time <= now);
            if let Some(&(_, end_sequence)) = self.writebacks.0[..count].last() {
                content.commit(end_sequence);
            }
        }
        self.write_file(file, offset, page, WriteAtomicity::Sector);
        is_write
    }

    /// Returns the number of changes, without the stores that [`Disk::store_page`] does not count.
    pub(crate) fn count_writes(&self) -> u64 {
        // A crash inside a handler takes back changes, which may be such stores.
        self.change_count.saturating_sub(self.coalesced_store_count)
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

#[cfg(test)]
mod tests {
    use super::super::KEY_VALUE_FILE;
    use super::*;

    #[test]
    fn mapped_file_retains_its_recent_stores_and_a_bounded_number_of_others() {
        let mut disk = Disk::new();
        for seconds in 0..2_000_u64 {
            let now = VirtualTime(seconds * 1_000_000);
            disk.store_page(KEY_VALUE_FILE, 0, &seconds.to_le_bytes(), now);
            disk.issue_change(now);
            let count = disk.inodes[KEY_VALUE_FILE.0 as usize]
                .file
                .count_unsynced_changes();
            let min_count = (seconds as usize + 1).min(36);
            assert!(
                (min_count..=MAX_RETAINED_STORE_COUNT + 1).contains(&count),
                "{count} at {seconds} s"
            );
        }
    }
}
