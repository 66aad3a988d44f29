//! Chooses the builds that a worker prepares, so that builds which it rejects keep out no other.
//!
//! A worker forgets a rejection after a while. The leader remembers it, and offers such a build after
//! all others, and only one of them at a time. Teams take turns with their new builds.

use std::collections::BTreeMap;

use syncsim_farm::id::{CampaignId, WorkerId};
use syncsim_farm::message::{BuildKey, BuildOffer, BuildState, ExchangeResponse, HeldBuild};
use tokio::time::Instant;

use super::build_holders::SETTLING_TIME;
use super::campaign::Campaign;
use super::state::{Scheduler, Team, Worker};

/// With two, a small build does not wait behind a large one.
const MAX_PREPARING_BUILD_COUNT: usize = 2;

impl Scheduler {
    /// Offers the builds of those `candidates` that need more holders. They are in the order of their ranks.
    pub(super) fn offer_needed_builds(
        &mut self,
        worker: &mut Worker,
        candidates: &[CampaignId],
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        while let Some(id) = self.select_build(worker, candidates, |campaign| {
            self.needs_holder(campaign, worker, now)
        }) {
            self.offer_build(worker, id, response, now);
        }
    }

    /// Offers one build of `candidates` to a worker that would otherwise be idle. Affinity yields only for it.
    pub(super) fn offer_spare_build(
        &mut self,
        worker: &mut Worker,
        candidates: &[CampaignId],
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let has_spare_tasks = |campaign: &Campaign| {
            let holders = self.builds.get(&campaign.build_key);
            holders.map_or(0, |holders| holders.count_preparing_jobs())
                < campaign.count_unleased_tasks()
        };
        if list_preparing_builds(worker).all(|key| self.find_rejection_time(worker, key).is_some())
            && let Some(id) = self.select_build(worker, candidates, has_spare_tasks)
        {
            self.offer_build(worker, id, response, now);
        }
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

    /// Returns the campaign whose build `worker` prepares next, if it has a free preparation slot.
    fn select_build(
        &self,
        worker: &Worker,
        candidates: &[CampaignId],
        predicate: impl Fn(&Campaign) -> bool,
    ) -> Option<CampaignId> {
        if list_preparing_builds(worker).count() >= MAX_PREPARING_BUILD_COUNT {
            return None;
        }
        let is_retrying = list_preparing_builds(worker)
            .any(|key| self.find_rejection_time(worker, key).is_some());
        let mut rejection_counts = BTreeMap::new();
        let rank_candidate = |(index, &id): (usize, &CampaignId)| {
            let campaign = &self.campaigns[&id];
            let key = &campaign.build_key;
            let rejected_at = self.find_rejection_time(worker, key);
            if (is_retrying && rejected_at.is_some())
                || worker.state.builds.iter().any(|held| held.key == *key)
                || !predicate(campaign)
            {
                return None;
            }
            let team = &campaign.definition.team;
            let rejection_count = *(rejection_counts.entry(team))
                .or_insert_with(|| self.count_rejected_campaigns(worker, &self.teams[team]));
            Some((rejected_at, rejection_count, index, id))
        };
        let ranks = candidates.iter().enumerate().filter_map(rank_candidate);
        ranks.min().map(|(.., id)| id)
    }

    fn find_rejection_time(&self, worker: &Worker, key: &BuildKey) -> Option<Instant> {
        let rejections = self.rejections.get(key)?;
        rejections.times.get(&worker.state.id).copied()
    }

    fn count_rejected_campaigns(&self, worker: &Worker, team: &Team) -> usize {
        let campaigns = self.list_running_campaigns(team);
        let find_time =
            |(_, campaign): (_, &Campaign)| self.find_rejection_time(worker, &campaign.build_key);
        campaigns.filter_map(find_time).count()
    }

    /// Records that `build` has just entered its state on `worker`.
    pub(super) fn record_build_state(&mut self, worker: WorkerId, build: &HeldBuild, now: Instant) {
        match &build.state {
            BuildState::Rejected(reason) if self.has_campaign_of(&build.key) => {
                let rejections = self.rejections.entry(build.key.clone()).or_default();
                rejections
                    .times
                    .retain(|id, _| self.workers.contains_key(id));
                rejections.times.insert(worker, now);
                rejections.reason.clone_from(reason);
            }
            BuildState::Ready => {
                if let Some(rejections) = self.rejections.get_mut(&build.key) {
                    rejections.times.remove(&worker);
                }
            }
            BuildState::Preparing | BuildState::Rejected(_) => {}
        }
    }

    fn offer_build(
        &mut self,
        worker: &mut Worker,
        id: CampaignId,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let campaign = &self.campaigns[&id];
        let key = campaign.build_key.clone();
        if self.find_rejection_time(worker, &key).is_none() {
            worker.last_offer_at = Some(now);
        }
        let fanout = self.config.chunk_tree_fanout as usize;
        let holders = self.builds.entry(key.clone()).or_default();
        response.build_offers.push(BuildOffer {
            manifest: campaign.definition.manifest.clone(),
            environment: key.environment.clone(),
            peer_addresses: holders.add_offer(&worker.state, fanout, now),
        });
        worker.state.builds.push(HeldBuild {
            key,
            state: BuildState::Preparing,
        });
    }
}

fn list_preparing_builds(worker: &Worker) -> impl Iterator<Item = &BuildKey> {
    let builds = worker.state.builds.iter();
    (builds.filter(|build| build.state == BuildState::Preparing)).map(|build| &build.key)
}
