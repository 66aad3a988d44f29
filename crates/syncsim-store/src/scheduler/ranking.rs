//! The order in which campaigns get a job slot.
//!
//! Each lease goes to the team that holds the fewest. Among teams that hold equally many, it goes to
//! the one that has used the least time recently, or a team with millisecond leases would get one for
//! each second of another team. After long tasks no usage is left, and teams take turns.
//!
//! Within a team it goes to the highest priority. There it goes to the oldest campaign that has an
//! execution left, which spends a share on its triage (`campaign_triage`), or else to the oldest with triage
//! left. But up to half of the team's leases are
//! *expedited*: they go to its task queues, and to campaigns with a small part of the oldest one's
//! work and no lower priority (journal/shared-slots.md). A campaign that gets no lease although it
//! ranks first is *blocked*, and does not count as the oldest.
//!
//! For an expedited lease, a team counts as holding twice its expedited ones. So they get their half
//! at once, and the oldest campaign gives it back as its leases end (journal/pull-request-latency.md).
//! A team also *borrows* slots for its expedited leases, which its rank does not count (`borrowing`).

use std::cmp::Ordering;
use std::ops::Bound;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::BuildState;
use tokio::time::Instant;

use super::backlog::{Group, LANES, Lane, Lanes, Position, convert_work_to_key};
use super::campaign::Campaign;
use super::shared_slots::Claimant;
use super::slot::{JobSlot, REPLACEMENT_DELAY, SHORT_WORK_FACTOR};
use super::state::Scheduler;
use super::work_kind::WorkClass;
use super::worker::Worker;

/// How many campaigns that a worker cannot run are skipped in one lane, and how many campaigns
/// without a task for it are tried for one slot.
pub(super) const MAX_SKIPPED_CAMPAIGN_COUNT: usize = 128;

/// The fields are in the order of their precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TeamRank {
    lease_count: u64,
    recent_usage: Duration,
    last_grant_number: u64,
    first_campaign: CampaignId,
}

/// The fields are in the order of their precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub team: TeamRank,
    is_regular: bool,
    pub position: Position,
}

/// The campaign that a team serves first.
#[derive(Clone, Copy)]
struct OldestCampaign {
    position: Position,
    priority: i32,
    lease_count: u64,
    remaining_work: Duration,
}

/// What the ranks of one team's campaigns depend on.
#[derive(Clone, Copy)]
pub(super) struct TeamStanding {
    pub rank: TeamRank,
    oldest: Option<OldestCampaign>,
    /// The team may expedite this many leases, however few `oldest` has. Beside long executions of
    /// other teams, that can stay far below its share for many minutes.
    min_expedited_count: u64,
    max_borrowed_count: u64,
}

impl TeamStanding {
    /// Returns how many expedited leases the team can hold while all teams have work.
    pub fn count_expedited_jobs(&self) -> u64 {
        self.min_expedited_count + self.max_borrowed_count
    }

    /// Returns the oldest campaign, if the team may get another expedited lease.
    fn find_expediting_campaign(&self) -> Option<OldestCampaign> {
        self.oldest.filter(|oldest| {
            let expedited_count = self.rank.lease_count - oldest.lease_count;
            expedited_count < oldest.lease_count.max(self.min_expedited_count)
        })
    }

    /// Returns the team's rank for an expedited lease, which no other of its ranks precedes.
    pub fn get_expedited_rank(&self) -> TeamRank {
        let lease_count = self.rank.lease_count;
        let oldest = self.find_expediting_campaign();
        TeamRank {
            lease_count: oldest
                .map_or(lease_count, |oldest| 2 * (lease_count - oldest.lease_count)),
            ..self.rank
        }
    }

    /// Returns the positions of `lane` that may get a lease, from `start`.
    pub fn list_positions<'a>(
        &self,
        lanes: &'a Lanes,
        lane: Lane,
        start: Bound<Position>,
    ) -> impl Iterator<Item = Position> + use<'a> {
        let max_key = match (lane, self.find_expediting_campaign()) {
            (Lane::Oldest, _) | (Lane::Queues, Some(_)) => i64::MAX,
            (Lane::Shortest, Some(oldest)) => {
                convert_work_to_key(oldest.remaining_work / SHORT_WORK_FACTOR)
            }
            (Lane::Speculative, _) | (_, None) => i64::MIN,
        };
        lanes
            .get_positions(lane)
            .range((start, Bound::Unbounded))
            .copied()
            .take_while(move |position| position.key <= max_key)
    }

    /// A client waits for each task of a queue, and a queue does not say how many will follow.
    fn is_short(&self, id: CampaignId, campaign: &Campaign, now: Instant) -> bool {
        self.oldest.is_some_and(|oldest| {
            let max_work = oldest.remaining_work / SHORT_WORK_FACTOR;
            id != oldest.position.campaign
                && (id.is_queue()
                    || (campaign.get_priority() >= oldest.priority
                        && campaign.estimate_remaining_work(now) < max_work))
        })
    }
}

/// One job slot of one worker, for which a task is sought.
#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    pub worker: &'a Worker,
    pub slot: JobSlot,
    pub now: Instant,
}

impl Scheduler {
    /// Returns the first unleased tasks after `previous` whose build the worker has started.
    pub(super) fn find_next_rank(
        &self,
        search: Search<'_>,
        previous: Option<Rank>,
    ) -> Option<Rank> {
        let groups = &self.campaigns.get_backlog().groups;
        let builds = search.worker.list_builds(BuildState::Ready);
        let mut best: Option<Rank> = None;
        for (name, group) in builds.filter_map(|key| groups.get(key)).flatten() {
            if group.unleased_task_count == 0 {
                continue;
            }
            let standing = self.get_standing(name, search.now);
            let rank = self.rank_group(search, standing, group, previous);
            best = best.into_iter().chain(rank).min();
        }
        best
    }

    /// Returns the first unleased tasks of `group` after `previous` that the slot may get.
    pub(super) fn rank_group(
        &self,
        search: Search<'_>,
        standing: TeamStanding,
        group: &Group,
        previous: Option<Rank>,
    ) -> Option<Rank> {
        let rank_lane = |lane| {
            let is_regular = lane == Lane::Oldest;
            let team = if is_regular {
                standing.rank
            } else {
                standing.get_expedited_rank()
            };
            let mut start = Bound::Unbounded;
            if let Some(previous) = previous {
                match (team, is_regular).cmp(&(previous.team, previous.is_regular)) {
                    Ordering::Less => return None,
                    Ordering::Equal => start = Bound::Excluded(previous.position),
                    Ordering::Greater => {}
                }
            }
            let mut max_count = MAX_SKIPPED_CAMPAIGN_COUNT;
            // Of the campaigns that are not expedited, only the oldest may share or take a busy slot.
            let sharing_position = standing
                .oldest
                .filter(|_| {
                    is_regular && matches!(search.slot, JobSlot::Shared | JobSlot::Displaced(_))
                })
                .map(|oldest| oldest.position);
            if let Some(position) = sharing_position {
                if matches!(start, Bound::Excluded(previous) if previous >= position) {
                    return None;
                }
                start = Bound::Included(position);
                max_count = 1;
            }
            let position = standing
                .list_positions(&group.lanes, lane, start)
                .take(max_count)
                .filter(|&position| sharing_position.is_none_or(|oldest| oldest == position))
                .find(|&position| self.may_fill_slot(search, standing, position, is_regular))?;
            Some(Rank {
                team,
                is_regular,
                position,
            })
        };
        LANES.into_iter().filter_map(rank_lane).min()
    }

    fn may_fill_slot(
        &self,
        Search { worker, slot, now }: Search<'_>,
        standing: TeamStanding,
        position: Position,
        is_regular: bool,
    ) -> bool {
        let id = position.campaign;
        let campaign = &self.campaigns[&id];
        let requirements = self.get_requirements(id, campaign);
        if self.fleet.find_restriction(worker, requirements).is_some()
            || !(is_regular
                || (standing.is_short(id, campaign, now) && self.is_within_probe(campaign)))
        {
            return false;
        }
        let team_rank = if is_regular {
            standing.rank
        } else {
            standing.get_expedited_rank()
        };
        let claimant = Claimant {
            campaign,
            team_lease_count: team_rank.lease_count,
        };
        match slot {
            JobSlot::Idle | JobSlot::Prefetch => true,
            JobSlot::Speculative => now >= campaign.waiting_since + REPLACEMENT_DELAY,
            JobSlot::Shared => self.may_share_slot(worker, claimant, now),
            JobSlot::Displaced(lease) => self.may_displace(&worker.leases[&lease], claimant, now),
            JobSlot::Preempted(preempted) => {
                position.class == WorkClass::Execution
                    && !id.is_queue()
                    && self.may_preempt(campaign, preempted, is_regular)
            }
        }
    }

    /// Returns whether an execution of `campaign` may take the slot of a task of `preempted`.
    fn may_preempt(&self, campaign: &Campaign, preempted: CampaignId, is_regular: bool) -> bool {
        let Some(other) = self.campaigns.get(&preempted) else {
            return true;
        };
        let team = &campaign.definition.team;
        if *team == other.definition.team {
            // The share of triage yields only to a campaign that would get an idle slot before it.
            let slot_count = other.count_triage_slots(self.count_build_jobs(other));
            let is_protected = is_regular && other.triage.lease_count <= slot_count;
            return campaign.get_priority() > other.get_priority()
                || (campaign.get_priority() == other.get_priority() && !is_protected);
        }
        // A team keeps its fair share of the slots, or another could keep it from ever ending.
        self.count_leases(team) + 1 < self.count_leases(&other.definition.team)
    }

    /// Marks the campaigns that rank before `id` in its team and have no lease, after `id` got one
    /// for its position of `class`.
    pub(super) fn mark_blocked_campaigns(&mut self, id: CampaignId, class: WorkClass) {
        let campaign = &self.campaigns[&id];
        let team = &self.campaigns.get_backlog().teams[&campaign.definition.team];
        let end = Position::by_priority(campaign.get_priority(), class, id);
        let waiting_campaigns = team
            .unblocked_campaigns
            .range(..end)
            .map(|position| position.campaign)
            .take_while(|id| self.campaigns[id].lease_count == 0);
        for id in Vec::from_iter(waiting_campaigns) {
            self.update_campaign(id, |campaign| campaign.is_blocked = true);
        }
    }

    /// Returns whether the leases of the campaign are within its team's expedited share.
    pub(super) fn is_expedited(&self, id: CampaignId, now: Instant) -> bool {
        let Some(campaign) = self.campaigns.get(&id) else {
            return false;
        };
        let standing = self.get_standing(&campaign.definition.team, now);
        standing.oldest.is_some_and(|oldest| {
            let expedited_count = standing.rank.lease_count - oldest.lease_count;
            expedited_count <= (oldest.lease_count + 1).max(standing.min_expedited_count)
                && standing.is_short(id, campaign, now)
        })
    }

    fn rank_team(&self, name: &TeamName) -> TeamRank {
        let usage = &self.team_usages[name];
        TeamRank {
            lease_count: self.count_leases(name),
            recent_usage: usage.recent_usage,
            last_grant_number: usage.last_grant_number,
            first_campaign: usage.first_campaign,
        }
    }

    /// The backlog must be up to date.
    pub(super) fn get_standing(&self, name: &TeamName, now: Instant) -> TeamStanding {
        let mut rank = self.rank_team(name);
        let team = &self.campaigns.get_backlog().teams[name];
        let oldest = team.unblocked_campaigns.first().map(|&position| {
            let campaign = &self.campaigns[&position.campaign];
            debug_assert!(campaign.lease_count <= rank.lease_count);
            OldestCampaign {
                position,
                priority: campaign.get_priority(),
                lease_count: campaign.lease_count,
                remaining_work: campaign.estimate_remaining_work(now),
            }
        });
        let limits = self.get_borrowing_limits();
        let max_borrowed_count = limits.get_max_count(&self.team_usages[name]);
        if let Some(oldest) = oldest {
            rank.lease_count -= max_borrowed_count.min(rank.lease_count - oldest.lease_count);
        }
        TeamStanding {
            rank,
            oldest,
            min_expedited_count: self.count_fair_jobs() / 2,
            max_borrowed_count,
        }
    }
}
