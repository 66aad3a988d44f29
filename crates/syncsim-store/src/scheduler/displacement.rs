//! Ends a long execution or judgement for a short campaign, on a worker that lacks the memory to run both.
//!
//! The execution loses its work, so the youngest ones go first, only as many as the short campaign
//! needs, and none a second time (journal/pull-request-latency.md).

use std::time::Duration;

use syncsim_farm::message::{ExchangeResponse, Task};
use tokio::time::Instant;

use super::lease::ActiveLease;
use super::slot::JobSlot;
use super::state::Scheduler;
use super::worker::Worker;

/// A worker offers the slot of a job that has run for this long.
const MIN_AGE: Duration = Duration::from_secs(1);

impl Scheduler {
    pub(super) fn displace_executions(
        &mut self,
        worker: &mut Worker,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let is_displaceable = |active: &&ActiveLease| {
            matches!(active.lease.task, Task::Execute { .. } | Task::Judge { .. })
                && !active.lease.was_displaced
                && active.get_age(now) >= MIN_AGE
        };
        for _ in 0..worker.state.displaceable_job_count {
            let leases = worker.leases.values().filter(is_displaceable);
            let youngest = leases.min_by_key(|active| active.get_age(now));
            let Some(id) = youngest.map(|active| active.lease.id) else {
                return;
            };
            if worker.has_isolated_lease()
                || !self.assign_lease(worker, JobSlot::Displaced(id), response, now)
            {
                return;
            }
            let active = worker.leases.remove(&id).expect("it was just found");
            if let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign) {
                active.displace(campaign, now);
            }
            response.revoked_leases.push(id);
        }
    }
}
