//! The life of a lease: granted or re-announced, then narrowed, hedged, released or lost.

use std::ops::Range;
use std::time::Duration;

use syncsim_farm::id::{MachineId, WorkerId};
use syncsim_farm::message::{Lease, Task, Timing};
use tokio::time::Instant;

use super::campaign::Campaign;
use super::task_table::{Exclusion, TaskState};

/// A lease is a straggler after this many times its expected duration, plus [`HEDGE_DELAY`].
const HEDGE_FACTOR: u32 = 2;
/// Longer than the time that a healthy worker keeps a finished result to itself.
const HEDGE_DELAY: Duration = Duration::from_millis(1500);

pub(super) struct ActiveLease {
    pub lease: Lease,
    pub is_started: bool,
    /// The `is_started` with which the lease is in the log, if it is.
    pub saved_start: Option<bool>,
    /// The tasks without a reported record.
    indexes: Range<u64>,
    machine: MachineId,
    /// The tasks' loss count when the lease was granted.
    pub loss_count: u8,
    /// When the lease was granted or last narrowed.
    progressed_at: Instant,
    hedging: Hedging,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hedging {
    Allowed,
    /// The lease is itself a hedge. Hedging it would copy a long execution to the whole fleet.
    Forbidden,
    /// The lease keeps running, but has given up its claim, so that its tasks are leased again.
    Hedged,
}

impl ActiveLease {
    /// Claims the lease's tasks, and queues a second execution of those that need one.
    pub fn claim(
        lease: Lease,
        campaign: &mut Campaign,
        machine: MachineId,
        is_hedge: bool,
        now: Instant,
    ) -> Self {
        let indexes = campaign.get_indexes(lease.seeds);
        let mut loss_count = 0;
        campaign.add_lease(machine, lease.task, now);
        let table = campaign.get_table(lease.task.get_kind());
        table.update_tasks(
            indexes.clone(),
            Exclusion::from_machine(machine),
            now,
            |task| {
                task.add_claim(machine);
                task.has_first_execution |= lease.task == Task::Execute { is_first: true };
                task.has_second_execution |= lease.task == Task::Execute { is_first: false };
                loss_count = loss_count.max(task.class.loss_count);
            },
        );
        let hedging = if is_hedge {
            Hedging::Forbidden
        } else {
            Hedging::Allowed
        };
        Self {
            lease,
            is_started: false,
            saved_start: None,
            indexes,
            machine,
            loss_count,
            progressed_at: now,
            hedging,
        }
    }

    /// Returns whether any of the lease's tasks is still pending.
    pub fn is_needed(&self, campaign: &mut Campaign) -> bool {
        campaign
            .get_table(self.lease.task.get_kind())
            .has_task_in(self.indexes.clone())
    }

    pub fn has_lowest_inherited_seed(&self, campaign: &Campaign) -> bool {
        campaign
            .find_lowest_inherited_index()
            .is_some_and(|index| self.indexes.contains(&index))
    }

    /// Releases the tasks before `remaining`, whose records the worker has reported.
    pub fn release_reported_tasks(
        &mut self,
        remaining: Range<u64>,
        campaign: &mut Campaign,
        now: Instant,
    ) {
        let start = remaining.start.clamp(self.indexes.start, self.indexes.end);
        if start > self.indexes.start {
            self.end_tasks(self.indexes.start..start, campaign, now);
            self.indexes.start = start;
            self.progressed_at = now;
        }
    }

    /// Returns the time since the lease was granted or last narrowed.
    pub fn get_age(&self, now: Instant) -> Duration {
        now.duration_since(self.progressed_at)
    }

    pub fn release(self, campaign: &mut Campaign, now: Instant) {
        if self.lease.task == Task::Batch {
            campaign.queue_timing.add(Timing {
                execution_count: 1,
                wall_micros: self.get_age(now).as_micros() as u64,
            });
        }
        campaign.remove_lease(self.machine, self.lease.task);
        self.end_tasks(self.indexes.clone(), campaign, now);
    }

    /// Releases the lease of a worker that stopped responding. Its tasks may be the cause.
    pub fn expire(self, campaign: &mut Campaign, now: Instant) {
        campaign.remove_lease(self.machine, self.lease.task);
        campaign.machines.record_failure(self.machine);
        // Two leases of one task that are lost in the same outage raise its count only once.
        let loss_count = self.loss_count.saturating_add(1);
        self.release_tasks(self.indexes.clone(), campaign, None, now, |task| {
            task.class.loss_count = task.class.loss_count.max(loss_count);
        });
    }

    /// Returns whether the lease is a straggler that may be hedged.
    pub fn is_late(&self, campaign: &Campaign, now: Instant) -> bool {
        let is_eligible = self.hedging == Hedging::Allowed
            && matches!(self.lease.task, Task::Execute { .. })
            && !self.lease.is_isolated
            && self.lease.attempt_count == 0
            && campaign.count_unleased_executions() == 0;
        let predict_duration = || campaign.predict_duration(self.indexes.clone());
        let Some(duration) = is_eligible.then(predict_duration).flatten() else {
            return false;
        };
        self.get_age(now).saturating_sub(HEDGE_DELAY) > duration.saturating_mul(HEDGE_FACTOR)
    }

    /// Queues the tasks for workers other than `holder`.
    pub fn hedge(&mut self, holder: WorkerId, campaign: &mut Campaign, now: Instant) {
        self.release_tasks(self.indexes.clone(), campaign, Some(holder), now, |_| {});
        self.hedging = Hedging::Hedged;
    }

    /// Releases tasks of which this lease gives no further record.
    fn end_tasks(&self, indexes: Range<u64>, campaign: &mut Campaign, now: Instant) {
        let is_second = self.lease.task == Task::Execute { is_first: false };
        self.release_tasks(indexes, campaign, None, now, |task| {
            task.has_second_execution &= !is_second;
        });
    }

    fn release_tasks(
        &self,
        indexes: Range<u64>,
        campaign: &mut Campaign,
        hedged_worker: Option<WorkerId>,
        now: Instant,
        update: impl Fn(&mut TaskState),
    ) {
        let exclusion = Exclusion {
            machine: Some(self.machine),
            hedged_worker,
        };
        let table = campaign.get_table(self.lease.task.get_kind());
        table.update_tasks(indexes, exclusion, now, |task| {
            if self.hedging != Hedging::Hedged {
                task.remove_claim(self.machine);
            }
            update(task);
        });
    }
}
