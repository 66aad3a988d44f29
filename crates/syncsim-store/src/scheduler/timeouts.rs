//! What the passing of time does: it ends long polls, expires workers and hedges stragglers.

use std::time::Duration;

use syncsim_farm::message::ExchangeResponse;
use syncsim_farm::record::RecordBatch;
use tokio::time::Instant;

use super::state::Scheduler;

/// A longer gap between ticks means that the leader was stalled, not that the workers were silent.
const MAX_TICK_GAP: Duration = Duration::from_secs(1);
/// The time constant of a team's recent usage, in ticks.
const USAGE_DECAY_TICK_COUNT: u32 = 128;

impl Scheduler {
    /// Returns the failed attempts of the workers that were lost while they ran a task alone.
    pub(super) fn advance_time(&mut self, now: Instant) -> Vec<RecordBatch> {
        let was_stalled = now > self.last_tick_at + MAX_TICK_GAP;
        let elapsed = now - self.last_tick_at;
        self.losses.add_uptime(self.fleet.workers.len(), elapsed);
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
        let mut attempts = self.expire_workers(lost_workers, now);
        for batch in &mut attempts {
            self.observe_batch(batch, now);
        }
        attempts.retain(|batch| !batch.attempts.is_empty());
        if !was_stalled {
            attempts.extend(self.expire_inherited_leases(now));
        }
        self.allow_concurrent_executions(now);
        self.hedge_stragglers(now);
        self.campaigns.update_backlog(now);
        self.charge_borrowed_leases(elapsed);
        attempts
    }
}
