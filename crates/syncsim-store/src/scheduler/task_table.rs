//! The pending tasks of one kind in one campaign, and the queue of those that need a lease.
//!
//! A lease *claims* its tasks. A task needs a lease while it has fewer claims than missing records.
//! Invariant: every task that needs a lease is covered by a queue entry. Entries may be stale; they
//! are checked against the tasks when they are taken.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use syncsim_farm_protocol::id::{MachineId, WorkerId};
use tokio::time::Instant;

use super::event::AttemptCounts;

/// How long a task waits for a machine other than the one that last had it.
const MACHINE_PREFERENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many lost workers a task gets a lease of its own, so that it separates from the
/// tasks that were lost with it.
const SEPARATION_LOSS_COUNT: u8 = 2;
/// After this many it runs alone on its worker, and a further loss counts as a failed attempt.
const ISOLATION_LOSS_COUNT: u8 = 3;

/// What all tasks of one lease have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct TaskClass {
    pub attempts: AttemptCounts,
    pub loss_count: u8,
    /// Whether the task goes to the front of the queue.
    pub is_urgent: bool,
}

impl TaskClass {
    pub fn is_isolated(self) -> bool {
        self.loss_count >= ISOLATION_LOSS_COUNT
    }

    /// A seed that is suspected of being slow or fatal must not delay or lose others.
    fn needs_own_lease(self) -> bool {
        self.loss_count >= SEPARATION_LOSS_COUNT || self.attempts.total_count > 0
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct TaskState {
    pub missing_count: u8,
    pub claim_count: u32,
    pub class: TaskClass,
    /// Whether an execution that reports coverage is saved or claimed.
    pub has_first_execution: bool,
}

impl TaskState {
    pub fn new(missing_count: u8) -> Self {
        Self {
            missing_count,
            claim_count: 0,
            class: TaskClass::default(),
            has_first_execution: false,
        }
    }

    fn needs_lease(&self) -> bool {
        // One outage must not count as two attempts, so an isolated task has one lease at a time.
        let max_claim_count = if self.class.is_isolated() {
            1
        } else {
            self.missing_count
        };
        self.claim_count < max_claim_count.into()
    }
}

/// Which workers should not take a queue entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Exclusion {
    /// This machine takes the entry only after [`MACHINE_PREFERENCE_TIMEOUT`], or if it is alone.
    pub machine: Option<MachineId>,
    /// The entry is a hedge for this worker's lease. The worker never takes it.
    pub hedged_worker: Option<WorkerId>,
}

impl Exclusion {
    pub fn from_machine(machine: MachineId) -> Self {
        Self {
            machine: Some(machine),
            hedged_worker: None,
        }
    }
}

#[derive(Debug)]
struct QueueEntry {
    indexes: Range<u64>,
    exclusion: Exclusion,
    queued_at: Instant,
}

/// A task's latest failed attempt. It applies to every queue entry that covers the task.
#[derive(Debug)]
struct LastFailure {
    machine: MachineId,
    reported_at: Instant,
}

/// A worker that asks for a lease.
#[derive(Clone, Copy, Debug)]
pub(super) struct Requester {
    pub worker: WorkerId,
    pub machine: MachineId,
    /// Whether another machine has the campaign's build or is preparing it.
    pub has_other_machine: bool,
    /// Whether another machine holds a lease of the campaign, and so will ask for the next.
    pub has_other_lease_holder: bool,
    pub now: Instant,
}

impl Requester {
    fn may_take(&self, entry: &QueueEntry) -> bool {
        let prefers_other_machine = entry.exclusion.machine == Some(self.machine)
            && self.is_within_preference_timeout(entry.queued_at);
        !prefers_other_machine && entry.exclusion.hedged_worker != Some(self.worker)
    }

    /// A faulty machine fails faster than the others finish their leases. With a timeout alone, it
    /// would use up all attempts of a task.
    fn may_rerun(&self, failure: &LastFailure) -> bool {
        failure.machine != self.machine
            || !(self.has_other_lease_holder
                || self.is_within_preference_timeout(failure.reported_at))
    }

    fn is_within_preference_timeout(&self, start: Instant) -> bool {
        self.has_other_machine && self.now < start + MACHINE_PREFERENCE_TIMEOUT
    }
}

/// Consecutive tasks that can share a lease.
#[derive(Clone, Debug)]
pub(super) struct TaskRun {
    pub indexes: Range<u64>,
    pub class: TaskClass,
    pub is_first: bool,
    pub is_hedge: bool,
}

#[derive(Debug, Default)]
pub(super) struct TaskTable {
    tasks: BTreeMap<u64, TaskState>,
    last_failures: BTreeMap<u64, LastFailure>,
    queue: VecDeque<QueueEntry>,
    /// The sum of the entries' lengths.
    queued_count: u64,
}

impl TaskTable {
    /// Returns an upper bound on the number of leases of one task each that could be granted.
    pub fn count_queued(&self) -> u64 {
        self.queued_count
    }

    pub fn get_task(&self, index: u64) -> Option<&TaskState> {
        self.tasks.get(&index)
    }

    pub fn has_task_in(&self, indexes: Range<u64>) -> bool {
        self.tasks.range(indexes).next().is_some()
    }

    /// Adds tasks without queueing them. The caller claims or updates them next.
    pub fn insert_tasks(&mut self, indexes: Range<u64>, state: TaskState) {
        self.tasks.extend(indexes.map(|index| (index, state)));
    }

    pub fn remove_tasks(&mut self, indexes: Range<u64>) {
        for (index, _) in self.tasks.extract_if(indexes, |_, _| true) {
            self.last_failures.remove(&index);
        }
    }

    pub fn set_failed_machine(&mut self, index: u64, machine: MachineId, reported_at: Instant) {
        if self.tasks.contains_key(&index) {
            let failure = LastFailure {
                machine,
                reported_at,
            };
            self.last_failures.insert(index, failure);
        }
    }

    /// Applies `update` to each task in `indexes`, and queues those that then need a lease.
    pub fn update_tasks(
        &mut self,
        indexes: Range<u64>,
        exclusion: Exclusion,
        now: Instant,
        mut update: impl FnMut(&mut TaskState),
    ) {
        for (&index, task) in self.tasks.range_mut(indexes) {
            update(task);
            if !task.needs_lease() {
                continue;
            }
            self.queued_count += 1;
            let entry = QueueEntry {
                indexes: index..index + 1,
                exclusion,
                queued_at: now,
            };
            match self.queue.back_mut() {
                _ if task.class.is_urgent => self.queue.push_front(entry),
                Some(last) if last.indexes.end == index && last.exclusion == exclusion => {
                    last.indexes.end += 1;
                }
                _ => self.queue.push_back(entry),
            }
        }
    }

    /// Removes the first run of up to `max_count` tasks that `requester` may take from the queue.
    /// With `is_urgent_only`, it gives up at the first task that is not urgent.
    pub fn take_run(
        &mut self,
        requester: &Requester,
        max_count: u64,
        is_urgent_only: bool,
    ) -> Option<TaskRun> {
        let mut position = 0;
        while let Some(entry) = self.queue.get_mut(position) {
            let mut tasks = self.tasks.range(entry.indexes.clone());
            let Some((&start, first)) = tasks.find(|(_, task)| task.needs_lease()) else {
                self.queued_count -= entry.indexes.end - entry.indexes.start;
                self.queue.remove(position);
                continue;
            };
            if is_urgent_only && !first.class.is_urgent {
                return None;
            }
            let last_failure = self.last_failures.get(&start);
            if !requester.may_take(entry) || last_failure.is_some_and(|it| !requester.may_rerun(it))
            {
                position += 1;
                continue;
            }
            let max_count = if first.class.needs_own_lease() {
                1
            } else {
                max_count
            };
            let is_alike = |task: &TaskState| {
                task.needs_lease()
                    && task.class == first.class
                    && task.has_first_execution == first.has_first_execution
            };
            let further_count = (start + 1..start + max_count)
                .zip(tasks)
                .take_while(|&(expected, (&index, task))| index == expected && is_alike(task))
                .count();
            let end = start + 1 + further_count as u64;
            let run = TaskRun {
                indexes: start..end,
                class: first.class,
                is_first: !first.has_first_execution,
                is_hedge: entry.exclusion.hedged_worker.is_some(),
            };
            self.queued_count -= end - entry.indexes.start;
            entry.indexes.start = end;
            if entry.indexes.is_empty() {
                self.queue.remove(position);
            }
            return Some(run);
        }
        None
    }
}
