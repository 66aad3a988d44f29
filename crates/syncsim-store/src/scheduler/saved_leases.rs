//! Counts the workers that a seed takes down together with the leader.
//!
//! Such a seed soon is the lowest pending one of a campaign that has outlasted a leader. So the next
//! leader saves each lease of that seed before it starts, and the one after it waits for the holder
//! as for a worker of its own. Each saved lease delays a reply by a commit, so the leases of later
//! seeds are not saved.

use syncsim_farm::id::WorkerId;
use syncsim_farm::message::{HeldLease, Task};
use syncsim_farm::record::RecordBatch;
use tokio::time::Instant;

use super::event::SavedLease;
use super::expiry::create_lost_attempt;
use super::state::Scheduler;
use super::task_table::{Exclusion, TaskState};

/// No execution of an inherited lease's seeds is granted until its loss is counted or ruled out.
const INHERITED_CLAIM_COUNT: u32 = 2;

impl Scheduler {
    /// Returns the leases of the worker `id` that must be saved before it gets its reply.
    pub(super) fn take_unsaved_leases(&mut self, id: WorkerId) -> Vec<SavedLease> {
        let Some(worker) = self.fleet.workers.get_mut(&id) else {
            return Vec::new();
        };
        let mut leases = Vec::new();
        for active in worker.leases.values_mut() {
            let campaign = self.campaigns.get(&active.lease.campaign);
            // Only the start of an isolated lease decides whether its loss is an attempt.
            let is_started = active.is_started && active.lease.is_isolated;
            if matches!(active.lease.task, Task::Execute { .. })
                && active.saved_start != Some(is_started)
                && campaign.is_some_and(|campaign| active.has_lowest_inherited_seed(campaign))
            {
                active.saved_start = Some(is_started);
                leases.push(SavedLease {
                    worker: id,
                    machine: worker.state.machine,
                    held: HeldLease {
                        lease: active.lease.clone(),
                        is_started,
                    },
                    loss_count: active.loss_count,
                });
            }
        }
        leases
    }

    pub(super) fn inherit_lease(&mut self, saved: SavedLease, now: Instant) {
        let lease = &saved.held.lease;
        self.update_campaign(lease.campaign, |campaign| {
            campaign.resume_seeds(campaign.get_indexes(lease.seeds));
        });
        self.update_inherited_tasks(&saved, now, |task| {
            task.claim_count += INHERITED_CLAIM_COUNT;
            task.class.loss_count = saved.loss_count;
        });
        let leases = self.inherited_leases.entry(saved.worker).or_default();
        leases.push((saved, now));
    }

    /// The worker `id` has survived the earlier leader, and announces the leases that it still holds.
    pub(super) fn release_inherited_leases(&mut self, id: WorkerId, now: Instant) {
        for (saved, _) in self.inherited_leases.remove(&id).unwrap_or_default() {
            self.update_inherited_tasks(&saved, now, release_claims);
        }
    }

    /// Returns the failed attempts of the workers that have stayed silent since the leader's start.
    /// They count whichever machines are left, because no leader survives to remember those it has tried.
    pub(super) fn expire_inherited_leases(&mut self, now: Instant) -> Vec<RecordBatch> {
        let timeout = self.config.lease_timeout;
        let workers = self.inherited_leases.extract_if(.., |worker, leases| {
            leases.iter().all(|&(_, time)| now >= time + timeout)
                && !self.pending_commit_counts.contains_key(worker)
        });
        let leases = workers.flat_map(|(_, leases)| leases);
        let mut attempts = Vec::new();
        for (saved, _) in Vec::from_iter(leases) {
            self.update_inherited_tasks(&saved, now, |task| {
                release_claims(task);
                task.class.loss_count = saved.loss_count.saturating_add(1);
            });
            if saved.held.is_started {
                attempts.push(create_lost_attempt(
                    &saved.held.lease,
                    saved.worker,
                    saved.machine,
                ));
            }
        }
        attempts
    }

    fn update_inherited_tasks(
        &mut self,
        saved: &SavedLease,
        now: Instant,
        update: impl FnMut(&mut TaskState),
    ) {
        let lease = &saved.held.lease;
        self.update_campaign(lease.campaign, |campaign| {
            let indexes = campaign.get_indexes(lease.seeds);
            let exclusion = Exclusion::from_machine(saved.machine);
            (campaign.get_table(lease.task.get_kind()))
                .update_tasks(indexes, exclusion, now, update);
        });
    }
}

fn release_claims(task: &mut TaskState) {
    task.claim_count = task.claim_count.saturating_sub(INHERITED_CLAIM_COUNT);
}
