//! The precomputations that one campaign has granted. They have no queue.

use std::collections::BTreeMap;

use syncsim_farm::id::LeaseId;
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

/// One that is replaced or lost starts once more. A plan that takes its machines down costs only two.
const MAX_GRANT_COUNT: u8 = 2;

struct RunningPrecomputation {
    lease: LeaseId,
    started_at: Instant,
    /// When the oldest running execution of its seed had started.
    seed_started_at: Instant,
}

#[derive(Default)]
struct Precomputation {
    running: Option<RunningPrecomputation>,
    grant_count: u8,
}

/// By the seed's index and the kind.
#[derive(Default)]
pub(super) struct PrecomputationTable(BTreeMap<(u64, TaskKind), Precomputation>);

impl PrecomputationTable {
    pub fn may_start(&self, kind: TaskKind, index: u64) -> bool {
        let entry = self.0.get(&(index, kind));
        entry.is_none_or(|entry| entry.running.is_none() && entry.grant_count < MAX_GRANT_COUNT)
    }

    pub fn add_lease(
        &mut self,
        (kind, index): (TaskKind, u64),
        lease: LeaseId,
        seed_started_at: Instant,
        now: Instant,
    ) {
        debug_assert!(self.may_start(kind, index));
        let entry = self.0.entry((index, kind)).or_default();
        entry.grant_count += 1;
        entry.running = Some(RunningPrecomputation {
            lease,
            started_at: now,
            seed_started_at,
        });
    }

    /// It is false for a lease that has expired, or that an earlier leader has granted.
    pub fn has_lease(&self, kind: TaskKind, index: u64, lease: LeaseId) -> bool {
        let running = self
            .0
            .get(&(index, kind))
            .and_then(|it| it.running.as_ref());
        running.is_some_and(|running| running.lease == lease)
    }

    pub fn end_lease(&mut self, kind: TaskKind, index: u64, lease: LeaseId) {
        if let Some(entry) = self.0.get_mut(&(index, kind)) {
            entry.running.take_if(|running| running.lease == lease);
        }
    }

    /// The precomputation gets no further lease.
    pub fn mark_as_complete(&mut self, kind: TaskKind, index: u64) {
        if let Some(entry) = self.0.get_mut(&(index, kind)) {
            entry.grant_count = MAX_GRANT_COUNT;
        }
    }

    /// Returns whether the task of `kind` is a first judgement with a precomputation that has run for
    /// half as long as its seed. Waiting delays the judgement's other plans by the remaining time, and
    /// canceling loses the elapsed time, so either error is at most half an execution.
    pub fn is_worth_awaiting(&self, kind: TaskKind, index: u64, now: Instant) -> bool {
        let TaskKind::Judge(gate) = kind else {
            return false;
        };
        let create_key = |build_index| (index, TaskKind::Precompute(gate, build_index));
        self.0
            .range(create_key(0)..=create_key(u8::MAX))
            .filter_map(|(_, entry)| entry.running.as_ref())
            .any(|running| (now - running.started_at) * 2 >= now - running.seed_started_at)
    }

    /// Forgets the ended precomputations of the seeds for which `is_pending` is false.
    pub fn remove_ended(&mut self, is_pending: impl Fn(u64) -> bool) {
        self.0
            .retain(|&(index, _), entry| entry.running.is_some() || is_pending(index));
    }
}
