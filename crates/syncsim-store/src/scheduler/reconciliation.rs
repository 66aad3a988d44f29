//! Brings the scheduler's view of a worker in line with the worker's latest request.

use std::collections::BTreeMap;

use syncsim_farm::id::{LeaseId, WorkerId};
use syncsim_farm::message::{HeldBuild, HeldLease, WorkerState};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::lease::ActiveLease;
use super::state::{Scheduler, Worker};

impl Scheduler {
    /// Returns the worker's leases that are no longer needed.
    pub(super) fn reconcile_worker(
        &mut self,
        mut state: WorkerState,
        now: Instant,
    ) -> Vec<LeaseId> {
        let previous = self.workers.get(&state.id);
        let last_offer_at = previous.and_then(|worker| worker.last_offer_at);
        let mut last_queue_lease_at = previous.and_then(|worker| worker.last_queue_lease_at);
        let (previous_state, mut previous_leases) = match self.workers.remove(&state.id) {
            Some(worker) => (worker.state, worker.leases),
            None => Default::default(),
        };
        self.job_count -= u64::from(previous_state.job_count);
        self.job_count += u64::from(state.job_count);
        if state.builds != previous_state.builds {
            self.update_builds(&state, &previous_state.builds, now);
        }
        for (id, timing) in std::mem::take(&mut state.timings) {
            if let Some(campaign) = self.campaigns.get_mut(&id) {
                campaign.timing.add(timing);
            }
        }

        let held_leases: BTreeMap<LeaseId, HeldLease> = std::mem::take(&mut state.leases)
            .into_iter()
            .map(|held| (held.lease.id, held))
            .collect();
        let mut leases = BTreeMap::new();
        let mut revoked_leases = Vec::new();
        for (id, held) in held_leases {
            match self.renew_lease(&state, held, previous_leases.remove(&id), now) {
                Some(lease) => drop(leases.insert(id, lease)),
                None => revoked_leases.push(id),
            }
        }
        // These have ended, or were granted in a reply that never arrived.
        for lease in previous_leases.into_values() {
            if lease.lease.campaign.is_queue() {
                last_queue_lease_at = Some(now);
            }
            if let Some(campaign) = self.campaigns.get_mut(&lease.lease.campaign) {
                lease.release(campaign, now);
            }
        }
        let worker = Worker {
            state,
            leases,
            last_contact_at: now,
            last_offer_at,
            last_queue_lease_at,
            waiting_until: None,
        };
        self.workers.insert(worker.state.id, worker);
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
            let holders = self.builds.entry(build.key.clone()).or_default();
            holders.set_state(worker, build.state.clone(), now);
        }
        let is_dropped =
            |build: &&HeldBuild| worker.builds.iter().all(|held| held.key != build.key);
        self.remove_holder(worker.id, previous.iter().filter(is_dropped));
    }

    pub(super) fn remove_holder<'a>(
        &mut self,
        worker: WorkerId,
        builds: impl IntoIterator<Item = &'a HeldBuild>,
    ) {
        for build in builds {
            if let Some(holders) = self.builds.get_mut(&build.key) {
                holders.remove_holder(worker);
                if holders.is_empty() {
                    self.builds.remove(&build.key);
                }
            }
        }
    }
}
