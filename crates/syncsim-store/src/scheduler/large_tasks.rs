//! The tasks that wait for a worker with more memory than those which have had them.
//!
//! They are outside their table's queues, so that a small worker does not search through them for
//! its own work.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// How many tasks one request looks at. The next request continues behind them.
const MAX_SCANNED_COUNT: usize = 256;
/// A task that fits no worker is tried again after this long, and then after twice as long each
/// time, because another program may have had the memory.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(300);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(86_400);
/// Up to this many shortages, it is also tried again as soon as its campaign has no other lease.
const CONFIRMING_SHORTAGE_COUNT: u32 = 3;

/// Returns the least memory of a worker that is worth a try after one with `memory_bytes`. Machines
/// of one type report slightly different sizes.
pub(super) fn compute_next_size(memory_bytes: u64) -> u64 {
    memory_bytes.saturating_add(memory_bytes / 16)
}

#[derive(Clone, Copy, Debug)]
pub(super) struct LargeTask {
    /// A prediction, or after a shortage the next size above that worker's.
    pub required_bytes: u64,
    /// How often it has not fitted into a worker.
    pub shortage_count: u32,
    /// The time of its latest change, if it needs a lease.
    pub queued_at: Option<Instant>,
    /// From when the largest worker gets it although that has less than `required_bytes`.
    retry_at: Instant,
}

impl LargeTask {
    pub fn is_confirmed(&self) -> bool {
        self.shortage_count >= CONFIRMING_SHORTAGE_COUNT
    }

    /// Returns whether a worker gets the task although it is too small, if none is larger.
    pub fn is_due_for_retry(&self, is_campaign_idle: bool, now: Instant) -> bool {
        now >= self.retry_at || (is_campaign_idle && !self.is_confirmed())
    }
}

#[derive(Debug, Default)]
pub(super) struct LargeTasks {
    tasks: BTreeMap<u64, LargeTask>,
    /// The tasks whose `queued_at` is set.
    queued_count: u64,
    /// The index at which the next search starts.
    cursor: u64,
}

impl LargeTasks {
    pub fn count_queued(&self) -> u64 {
        self.queued_count
    }

    pub fn contains(&self, index: u64) -> bool {
        self.tasks.contains_key(&index)
    }

    pub fn list_queued(&self) -> impl Iterator<Item = (u64, &LargeTask)> {
        let tasks = self.tasks.iter().map(|(&index, task)| (index, task));
        tasks.filter(|(_, task)| task.queued_at.is_some())
    }

    /// The caller must update the task in its table next, which queues it.
    pub fn require_memory(
        &mut self,
        index: u64,
        required_bytes: u64,
        now: Instant,
    ) -> &mut LargeTask {
        let task = self.tasks.entry(index).or_insert(LargeTask {
            required_bytes,
            shortage_count: 0,
            queued_at: None,
            retry_at: now,
        });
        task.required_bytes = task.required_bytes.max(required_bytes);
        task
    }

    /// Like [`Self::require_memory`], for a task that has not fitted into `worker_bytes`.
    pub fn record_shortage(&mut self, index: u64, worker_bytes: u64, now: Instant) {
        let task = self.require_memory(index, compute_next_size(worker_bytes), now);
        let delay = FIRST_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(task.shortage_count));
        task.retry_at = now + delay.min(MAX_RETRY_DELAY);
        task.shortage_count += 1;
    }

    /// Returns false, and does nothing, unless the task at `index` is a large one.
    pub fn set_queued(&mut self, index: u64, needs_lease: bool, now: Instant) -> bool {
        let Some(task) = self.tasks.get_mut(&index) else {
            return false;
        };
        self.queued_count -= u64::from(task.queued_at.is_some());
        task.queued_at = needs_lease.then_some(now);
        self.queued_count += u64::from(needs_lease);
        true
    }

    pub fn remove_tasks(&mut self, indexes: Range<u64>) {
        for (_, task) in self.tasks.extract_if(indexes, |_, _| true) {
            self.queued_count -= u64::from(task.queued_at.is_some());
        }
    }

    /// Returns the index of a queued task that `predicate` accepts.
    pub fn find_task(&mut self, mut predicate: impl FnMut(u64, &LargeTask) -> bool) -> Option<u64> {
        if self.queued_count == 0 {
            return None;
        }
        let tasks = self
            .tasks
            .range(self.cursor..)
            .chain(self.tasks.range(..self.cursor));
        for (count, (&index, task)) in tasks.enumerate() {
            let is_at_limit = count == MAX_SCANNED_COUNT;
            if is_at_limit || (task.queued_at.is_some() && predicate(index, task)) {
                self.cursor = index;
                return (!is_at_limit).then_some(index);
            }
        }
        None
    }
}
