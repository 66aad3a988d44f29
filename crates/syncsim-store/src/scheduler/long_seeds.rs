//! Finds the long seeds that are running, and lets idle job slots start what their failure would need.
//!
//! A failure is followed by an execution in separate contexts if it has shared code, and by one on each
//! other build of a gate. In succession they would set the campaign's end (journal/long-seed-chains.md).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm::message::{CodeSharing, Task};
use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::state::Scheduler;
use super::task_table::Exclusion;

/// A shorter execution adds less to a campaign than the start of a further runner may cost.
const MIN_LONG_DURATION: Duration = Duration::from_secs(2);

pub(super) struct LongSeed {
    pub campaign: CampaignId,
    pub index: u64,
    /// When its oldest running execution started.
    pub started_at: Instant,
    /// The predicted duration of an execution, or the age of the oldest if that is more.
    duration: Duration,
    /// The running execution that has started last, among those that may be hedged.
    youngest_lease: Option<(Instant, WorkerId, LeaseId)>,
    /// Whether a running execution has separate contexts.
    has_separate_execution: bool,
}

/// Returns the index and the duration of the long seed that `active` executes, if that is likely to fail.
fn find_long_seed(
    active: &ActiveLease,
    campaign: &Campaign,
    now: Instant,
) -> Option<(u64, Duration)> {
    // A green campaign wastes no core on the seeds that take as long as predicted.
    let has_failure = campaign.triage.failure_count > 0 || campaign.has_shared_failure;
    if !matches!(active.lease.task, Task::Execute { .. })
        || !(has_failure || active.is_hedged() || active.hedge_count > 0)
        || (campaign.triage.gates.is_empty() && !campaign.shares_code())
    {
        return None;
    }
    // A worker reports no progress within a job. Hedges decide the lease's other seeds.
    let (_, indexes) = active.get_tasks();
    let mut pending = indexes.filter(|&index| campaign.get_execution_task(index).is_some());
    let index = pending.next().filter(|_| pending.next().is_none())?;
    let predicted = campaign.predict_duration(index..index + 1);
    let duration = predicted.unwrap_or_default().max(active.get_age(now));
    (duration >= MIN_LONG_DURATION).then_some((index, duration))
}

impl Scheduler {
    /// Must follow `serve_remaining_tasks`, so that the workers which still wait have no other task.
    pub(super) fn overlap_long_seeds(&mut self, now: Instant) {
        if self.is_leasing_paused || !self.has_idle_worker() {
            return;
        }
        let seeds = self.list_long_seeds(now);
        if seeds.is_empty() {
            return;
        }
        // A judgement needs the verdict, so these go first.
        for seed in &seeds {
            if self.queue_separate_execution(seed, now) {
                self.serve_new_tasks(now);
            }
        }
        self.start_precomputations(&seeds, now);
    }

    /// Returns the longest first.
    fn list_long_seeds(&self, now: Instant) -> Vec<LongSeed> {
        let mut seeds = BTreeMap::new();
        for (&worker_id, worker) in &self.fleet.workers {
            for active in worker.leases.values() {
                let id = active.lease.campaign;
                let campaign = self.campaigns.get(&id);
                let long_seed = campaign.and_then(|it| find_long_seed(active, it, now));
                let Some((index, duration)) = long_seed else {
                    continue;
                };
                let started_at = now - active.get_age(now);
                let seed = seeds.entry((id, index)).or_insert(LongSeed {
                    campaign: id,
                    index,
                    started_at,
                    duration,
                    youngest_lease: None,
                    has_separate_execution: false,
                });
                seed.started_at = seed.started_at.min(started_at);
                seed.duration = seed.duration.max(duration);
                let lease = active
                    .may_hedge()
                    .then_some((started_at, worker_id, active.lease.id));
                seed.youngest_lease = seed.youngest_lease.max(lease);
                seed.has_separate_execution |= !active.lease.allows_shared_code;
            }
        }
        let mut seeds = Vec::from_iter(seeds.into_values());
        seeds.sort_by_key(|seed| Reverse(seed.duration));
        seeds
    }

    /// Queues an execution of `seed` in separate contexts, if all of its running ones share code and an
    /// idle worker can take it. Returns whether it did.
    fn queue_separate_execution(&mut self, seed: &LongSeed, now: Instant) -> bool {
        let campaign = &self.campaigns[&seed.campaign];
        let indexes = seed.index..seed.index + 1;
        let (Some((_, holder, lease)), Some(&task)) =
            (seed.youngest_lease, campaign.get_execution_task(seed.index))
        else {
            return false;
        };
        let waiting_workers = self.fleet.get_waiting_workers(Some(&campaign.build_key));
        // An audited seed has such an execution, and a saved result decides whether one is needed.
        if seed.has_separate_execution
            || !campaign.shares_code()
            || CodeSharing::is_audited(campaign.get_seeds(&indexes).first)
            || task.class.needs_separate_contexts
            || task.result_machine.is_some()
            || campaign.count_unleased_executions() > 0
            || waiting_workers.values().all(|&id| id == holder)
        {
            return false;
        }
        let worker = self.fleet.workers.get_mut(&holder);
        let (Some(active), Some(campaign)) = (
            worker.and_then(|worker| worker.leases.get_mut(&lease)),
            self.campaigns.get_mut(&seed.campaign),
        ) else {
            return false;
        };
        let table = &mut campaign.executions;
        table.update_tasks(indexes, Exclusion::default(), now, |task| {
            task.class.needs_separate_contexts = true;
            task.awaits_first_result = false;
        });
        // Two shared passes still end the seed soonest, so the hedged execution continues.
        if task.claim_count >= task.missing_count.into() {
            active.hedge(holder, campaign, now);
            self.hedged_lease_count += 1;
        }
        true
    }
}
