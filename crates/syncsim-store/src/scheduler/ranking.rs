//! The order in which campaigns get a job slot.
//!
//! Each lease goes to the team that holds the fewest. Among teams that hold equally many, it goes to
//! the one that has used the least time recently, or a team with millisecond leases would get one for
//! each second of another team. After long tasks no usage is left, and teams take turns.
//!
//! Within a team it goes to the oldest campaign that has an execution left, and the team shrinks only
//! when none has. But up to half of the team's leases are *expedited*: they go to its task queues, and
//! to campaigns with a small part of the oldest one's work (journal/shared-slots.md). A campaign that
//! gets no lease although it ranks first is *blocked*, and does not count as the oldest.

use std::time::Duration;

use syncsim_farm::id::CampaignId;
use tokio::time::Instant;

use super::campaign::{Campaign, TaskSelection};
use super::state::{MAX_RUNNING_CAMPAIGN_COUNT, Scheduler, Team, Worker};

/// Work is short compared with this many times as much.
pub(super) const SHORT_WORK_FACTOR: u32 = 4;
/// A campaign without a measurement is presumed short for one in this many job slots.
const JOB_COUNT_PER_UNMEASURED_LEASE: u64 = 8;

/// The job slot that a new lease is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JobSlot {
    Idle,
    /// The lease waits on the worker until a slot is idle.
    Prefetch,
    /// The lease replaces a shrink task of this campaign.
    Shrinking(CampaignId),
    /// The lease runs beside a long task of another campaign.
    Shared,
}

/// The fields are in the order of their precedence.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    team_lease_count: u64,
    team_usage: Duration,
    team_grant_number: u64,
    priority: Priority,
    selection: TaskSelection,
    campaign: CampaignId,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// With the remaining work.
    Expedited(Duration),
    Normal,
}

/// The campaign that a team serves first.
struct OldestCampaign {
    id: CampaignId,
    lease_count: u64,
    remaining_work: Duration,
}

impl Scheduler {
    /// Lists the unleased tasks that `slot` may get, in the order in which they are served.
    pub(super) fn rank_campaigns(
        &self,
        worker: &Worker,
        slot: JobSlot,
        now: Instant,
    ) -> Vec<(TaskSelection, CampaignId)> {
        let shrinking_team = match slot {
            JobSlot::Shrinking(id) => self
                .campaigns
                .get(&id)
                .map(|campaign| &campaign.definition.team),
            JobSlot::Idle | JobSlot::Prefetch | JobSlot::Shared => None,
        };
        let shrinking_lease_count = shrinking_team.map(|name| self.count_leases(&self.teams[name]));
        let mut ranks = Vec::new();
        for (name, team) in &self.teams {
            let team_lease_count = self.count_leases(team);
            // A team keeps its fair share of the slots, or another could keep it from ever ending.
            if shrinking_team != Some(name)
                && shrinking_lease_count.is_some_and(|count| team_lease_count + 1 >= count)
            {
                continue;
            }
            let oldest = self.find_oldest_campaign(team, now);
            let campaigns = self.list_running_campaigns(team);
            for (id, campaign) in
                campaigns.filter(|&(id, campaign)| self.is_eligible(worker, id, campaign))
            {
                let may_expedite = oldest.as_ref().is_some_and(|oldest| {
                    team_lease_count - oldest.lease_count < oldest.lease_count
                        && self.is_short(id, oldest, now)
                        && self.is_within_probe(campaign)
                });
                let priority = match may_expedite {
                    true => Priority::Expedited(campaign.estimate_remaining_work(now)),
                    false => Priority::Normal,
                };
                let is_oldest = oldest.as_ref().is_none_or(|oldest| oldest.id == id);
                if slot == JobSlot::Shared
                    && !((may_expedite || is_oldest) && self.may_share_slot(worker, id, now))
                {
                    continue;
                }
                let selections = list_selections(id, campaign, slot);
                ranks.extend(selections.map(|selection| Rank {
                    team_lease_count,
                    team_usage: team.recent_usage,
                    team_grant_number: team.last_grant_number,
                    priority,
                    selection,
                    campaign: id,
                }));
            }
        }
        ranks.sort_unstable();
        (ranks.iter().map(|rank| (rank.selection, rank.campaign))).collect()
    }

    /// Marks the campaigns that rank before `id` in its team and have no lease, after `id` got one.
    pub(super) fn mark_blocked_campaigns(&mut self, id: CampaignId) {
        let team = &self.teams[&self.campaigns[&id].definition.team];
        let earlier_campaigns = self
            .list_running_campaigns(team)
            .take_while(|&(other, _)| other != id);
        let waiting_campaigns = earlier_campaigns
            .filter(|(_, campaign)| {
                campaign.count_unleased_executions() > 0 && !campaign.is_blocked
            })
            .take_while(|(_, campaign)| campaign.lease_count == 0);
        for id in Vec::from_iter(waiting_campaigns.map(|(id, _)| id)) {
            self.update_campaign(id, |campaign| campaign.is_blocked = true);
        }
    }

    /// Returns whether the leases of the campaign are within its team's expedited share.
    pub(super) fn is_expedited(&self, id: CampaignId, now: Instant) -> bool {
        let Some(campaign) = self.campaigns.get(&id) else {
            return false;
        };
        let team = &self.teams[&campaign.definition.team];
        self.find_oldest_campaign(team, now).is_some_and(|oldest| {
            self.count_leases(team) - oldest.lease_count <= oldest.lease_count + 1
                && self.is_short(id, &oldest, now)
        })
    }

    pub(super) fn count_leases(&self, team: &Team) -> u64 {
        let campaigns = self.list_running_campaigns(team);
        campaigns.map(|(_, campaign)| campaign.lease_count).sum()
    }

    /// Returns whether the campaign may get one more lease on the presumption that it is short.
    pub(super) fn is_within_probe(&self, campaign: &Campaign) -> bool {
        campaign.is_measured()
            || campaign.lease_count < self.job_count.div_ceil(JOB_COUNT_PER_UNMEASURED_LEASE)
    }

    /// Returns whether `worker` may run `campaign` at all.
    pub(super) fn is_eligible(&self, worker: &Worker, id: CampaignId, campaign: &Campaign) -> bool {
        let spec = &campaign.definition.spec;
        worker.has_version_of(campaign)
            && worker.find_campaign_rejection(id).is_none()
            && !campaign.discarded_machines.contains(&worker.state.machine)
            && self.find_confinement_problem(worker, spec).is_none()
    }

    /// A client waits for each task of a queue, and a queue does not say how many will follow.
    fn is_short(&self, id: CampaignId, oldest: &OldestCampaign, now: Instant) -> bool {
        let work = self.campaigns[&id].estimate_remaining_work(now);
        id != oldest.id && (id.is_queue() || work < oldest.remaining_work / SHORT_WORK_FACTOR)
    }

    fn find_oldest_campaign(&self, team: &Team, now: Instant) -> Option<OldestCampaign> {
        let mut campaigns = self.list_running_campaigns(team);
        let (id, campaign) = campaigns.find(|(_, campaign)| {
            campaign.count_unleased_executions() > 0 && !campaign.is_blocked
        })?;
        Some(OldestCampaign {
            id,
            lease_count: campaign.lease_count,
            remaining_work: campaign.estimate_remaining_work(now),
        })
    }

    /// The IDs of queues follow those of all campaigns, and a team has few queues.
    pub(super) fn list_running_campaigns<'a>(
        &'a self,
        team: &'a Team,
    ) -> impl Iterator<Item = (CampaignId, &'a Campaign)> {
        let campaigns = team.campaigns.iter().take(MAX_RUNNING_CAMPAIGN_COUNT);
        let queues = team.campaigns.iter().rev().take_while(|id| id.is_queue());
        (campaigns.filter(|id| !id.is_queue()).chain(queues)).map(|&id| (id, &self.campaigns[&id]))
    }
}

fn list_selections(
    id: CampaignId,
    campaign: &Campaign,
    slot: JobSlot,
) -> impl Iterator<Item = TaskSelection> {
    let replaces_shrink = matches!(slot, JobSlot::Shrinking(_));
    let executions = match slot {
        _ if campaign.count_unleased_executions() == 0 => None,
        JobSlot::Shrinking(_) if id.is_queue() => None,
        JobSlot::Shrinking(_) | JobSlot::Shared => Some(TaskSelection::Executions),
        JobSlot::Idle | JobSlot::Prefetch => Some(TaskSelection::EarlyShrinksAndExecutions),
    };
    let has_shrinks = campaign.count_unleased_shrinks() > 0 && !replaces_shrink;
    (executions.into_iter()).chain(has_shrinks.then_some(TaskSelection::Shrinks))
}
