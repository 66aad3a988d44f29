//! Estimates the work that is left, and the time that a campaign needs for it.
//!
//! That time is the campaign's work over its job slots, or its longest *chain* if that is more: one
//! seed's executions, shrink and judgement follow one another however many slots are idle
//! (journal/time-left.md).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::pace::convert_seconds;
use super::state::Scheduler;
use super::worker::Worker;

/// A lease that has run for this many times its prediction is presumed to be on a slow machine.
const STRAGGLER_FACTOR: u32 = 4;
/// An estimate visits this many tasks of each kind. Those of a larger table are a sample of it.
const MAX_VISITED_TASK_COUNT: usize = 4096;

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
    let mut prediction = campaign.predict_task(kind, indexes);
    let expected = prediction.duration;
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
    prediction.duration = worker.pace.scale_duration(expected);
    (prediction.estimate_remainder(age), true)
}

/// Returns the duration of the triage that follows a task of `kind`, if the seed at `index` fails.
/// A thorough judgement counts only once it is pending, because few seeds get one.
fn predict_later_triage(campaign: &Campaign, kind: TaskKind, index: u64) -> Duration {
    let predict_duration = |kind| campaign.predict_task(kind, index..index + 1).duration;
    let gates = campaign.triage.gates.keys();
    let judgement_times = gates.map(|&gate| predict_duration(TaskKind::Judge(gate)));
    match kind {
        TaskKind::Execute => {
            predict_duration(TaskKind::Shrink) + judgement_times.max().unwrap_or_default()
        }
        TaskKind::Shrink | TaskKind::Precompute(..) => judgement_times.max().unwrap_or_default(),
        _ => Duration::ZERO,
    }
}

/// The times at which the chains of a campaign's started seeds end.
#[derive(Default)]
struct Chains {
    /// The latest end that needs no further failure.
    certain_time: Duration,
    /// By index, the end of each seed without a verdict if it fails.
    failure_times: BTreeMap<u64, Duration>,
}

impl Chains {
    /// Adds the chain of the seed at `index`, whose task of `kind` ends after `time`.
    fn add_task(&mut self, campaign: &Campaign, kind: TaskKind, index: u64, time: Duration) {
        // A pass of the seed cancels its precomputations.
        if kind.is_precomputation() && campaign.seed_times.has_failed(index) != Some(true) {
            return;
        }
        let failure_time = time.saturating_add(predict_later_triage(campaign, kind, index));
        let has_failed = match kind {
            TaskKind::Execute => campaign.seed_times.has_failed(index),
            _ => Some(true),
        };
        self.certain_time = self.certain_time.max(time);
        match has_failed {
            Some(true) if kind != TaskKind::Execute || campaign.count_allowed_failures() > 0 => {
                self.certain_time = self.certain_time.max(failure_time);
            }
            Some(_) => {}
            None => {
                let latest_time = self.failure_times.entry(index).or_default();
                *latest_time = failure_time.max(*latest_time);
            }
        }
    }

    /// Returns the expected end of the last chain, if each seed without a verdict fails
    /// independently with `failure_probability`.
    fn estimate_end(self, failure_probability: f64) -> Duration {
        let mut times = Vec::from_iter(self.failure_times.into_values());
        times.retain(|&time| time > self.certain_time);
        times.sort_unstable_by_key(|&time| Reverse(time));
        let mut seconds = 0.0;
        // The probability that all longer seeds pass.
        let mut pass_probability = 1.0;
        for time in times {
            seconds += pass_probability * failure_probability * time.as_secs_f64();
            pass_probability *= 1.0 - failure_probability;
        }
        convert_seconds(seconds + pass_probability * self.certain_time.as_secs_f64())
    }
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
        if !campaign.is_measured() || campaign.lease_count == 0 {
            return None;
        }
        let mut chains = Chains::default();
        let mut work = estimate_unleased_tasks(campaign, &mut chains);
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
                let kind = active.lease.task.get_kind();
                let (_, indexes) = active.get_tasks();
                chains.add_task(campaign, kind, indexes.start, time);
            }
            // Prefetched leases have no slot of their own.
            slot_count += worker.state.job_count.min(productive_count);
        }
        let chain_time = chains.estimate_end(campaign.estimate_failure_probability());
        let time = (work / slot_count.max(1)).max(chain_time);
        Some(time.max(campaign.get_remaining_duration(now)))
    }
}

/// Adds the started seeds without a lease to `chains`. Returns the job slot time of all tasks
/// without a lease, present and expected.
fn estimate_unleased_tasks(campaign: &Campaign, chains: &mut Chains) -> Duration {
    let mut work = campaign.estimate_unleased_work();
    let tables = campaign.triage.tables.iter();
    let tables = tables.map(|(&kind, table)| (kind, table));
    for (kind, table) in tables.chain([(TaskKind::Execute, &campaign.executions)]) {
        let mut seconds = 0.0;
        for (index, task) in table.list_tasks().take(MAX_VISITED_TASK_COUNT) {
            let mut time = Duration::ZERO;
            if task.claim_count < task.missing_count.into() {
                time = campaign.predict_task(kind, index..index + 1).duration;
                chains.add_task(campaign, kind, index, time);
            }
            // The longest seeds go first, so the mean of the ended tasks would overstate the rest.
            if kind != TaskKind::Execute {
                seconds += (time + predict_later_triage(campaign, kind, index)).as_secs_f64();
            }
        }
        let sample_ratio = table.count_tasks() as f64 / MAX_VISITED_TASK_COUNT as f64;
        work = work.saturating_add(convert_seconds(seconds * sample_ratio.max(1.0)));
    }
    work.saturating_add(campaign.estimate_future_triage())
}
