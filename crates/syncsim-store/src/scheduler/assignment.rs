//! Chooses the work for a worker: fair shares among teams, and affinity to builds.
//!
//! Each lease goes to the team that holds the fewest, and within a team to the oldest campaign.
//! Among teams that hold equally many, it goes to the one that has used the least time recently, or
//! a team with millisecond leases would get one for each second of another team.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm_protocol::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm_protocol::message::{BuildOffer, BuildState, ExchangeResponse, HeldBuild, Lease};
use syncsim_farm_protocol::record::TaskKind;
use tokio::time::Instant;

use super::build_holders::SETTLING_TIME;
use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::state::{Scheduler, Team, Worker};
use super::task_table::Requester;

/// With two, a small build does not wait behind a large one.
const MAX_PREPARING_BUILD_COUNT: usize = 2;
/// How many campaigns of one team can have leases. The others wait their turn, so that a flood of
/// campaigns does not make each assignment slower.
const MAX_RUNNING_CAMPAIGN_COUNT: usize = 128;
const UNMEASURED_TASK_DURATION: Duration = Duration::from_millis(100);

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
        for lease_index in 0..idle_job_count + worker.state.prefetch_count.min(job_count) {
            let is_prefetch = lease_index >= idle_job_count;
            let is_isolated = worker
                .leases
                .values()
                .any(|active| active.lease.is_isolated);
            if is_isolated || !self.assign_lease(&mut worker, is_prefetch, &mut response, now) {
                break;
            }
        }
        self.workers.insert(id, worker);
        response
    }

    /// Returns whether it added a lease to `response`.
    fn assign_lease(
        &mut self,
        worker: &mut Worker,
        is_prefetch: bool,
        response: &mut ExchangeResponse,
        now: Instant,
    ) -> bool {
        let candidates = self.rank_campaigns();
        let mut other_builds = Vec::new();
        for id in candidates {
            let campaign = &self.campaigns[&id];
            let holders = self.builds.get(&campaign.build_key);
            let job_count = holders.map_or(0, |holders| holders.count_jobs());
            match holders.and_then(|holders| holders.get_state(worker.state.id)) {
                // Granting a lease of a lower rank instead would keep every job slot busy, and a
                // campaign that cannot be prefetched would starve.
                Some(BuildState::Ready) if is_prefetch && !campaign.allows_prefetch(job_count) => {
                    return false;
                }
                Some(BuildState::Ready) => {
                    if self.grant_lease(worker, id, response, now) {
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

    /// Lists the campaigns that have unleased tasks, in the order in which they are served.
    fn rank_campaigns(&self) -> Vec<CampaignId> {
        let mut ranked = Vec::new();
        for team in self.teams.values() {
            let campaigns = list_running_campaigns(team, &self.campaigns);
            let lease_count: u64 = campaigns
                .clone()
                .map(|(_, campaign)| campaign.lease_count)
                .sum();
            let candidates = campaigns.filter(|(_, campaign)| campaign.count_unleased_tasks() > 0);
            ranked.extend(candidates.map(|(id, _)| (lease_count, team.recent_usage, id)));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, _, id)| id).collect()
    }

    fn grant_lease(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        response: &mut ExchangeResponse,
        now: Instant,
    ) -> bool {
        let Some(campaign) = self.campaigns.get_mut(&id) else {
            return false;
        };
        let holders = &self.builds[&campaign.build_key];
        let machine = worker.state.machine;
        let has_other_machine = holders.has_other_machine(machine);
        let requester = Requester {
            worker: worker.state.id,
            machine,
            has_other_machine,
            has_other_lease_holder: campaign.has_other_lease_holder(machine),
            now,
        };
        let Some((task, run)) = campaign.take_run(&requester, holders.count_jobs()) else {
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
