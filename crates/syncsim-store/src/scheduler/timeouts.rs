//! What the passing of time does: it ends long polls, expires workers and hedges stragglers.

use std::time::Duration;

use syncsim_farm::id::{ExecutionId, MachineId, WorkerId};
use syncsim_farm::message::{ExchangeResponse, Lease};
use syncsim_farm::record::{AttemptRecord, RecordBatch};
use syncsim_runner::AttemptFailureCause;
use tokio::time::Instant;

use super::state::Scheduler;
use super::worker::Worker;

/// A longer gap between ticks means that the leader was stalled, not that the workers were silent.
const MAX_TICK_GAP: Duration = Duration::from_secs(1);
/// The time constant of a team's recent usage, in ticks.
const USAGE_DECAY_TICK_COUNT: u32 = 128;

impl Scheduler {
    /// Returns the failed attempts of the workers that were lost while they ran a task alone.
    pub(super) fn advance_time(&mut self, now: Instant) -> Vec<RecordBatch> {
        let was_stalled = now > self.last_tick_at + MAX_TICK_GAP;
        self.last_tick_at = now;
        self.has_ticked = true;
        for team in self.team_usages.values_mut() {
            team.recent_usage -= team.recent_usage / USAGE_DECAY_TICK_COUNT;
        }
        let mut lost_workers = Vec::new();
        let mut due_workers = Vec::new();
        for (&id, worker) in &mut self.fleet.workers {
            if let Some(request) = worker.held_request {
                worker.last_contact_at = now;
                due_workers.extend((now >= request.deadline).then_some(id));
            } else if was_stalled || self.pending_commit_counts.contains_key(&id) {
                worker.last_contact_at = now;
            } else if now >= worker.last_contact_at + self.config.lease_timeout {
                lost_workers.push(id);
            }
        }
        for id in due_workers {
            self.fleet.release_request(id);
            self.replies.push((id, ExchangeResponse::default()));
        }
        let mut attempts: Vec<_> = lost_workers
            .into_iter()
            .flat_map(|id| self.expire_worker(id, now))
            .collect();
        for batch in &mut attempts {
            self.observe_batch(batch, now);
        }
        attempts.retain(|batch| !batch.attempts.is_empty());
        if !was_stalled {
            attempts.extend(self.expire_inherited_leases(now));
        }
        self.hedge_stragglers(now);
        self.campaigns.update_backlog(now);
        attempts
    }

    fn expire_worker(&mut self, id: WorkerId, now: Instant) -> Vec<RecordBatch> {
        let machine = self.fleet.workers[&id].state.machine;
        let leases = self.remove_worker(id);
        tracing::info!(worker = %id, lease_count = leases.len(), "worker lost");
        let mut attempts = Vec::new();
        for active in leases {
            let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign) else {
                continue;
            };
            self.expired_lease_count += 1;
            if active.lease.is_isolated && active.is_started {
                attempts.push(create_lost_attempt(&active.lease, id, machine));
            }
            active.expire(campaign, now);
        }
        attempts
    }

    /// Hedges only while a worker other than the holder is idle or shrinks, so it takes time from
    /// no other execution.
    fn hedge_stragglers(&mut self, now: Instant) {
        let has_spare_slot = |worker: &&Worker| {
            (worker.held_request.is_some() && worker.state.idle_job_count > 0)
                || worker.list_preemptible_leases().next().is_some()
        };
        let idle_workers: Vec<WorkerId> = (self.fleet.workers.values().filter(has_spare_slot))
            .map(|worker| worker.state.id)
            .take(2)
            .collect();
        for (&id, worker) in &mut self.fleet.workers {
            if idle_workers.iter().all(|&idle_worker| idle_worker == id) {
                continue;
            }
            for active in worker.leases.values_mut() {
                let campaign = self.campaigns.get(&active.lease.campaign);
                if campaign.is_some_and(|campaign| active.is_late(campaign, now))
                    && let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign)
                {
                    active.hedge(id, campaign, now);
                    self.hedged_lease_count += 1;
                }
            }
        }
    }
}

/// The attempt has the ID of its lease, so a lease that expires twice counts once.
pub(super) fn create_lost_attempt(
    lease: &Lease,
    worker: WorkerId,
    machine: MachineId,
) -> RecordBatch {
    let mut batch = RecordBatch::new(lease.campaign, machine);
    batch.attempts.push(AttemptRecord {
        seed: lease.seeds.first,
        execution_id: ExecutionId(lease.id.0),
        task: lease.task.get_kind(),
        cause: AttemptFailureCause::WorkerLost,
        message: format!("worker {worker} stopped responding while it ran only this seed"),
        location: None,
    });
    batch
}
