//! Grants leases and offers builds to a worker, in the order of [`super::ranking`] and with affinity to builds.

use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm::limits::MAX_HELD_LEASE_COUNT;
use syncsim_farm::message::{ExchangeResponse, Lease, Task};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::backlog::Position;
use super::campaign_fleet::CampaignFleet;
use super::fleet::find_gate_restriction;
use super::lease::ActiveLease;
use super::machine_health::MachineDirectory;
use super::memory_placement::lacks_free_memory;
use super::ranking::{MAX_SKIPPED_CAMPAIGN_COUNT, Search};
use super::slot::JobSlot;
use super::state::Scheduler;
use super::task_table::{Requester, TaskRun};
use super::triage::TaskSource;
use super::work_kind::WorkClass;
use super::worker::Worker;

/// A reply whose specifications have this size gets no further lease. So one more specification and
/// one task input of the largest size still fit.
const MAX_EARLIER_DOCUMENT_BYTES: usize = 1 << 20;
const UNMEASURED_TASK_DURATION: Duration = Duration::from_millis(100);
/// The client of a queue mostly derives its next task from the latest output. If the slot went to a campaign in between,
/// each of a search's hundreds of tasks would wait for the end of a lease. So one slot stays idle for this long.
const NEXT_TASK_TIMEOUT: Duration = Duration::from_millis(50);
/// A machine that has started no second execution for this long, plus [`AWAITED_TASK_COUNT`] times
/// the duration of one, must not stall the campaign.
const OTHER_MACHINE_TIMEOUT: Duration = Duration::from_secs(60);
const AWAITED_TASK_COUNT: u32 = 4;

impl Scheduler {
    /// Grants leases and offers builds to the worker, up to the capacity in its latest request.
    pub(super) fn assign_work(&mut self, id: WorkerId, now: Instant) -> ExchangeResponse {
        let mut response = ExchangeResponse::default();
        let is_draining = |worker: &Worker| worker.state.drain_millis.is_some();
        if self.is_leasing_paused || self.fleet.workers.get(&id).is_some_and(is_draining) {
            return response;
        }
        let Some(mut worker) = self.fleet.workers.remove(&id) else {
            return response;
        };
        self.campaigns.update_backlog(now);
        let job_count = worker.state.job_count;
        let expects_task = (worker.last_queue_lease_at)
            .is_some_and(|time| now < time + NEXT_TASK_TIMEOUT)
            && self.campaigns.get_backlog().unleased_queue_task_count == 0;
        let idle_job_count =
            (worker.state.idle_job_count.min(job_count)).saturating_sub(expects_task.into());
        self.fill_slots(
            &mut worker,
            JobSlot::Idle,
            idle_job_count,
            &mut response,
            now,
        );
        for _ in response.leases.len()..idle_job_count as usize {
            if !self.assign_speculative_lease(&mut worker, &mut response, now) {
                break;
            }
        }
        self.replace_speculative_leases(&mut worker, &mut response, now);
        self.preempt_tasks(&mut worker, &mut response, now);
        let shared_job_count = worker.state.shared_job_count.min(job_count);
        // A prefetched lease would take the slot of a queue's task as soon as that ends.
        let prefetch_count = if worker.list_leases().any(|lease| lease.campaign.is_queue()) {
            0
        } else {
            worker.state.prefetch_count.min(job_count)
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
        self.displace_executions(&mut worker, &mut response, now);
        self.fleet.workers.insert(id, worker);
        response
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
            // A prefetched lease would wait for triage if that took all slots.
            let is_blocked = worker.has_isolated_lease()
                || (slot != JobSlot::Shared
                    && worker.count_triage_leases() >= worker.state.job_count as usize);
            let is_full = slot == JobSlot::Idle
                && !worker.leases.is_empty()
                && worker.state.free_memory_bytes == Some(0);
            if is_blocked || is_full || !self.assign_lease(worker, slot, response, now) {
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
        self.campaigns.update_backlog(now);
        let mut rank = None;
        let mut has_granted = false;
        for _ in 0..MAX_SKIPPED_CAMPAIGN_COUNT {
            rank = self.find_next_rank(Search { worker, slot, now }, rank);
            let Some(position) = rank.map(|rank| rank.position) else {
                break;
            };
            // Granting a lease of a lower rank instead would keep every job slot busy, and a
            // campaign that cannot be prefetched would starve.
            if slot == JobSlot::Prefetch && !self.allows_prefetch(position) {
                break;
            }
            if let Some(grant) = self.take_tasks(worker, slot, position, now) {
                // Offers compare their ranks with that of the lease, which the grant changes.
                self.offer_builds(worker, slot, rank, response, now);
                self.grant_lease(worker, position.campaign, grant, response, now);
                self.mark_blocked_campaigns(position.campaign, position.class);
                has_granted = true;
            }
            self.offer_gate_builds(worker, position.campaign, response, now);
            if has_granted {
                break;
            }
        }
        if !has_granted {
            self.offer_builds(worker, slot, rank, response, now);
        }
        has_granted
    }

    /// Gives a job slot that has found no other task to a speculative queue, if one can use it.
    fn assign_speculative_lease(
        &mut self,
        worker: &mut Worker,
        response: &mut ExchangeResponse,
        now: Instant,
    ) -> bool {
        self.campaigns.update_backlog(now);
        for position in self.list_speculative_positions(worker) {
            if let Some(grant) = self.take_tasks(worker, JobSlot::Idle, position, now) {
                self.grant_lease(worker, position.campaign, grant, response, now);
                return true;
            }
        }
        false
    }

    fn allows_prefetch(&self, position: Position) -> bool {
        let campaign = &self.campaigns[&position.campaign];
        position.class == WorkClass::Execution
            && campaign.allows_prefetch(self.count_build_jobs(campaign))
    }

    /// Removes the tasks at `position` that `worker` runs next from their queue, if it may take any.
    fn take_tasks(
        &mut self,
        worker: &Worker,
        slot: JobSlot,
        position: Position,
        now: Instant,
    ) -> Option<(Task, TaskRun)> {
        let campaign = &self.campaigns[&position.campaign];
        let allows_triage = matches!(
            slot,
            JobSlot::Idle | JobSlot::Prefetch | JobSlot::Speculative
        );
        let job_count = self.count_build_jobs(campaign);
        let sources = campaign.list_task_sources(position.class, allows_triage, job_count);
        let take_tasks =
            |source| self.take_source_tasks(worker, slot, position.campaign, source, now);
        sources.into_iter().find_map(take_tasks)
    }

    fn take_source_tasks(
        &mut self,
        worker: &Worker,
        slot: JobSlot,
        id: CampaignId,
        source: TaskSource,
        now: Instant,
    ) -> Option<(Task, TaskRun)> {
        let campaign = &self.campaigns[&id];
        let gate = campaign.triage.find_gate(source.kind).cloned();
        let requirements = self.get_requirements(id, campaign);
        if let Some(gate) = &gate
            && (!worker.has_started_builds_of(gate)
                || find_gate_restriction(worker, gate, requirements).is_some())
        {
            return None;
        }
        let machine = worker.state.machine;
        let fleet =
            CampaignFleet::new(&self.fleet, requirements, &campaign.build_key, Some(worker))
                .with_gate(gate);
        let has_other_machine = fleet.has_eligible_machine(&|other| {
            other != machine && !campaign.machines.is_failing(other)
        });
        let task_duration = campaign.timing.get_mean().unwrap_or_default();
        let requester = Requester {
            worker: worker.state.id,
            machine,
            fleet: &fleet,
            build_job_count: self.count_build_jobs(campaign),
            slowdown: worker.pace.find_slowdown(),
            hedge_delay: worker.pace.get_hedge_delay(task_duration),
            memory_bytes: worker.get_memory_bytes(),
            is_campaign_idle: campaign.lease_count == 0,
            has_discard: self.fleet.has_discard(requirements),
            other_machine_timeout: has_other_machine
                .then(|| OTHER_MACHINE_TIMEOUT + task_duration * AWAITED_TASK_COUNT),
            now,
        };
        let build = campaign.build_key.clone();
        self.campaigns.get_mut(&id)?.take_fitting_run(
            &requester,
            |campaign| campaign.take_run(&requester, source),
            |peak_bytes| lacks_free_memory(&self.fleet, worker, slot, &build, peak_bytes),
        )
    }

    pub(super) fn grant_lease(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        (task, run): (Task, TaskRun),
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let campaign = self.campaigns.get_mut(&id).expect("it has given the tasks");
        let machine = worker.state.machine;
        self.grant_count += 1;
        if let Some(team) = self.team_usages.get_mut(&campaign.definition.team) {
            let timing = match task.get_kind() {
                TaskKind::Execute => Some(&campaign.timing),
                kind => campaign.lease_timings.get(&kind),
            };
            let task_duration = timing.and_then(|timing| timing.get_mean());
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
            was_displaced: run.class.was_displaced,
            allows_shared_code: campaign.shares_code() && !run.class.needs_separate_contexts,
            memory_bytes: campaign.predict_peak_bytes(run.indexes),
        };
        if let Some(free_bytes) = &mut worker.state.free_memory_bytes {
            *free_bytes = free_bytes.saturating_sub(lease.memory_bytes);
        }
        if !worker.state.known_campaigns.contains(&id) {
            worker.state.known_campaigns.push(id);
            response
                .campaigns
                .push((id, campaign.definition.spec.clone()));
        }
        let active = ActiveLease::claim(lease.clone(), campaign, machine, now);
        worker.leases.insert(lease.id, active);
        response.leases.push(lease);
    }
}
