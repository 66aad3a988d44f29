//! Takes job slots back from speculative and preemptible tasks, so that no execution waits for one.
//!
//! A preempted task counts no attempt, and starts again when a slot is idle.

use syncsim_farm::id::LeaseId;
use syncsim_farm::message::{ExchangeResponse, Lease};
use tokio::time::Instant;

use super::slot::JobSlot;
use super::state::Scheduler;
use super::work_kind::get_work_policy;
use super::worker::Worker;

impl Scheduler {
    /// Gives the slots of the speculative leases of `worker` to waiting tasks of any kind.
    pub(super) fn replace_speculative_leases(
        &mut self,
        worker: &mut Worker,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let leases = worker.list_replaceable_leases(now);
        for id in Vec::from_iter(leases.map(|lease| lease.id)) {
            if worker.has_isolated_lease()
                || self.assign_lease(worker, JobSlot::Speculative, response, now)
            {
                self.revoke_lease(worker, id, response, now);
            }
        }
    }

    /// Replaces preemptible leases that `worker` held before `response` with waiting executions,
    /// newest first.
    pub(super) fn preempt_tasks(
        &mut self,
        worker: &mut Worker,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let leases: Vec<Lease> = worker
            .list_preemptible_leases()
            .rev()
            .filter(|lease| !response.leases.contains(lease))
            .cloned()
            .collect();
        for lease in leases {
            self.campaigns.update_backlog(now);
            // An isolated execution starts only when its worker runs nothing else.
            let has_isolated_execution = worker.list_leases().any(|lease| {
                lease.is_isolated && !get_work_policy(lease.task.get_kind()).is_preemptible
            });
            let slot = JobSlot::Preempted(lease.campaign);
            if has_isolated_execution
                || (!self.is_expedited(lease.campaign, now)
                    && self.assign_lease(worker, slot, response, now))
            {
                self.revoke_lease(worker, lease.id, response, now);
            }
        }
    }

    fn revoke_lease(
        &mut self,
        worker: &mut Worker,
        id: LeaseId,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        if let Some(active) = worker.leases.remove(&id) {
            self.release_lease(active, now);
        }
        response.revoked_leases.push(id);
    }
}
