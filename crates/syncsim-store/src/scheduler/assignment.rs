//! Chooses the work for a worker: fair shares among teams, and affinity to builds.
//!
//! Each lease goes to the team that holds the fewest, and within a team to the oldest campaign that
//! has an execution left; a team shrinks only when none has. Among teams that hold equally many, it goes to the one that has used the least time recently, or
//! a team with millisecond leases would get one for each second of another team.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm::message::{BuildOffer, BuildState, ExchangeResponse, HeldBuild, Lease};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::build_holders::SETTLING_TIME;
use super::campaign::{Campaign, TaskSelection};
use super::lease::ActiveLease;
use super::state::{Scheduler, Team, Worker};
use super::task_table::Requester;

/// With two, a small build does not wait behind a large one.
const MAX_PREPARING_BUILD_COUNT: usize = 2;
/// How many campaigns of one team can have leases. The others wait their turn, so that a flood of
/// campaigns does not make each assignment slower.
const MAX_RUNNING_CAMPAIGN_COUNT: usize = 128;
const UNMEASURED_TASK_DURATION: Duration = Duration::from_millis(100);

/// The job slot that a new lease is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JobSlot {
    Idle,
    /// The lease waits on the worker until a slot is idle.
    Prefetch,
    /// The lease replaces a shrink task of this campaign.
    Shrinking(CampaignId),
}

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
        let idle_job_count = worker.state.idle_job_count.min(job_count);
        self.fill_slots(
            &mut worker,
            JobSlot::Idle,
            idle_job_count,
            &mut response,
            now,
        );
        self.preempt_shrinks(&mut worker, &mut response, now);
        let prefetch_count = worker.state.prefetch_count.min(job_count);
        if worker.leases.len() >= job_count as usize {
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
                || worker.list_shrink_leases().count() >= worker.state.job_count as usize;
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
        let is_prefetch = slot == JobSlot::Prefetch;
        let mut other_builds = Vec::new();
        for (selection, id) in self.rank_campaigns(worker, slot) {
            let campaign = &self.campaigns[&id];
            let holders = self.builds.get(&campaign.build_key);
            let allows_prefetch = selection != TaskSelection::Shrinks
                && campaign.allows_prefetch(self.count_build_jobs(campaign));
            match holders.and_then(|holders| holders.get_state(worker.state.id)) {
                // Granting a lease of a lower rank instead would keep every job slot busy, and a
                // campaign that cannot be prefetched would starve.
                Some(BuildState::Ready) if is_prefetch && !allows_prefetch => {
                    return false;
                }
                Some(BuildState::Ready) => {
                    if self.grant_lease(worker, id, selection, response, now) {
                        return true;
                    }
                }
                Some(BuildState::Preparing | BuildState::Rejected(_)) => {}
                None if self.needs_holder(campaign, worker, now) => {
                    self.offer_build(worker, id, response, now);
                }
                None => other_builds.push(id),
            }
        }
        // Affinity yields only for a worker that would otherwise be idle.
        let has_spare_tasks = |id: &&CampaignId| {
            let campaign = &self.campaigns[id];
            let holders = self.builds.get(&campaign.build_key);
            holders.map_or(0, |holders| holders.count_preparing_jobs())
                < campaign.count_unleased_tasks()
        };
        if !is_prefetch
            && count_preparing_builds(worker) == 0
            && let Some(&id) = other_builds.iter().find(has_spare_tasks)
        {
            self.offer_build(worker, id, response, now);
        }
        false
    }

    /// Returns whether `worker` should fetch the campaign's build although it may have other work.
    fn needs_holder(&self, campaign: &Campaign, worker: &Worker, now: Instant) -> bool {
        let Some(holders) = self.builds.get(&campaign.build_key) else {
            return true;
        };
        let fair_job_count = self.job_count.div_ceil(self.teams.len() as u64);
        let target_job_count = fair_job_count.min(campaign.count_unleased_tasks());
        // Two new builds on the same workers would each get half of their share.
        let is_settled = worker
            .last_offer_at
            .is_none_or(|time| now >= time + SETTLING_TIME);
        holders.lacks_machine(worker.state.machine)
            || (is_settled && holders.is_short_of(target_job_count, campaign.lease_count, now))
    }

    /// Lists the unleased tasks that `slot` may get, in the order in which they are served.
    fn rank_campaigns(&self, worker: &Worker, slot: JobSlot) -> Vec<(TaskSelection, CampaignId)> {
        let shrinking_team = match slot {
            JobSlot::Shrinking(id) => self.campaigns.get(&id).map(|it| &it.definition.team),
            JobSlot::Idle | JobSlot::Prefetch => None,
        };
        let shrinking_lease_count = shrinking_team.map(|name| self.count_leases(&self.teams[name]));
        let mut ranked = Vec::new();
        for (name, team) in &self.teams {
            let lease_count = self.count_leases(team);
            // A team keeps its fair share of the slots, or another could keep it from ever ending.
            if shrinking_team != Some(name)
                && shrinking_lease_count.is_some_and(|count| lease_count + 1 >= count)
            {
                continue;
            }
            let campaigns = list_running_campaigns(team, &self.campaigns);
            for (id, campaign) in campaigns.filter(|(_, it)| self.is_eligible(worker, it)) {
                let mut add =
                    |selection| ranked.push((lease_count, team.recent_usage, selection, id));
                if campaign.count_unleased_executions() > 0
                    && !(id.is_queue() && shrinking_team.is_some())
                {
                    add(match shrinking_team {
                        Some(_) => TaskSelection::Executions,
                        None => TaskSelection::EarlyShrinksAndExecutions,
                    });
                }
                if campaign.count_unleased_shrinks() > 0 && shrinking_team.is_none() {
                    add(TaskSelection::Shrinks);
                }
            }
        }
        ranked.sort_unstable();
        let ranked = ranked.into_iter();
        ranked
            .map(|(_, _, selection, id)| (selection, id))
            .collect()
    }

    /// Returns whether `worker` may run `campaign` at all.
    fn is_eligible(&self, worker: &Worker, campaign: &Campaign) -> bool {
        let spec = &campaign.definition.spec;
        worker.has_version_of(campaign)
            && !campaign.discarded_machines.contains(&worker.state.machine)
            && self.find_confinement_problem(worker, spec).is_none()
    }

    fn count_leases(&self, team: &Team) -> u64 {
        let campaigns = list_running_campaigns(team, &self.campaigns);
        campaigns.map(|(_, campaign)| campaign.lease_count).sum()
    }

    fn grant_lease(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        selection: TaskSelection,
        response: &mut ExchangeResponse,
        now: Instant,
    ) -> bool {
        let Some(campaign) = self.campaigns.get_mut(&id) else {
            return false;
        };
        let holders = &self.builds[&campaign.build_key];
        let machine = worker.state.machine;
        let requester = Requester {
            worker: worker.state.id,
            machine,
            holders,
            discarded_machines: &campaign.discarded_machines.clone(),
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
        }
        let lease = Lease {
            id: LeaseId(self.first_lease_id.wrapping_add(self.grant_count)),
            campaign: id,
            seeds: campaign.get_seeds(&run.indexes),
            task,
            attempt_count: run.class.attempts.total_count,
            timeout_count: run.class.attempts.cpu_timeout_count,
            is_isolated: run.class.is_isolated(),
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
        true
    }

    fn offer_build(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        if count_preparing_builds(worker) >= MAX_PREPARING_BUILD_COUNT {
            return;
        }
        let campaign = &self.campaigns[&id];
        let key = campaign.build_key.clone();
        let fanout = self.config.chunk_tree_fanout as usize;
        let holders = self.builds.entry(key.clone()).or_default();
        response.build_offers.push(BuildOffer {
            manifest: campaign.definition.manifest.clone(),
            environment: key.environment.clone(),
            peer_addresses: holders.add_offer(&worker.state, fanout, now),
        });
        worker.last_offer_at = Some(now);
        worker.state.builds.push(HeldBuild {
            key,
            state: BuildState::Preparing,
        });
    }
}

fn list_running_campaigns<'a>(
    team: &'a Team,
    campaigns: &'a BTreeMap<CampaignId, Campaign>,
) -> impl Iterator<Item = (CampaignId, &'a Campaign)> + Clone {
    team.campaigns
        .iter()
        .take(MAX_RUNNING_CAMPAIGN_COUNT)
        .map(|&id| (id, &campaigns[&id]))
}

fn count_preparing_builds(worker: &Worker) -> usize {
    worker
        .state
        .builds
        .iter()
        .filter(|build| build.state == BuildState::Preparing)
        .count()
}
