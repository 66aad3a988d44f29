//! The pending tasks of one kind in one campaign, and the queue of those that need a lease.
//!
//! A lease *claims* its tasks. A task needs a lease while it has fewer claims than missing records.
//! Invariant: every task that needs a lease is covered by a queue entry. Entries may be stale; they
//! are checked against the tasks when they are taken.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use syncsim_farm::id::{MachineId, WorkerId};
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_runner::AttemptFailureCause;
use tokio::time::Instant;

use super::event::AttemptCounts;
use super::large_tasks::{LargeTask, LargeTasks, compute_next_size};
use super::loss_evidence::LossHistory;
use super::machine_health::{MachineDirectory, MachineTable};

/// How long a task waits for a machine other than the one that last had it.
const MACHINE_PREFERENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many suspicious losses of workers a task gets a lease of its own, so that it separates from the
/// tasks that were lost with it.
const SEPARATION_LOSS_COUNT: u8 = 2;
/// After this many it runs alone on its worker, and a further loss can be a failed attempt.
const ISOLATION_LOSS_COUNT: u8 = 3;
/// A queue is sorted again once more than one in this many of its tasks is new.
const MAX_UNSORTED_DIVISOR: u64 = 8;

/// What all tasks of one lease have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct TaskClass {
    pub attempts: AttemptCounts,
    pub loss_count: u8,
    /// Whether the task goes to the front of the queue.
    pub is_urgent: bool,
    /// Whether a shrink task is that of a hang.
    pub is_hang: bool,
    /// Whether an execution of the task has lost its work to a short campaign.
    pub was_displaced: bool,
    pub needs_separate_contexts: bool,
}

impl TaskClass {
    pub fn is_isolated(self) -> bool {
        self.loss_count >= ISOLATION_LOSS_COUNT
    }

    /// Returns whether the task has failed before, so that it needs a healthy machine.
    fn is_rerun(self) -> bool {
        self.attempts.total_count > 0 || self.is_isolated()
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
    pub losses: LossHistory,
    pub hedge_count: u8,
    /// Whether a saved result has reported the coverage.
    pub has_coverage: bool,
    /// Whether an execution that reports coverage has had a lease.
    pub has_first_execution: bool,
    /// Whether an execution without coverage has given a result or still may.
    pub has_second_execution: bool,
    /// Whether an execution without coverage may be running that this scheduler has not heard of.
    pub may_have_unknown_lease: bool,
    /// Whether the seed is so long that its executions run at once although both report coverage.
    pub allows_concurrent_coverage: bool,
    /// Whether the second execution waits for the first result, which decides whether it may share code.
    pub awaits_first_result: bool,
    /// Whether a judgement gets no lease until the precomputations of its seed have ended.
    pub awaits_precomputation: bool,
    /// The machine of the saved result.
    pub result_machine: Option<MachineId>,
    /// The XOR of the machine IDs of all claims, which is the machine's ID while there is one claim.
    claim_machine_bits: u64,
}

impl TaskState {
    pub fn new(missing_count: u8) -> Self {
        Self {
            missing_count,
            claim_count: 0,
            class: TaskClass::default(),
            losses: LossHistory::default(),
            hedge_count: 0,
            has_coverage: false,
            has_first_execution: false,
            has_second_execution: false,
            may_have_unknown_lease: false,
            allows_concurrent_coverage: false,
            awaits_first_result: false,
            awaits_precomputation: false,
            result_machine: None,
            claim_machine_bits: 0,
        }
    }

    pub fn add_claim(&mut self, machine: MachineId) {
        self.claim_count += 1;
        self.claim_machine_bits ^= machine.0;
    }

    pub fn remove_claim(&mut self, machine: MachineId) {
        if self.claim_count > 0 {
            self.claim_count -= 1;
            self.claim_machine_bits ^= machine.0;
        }
    }

    /// Returns the machine that runs or has run the seed's other execution.
    fn get_other_machine(&self) -> Option<MachineId> {
        match self.claim_count {
            1 => Some(MachineId(self.claim_machine_bits)),
            _ => self.result_machine,
        }
    }

    /// Returns whether the next execution must report coverage. Until a result has, only one may omit
    /// it, and only if another result must follow. So no verdict rests on second executions alone.
    fn needs_coverage(&self) -> bool {
        !self.has_coverage
            && (self.missing_count < 2
                || !self.has_first_execution
                || self.has_second_execution
                || self.may_have_unknown_lease)
    }

    /// Returns whether one execution runs at a time, because both would have to report coverage.
    pub fn is_waiting_for_coverage(&self) -> bool {
        self.may_have_unknown_lease && !self.has_coverage && !self.allows_concurrent_coverage
    }

    fn needs_lease(&self) -> bool {
        // One outage must not count as two attempts, so an isolated task has one lease at a time.
        let is_serial =
            self.class.is_isolated() || self.is_waiting_for_coverage() || self.awaits_first_result;
        let max_claim_count = if is_serial { 1 } else { self.missing_count };
        self.claim_count < max_claim_count.into() && !self.awaits_precomputation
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

/// A task's failed attempts. They apply to every queue entry that covers the task.
#[derive(Debug)]
struct Failures {
    machines: Vec<MachineId>,
    last_reported_at: Instant,
    /// The counted attempts, also those that are not committed yet.
    attempts: AttemptCounts,
    /// The cause of the latest attempt, if it was not counted so that another machine tries the task.
    uncounted_cause: Option<AttemptFailureCause>,
}

/// A worker that asks for a lease.
#[derive(Clone, Copy)]
pub(super) struct Requester<'a> {
    pub worker: WorkerId,
    pub machine: MachineId,
    pub fleet: &'a dyn MachineDirectory,
    /// The job slots of the workers that have the campaign's build or are preparing it.
    pub build_job_count: u64,
    /// How many times as long as the others the worker takes, if it is slow.
    pub slowdown: Option<f64>,
    /// For how long the worker leaves a hedge to others.
    pub hedge_delay: Duration,
    pub memory_bytes: u64,
    /// Whether the campaign has no lease.
    pub is_campaign_idle: bool,
    /// Whether a discard applies to the campaign.
    pub has_discard: bool,
    /// For how long second executions wait while no other machine starts one. It is `None` if no
    /// other machine can run the campaign.
    pub other_machine_timeout: Option<Duration>,
    pub now: Instant,
}

impl Requester<'_> {
    pub fn has_larger_worker(&self) -> bool {
        self.fleet
            .has_eligible_memory(compute_next_size(self.memory_bytes), &|_| true)
    }

    fn may_take(&self, entry: &QueueEntry, task: &TaskState) -> bool {
        let class = task.class;
        // After a discard, a seed waits for a second machine however long that is busy. A task that
        // has failed does not, because that machine may in turn wait for a healthier one.
        let may_wait = (self.has_discard && !class.is_rerun())
            || self.now < entry.queued_at + MACHINE_PREFERENCE_TIMEOUT;
        let prefers_other_machine = entry.exclusion.machine == Some(self.machine)
            && may_wait
            && self.fleet.has_other_usable_holder(self.machine);
        // Any result or release queues a hedged task again, in an entry without the exclusion.
        let prefers_fast_worker =
            task.hedge_count > 0 && self.now < entry.queued_at + self.hedge_delay;
        !prefers_other_machine
            && !prefers_fast_worker
            && entry.exclusion.hedged_worker != Some(self.worker)
    }

    /// A faulty machine fails faster than the others finish their leases. So a rerun waits for a
    /// healthier machine without a timeout if that holds a lease, or if no attempt is left to spare.
    fn may_rerun(
        &self,
        entry: &QueueEntry,
        class: TaskClass,
        failures: Option<&Failures>,
        machines: &MachineTable,
    ) -> bool {
        let failed_machines = failures.map_or(&[][..], |failures| &failures.machines);
        let failed_at = failures.map_or(entry.queued_at, |failures| failures.last_reported_at);
        // A second handler timeout decides the verdict, too.
        let may_be_last = usize::from(class.attempts.total_count) + 1 >= MAX_ATTEMPT_COUNT
            || class.attempts.cpu_timeout_count > 0
            || class.attempts.memory_limit_count > 0;
        // After the loss of a whole fleet all machines are new, and only reruns can test them.
        if !may_be_last && !machines.is_tested(self.machine) {
            return true;
        }
        let may_wait = may_be_last || self.now < failed_at + MACHINE_PREFERENCE_TIMEOUT;
        let is_awaited = |machine| may_wait && self.fleet.is_usable_holder(machine);
        let uncounted_cause = failures.and_then(|failures| failures.uncounted_cause);
        let needs_untried_machine = uncounted_cause.is_some_and(|cause| {
            machines.has_untried_healthy_machine(cause, failed_machines, self.fleet)
        });
        !machines.has_healthier_machine(
            self.machine,
            failed_machines,
            needs_untried_machine,
            is_awaited,
        )
    }
}

/// Consecutive tasks that can share a lease.
#[derive(Clone, Debug)]
pub(super) struct TaskRun {
    pub indexes: Range<u64>,
    pub class: TaskClass,
    pub is_first: bool,
}

#[derive(Debug, Default)]
pub(super) struct TaskTable {
    tasks: BTreeMap<u64, TaskState>,
    failures: BTreeMap<u64, Failures>,
    /// Reruns have their own queue, which a faulty machine skips as a whole.
    rerun_queue: VecDeque<QueueEntry>,
    queue: VecDeque<QueueEntry>,
    /// No entry of the queues counts for these.
    pub large_tasks: LargeTasks,
    /// The sum of the entries' lengths.
    queued_count: u64,
    /// Since when a second execution has waited for another machine, and none has started on one.
    deferred_since: Option<Instant>,
    /// The tasks that were queued since the latest sort.
    unsorted_count: u64,
}

impl TaskTable {
    /// Returns an upper bound on the number of leases of one task each that could be granted.
    pub fn count_queued(&self) -> u64 {
        self.queued_count + self.large_tasks.count_queued()
    }

    /// Returns an upper bound on the number of tasks that wait for another machine.
    pub fn count_deferred(&self) -> u64 {
        self.deferred_since.map_or(0, |_| self.queued_count)
    }

    pub fn count_tasks(&self) -> u64 {
        self.tasks.len() as u64
    }

    pub fn get_task(&self, index: u64) -> Option<&TaskState> {
        self.tasks.get(&index)
    }

    pub fn list_tasks(&self) -> impl Iterator<Item = (u64, &TaskState)> {
        self.tasks.iter().map(|(&index, task)| (index, task))
    }

    pub fn get_first_index(&self) -> Option<u64> {
        self.tasks.keys().next().copied()
    }

    pub fn has_task_in(&self, indexes: Range<u64>) -> bool {
        self.tasks.range(indexes).next().is_some()
    }

    /// Adds tasks without queueing them. The caller claims or updates them next.
    pub fn insert_tasks(&mut self, indexes: Range<u64>, state: TaskState) {
        self.tasks.extend(indexes.map(|index| (index, state)));
    }

    pub fn remove_tasks(&mut self, indexes: Range<u64>) {
        self.large_tasks.remove_tasks(indexes.clone());
        for (index, _) in self.tasks.extract_if(indexes, |_, _| true) {
            self.failures.remove(&index);
        }
    }

    pub fn mark_displaced(&mut self, indexes: Range<u64>) {
        for (_, task) in self.tasks.range_mut(indexes) {
            task.class.was_displaced = true;
        }
    }

    pub fn add_failed_machine(&mut self, index: u64, machine: MachineId, reported_at: Instant) {
        if !self.tasks.contains_key(&index) {
            return;
        }
        let failures = self.failures.entry(index).or_insert(Failures {
            machines: Vec::new(),
            last_reported_at: reported_at,
            attempts: AttemptCounts::default(),
            uncounted_cause: None,
        });
        failures.last_reported_at = reported_at;
        if !failures.machines.contains(&machine) {
            failures.machines.push(machine);
        }
    }

    /// Counts the attempt that `add_failed_machine` has recorded, and returns true. If it would be
    /// the task's last, `needs_rerun` may prevent that, given the machines on which the task failed.
    pub fn count_attempt(
        &mut self,
        index: u64,
        cause: AttemptFailureCause,
        needs_rerun: impl FnOnce(&[MachineId]) -> bool,
    ) -> bool {
        let (Some(task), Some(failures)) = (self.tasks.get(&index), self.failures.get_mut(&index))
        else {
            return true;
        };
        let mut attempts = failures.attempts.merge_counts(task.class.attempts);
        attempts.add_attempt(cause);
        // The untried machines may all be too small for a large task. It has had those that are not.
        let is_large = self.large_tasks.contains(index);
        let is_counted = is_large || !(attempts.is_final() && needs_rerun(&failures.machines));
        failures.uncounted_cause = (!is_counted).then_some(cause);
        if is_counted {
            failures.attempts = attempts;
        }
        is_counted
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
            if self.large_tasks.set_queued(index, task.needs_lease(), now) || !task.needs_lease() {
                continue;
            }
            self.queued_count += 1;
            self.unsorted_count += 1;
            let entry = QueueEntry {
                indexes: index..index + 1,
                exclusion,
                queued_at: now,
            };
            let queue = match task.class.is_rerun() {
                true => &mut self.rerun_queue,
                false => &mut self.queue,
            };
            match queue.back_mut() {
                _ if task.class.is_urgent => queue.push_front(entry),
                Some(last) if last.indexes.end == index && last.exclusion == exclusion => {
                    last.indexes.end += 1;
                }
                _ => queue.push_back(entry),
            }
        }
    }

    /// Orders the queue by descending `predict_cost`, after the urgent tasks. It does nothing until a
    /// part of the queue is new, so that each task pays for a bounded number of sorts.
    pub fn sort_queue(&mut self, predict_cost: impl Fn(u64) -> f64) {
        if self.unsorted_count * MAX_UNSORTED_DIVISOR <= self.queued_count {
            return;
        }
        self.unsorted_count = 0;
        let split_entry = |entry: QueueEntry| {
            entry.indexes.clone().map(move |index| QueueEntry {
                indexes: index..index + 1,
                ..entry
            })
        };
        let mut entries = Vec::from_iter(self.queue.drain(..).flat_map(split_entry));
        entries.sort_by_cached_key(|entry| {
            let index = entry.indexes.start;
            let task = self.tasks.get(&index);
            let is_urgent = task.is_some_and(|task| task.class.is_urgent);
            // The bits of costs order like the costs, which are not negative.
            Reverse((is_urgent, predict_cost(index).to_bits()))
        });
        self.queue = entries.into();
    }

    /// Removes the first run of up to `max_count` tasks that `requester` may take from the queue.
    /// With `is_urgent_only`, it gives up at the first task that is not urgent.
    pub fn take_run(
        &mut self,
        requester: &Requester<'_>,
        machines: &MachineTable,
        max_count: u64,
        is_urgent_only: bool,
    ) -> Option<TaskRun> {
        if !is_urgent_only && let Some(run) = self.take_large_task(requester, machines) {
            return Some(run);
        }
        let may_rerun =
            !self.rerun_queue.is_empty() && !machines.is_excluded_from_reruns(requester.machine);
        let mut take_run_from = |is_rerun_queue| {
            self.take_queued_run(
                is_rerun_queue,
                requester,
                machines,
                max_count,
                is_urgent_only,
            )
        };
        let rerun = may_rerun.then(|| take_run_from(true)).flatten();
        rerun.or_else(|| take_run_from(false))
    }

    /// Like any task, a large one prefers a machine that has neither its other execution nor a
    /// failure of it, but only among those that are large enough.
    fn take_large_task(
        &mut self,
        requester: &Requester<'_>,
        machines: &MachineTable,
    ) -> Option<TaskRun> {
        let Requester { now, .. } = *requester;
        let has_larger_worker = LazyCell::new(|| requester.has_larger_worker());
        let may_take = |index, large: &LargeTask| {
            if large.required_bytes > requester.memory_bytes
                && (!large.is_due_for_retry(requester.is_campaign_idle, now) || *has_larger_worker)
            {
                return false;
            }
            let other_machine = self.tasks[&index].get_other_machine();
            let failures = self.failures.get(&index);
            let is_preferred = |machine| {
                other_machine != Some(machine)
                    && !failures.is_some_and(|failures| failures.machines.contains(&machine))
                    && !machines.is_failing(machine)
            };
            let timeout = requester.other_machine_timeout.unwrap_or_default();
            let min_bytes = large.required_bytes.min(requester.memory_bytes);
            is_preferred(requester.machine)
                || large.queued_at.is_some_and(|time| now >= time + timeout)
                || !requester
                    .fleet
                    .has_eligible_memory(min_bytes, &is_preferred)
        };
        let index = self.large_tasks.find_task(may_take)?;
        let task = &self.tasks[&index];
        debug_assert!(
            task.needs_lease(),
            "each change of a task updates `large_tasks`"
        );
        Some(TaskRun {
            indexes: index..index + 1,
            class: task.class,
            is_first: task.needs_coverage(),
        })
    }

    fn take_queued_run(
        &mut self,
        is_rerun_queue: bool,
        requester: &Requester<'_>,
        machines: &MachineTable,
        max_count: u64,
        is_urgent_only: bool,
    ) -> Option<TaskRun> {
        let queue = match is_rerun_queue {
            true => &mut self.rerun_queue,
            false => &mut self.queue,
        };
        if requester.other_machine_timeout.is_none() {
            self.deferred_since = None;
        }
        let mut position = 0;
        while let Some(entry) = queue.get_mut(position) {
            let mut tasks = self.tasks.range(entry.indexes.clone());
            let is_regular = |index| !self.large_tasks.contains(index);
            // A task that has become a rerun since has an entry in the other queue.
            let is_due =
                |task: &TaskState| task.needs_lease() && task.class.is_rerun() == is_rerun_queue;
            let Some((&start, first)) =
                tasks.find(|&(&index, task)| is_due(task) && is_regular(index))
            else {
                self.queued_count -= entry.indexes.end - entry.indexes.start;
                queue.remove(position);
                continue;
            };
            if is_urgent_only && !first.class.is_urgent {
                return None;
            }
            let failures = self.failures.get(&start);
            let other_machine = first.get_other_machine();
            let is_repetition = other_machine == Some(requester.machine);
            let mut is_deferred = |timeout| {
                requester.now < *self.deferred_since.get_or_insert(requester.now) + timeout
            };
            if (is_repetition
                && !is_rerun_queue
                && requester
                    .other_machine_timeout
                    .is_some_and(&mut is_deferred))
                || !requester.may_take(entry, first)
                || (is_rerun_queue && !requester.may_rerun(entry, first.class, failures, machines))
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
                    && task.get_other_machine() == other_machine
                    && task.needs_coverage() == first.needs_coverage()
            };
            let further_count = (start + 1..start + max_count)
                .zip(tasks)
                .take_while(|&(expected, (&index, task))| {
                    index == expected && is_alike(task) && is_regular(index)
                })
                .count();
            let end = start + 1 + further_count as u64;
            let run = TaskRun {
                indexes: start..end,
                class: first.class,
                is_first: first.needs_coverage(),
            };
            if other_machine.is_some() && !is_repetition {
                self.deferred_since = None;
            }
            self.queued_count -= end - entry.indexes.start;
            entry.indexes.start = end;
            if entry.indexes.is_empty() {
                queue.remove(position);
            }
            return Some(run);
        }
        None
    }
}
