//! The background writeback of changes that were made through paths and handles.
//!
//! Programs written for Linux rely on it. LevelDB, for one, never syncs the rename that names its manifest.

use std::collections::VecDeque;

use super::{Disk, KEY_VALUE_FILE, SyncScope};
use crate::time::{VirtualDuration, VirtualTime};

/// By default, Linux writes back pages that have been dirty for 30 s, and looks for them every 5 s.
const WRITEBACK_DELAY: VirtualDuration = VirtualDuration(35_000_000);
/// Changes within this time share a writeback, which bounds the number of pending ones.
const WRITEBACK_RESOLUTION: VirtualDuration = VirtualDuration(1_000_000);

/// When the changes before each sequence number become durable. Both ascend.
#[derive(Clone, Default)]
pub(super) struct Writebacks(VecDeque<(VirtualTime, u64)>);

impl Writebacks {
    /// Drops the writebacks that a later one, which is also due, includes.
    fn drop_superseded(&mut self, now: VirtualTime) {
        while self.0.get(1).is_some_and(|&(time, _)| time <= now) {
            self.0.pop_front();
        }
    }
}

impl Disk {
    /// Has every change so far written back, unless the power fails first.
    pub(in crate::simulator) fn schedule_writeback(&mut self, now: VirtualTime) {
        self.writebacks.drop_superseded(now);
        let due_time = now + WRITEBACK_DELAY;
        match self.writebacks.0.back_mut() {
            Some((time, end_sequence)) if *time >= due_time => *end_sequence = self.change_count,
            _ => {
                (self.writebacks.0).push_back((due_time + WRITEBACK_RESOLUTION, self.change_count))
            }
        }
    }

    /// Commits what has been written back by `now`. Only a crash can observe that, so call it before one.
    pub(super) fn complete_writebacks(&mut self, now: VirtualTime) {
        // The numbers of changes that are not issued are used again after the crash.
        for (_, end_sequence) in &mut self.writebacks.0 {
            *end_sequence = self.issued_count.min(*end_sequence);
        }
        self.writebacks.drop_superseded(now);
        let Some((_, end_sequence)) = self.writebacks.0.pop_front_if(|(time, _)| *time <= now)
        else {
            return;
        };
        for file in self
            .dirty_files
            .iter()
            .filter(|&&file| file != KEY_VALUE_FILE)
        {
            self.inodes[file.0 as usize].file.commit(end_sequence);
        }
        self.commit_directories(SyncScope::Directory, end_sequence);
    }
}
