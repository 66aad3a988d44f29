//! Removes the workers that have stopped responding, and queues their tasks again.

use std::time::Duration;

use syncsim_farm::id::{ExecutionId, MachineId, WorkerId};
use syncsim_farm::message::Lease;
use syncsim_farm::record::{AttemptRecord, RecordBatch};
use syncsim_runner::AttemptFailureCause;
use tokio::time::Instant;

use super::lease::ActiveLease;
use super::loss_evidence::Victim;
use super::state::Scheduler;
use super::worker::Worker;

/// A working machine is never silent for this long. An idle one seems to respond while its request
/// is held, so it is lost up to 3 s later than a busy one in the same outage.
const VICTIM_SILENCE: Duration = Duration::from_millis(1800);

fn describe_victim(worker: &Worker) -> Victim {
    Victim {
        machine: worker.state.machine,
        tasks: worker.leases.values().map(ActiveLease::get_tasks).collect(),
    }
}

impl Scheduler {
    /// Returns the failed attempts of the tasks that are the likely cause of their workers' loss.
    pub(super) fn expire_workers(&mut self, ids: Vec<WorkerId>, now: Instant) -> Vec<RecordBatch> {
        if ids.is_empty() {
            return Vec::new();
        }
        let outage_start = now.checked_sub(self.config.lease_timeout);
        let mut silent_workers = Vec::new();
        let mut survivor_count = 0;
        for worker in self.fleet.workers.values() {
            if now >= worker.last_contact_at + VICTIM_SILENCE {
                silent_workers.push(describe_victim(worker));
            } else if Some(worker.joined_at) < outage_start {
                survivor_count += 1;
            }
        }
        let outage = self
            .losses
            .describe_outage(&silent_workers, survivor_count, outage_start);
        let mut lost_workers = Vec::new();
        for id in ids {
            let worker = &self.fleet.workers[&id];
            let assess_loss = |active: &ActiveLease| {
                let age = active.get_age(worker.last_contact_at);
                outage.assess_loss(worker.state.machine, &active.get_tasks(), age)
            };
            let losses = Vec::from_iter(worker.leases.values().map(assess_loss));
            // A worker that has announced its end was not taken down by its tasks.
            let is_draining = worker.state.drain_millis.is_some();
            lost_workers.push((id, describe_victim(worker), losses, is_draining));
        }
        let mut attempts = Vec::new();
        for (id, victim, losses, is_draining) in lost_workers {
            let leases = self.remove_worker(id);
            tracing::info!(worker = %id, lease_count = leases.len(), "worker lost");
            for (active, loss) in std::iter::zip(leases, losses) {
                let Some(campaign) = self.campaigns.get_mut(&active.lease.campaign) else {
                    continue;
                };
                self.expired_lease_count += 1;
                if is_draining {
                    active.release(campaign, now);
                } else if active.expire(campaign, loss, now) {
                    attempts.push(create_lost_attempt(&active.lease, id, victim.machine));
                }
            }
            if !is_draining {
                self.losses.add_loss(victim, outage_start, now);
            }
        }
        attempts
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
