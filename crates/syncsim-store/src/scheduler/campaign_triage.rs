//! When a campaign's triage gets job slots, and the events that change its tasks.
//!
//! While seeds are left, triage has a bounded share of the campaign's job slots, and spends it on
//! failures of a new symptom or group first. The rest waits for the last seed, and then
//! goes longest first, so that the fleet ends together (journal/triage-scheduling.md).

use syncsim_core::id::Seed;
use syncsim_farm::id::{LeaseId, SeedRange};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::campaign::Campaign;
use super::event::{AttemptCounts, PendingShrink};
use super::task_table::{Exclusion, TaskState};

/// While seeds are left, triage gets one in this many of the campaign's job slots.
const JOB_COUNT_PER_TRIAGE_SLOT: u64 = 4;
const JOB_COUNT_PER_THOROUGH_SLOT: u64 = 16;
/// A gate samples the lowest seeds of each problem. About this many of the lowest failures go first,
/// so that the samples are final, and their long judgements start, early.
const LOW_FAILURE_COUNT: u64 = 48;

impl Campaign {
    /// Returns how many of `job_count` slots may do triage although executions wait. None may once
    /// every seed has started, because the last verdict would then wait for such a task.
    pub fn count_triage_slots(&self, job_count: u64) -> u64 {
        if self.has_started_all_seeds() {
            return 0;
        }
        (job_count / 2).min(job_count.div_ceil(JOB_COUNT_PER_TRIAGE_SLOT))
    }

    /// Returns how many of `job_count` slots may give thorough judgements precedence over shrinks. A
    /// large fleet ends a night so soon that they must start at once, and a small one cannot spare any.
    pub fn count_thorough_slots(&self, job_count: u64) -> u64 {
        if self.has_started_all_seeds() {
            return u64::MAX;
        }
        job_count / JOB_COUNT_PER_THOROUGH_SLOT
    }

    /// Returns whether triage precedes the next execution. The campaign may have only a part of the
    /// `job_count` slots that have its build, so its own leases bound the share too.
    pub fn is_triage_due(&self, job_count: u64) -> bool {
        let lease_count = self.triage.lease_count;
        lease_count < self.count_triage_slots(job_count)
            && lease_count * JOB_COUNT_PER_TRIAGE_SLOT <= self.lease_count
    }

    /// Returns whether the seed at `index` is likely to stay in a gate's sample of a frequent problem.
    fn is_among_lowest_failures(&self, index: u64) -> bool {
        let gates = self.triage.gates.keys();
        // A gate on a complete campaign has no shrinks.
        let judgement_counts = gates.map(|&gate| self.triage.count_tasks(TaskKind::Judge(gate)));
        let Some(judgement_count) = judgement_counts.max() else {
            return false;
        };
        let failure_count = self.triage.failure_count.max(judgement_count);
        index * failure_count < LOW_FAILURE_COUNT * self.count_decided_seeds()
    }

    pub fn set_shrink_pending(&mut self, seed: Seed, shrink: PendingShrink, now: Instant) {
        let indexes = self.get_indexes(SeedRange::from_seed(seed));
        if self
            .get_table(TaskKind::Shrink)
            .get_task(indexes.start)
            .is_none()
        {
            let mut state = TaskState::new(1);
            state.class.is_urgent = self.triage.add_failure(shrink.oracle, shrink.kind)
                || self.is_among_lowest_failures(indexes.start);
            self.get_table(TaskKind::Shrink)
                .insert_tasks(indexes.clone(), state);
        }
        let table = self.get_table(TaskKind::Shrink);
        table.update_tasks(indexes, Exclusion::default(), now, |task| {
            task.class.attempts = shrink.attempts;
            task.class.is_hang = shrink.is_hang;
        });
    }

    pub fn set_gate_task_pending(
        &mut self,
        kind: TaskKind,
        seed: Seed,
        attempts: AttemptCounts,
        now: Instant,
    ) {
        if self.triage.find_gate(kind).is_none() {
            return;
        }
        let indexes = self.get_indexes(SeedRange::from_seed(seed));
        let mut state = TaskState::new(1);
        state.class.is_urgent = self.is_among_lowest_failures(indexes.start)
            || (matches!(kind, TaskKind::Judge(_)) && self.triage.is_novel(seed));
        state.awaits_precomputation =
            self.triage
                .precomputations
                .is_worth_awaiting(kind, indexes.start, now);
        let table = self.get_table(kind);
        if table.get_task(indexes.start).is_none() {
            table.insert_tasks(indexes.clone(), state);
        }
        table.update_tasks(indexes, Exclusion::default(), now, |task| {
            task.class.attempts = attempts;
        });
    }

    pub fn end_triage_task(&mut self, kind: TaskKind, seed: Seed) {
        let indexes = self.get_indexes(SeedRange::from_seed(seed));
        if let Some(table) = self.triage.tables.get_mut(&kind) {
            table.remove_tasks(indexes);
        }
    }

    /// Returns whether a judgement may still use the result of the precomputation `lease`.
    pub fn needs_precomputation(&self, kind: TaskKind, index: u64, lease: LeaseId) -> bool {
        let find_task = |kind| self.triage.tables.get(&kind)?.get_task(index);
        let judgement = kind
            .get_gate()
            .and_then(|gate| find_task(TaskKind::Judge(gate)));
        self.triage.precomputations.has_lease(kind, index, lease)
            && self.triage.find_gate(kind).is_some()
            && (self.get_execution_task(index).is_some()
                || find_task(TaskKind::Shrink).is_some()
                || judgement.is_some_and(|task| task.awaits_precomputation))
    }

    /// Queues the judgement that has waited for the precomputation `lease`, with or without a result.
    pub fn end_precomputation(&mut self, kind: TaskKind, index: u64, lease: LeaseId, now: Instant) {
        let TaskKind::Precompute(gate, _) = kind else {
            return;
        };
        self.triage.precomputations.end_lease(kind, index, lease);
        let kind = TaskKind::Judge(gate);
        let is_waiting = |task: &TaskState| task.awaits_precomputation;
        if !self
            .triage
            .precomputations
            .is_worth_awaiting(kind, index, now)
            && let Some(table) = self.triage.tables.get_mut(&kind)
            && table.get_task(index).is_some_and(is_waiting)
        {
            table.update_tasks(index..index + 1, Exclusion::default(), now, |task| {
                task.awaits_precomputation = false;
                // It has waited, and belongs to one of the longest seeds.
                task.class.is_urgent = true;
            });
        }
    }

    /// Puts the longest seeds first in the queue of `kind`, once no seed is left to start.
    pub fn order_triage_queue(&mut self, kind: TaskKind) {
        if self.has_started_all_seeds()
            && let Some(costs) = &self.costs
            && let Some(table) = self.triage.tables.get_mut(&kind)
        {
            table.sort_queue(|index| costs.predict_cost(index).unwrap_or_default());
        }
    }
}
