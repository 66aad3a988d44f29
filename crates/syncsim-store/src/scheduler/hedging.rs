//! Grants a lease once more if its holder would delay the campaign's end.
//!
//! A slow machine takes work like any other, because each task that it ends is a gain. What it has
//! not ended when the other machines run out of work, they repeat. So a campaign takes no longer
//! than without that machine (journal/scheduler-tail.md).

use std::time::Duration;

use syncsim_farm::id::WorkerId;
use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::state::Scheduler;
use super::worker::Worker;

/// A lease is late after this many times its expected duration, plus [`HEDGE_DELAY`].
const HEDGE_FACTOR: u32 = 2;
/// Longer than the time that a healthy worker keeps a finished result to itself.
const HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// A late lease of a task with this many hedges is not hedged, or a long seed would be copied to
/// the whole fleet. That of a slow holder is, because it moves to a faster one.
const MAX_LATE_HEDGE_COUNT: u8 = 2;
/// The hedge of a slow holder starts when the campaign's unleased work lasts this many times its
/// expected duration, which allows for the error of that.
const START_MARGIN: u32 = 2;

impl Scheduler {
    pub(super) fn hedge_stragglers(&mut self, now: Instant) {
        let has_spare_slot = |worker: &&Worker| {
            (worker.held_request.is_some() && worker.state.idle_job_count > 0)
                || worker.list_preemptible_leases().next().is_some()
                || worker.list_replaceable_leases(now).next().is_some()
        };
        let workers = self.fleet.workers.values();
        let spare_workers = workers.filter(has_spare_slot).map(|worker| worker.state.id);
        let spare_workers: Vec<WorkerId> = spare_workers.take(2).collect();
        // A hedge is unleased work, so all are chosen before the first is queued.
        let mut stragglers = Vec::new();
        for (&id, worker) in &self.fleet.workers {
            let has_spare_worker = spare_workers.iter().any(|&other| other != id);
            for active in worker.leases.values().filter(|active| active.may_hedge()) {
                let campaign = self.campaigns.get(&active.lease.campaign);
                if campaign.is_some_and(|campaign| {
                    is_straggler(active, worker, campaign, has_spare_worker, now)
                }) {
                    stragglers.push((id, active.lease.id));
                }
            }
        }
        for (worker_id, lease_id) in stragglers {
            let worker = self.fleet.workers.get_mut(&worker_id);
            if let Some(active) = worker.and_then(|worker| worker.leases.get_mut(&lease_id))
                && let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign)
            {
                active.hedge(worker_id, campaign, now);
                self.hedged_lease_count += 1;
            }
        }
    }
}

fn is_straggler(
    active: &ActiveLease,
    holder: &Worker,
    campaign: &Campaign,
    has_spare_worker: bool,
    now: Instant,
) -> bool {
    let (_, indexes) = active.get_tasks();
    let Some(mean) = campaign.timing.get_mean() else {
        return false;
    };
    let seed_count = (indexes.end - indexes.start) as u32;
    let expected = campaign.predict_duration(indexes).unwrap_or_default();
    let age = active.get_age(now);
    // A small plan's prediction is too uncertain for a lease to be late by it.
    let late_age = expected
        .max(mean.saturating_mul(seed_count))
        .saturating_mul(HEDGE_FACTOR);
    let is_late = age.saturating_sub(HEDGE_DELAY) > late_age;
    let is_very_late = age.saturating_sub(HEDGE_DELAY) > late_age.saturating_mul(HEDGE_FACTOR);
    let is_slow = holder.pace.find_slowdown().is_some();
    let is_outrun = |slowdown: Option<f64>| {
        let seconds = expected.as_secs_f64();
        slowdown.is_some_and(|slowdown| seconds * slowdown > age.as_secs_f64() + seconds)
    };
    if active.hedge_count >= MAX_LATE_HEDGE_COUNT && !is_outrun(holder.pace.find_slowdown()) {
        return false;
    }
    if !is_late && !is_outrun(holder.pace.find_latest_slowdown()) {
        return false;
    }
    let unleased_count = campaign.count_unleased_executions();
    if unleased_count == 0 {
        // The seeds themselves may be long, so its hedge gets only a slot that no execution needs.
        return has_spare_worker || is_slow;
    }
    let is_due = campaign.estimate_unleased_time() <= expected.saturating_mul(START_MARGIN);
    // Without other leases, the holder is the only machine that works on the campaign.
    let has_other_holder = campaign.lease_count > holder.leases.len() as u64;
    is_due && has_other_holder && (is_outrun(holder.pace.find_slowdown()) || is_very_late)
}
