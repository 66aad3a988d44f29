//! Takes job slots back from shrink tasks, so that no execution waits for one.
//!
//! A preempted task counts no attempt, and starts again when a slot is idle.

use syncsim_farm::id::LeaseId;
use syncsim_farm::message::{ExchangeResponse, Lease};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::ranking::JobSlot;
use super::state::{Scheduler, Worker};

impl Worker {
    pub fn list_shrink_leases(&self) -> impl DoubleEndedIterator<Item = &Lease> {
        let leases = self.leases.values().map(|active| &active.lease);
        leases.filter(|lease| lease.task.get_kind() == TaskKind::Shrink)
    }
}

impl Scheduler {
    /// Replaces shrink leases that `worker` held before `response` with waiting executions, newest first.
    pub(super) fn preempt_shrinks(
        &mut self,
        worker: &mut Worker,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let shrink_leases: Vec<Lease> = (worker.list_shrink_leases().rev())
            .filter(|lease| !response.leases.contains(lease))
            .cloned()
            .collect();
        for lease in shrink_leases {
            // An isolated execution starts only when its worker runs nothing else.
            if worker.has_isolated_lease(TaskKind::Execute)
                || (!self.is_protected(&lease)
                    && !self.is_expedited(lease.campaign, now)
                    && self.assign_lease(worker, JobSlot::Shrinking(lease.campaign), response, now))
            {
                self.revoke_lease(worker, lease.id, response, now);
            }
        }
    }

    fn is_protected(&self, lease: &Lease) -> bool {
        lease.task.is_early_shrink()
            && self.campaigns.get(&lease.campaign).is_some_and(|campaign| {
                let job_count = self.count_build_jobs(campaign);
                campaign.early_lease_count <= campaign.count_early_shrink_slots(job_count)
            })
    }

    fn revoke_lease(
        &mut self,
        worker: &mut Worker,
        id: LeaseId,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        if let Some(active) = worker.leases.remove(&id)
            && let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign)
        {
            active.release(campaign, now);
        }
        response.revoked_leases.push(id);
    }
}
