//! Lets a short task run beside a long one of another campaign, instead of waiting for its end.
//!
//! The two share a core, and no work is lost. A worker offers a shared slot for each of its long
//! jobs while it has the memory (journal/shared-slots.md).

use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::slot::SHORT_WORK_FACTOR;
use super::state::Scheduler;
use super::worker::Worker;

/// A campaign without a measurement is presumed short for one in this many job slots.
const JOB_COUNT_PER_UNMEASURED_LEASE: u64 = 8;

impl Scheduler {
    /// Returns whether `worker` has more tasks that `campaign` may run beside than it already does.
    pub(super) fn may_share_slot(
        &self,
        worker: &Worker,
        campaign: &Campaign,
        now: Instant,
    ) -> bool {
        let leases = worker.leases.values();
        let long_leases = leases.filter(|active| self.must_yield(active, campaign, now));
        self.is_within_probe(campaign)
            && worker.leases.len() < worker.state.job_count as usize + long_leases.count()
    }

    /// Returns whether the task of `active` is much longer than those of `campaign`, and its team or
    /// campaign holds more leases or has a lower priority.
    fn must_yield(&self, active: &ActiveLease, campaign: &Campaign, now: Instant) -> bool {
        let Some(other) = self.campaigns.get(&active.lease.campaign) else {
            return false;
        };
        let team = &campaign.definition.team;
        let is_favored = if other.definition.team == *team {
            other.lease_count > campaign.lease_count
                || other.get_priority() < campaign.get_priority()
        } else {
            self.count_leases(&other.definition.team) > self.count_leases(team)
        };
        let min_duration = campaign
            .estimate_task_duration(now)
            .saturating_mul(SHORT_WORK_FACTOR);
        is_favored && other.estimate_task_duration(now).max(active.get_age(now)) >= min_duration
    }

    /// Returns whether the campaign may get one more lease on the presumption that it is short.
    pub(super) fn is_within_probe(&self, campaign: &Campaign) -> bool {
        let job_count = self.fleet.job_count;
        campaign.is_measured()
            || campaign.lease_count < job_count.div_ceil(JOB_COUNT_PER_UNMEASURED_LEASE)
    }
}
