//! A precomputation may never be needed, so it counts no attempt and delays no other task of its worker.

use syncsim_farm::message::PrecomputedResult;
use tokio::time::Instant;

use super::local_lease::LocalLease;
use super::state::WorkerLogic;
use crate::backend::{TaskOutcome, find_precomputed_build};

impl WorkerLogic {
    /// Ends the lease at `index`. After a failed attempt, the judgement executes the plan itself.
    pub(super) fn end_precomputation(&mut self, index: usize, outcome: TaskOutcome) {
        let local = &mut self.leases[index];
        if let Some(build) = find_precomputed_build(local.lease.task, &local.builds) {
            self.precomputed_results.push(PrecomputedResult {
                campaign: local.lease.campaign,
                seed: local.lease.seeds.first,
                build: build.clone(),
                result: match outcome {
                    TaskOutcome::Precomputation(result) => result,
                    _ => None,
                },
            });
        }
        local.remove_first_seed();
    }

    /// Returns the precomputations to the leader if a task waits for memory, or until it can run alone.
    pub(super) fn cancel_blocking_precomputations(&mut self, now: Instant) {
        let must_run_alone = |local: &LocalLease| local.is_exclusive || local.lease.is_isolated;
        let has_waiting_task = self.is_waiting_for_memory || self.leases.iter().any(must_run_alone);
        if has_waiting_task && self.leases.iter().any(LocalLease::is_precomputation) {
            self.remove_leases(LocalLease::is_precomputation, now);
            self.is_waiting_for_memory = false;
            self.fill_slots(now);
        }
    }
}
