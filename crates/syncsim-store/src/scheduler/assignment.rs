//! Grants leases and offers builds to a worker, in the order of [`super::ranking`] and with affinity to builds.

use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm::limits::MAX_HELD_LEASE_COUNT;
use syncsim_farm::message::{BuildState, ExchangeResponse, Lease};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::campaign::TaskSelection;
use super::lease::ActiveLease;
use super::ranking::JobSlot;
use super::state::{Scheduler, Worker};
use super::task_table::Requester;

/// A reply whose specifications have this size gets no further lease. So one more specification and
/// one task input of the largest size still fit.
const MAX_EARLIER_DOCUMENT_BYTES: usize = 1 << 20;
const UNMEASURED_TASK_DURATION: Duration = Duration::from_millis(100);
/// The client of a queue mostly derives its next task from the latest output. If the slot went to a campaign in between,
/// each of a search's hundreds of tasks would wait for the end of a lease. So one slot stays idle for this long.
const NEXT_TASK_TIMEOUT: Duration = Duration::from_millis(50);

impl Scheduler {
    /// Grants leases and offers builds to the worker, up to the capacity in its latest request.
    pub(super) fn assign_work(&mut self, id: WorkerId, now: Instant) -> ExchangeResponse {
        let mut response = ExchangeResponse::default();
        if self.is_leasing_paused {
            return response;
        }
        let Some(mut worker) = self.workers.remove(&id) else {
            return response;
        };
        let job_count = worker.state.job_count;
        let expects_task = (worker.last_queue_lease_at)
            .is_some_and(|time| now < time + NEXT_TASK_TIMEOUT)
            && !self.has_unleased_queue_task();
        let idle_job_count =
            (worker.state.idle_job_count.min(job_count)).saturating_sub(expects_task.into());
        self.fill_slots(
            &mut worker,
            JobSlot::Idle,
            idle_job_count,
            &mut response,
            now,
        );
        self.preempt_shrinks(&mut worker, &mut response, now);
        let shared_job_count = worker.state.shared_job_count.min(job_count);
        // A prefetched lease would take the slot of a queue's task as soon as that ends.
        let prefetch_count =
            match (worker.leases.values()).any(|active| active.lease.campaign.is_queue()) {
                true => 0,
                false => worker.state.prefetch_count.min(job_count),
            };
        if worker.leases.len() >= job_count as usize {
            self.fill_slots(
                &mut worker,
                JobSlot::Shared,
                shared_job_count,
                &mut response,
                now,
            );
            self.fill_slots(
                &mut worker,
                JobSlot::Prefetch,
                prefetch_count,
                &mut response,
                now,
            );
        }
        self.workers.insert(id, worker);
        response
    }

    fn has_unleased_queue_task(&self) -> bool {
        let mut queues = (self.campaigns.iter().rev()).take_while(|(id, _)| id.is_queue());
        queues.any(|(_, queue)| queue.count_unleased_tasks() > 0)
    }

    fn fill_slots(
        &mut self,
        worker: &mut Worker,
        slot: JobSlot,
        slot_count: u32,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        for _ in 0..slot_count {
            // A prefetched lease would wait for a shrink task if those took all slots.
            let is_blocked = worker.has_isolated_lease(TaskKind::Execute)
                || worker.has_isolated_lease(TaskKind::Shrink)
                || (slot != JobSlot::Shared
                    && worker.list_shrink_leases().count() >= worker.state.job_count as usize);
            if is_blocked || !self.assign_lease(worker, slot, response, now) {
                return;
            }
        }
    }

    /// Returns whether it added a lease to `response`.
    pub(super) fn assign_lease(
        &mut self,
        worker: &mut Worker,
        slot: JobSlot,
        response: &mut ExchangeResponse,
        now: Instant,
    ) -> bool {
        if response.count_payload_bytes() >= MAX_EARLIER_DOCUMENT_BYTES
            || worker.leases.len() >= MAX_HELD_LEASE_COUNT
        {
            return false;
        }
        let is_prefetch = slot == JobSlot::Prefetch;
        let mut missing_builds = Vec::new();
        let mut has_granted = false;
        for (selection, id) in self.rank_campaigns(worker, slot, now) {
            let campaign = &self.campaigns[&id];
            let holders = self.builds.get(&campaign.build_key);
            let allows_prefetch = selection != TaskSelection::Shrinks
                && campaign.allows_prefetch(self.count_build_jobs(campaign));
            match holders.and_then(|holders| holders.get_state(worker.state.id)) {
                // Granting a lease of a lower rank instead would keep every job slot busy, and a
                // campaign that cannot be prefetched would starve.
                Some(BuildState::Ready) if is_prefetch && !allows_prefetch => break,
                Some(BuildState::Ready) => {
                    has_granted = self.grant_lease(worker, id, selection, response, now);
                    if has_granted {
                        break;
                    }
                }
                Some(BuildState::Preparing | BuildState::Rejected(_)) => {}
                None => missing_builds.push(id),
            }
        }
        self.offer_needed_builds(worker, &missing_builds, response, now);
        if !has_granted && !matches!(slot, JobSlot::Prefetch | JobSlot::Shared) {
            self.offer_spare_build(worker, &missing_builds, response, now);
        }
        has_granted
    }

    fn grant_lease(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        selection: TaskSelection,
        response: &mut ExchangeResponse,
        now: Instant,
    ) -> bool {
        self.renew_survey(id, now);
        let machine = worker.state.machine;
        let other_machine_timeout = self.find_other_machine_timeout(id, machine);
        let Some(campaign) = self.campaigns.get_mut(&id) else {
            return false;
        };
        let holders = &self.builds[&campaign.build_key];
        let requester = Requester {
            worker: worker.state.id,
            machine,
            holders,
            survey: &campaign.survey.clone(),
            has_discard: !campaign.discarded_machines.is_empty(),
            other_machine_timeout,
            now,
        };
        let Some((task, run)) = campaign.take_run(&requester, selection) else {
            return false;
        };
        self.grant_count += 1;
        if let Some(team) = self.teams.get_mut(&campaign.definition.team) {
            let task_duration = campaign
                .timing
                .get_mean()
                .filter(|_| task.get_kind() == TaskKind::Execute);
            let task_count = (run.indexes.end - run.indexes.start) as u32;
            let duration = task_duration
                .unwrap_or(UNMEASURED_TASK_DURATION)
                .saturating_mul(task_count);
            team.recent_usage = team.recent_usage.saturating_add(duration);
            team.last_grant_number = self.grant_count;
        }
        let lease = Lease {
            id: LeaseId(self.first_lease_id.wrapping_add(self.grant_count)),
            campaign: id,
            seeds: campaign.get_seeds(&run.indexes),
            task,
            attempt_count: run.class.attempts.total_count,
            timeout_count: run.class.attempts.cpu_timeout_count,
            is_isolated: run.class.is_isolated(),
            memory_bytes: 0,
        };
        if !worker.state.known_campaigns.contains(&id) {
            worker.state.known_campaigns.push(id);
            response
                .campaigns
                .push((id, campaign.definition.spec.clone()));
        }
        let active = ActiveLease::claim(lease.clone(), campaign, machine, run.is_hedge, now);
        worker.leases.insert(lease.id, active);
        response.leases.push(lease);
        self.mark_blocked_campaigns(id);
        true
    }
}
