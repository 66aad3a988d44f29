//! Chooses the builds that a worker prepares, so that builds which it rejects keep out no other.
//!
//! A worker forgets a rejection after a while. The leader remembers it, and offers such a build after
//! all others, and only one of them at a time. Teams take turns with their new builds.

use std::ops::Bound;

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    BuildKey, BuildManifest, BuildOffer, BuildState, ExchangeResponse, HeldBuild,
};
use tokio::time::Instant;

use super::backlog::{Group, LANES, Lane, TeamBacklog};
use super::build_holders::SETTLING_TIME;
use super::ranking::{Rank, Search, TeamRank, TeamStanding};
use super::slot::JobSlot;
use super::state::Scheduler;
use super::worker::Worker;

/// With two, a small build does not wait behind a large one.
pub(super) const MAX_PREPARING_BUILD_COUNT: usize = 2;
/// The teams share this many visits of the leading builds of a lane. Only builds that the worker
/// cannot take, or that have few tasks, make a search go that far.
const MAX_VISITED_BUILD_COUNT: usize = 256;
const MIN_VISITED_TEAM_BUILD_COUNT: usize = 8;

/// Why a worker gets a build.
#[derive(Clone, Copy)]
enum Demand {
    /// The build has too few holders, and ranks before the tasks that the slot got, if any.
    Needed { before: Option<Rank> },
    /// The worker would otherwise be idle. Affinity yields only for this.
    Spare,
}

/// The fields are in the order of their precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OfferRank {
    rejected_at: Option<Instant>,
    team_rejection_count: usize,
    rank: Rank,
}

impl Scheduler {
    /// Offers builds after the search for `slot`, which has ended at `last_rank`, or found no task.
    pub(super) fn offer_builds(
        &mut self,
        worker: &mut Worker,
        slot: JobSlot,
        last_rank: Option<Rank>,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let needed = Demand::Needed { before: last_rank };
        while let Some(id) = self.select_build(Search { worker, slot, now }, needed) {
            self.offer_build(worker, id, response, now);
        }
        if last_rank.is_none()
            && matches!(slot, JobSlot::Idle | JobSlot::Preempted(_))
            && worker
                .list_builds(BuildState::Preparing)
                .all(|key| self.find_rejection_time(worker, key).is_some())
            && let Some(id) = self.select_build(Search { worker, slot, now }, Demand::Spare)
        {
            self.offer_build(worker, id, response, now);
        }
    }

    /// Returns the campaign whose build the worker prepares next, if it has a free preparation slot.
    fn select_build(&self, search: Search<'_>, demand: Demand) -> Option<CampaignId> {
        if search.worker.list_builds(BuildState::Preparing).count() >= MAX_PREPARING_BUILD_COUNT {
            return None;
        }
        let mut best: Option<OfferRank> = None;
        for (name, team) in &self.campaigns.get_backlog().teams {
            if team.heads.get_positions(Lane::Oldest).is_empty() {
                continue;
            }
            let standing = self.get_standing(name, search.now);
            let team_rank = standing.get_expedited_rank();
            let is_too_late = match demand {
                Demand::Needed { before } => before.is_some_and(|rank| rank.team < team_rank),
                Demand::Spare => false,
            };
            let is_outranked = best.is_some_and(|best| {
                best.rejected_at.is_none()
                    && best.team_rejection_count == 0
                    && best.rank.team < team_rank
            });
            if !is_too_late && !is_outranked {
                let rank = self.select_team_build(search, demand, name, team, standing);
                best = best.into_iter().chain(rank).min();
            }
        }
        best.map(|best| best.rank.position.campaign)
    }

    /// Visits the team's builds in its order of service, until their tasks fill its share of the fleet.
    fn select_team_build(
        &self,
        search: Search<'_>,
        demand: Demand,
        name: &TeamName,
        team: &TeamBacklog,
        standing: TeamStanding,
    ) -> Option<OfferRank> {
        let worker = search.worker;
        let backlog = self.campaigns.get_backlog();
        let is_retrying = worker
            .list_builds(BuildState::Preparing)
            .any(|key| self.find_rejection_time(worker, key).is_some());
        let window_size =
            (MAX_VISITED_BUILD_COUNT / backlog.teams.len()).max(MIN_VISITED_TEAM_BUILD_COUNT);
        let mut team_rejection_count = 0;
        let mut best = None;
        let is_too_late = |rank: TeamRank| matches!(demand, Demand::Needed { before: Some(before) } if before.team < rank);
        for lane in LANES {
            if lane == Lane::Oldest && is_too_late(standing.rank) {
                continue;
            }
            // A second window moves with each request, so that builds which this worker cannot
            // take hide no later one forever.
            let window_count = team.heads.get_positions(lane).len().div_ceil(window_size);
            let window_index = 1 + worker.state.sequence as usize % window_count.max(1);
            let list_heads = || standing.list_positions(&team.heads, lane, Bound::Unbounded);
            let later_heads = list_heads().skip(window_index * window_size);
            let heads = list_heads()
                .take(window_size)
                .chain(later_heads.take(window_size));
            let fair_count = self.count_fair_jobs();
            let max_job_count = match lane {
                Lane::Oldest => fair_count,
                _ => fair_count.max(standing.count_expedited_jobs()),
            };
            let mut job_count = 0;
            for head in heads {
                let key = &self.campaigns[&head.campaign].build_key;
                let rejected_at = self.find_rejection_time(worker, key);
                team_rejection_count += usize::from(rejected_at.is_some() && lane == Lane::Oldest);
                if (is_retrying && rejected_at.is_some()) || worker.has_build(key) {
                    continue;
                }
                let group = &backlog.groups[key][name];
                let Some(rank) = self.rank_group(search, standing, group, None) else {
                    continue;
                };
                let is_offered = match demand {
                    Demand::Needed { before } => {
                        before.is_none_or(|before| rank < before)
                            && self.needs_holder(search, key, group)
                    }
                    Demand::Spare => self.has_spare_tasks(key),
                };
                if is_offered {
                    best = best.into_iter().chain([(rejected_at, rank)]).min();
                }
                if rejected_at.is_some() {
                    continue;
                }
                // `needs_holder` gives one build the holders for at most a fair share.
                job_count += fair_count.min(group.unleased_task_count + group.lease_count);
                let is_share_full = job_count >= max_job_count;
                if is_offered || (is_share_full && matches!(demand, Demand::Needed { .. })) {
                    break;
                }
            }
        }
        best.map(|(rejected_at, rank)| OfferRank {
            rejected_at,
            team_rejection_count,
            rank,
        })
    }

    pub(super) fn count_fair_jobs(&self) -> u64 {
        self.fleet.job_count.div_ceil(self.team_usages.len() as u64)
    }

    /// Returns whether the worker should fetch the build of `group` although it may have other work.
    fn needs_holder(&self, search: Search<'_>, key: &BuildKey, group: &Group) -> bool {
        let Search { worker, now, .. } = search;
        let Some(holders) = self.fleet.builds.get(key) else {
            return true;
        };
        let target_job_count = self.count_fair_jobs().min(group.unleased_task_count);
        // Two new builds on the same workers would each get half of their share.
        let is_settled = worker
            .last_offer_at
            .is_none_or(|time| now >= time + SETTLING_TIME);
        holders.lacks_machine(worker.state.machine)
            || (is_settled && holders.is_short_of(target_job_count, group.lease_count, now))
    }

    /// Returns whether the build `key` has more unleased tasks than job slots that are preparing it.
    pub(super) fn has_spare_tasks(&self, key: &BuildKey) -> bool {
        let holders = self.fleet.builds.get(key);
        holders.map_or(0, |holders| holders.count_preparing_jobs())
            < self.campaigns.get_backlog().count_unleased_build_tasks(key)
    }

    fn find_rejection_time(&self, worker: &Worker, key: &BuildKey) -> Option<Instant> {
        let rejections = self.fleet.rejections.get(key)?;
        rejections.times.get(&worker.state.id).copied()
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
        let manifest = campaign.definition.manifest.clone();
        self.add_build_offer(worker, key, manifest, response, now);
    }

    pub(super) fn add_build_offer(
        &mut self,
        worker: &mut Worker,
        key: BuildKey,
        manifest: BuildManifest,
        response: &mut ExchangeResponse,
        now: Instant,
    ) {
        let fanout = self.config.chunk_tree_fanout as usize;
        let holders = self.fleet.builds.entry(key.clone()).or_default();
        response.build_offers.push(BuildOffer {
            manifest,
            environment: key.environment.clone(),
            peer_addresses: holders.add_offer(&worker.state, fanout, now),
        });
        worker.state.builds.push(HeldBuild {
            key,
            state: BuildState::Preparing,
        });
    }
}
