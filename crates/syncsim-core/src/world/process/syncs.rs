//! The syncs of one process that have started and not completed.

use std::collections::VecDeque;

use crate::engine::SyncScope;
use crate::time::VirtualTime;
use crate::world::scheduler::pending::SyncCompletion;
use crate::world::storage::PageRange;

pub(in crate::world) struct RunningSync {
    pub(in crate::world) scope: SyncScope,
    pub(in crate::world) pages: PageRange,
    /// The sync covers the disk's changes before this sequence number.
    pub(in crate::world) end_sequence: u64,
    pub(in crate::world) completion: SyncCompletion,
    pub(in crate::world) completion_time: VirtualTime,
    /// Whether an earlier failure has dropped writes that the sync may cover.
    pub(in crate::world) has_lost_writes: bool,
}

#[derive(Default)]
pub(in crate::world) struct RunningSyncs {
    /// In the order of their starts.
    syncs: VecDeque<RunningSync>,
    number_count: u32,
}

impl RunningSyncs {
    /// Returns the number of the next `SyncId`, from 1 on.
    #[inline]
    pub(in crate::world) fn allocate_number(&mut self) -> u32 {
        self.number_count += 1;
        self.number_count
    }

    /// Adds `sync`, delayed until the syncs that it must follow have completed. Returns its completion time.
    #[inline]
    pub(in crate::world) fn insert(&mut self, mut sync: RunningSync) -> VirtualTime {
        let previous =
            self.syncs
                .iter()
                .rfind(|earlier| match (earlier.completion, sync.completion) {
                    (_, SyncCompletion::Unordered(_)) => earlier.scope == sync.scope,
                    (earlier, _) => !matches!(earlier, SyncCompletion::Unordered(_)),
                });
        let completion_time = previous.map_or(sync.completion_time, |previous| {
            previous.completion_time.max(sync.completion_time)
        });
        sync.completion_time = completion_time;
        self.syncs.push_back(sync);
        completion_time
    }

    /// Removes the oldest sync that is due at `now`.
    #[inline]
    pub(in crate::world) fn take_due(&mut self, now: VirtualTime) -> Option<RunningSync> {
        let index = (self.syncs.iter()).position(|sync| sync.completion_time <= now)?;
        self.syncs.remove(index)
    }

    /// Returns the scope of the blocking sync, if one is running.
    pub(in crate::world) fn find_blocking_scope(&self) -> Option<SyncScope> {
        (self.syncs.iter())
            .find(|sync| sync.completion == SyncCompletion::Blocking)
            .map(|sync| sync.scope)
    }

    /// Records that a failure has dropped writes that any of the syncs may cover.
    pub(in crate::world) fn record_lost_writes(&mut self) {
        for sync in &mut self.syncs {
            sync.has_lost_writes = true;
        }
    }

    pub(super) fn clear(&mut self) {
        self.syncs.clear();
    }
}
