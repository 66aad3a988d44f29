//! The campaigns that have unleased tasks, in the orders in which their teams serve them.
//!
//! Campaigns are grouped by build and team. A lease reads the first positions of the groups whose
//! builds its worker has, and an offer those of each team. So neither depends on the number of campaigns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::BuildKey;

use super::work_kind::{WORK_CLASSES, WorkClass};

/// One order of a team's campaigns.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// Task queues, by remaining work.
    Queues,
    /// The other campaigns, by remaining work.
    Shortest,
    /// Both, by priority, class of work and age.
    Oldest,
    /// Speculative queues, by their lease counts. They are in no other lane.
    Speculative,
}

const LANE_COUNT: usize = Lane::Speculative as usize + 1;

/// The lanes that are ranked for a job slot.
pub(super) const LANES: [Lane; 3] = [Lane::Queues, Lane::Shortest, Lane::Oldest];

/// The unleased tasks of one class in one campaign. The fields are in the order of their precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    /// The negated priority in [`Lane::Oldest`], and otherwise the remaining work in microseconds.
    pub key: i64,
    pub class: WorkClass,
    pub campaign: CampaignId,
}

impl Position {
    pub fn by_priority(priority: i32, class: WorkClass, campaign: CampaignId) -> Self {
        Self {
            key: -i64::from(priority),
            class,
            campaign,
        }
    }
}

pub(super) fn convert_work_to_key(work: Duration) -> i64 {
    work.as_micros().try_into().unwrap_or(i64::MAX)
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Lanes([BTreeSet<Position>; LANE_COUNT]);

impl Lanes {
    pub fn get_positions(&self, lane: Lane) -> &BTreeSet<Position> {
        &self.0[lane as usize]
    }

    fn list_heads(&self) -> [Option<Position>; LANE_COUNT] {
        self.0.each_ref().map(|lane| lane.first().copied())
    }
}

/// The campaigns of one team that have the same build.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Group {
    pub lanes: Lanes,
    pub lease_count: u64,
    /// The part of `lease_count` that is of speculative queues.
    pub speculative_lease_count: u64,
    pub unleased_task_count: u64,
    campaign_count: u64,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct TeamBacklog {
    /// The first position of each lane of each of the team's groups.
    pub heads: Lanes,
    /// The positions in [`Lane::Oldest`] of the campaigns that are not blocked.
    pub unblocked_campaigns: BTreeSet<Position>,
    pub lease_count: u64,
    campaign_count: u64,
}

/// All that the backlog knows of one campaign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub priority: i32,
    pub remaining_work: Duration,
    pub lease_count: u64,
    /// In the order of [`WORK_CLASSES`].
    pub unleased_counts: [u64; WORK_CLASSES.len()],
    pub is_blocked: bool,
}

impl Summary {
    pub fn count_unleased_tasks(&self) -> u64 {
        self.unleased_counts.iter().sum()
    }

    fn list_classes(&self) -> impl Iterator<Item = WorkClass> {
        std::iter::zip(WORK_CLASSES, self.unleased_counts)
            .filter_map(|(class, count)| (count > 0).then_some(class))
    }
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct Backlog {
    pub groups: BTreeMap<BuildKey, BTreeMap<TeamName, Group>>,
    pub teams: BTreeMap<TeamName, TeamBacklog>,
    pub unleased_task_count: u64,
    /// The part of `unleased_task_count` that is in task queues.
    pub unleased_queue_task_count: u64,
}

impl Backlog {
    pub fn count_unleased_build_tasks(&self, build: &BuildKey) -> u64 {
        let groups = self.groups.get(build).into_iter().flatten();
        groups.map(|(_, group)| group.unleased_task_count).sum()
    }

    /// Replaces the summary of the campaign `id`. It is `None` before its addition and after its removal.
    pub fn replace_summary(
        &mut self,
        id: CampaignId,
        (team_name, build): (&TeamName, &BuildKey),
        old: Option<Summary>,
        new: Option<Summary>,
    ) {
        if old.is_none() {
            let groups = self.groups.entry(build.clone()).or_default();
            groups.entry(team_name.clone()).or_default().campaign_count += 1;
            let team = self.teams.entry(team_name.clone()).or_default();
            team.campaign_count += 1;
        }
        let groups = self.groups.get_mut(build).expect("it has the campaign");
        let group = groups.get_mut(team_name).expect("it has the campaign");
        let team = self.teams.get_mut(team_name).expect("it has the campaign");
        let old_heads = group.lanes.list_heads();
        for (summary, is_added) in [(old, false), (new, true)] {
            let Some(summary) = summary else {
                continue;
            };
            let update_count = |count: &mut u64, change: u64| {
                *count = if is_added {
                    *count + change
                } else {
                    *count - change
                };
            };
            let update_set = |set: &mut BTreeSet<Position>, position: Position| {
                let has_changed = if is_added {
                    set.insert(position)
                } else {
                    set.remove(&position)
                };
                debug_assert!(has_changed, "{position:?}");
            };
            let unleased_count = summary.count_unleased_tasks();
            update_count(&mut group.lease_count, summary.lease_count);
            update_count(&mut team.lease_count, summary.lease_count);
            update_count(&mut group.unleased_task_count, unleased_count);
            update_count(&mut self.unleased_task_count, unleased_count);
            if id.is_speculative_queue() {
                let position = Position {
                    key: summary.lease_count as i64,
                    class: WorkClass::Execution,
                    campaign: id,
                };
                update_count(&mut group.speculative_lease_count, summary.lease_count);
                if unleased_count > 0 {
                    update_set(&mut group.lanes.0[Lane::Speculative as usize], position);
                }
                continue;
            }
            let work_lane = if id.is_queue() {
                update_count(&mut self.unleased_queue_task_count, unleased_count);
                Lane::Queues
            } else {
                Lane::Shortest
            };
            for class in summary.list_classes() {
                let by_priority = Position::by_priority(summary.priority, class, id);
                let by_work = Position {
                    key: convert_work_to_key(summary.remaining_work),
                    ..by_priority
                };
                update_set(&mut group.lanes.0[Lane::Oldest as usize], by_priority);
                update_set(&mut group.lanes.0[work_lane as usize], by_work);
                if !summary.is_blocked {
                    update_set(&mut team.unblocked_campaigns, by_priority);
                }
            }
        }
        let head_changes = std::iter::zip(old_heads, group.lanes.list_heads());
        for (heads, (old_head, new_head)) in std::iter::zip(&mut team.heads.0, head_changes) {
            if old_head != new_head {
                if let Some(head) = old_head {
                    heads.remove(&head);
                }
                heads.extend(new_head);
            }
        }
        if new.is_some() {
            return;
        }
        group.campaign_count -= 1;
        team.campaign_count -= 1;
        if team.campaign_count == 0 {
            self.teams.remove(team_name);
        }
        if group.campaign_count == 0 {
            groups.remove(team_name);
        }
        if groups.is_empty() {
            self.groups.remove(build);
        }
    }
}
