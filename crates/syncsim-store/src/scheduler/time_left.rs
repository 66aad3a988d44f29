//! Estimates the work that is left, and the time that a campaign needs for it.

use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::state::Scheduler;
use super::worker::Worker;

/// A task that has outlasted its prediction is presumed to need this part of its age more.
const OVERDUE_AGE_DIVISOR: u32 = 2;

/// A lease that has run for this many times its prediction is presumed to be on a slow machine.
const STRAGGLER_FACTOR: u32 = 4;

/// Returns the time that the lease still needs, and whether its job slot works at the usual pace.
fn estimate_lease_time(
    active: &ActiveLease,
    worker: &Worker,
    campaign: &Campaign,
    now: Instant,
) -> (Duration, bool) {
    let (_, indexes) = active.get_tasks();
    let kind = active.lease.task.get_kind();
    let mean = campaign.estimate_mean_duration(kind);
    let prediction = campaign
        .predict_duration(indexes)
        .filter(|_| kind == TaskKind::Execute);
    let expected = prediction.unwrap_or(mean);
    let age = active.get_age(now);
    // Another machine repeats such a lease, if it would delay the end.
    if active.may_hedge()
        && (worker
            .pace
            .find_latest_slowdown()
            .is_some_and(|ratio| ratio >= STRAGGLER_FACTOR.into())
            || age > expected.max(mean).saturating_mul(STRAGGLER_FACTOR))
    {
        return (expected, false);
    }
    let expected = worker.pace.scale_duration(expected);
    (
        expected.saturating_sub(age).max(age / OVERDUE_AGE_DIVISOR),
        true,
    )
}

impl Scheduler {
    /// Returns the job slot time of all unfinished campaigns and task queues.
    pub(super) fn estimate_total_work(&self, now: Instant) -> Duration {
        let mut total = Duration::ZERO;
        for (_, campaign) in self.campaigns.list_campaigns() {
            let work = campaign.estimate_unleased_work();
            total = total.saturating_add(work.max(campaign.estimate_duration_work(now)));
            total = total.saturating_add(campaign.estimate_unleased_triage());
        }
        for worker in self.fleet.workers.values() {
            for active in worker.leases.values().filter(|active| !active.is_hedged()) {
                if let Some(campaign) = self.campaigns.get(&active.lease.campaign) {
                    total =
                        total.saturating_add(estimate_lease_time(active, worker, campaign, now).0);
                }
            }
        }
        total
    }

    /// Returns the time until the campaign is complete, if it keeps its job slots. It is `None`
    /// without a lease or a measurement.
    pub(super) fn estimate_time_left(&self, id: CampaignId, now: Instant) -> Option<Duration> {
        let campaign = self.campaigns.get(&id)?;
        let holders = self.fleet.builds.get(&campaign.build_key)?;
        let triage_work = campaign.estimate_unleased_triage();
        let mut work = campaign
            .estimate_unleased_work()
            .saturating_add(triage_work);
        let mut longest = Duration::ZERO;
        let mut slot_count = 0;
        for worker in holders
            .list_workers()
            .filter_map(|id| self.fleet.workers.get(&id))
        {
            let leases = worker.leases.values();
            let leases = leases.filter(|active| active.lease.campaign == id && !active.is_hedged());
            let mut productive_count = 0;
            for active in leases {
                let (time, is_productive) = estimate_lease_time(active, worker, campaign, now);
                productive_count += u32::from(is_productive);
                work = work.saturating_add(time);
                longest = longest.max(time);
            }
            // Prefetched leases have no slot of their own.
            slot_count += worker.state.job_count.min(productive_count);
        }
        longest = longest.max(campaign.estimate_longest_triage());
        longest = longest.max(campaign.get_remaining_duration(now));
        let time = (work / slot_count.max(1)).max(longest);
        (campaign.is_measured() && campaign.lease_count > 0).then_some(time)
    }
}
