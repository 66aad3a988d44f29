//! Lets a short task run beside a long one of another campaign, instead of waiting for its end.
//!
//! The two share a core, and no work is lost. A worker offers a shared slot for each of its long
//! jobs while it has the memory (journal/shared-slots.md).

use std::time::Duration;

use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::slot::SHORT_WORK_FACTOR;
use super::state::Scheduler;
use super::worker::Worker;

/// A campaign without a measurement is presumed short for one in this many job slots.
const JOB_COUNT_PER_UNMEASURED_LEASE: u64 = 8;
/// A campaign with more work than this displaces no execution.
const MAX_DISPLACING_WORK: Duration = Duration::from_secs(2 * 3600);
/// Another displaces executions until it has the job slots to end in this time.
const TARGET_DURATION: Duration = Duration::from_secs(60);
/// Or until it has this many, for the two executions of a seed.
const MIN_DISPLACING_LEASE_COUNT: u64 = 2;
/// The age of the executions that it may displace grows by this factor with each second that it
/// waits. Every worker asks once a second, so the youngest go first without a search for them.
const AGE_GROWTH_FACTOR: f64 = 4.0;

/// A campaign that asks for a busy job slot.
#[derive(Clone, Copy)]
pub(super) struct Claimant<'a> {
    pub campaign: &'a Campaign,
    /// The number of leases with which its team is ranked.
    pub team_lease_count: u64,
}

impl Scheduler {
    /// Returns whether `worker` has more tasks that `claimant` may run beside than it already does.
    pub(super) fn may_share_slot(
        &self,
        worker: &Worker,
        claimant: Claimant<'_>,
        now: Instant,
    ) -> bool {
        let leases = worker.leases.values();
        let long_leases = leases.filter(|active| self.must_yield(active, claimant, now));
        self.is_within_probe(claimant.campaign)
            && worker.leases.len() < worker.state.job_count as usize + long_leases.count()
    }

    /// Returns whether `claimant` needs the slot of `active` enough to cost that its work.
    pub(super) fn may_displace(
        &self,
        active: &ActiveLease,
        claimant: Claimant<'_>,
        now: Instant,
    ) -> bool {
        let campaign = claimant.campaign;
        let work = campaign.estimate_remaining_work(now);
        let needed_count = if campaign.is_measured() {
            work.as_secs() / TARGET_DURATION.as_secs()
        } else {
            0
        };
        let waiting_seconds = (now - campaign.waiting_since).as_secs_f64();
        work <= MAX_DISPLACING_WORK
            && campaign.lease_count < needed_count.max(MIN_DISPLACING_LEASE_COUNT)
            && active.get_age(now).as_secs_f64() <= AGE_GROWTH_FACTOR.powf(waiting_seconds)
            && self.must_yield(active, claimant, now)
    }

    /// Returns whether the task of `active` is much longer than those of `claimant`, and its team or
    /// campaign holds more leases or has a lower priority.
    fn must_yield(&self, active: &ActiveLease, claimant: Claimant<'_>, now: Instant) -> bool {
        let Some(other) = self.campaigns.get(&active.lease.campaign) else {
            return false;
        };
        let campaign = claimant.campaign;
        let is_favored = if other.definition.team == campaign.definition.team {
            other.lease_count > campaign.lease_count
                || other.get_priority() < campaign.get_priority()
        } else {
            self.count_leases(&other.definition.team) > claimant.team_lease_count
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
