//! The life of a lease: granted or re-announced, then narrowed, hedged, released or lost.

use std::ops::Range;
use std::time::Duration;

use syncsim_farm::id::{MachineId, WorkerId};
use syncsim_farm::message::{Lease, Task, Timing};
use tokio::time::Instant;

use super::campaign::Campaign;
use super::loss_evidence::{Loss, LossHistory, TaskRange};
use super::task_table::{Exclusion, TaskState};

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
    /// The longest history of its tasks at that time.
    losses: LossHistory,
    /// The most hedges that one of its tasks had had at that time.
    pub hedge_count: u8,
    /// When the lease was granted or last narrowed.
    progressed_at: Instant,
    hedging: Hedging,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hedging {
    Allowed,
    Forbidden,
    /// The lease keeps running, but has given up its claim, so that its tasks are leased again.
    Hedged,
}

impl ActiveLease {
    /// Claims the lease's tasks, and queues a second execution of those that need one.
    pub fn claim(lease: Lease, campaign: &mut Campaign, machine: MachineId, now: Instant) -> Self {
        let indexes = campaign.get_indexes(lease.seeds);
        let mut loss_count = 0;
        let mut losses = LossHistory::default();
        let mut hedge_count = 0;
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
                hedge_count = hedge_count.max(task.hedge_count);
                if task.losses.total_count > losses.total_count {
                    losses = task.losses;
                }
                // A new leader learns this from the lease.
                task.class.was_displaced |= lease.was_displaced;
            },
        );
        let may_hedge = matches!(lease.task, Task::Execute { .. })
            && !lease.is_isolated
            && lease.attempt_count == 0;
        let hedging = if may_hedge {
            Hedging::Allowed
        } else {
            Hedging::Forbidden
        };
        Self {
            lease,
            is_started: false,
            saved_start: None,
            indexes,
            machine,
            loss_count,
            losses,
            hedge_count,
            progressed_at: now,
            hedging,
        }
    }

    /// Returns the tasks without a reported record.
    pub fn get_tasks(&self) -> TaskRange {
        (self.lease.campaign, self.indexes.clone())
    }

    /// Returns whether any of the lease's tasks is still pending.
    pub fn is_needed(&self, campaign: &mut Campaign) -> bool {
        let kind = self.lease.task.get_kind();
        if kind.is_precomputation() {
            return campaign.needs_precomputation(kind, self.indexes.start, self.lease.id);
        }
        campaign.get_table(kind).has_task_in(self.indexes.clone())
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
        // Workers report the times of executions themselves. Any other lease has one task.
        if !matches!(self.lease.task, Task::Execute { .. }) && !self.is_needed(campaign) {
            let kind = self.lease.task.get_kind();
            campaign.record_triage_time(kind, self.indexes.start, self.get_age(now));
            let timing = campaign.lease_timings.entry(kind);
            timing.or_default().add(Timing {
                execution_count: 1,
                wall_micros: self.get_age(now).as_micros() as u64,
            });
        }
        campaign.remove_lease(self.machine, self.lease.task);
        self.end_tasks(self.indexes.clone(), campaign, now);
    }

    /// Releases a lease whose slot a short campaign has taken.
    pub fn displace(self, campaign: &mut Campaign, now: Instant) {
        let table = campaign.get_table(self.lease.task.get_kind());
        table.mark_displaced(self.indexes.clone());
        self.release(campaign, now);
    }

    /// Releases the lease of a worker that stopped responding. Returns whether that is a failed attempt.
    pub fn expire(&self, campaign: &mut Campaign, loss: Loss, now: Instant) -> bool {
        campaign.remove_lease(self.machine, self.lease.task);
        // Machines that return from an outage are as healthy as before.
        if !loss.is_explained() {
            campaign.machines.record_failure(self.machine);
        }
        // Two leases of one task that are lost in the same outage start from the same counts, so
        // they raise them only once.
        let mut losses = self.losses;
        let judgment = losses.add_loss(loss, self.lease.is_isolated && self.is_started);
        let loss_count = self
            .loss_count
            .saturating_add(judgment.is_suspicious.into());
        self.release_tasks(self.indexes.clone(), campaign, None, now, |task| {
            task.class.loss_count = task.class.loss_count.max(loss_count);
            task.losses = losses;
        });
        judgment.is_attempt
    }

    pub fn may_hedge(&self) -> bool {
        self.hedging == Hedging::Allowed
    }

    pub fn is_hedged(&self) -> bool {
        self.hedging == Hedging::Hedged
    }

    /// Queues the tasks for workers other than `holder`.
    pub fn hedge(&mut self, holder: WorkerId, campaign: &mut Campaign, now: Instant) {
        self.release_tasks(self.indexes.clone(), campaign, Some(holder), now, |task| {
            task.hedge_count = task.hedge_count.saturating_add(1);
        });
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
        let kind = self.lease.task.get_kind();
        campaign.end_precomputation(kind, indexes.start, self.lease.id, now);
        let table = campaign.get_table(kind);
        table.update_tasks(indexes, exclusion, now, |task| {
            if self.hedging != Hedging::Hedged {
                task.remove_claim(self.machine);
            }
            update(task);
        });
    }
}
