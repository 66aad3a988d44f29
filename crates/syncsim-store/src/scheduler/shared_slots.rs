//! Lets a short task run beside a long one of another campaign, instead of waiting for its end.
//!
//! The two share a core, and no work is lost. A worker offers a shared slot for each of its long
//! jobs while it has the memory (journal/shared-slots.md).

use syncsim_farm::id::CampaignId;
use tokio::time::Instant;

use super::ranking::SHORT_WORK_FACTOR;
use super::state::{Scheduler, Worker};

impl Scheduler {
    /// Returns whether `worker` has more tasks that the campaign may run beside than it already does.
    /// Such a task is much longer than the campaign's, and its team or campaign holds more leases.
    pub(super) fn may_share_slot(&self, worker: &Worker, id: CampaignId, now: Instant) -> bool {
        let campaign = &self.campaigns[&id];
        if campaign.count_unleased_tasks() == 0 || !self.is_within_probe(campaign) {
            return false;
        }
        let team = &campaign.definition.team;
        let count_team_leases = |name| self.count_leases(&self.teams[name]);
        let min_duration = (campaign.estimate_task_duration(now)).saturating_mul(SHORT_WORK_FACTOR);
        let long_leases = worker.leases.values().filter(|active| {
            let other = self.campaigns.get(&active.lease.campaign);
            other.is_some_and(|other| {
                let has_more_leases = match &other.definition.team {
                    other_team if other_team == team => other.lease_count > campaign.lease_count,
                    other_team => count_team_leases(other_team) > count_team_leases(team),
                };
                let duration = (other.estimate_task_duration(now)).max(active.get_age(now));
                duration >= min_duration && has_more_leases
            })
        });
        worker.leases.len() < worker.state.job_count as usize + long_leases.count()
    }
}
