//! Brings the scheduler's view of a worker in line with the worker's latest request.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, LeaseId, WorkerId};
use syncsim_farm::message::{BuildState, HeldBuild, HeldLease, Task, Timing, WorkerState};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::lease::ActiveLease;
use super::speculation::MIN_REVOCATION_AGE;
use super::state::Scheduler;
use super::worker::Worker;

impl Scheduler {
    /// Returns the worker's leases that are no longer needed.
    pub(super) fn reconcile_worker(
        &mut self,
        mut state: WorkerState,
        now: Instant,
    ) -> Vec<LeaseId> {
        let previous = self.fleet.take_worker(state.id);
        let mut worker = previous.unwrap_or_else(|| Worker::new(now));
        if state.builds != worker.state.builds {
            self.update_builds(&state, &worker.state.builds, now);
        }
        self.record_memory_use(&worker, &mut state, now);
        self.record_precomputed_results(&worker, &mut state);
        let held_leases: BTreeMap<LeaseId, HeldLease> = std::mem::take(&mut state.leases)
            .into_iter()
            .map(|held| (held.lease.id, held))
            .collect();
        for (id, timing) in std::mem::take(&mut state.timings) {
            self.record_timing(&mut worker, id, timing, &held_leases);
        }
        let mut previous_leases = std::mem::take(&mut worker.leases);
        let mut revoked_leases = Vec::new();
        for (id, held) in held_leases {
            let known = previous_leases.remove(&id);
            let hedged_times = known
                .as_ref()
                .and_then(|active| self.find_hedged_times(active, now));
            if let Some(lease) = self.renew_lease(&state, held, known, now) {
                worker.leases.insert(id, lease);
                continue;
            }
            revoked_leases.push(id);
            // A machine that always loses to its hedges would otherwise never show its pace.
            if let Some((age, expected)) = hedged_times {
                worker.pace.add_lower_bound(age, expected);
            }
        }
        // These have ended, were returned, or were granted in a reply that never arrived.
        for active in previous_leases.into_values() {
            let campaign = active.lease.campaign;
            if campaign.is_queue() && !campaign.is_speculative_queue() {
                worker.last_queue_lease_at = Some(now);
            }
            self.release_lease(active, now);
        }
        worker.state = state;
        worker.last_contact_at = now;
        self.fleet.insert_worker(worker);
        revoked_leases
    }

    /// Adds the `timing` of the seeds of `campaign_id` that have left the worker's leases.
    fn record_timing(
        &mut self,
        worker: &mut Worker,
        campaign_id: CampaignId,
        timing: Timing,
        held_leases: &BTreeMap<LeaseId, HeldLease>,
    ) {
        let Some(campaign) = self.campaigns.get_mut(&campaign_id) else {
            return;
        };
        let is_execution = |active: &&ActiveLease| {
            active.lease.campaign == campaign_id
                && matches!(active.lease.task, Task::Execute { .. })
        };
        let get_ended_indexes = |active: &ActiveLease| {
            let (_, indexes) = active.get_tasks();
            let held = held_leases.get(&active.lease.id);
            let end = held.map_or(indexes.end, |held| {
                campaign.get_indexes(held.lease.seeds).start
            });
            indexes.start..end.clamp(indexes.start, indexes.end)
        };
        let leases = worker.leases.values().filter(is_execution);
        let ranges = Vec::from_iter(leases.map(get_ended_indexes));
        if let Some(expected) = campaign.add_timing(timing, &ranges) {
            let actual = Duration::from_micros(timing.wall_micros);
            worker.pace.add_sample(actual, expected);
        }
    }

    /// Returns the age and the expected duration of a lease that has been hedged.
    fn find_hedged_times(
        &self,
        active: &ActiveLease,
        now: Instant,
    ) -> Option<(Duration, Duration)> {
        let (id, indexes) = active.is_hedged().then(|| active.get_tasks())?;
        let expected = self.campaigns.get(&id)?.predict_duration(indexes)?;
        Some((active.get_age(now), expected))
    }

    /// Renews a known lease, or adopts one that expired or that an earlier leader granted.
    /// Returns `None` if the lease is no longer needed.
    fn renew_lease(
        &mut self,
        worker: &WorkerState,
        held: HeldLease,
        known: Option<ActiveLease>,
        now: Instant,
    ) -> Option<ActiveLease> {
        let id = known
            .as_ref()
            .map_or(held.lease.campaign, |known| known.lease.campaign);
        let campaign = self.campaigns.get_mut(&id)?;
        let indexes = campaign.get_indexes(held.lease.seeds);
        let mut lease = known.unwrap_or_else(|| {
            if held.lease.task.get_kind() == TaskKind::Execute {
                campaign.resume_seeds(indexes.clone());
            }
            ActiveLease::claim(held.lease, campaign, worker.machine, now)
        });
        lease.is_started = held.is_started;
        lease.release_reported_tasks(indexes, campaign, now);
        let is_spared = id.is_speculative_queue() && lease.get_age(now) < MIN_REVOCATION_AGE;
        if is_spared || lease.is_needed(campaign) {
            return Some(lease);
        }
        lease.release(campaign, now);
        None
    }

    fn update_builds(&mut self, worker: &WorkerState, previous: &[HeldBuild], now: Instant) {
        for build in &worker.builds {
            if !previous.contains(build) {
                self.record_build_state(worker.id, build, now);
            }
            let holders = self.fleet.builds.entry(build.key.clone()).or_default();
            holders.set_state(worker, build.state.clone(), now);
        }
        let is_dropped =
            |build: &&HeldBuild| worker.builds.iter().all(|held| held.key != build.key);
        self.fleet
            .remove_holder(worker.id, previous.iter().filter(is_dropped));
    }

    /// Records that `build` has just entered its state on `worker`.
    fn record_build_state(&mut self, worker: WorkerId, build: &HeldBuild, now: Instant) {
        let has_campaign = self.is_build_needed(&build.key);
        let fleet = &mut self.fleet;
        match &build.state {
            BuildState::Rejected(reason) if has_campaign => {
                let rejections = fleet.rejections.entry(build.key.clone()).or_default();
                // Most of the entries are then those of workers that have left.
                if rejections.times.len() > 2 * fleet.workers.len() {
                    rejections
                        .times
                        .retain(|id, _| fleet.workers.contains_key(id));
                }
                rejections.times.insert(worker, now);
                rejections.reason.clone_from(reason);
            }
            BuildState::Ready => {
                if let Some(rejections) = fleet.rejections.get_mut(&build.key) {
                    rejections.times.remove(&worker);
                }
            }
            BuildState::Preparing | BuildState::Rejected(_) => {}
        }
    }
}
