//! Starts the other execution of a long seed early in a campaign that has outlasted a leader.
//!
//! There, both executions would have to report coverage, so the second waits for the result of the
//! first. That doubles the duration of a seed, which matters only if it is long compared with the
//! rest of the campaign (journal/longest-first.md).

use std::time::Duration;

use syncsim_farm::id::SeedRange;
use syncsim_farm::record::{RecordBatch, TaskKind};
use tokio::time::Instant;

use super::campaign::Campaign;
use super::lease::ActiveLease;
use super::state::Scheduler;
use super::task_table::{Exclusion, TaskState};

/// Shorter executions stay serial, because they often share a batch with those of other seeds.
const MIN_CONCURRENT_AGE: Duration = Duration::from_secs(5);
/// An execution waits for at most the duration of the unleased work divided by this.
const DELAY_DIVISOR: u32 = 16;

impl Scheduler {
    pub(super) fn allow_concurrent_executions(&mut self, now: Instant) {
        for worker in self.fleet.workers.values() {
            for active in worker.leases.values() {
                let (id, indexes) = active.get_tasks();
                if (self.campaigns.get(&id)).is_some_and(|campaign| is_due(active, campaign, now))
                    && let Some(campaign) = self.campaigns.get_mut(&id)
                {
                    campaign.get_table(TaskKind::Execute).update_tasks(
                        indexes.start..indexes.start + 1,
                        Exclusion::from_machine(worker.state.machine),
                        now,
                        |task| task.allows_concurrent_coverage = true,
                    );
                }
            }
        }
    }
}

/// Returns whether the seed that `active` is running needs its other execution now.
fn is_due(active: &ActiveLease, campaign: &Campaign, now: Instant) -> bool {
    let age = active.get_age(now);
    if !campaign.is_inherited || !active.is_started || age < MIN_CONCURRENT_AGE {
        return false;
    }
    let (_, indexes) = active.get_tasks();
    let task = campaign.get_execution_task(indexes.start);
    active.lease.task.get_kind() == TaskKind::Execute
        && task.is_some_and(TaskState::is_waiting_for_coverage)
        && age.saturating_mul(DELAY_DIVISOR) >= campaign.estimate_unleased_time()
}

impl Campaign {
    /// Clears the coverage of `batch` if concurrent executions have saved that of all its seeds. It
    /// is a sum, so a batch that also has other seeds keeps it, and counts a seed twice.
    pub fn remove_duplicate_coverage(&self, batch: &mut RecordBatch) {
        let is_duplicate = |seed| {
            self.get_execution_task(self.get_indexes(SeedRange::from_seed(seed)).start)
                .is_some_and(|task| task.allows_concurrent_coverage && task.has_coverage)
        };
        if batch.results.iter().all(|result| is_duplicate(result.seed)) {
            batch.coverage = Default::default();
        }
    }
}
