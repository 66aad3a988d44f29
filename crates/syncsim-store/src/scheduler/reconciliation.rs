//! Brings the scheduler's view of a worker in line with the worker's latest request.

use std::collections::BTreeMap;

use syncsim_farm::id::{LeaseId, WorkerId};
use syncsim_farm::message::{BuildState, HeldBuild, HeldLease, WorkerState};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::lease::ActiveLease;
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
        for (id, timing) in std::mem::take(&mut state.timings) {
            self.update_campaign(id, |campaign| campaign.timing.add(timing));
        }

        let held_leases: BTreeMap<LeaseId, HeldLease> = std::mem::take(&mut state.leases)
            .into_iter()
            .map(|held| (held.lease.id, held))
            .collect();
        let mut previous_leases = std::mem::take(&mut worker.leases);
        let mut revoked_leases = Vec::new();
        for (id, held) in held_leases {
            match self.renew_lease(&state, held, previous_leases.remove(&id), now) {
                Some(lease) => drop(worker.leases.insert(id, lease)),
                None => revoked_leases.push(id),
            }
        }
        // These have ended, were returned, or were granted in a reply that never arrived.
        for active in previous_leases.into_values() {
            if active.lease.campaign.is_queue() {
                worker.last_queue_lease_at = Some(now);
            }
            self.release_lease(active, now);
        }
        worker.state = state;
        worker.last_contact_at = now;
        self.fleet.insert_worker(worker);
        revoked_leases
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
            ActiveLease::claim(held.lease, campaign, worker.machine, false, now)
        });
        lease.is_started = held.is_started;
        lease.release_reported_tasks(indexes, campaign, now);
        if lease.is_needed(campaign) {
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
        let has_campaign = self.campaigns.get_backlog().groups.contains_key(&build.key);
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
