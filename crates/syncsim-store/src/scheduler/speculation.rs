//! Shares the job slots that no other task takes among the speculative queues of workers' searches.
//!
//! Their leases count against the team's share like any other. They cause no offer of a build, and
//! never run beside, behind or in place of another task. Any waiting task replaces a long one (`preemption`).

use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{BuildKey, BuildState, QueueOwner};
use syncsim_farm::record::TaskKind;

use super::backlog::{Lane, Position};
use super::state::Scheduler;
use super::worker::Worker;

/// A canceled lease that is younger runs to its end, which is cheaper than starting a new runner.
pub(super) const MIN_REVOCATION_AGE: Duration = Duration::from_secs(5);
/// So many queues of one team and build are tried for a job slot.
const MAX_TRIED_QUEUE_COUNT: usize = 4;

/// What the search of one lease may use.
pub struct SearchAllowance {
    pub team: TeamName,
    pub campaign: CampaignId,
    /// The job slots with the build that are idle or speculative. All searches share them.
    pub job_count: u64,
}

impl Scheduler {
    /// Returns the queues that an idle slot of `worker` may serve: first those of the team that
    /// holds the fewest leases, and within a team those that do.
    pub(super) fn list_speculative_positions(&self, worker: &Worker) -> Vec<Position> {
        let is_full = !worker.leases.is_empty() && worker.state.free_memory_bytes == Some(0);
        if is_full || worker.has_isolated_lease() {
            return Vec::new();
        }
        let groups = &self.campaigns.get_backlog().groups;
        let builds = worker.list_builds(BuildState::Ready);
        let mut positions = Vec::new();
        for (team, group) in builds.filter_map(|key| groups.get(key)).flatten() {
            let lane = group.lanes.get_positions(Lane::Speculative);
            for &position in lane.iter().take(MAX_TRIED_QUEUE_COUNT) {
                let id = position.campaign;
                let requirements = self.get_requirements(id, &self.campaigns[&id]);
                if self.fleet.find_restriction(worker, requirements).is_none() {
                    positions.push((self.count_leases(team), position));
                }
            }
        }
        positions.sort_unstable();
        Vec::from_iter(positions.into_iter().map(|(_, position)| position))
    }

    pub(super) fn has_idle_worker(&self) -> bool {
        !self.fleet.get_waiting_workers(None).is_empty()
    }

    /// Returns `None` unless `owner` is a held lease of a search.
    pub(super) fn find_search_allowance(
        &self,
        owner: QueueOwner,
        build: &BuildKey,
    ) -> Option<SearchAllowance> {
        let workers = &self.fleet.workers;
        let lease = &workers.get(&owner.worker)?.leases.get(&owner.lease)?.lease;
        if lease.task.get_kind() == TaskKind::Execute {
            return None;
        }
        let backlog = self.campaigns.get_backlog();
        let lease_count: u64 = backlog.teams.values().map(|team| team.lease_count).sum();
        // Visiting the waiting workers would cost each request time in proportion to the fleet.
        let mean_job_count = self.fleet.job_count.div_ceil(workers.len() as u64);
        let waiting_count = self.fleet.get_waiting_workers(Some(build)).len() as u64;
        let idle_count =
            (waiting_count * mean_job_count).min(self.fleet.job_count.saturating_sub(lease_count));
        let groups = backlog.groups.get(build).into_iter().flatten();
        let speculative_count: u64 = groups.map(|(_, it)| it.speculative_lease_count).sum();
        // A search uses the idle cores of its own worker without a queue.
        let has_other_worker = workers.len() > 1;
        Some(SearchAllowance {
            team: self.campaigns.get(&lease.campaign)?.definition.team.clone(),
            campaign: lease.campaign,
            job_count: (idle_count + speculative_count) * u64::from(has_other_worker),
        })
    }
}
