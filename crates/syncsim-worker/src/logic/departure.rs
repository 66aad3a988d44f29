//! When a worker leaves the farm: after a drain was requested, or after it has been idle.

use std::time::Duration;

use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::drain::Drain;
use super::local_lease::LocalLease;
use super::state::WorkerLogic;

impl WorkerLogic {
    /// Gives the running jobs `timeout` to end, unless an earlier drain ends sooner.
    pub(super) fn start_drain(&mut self, timeout: Duration, now: Instant) {
        let drain = Drain::new(timeout, now);
        if self
            .drain
            .is_none_or(|earlier| drain.job_deadline < earlier.job_deadline)
        {
            tracing::info!(
                ?timeout,
                running_job_count = self.count_running_jobs(),
                "draining"
            );
            self.drain = Some(drain);
            self.has_urgent_update = true;
        }
        self.advance_drain(now);
    }

    /// Returns each lease without a running job at once, so that another worker can start it. So it
    /// does with triage, whose outcomes and progress a drain's signal may have altered.
    pub(super) fn advance_drain(&mut self, now: Instant) {
        let Some(drain) = self.drain else {
            return;
        };
        let is_over = now >= drain.job_deadline;
        let is_triage = |local: &LocalLease| local.lease.task.get_kind() != TaskKind::Execute;
        self.remove_leases(
            |local| is_over || !local.is_running() || is_triage(local),
            now,
        );
        if self.leases.is_empty()
            && self.outbox.is_empty()
            && let Some(drain) = &mut self.drain
        {
            drain.mark_as_empty(now);
        }
    }

    /// Must follow each answer of the leader. An outage is no reason to leave: the next leader may
    /// have work.
    pub(super) fn drain_if_idle(&mut self, now: Instant) {
        let is_idle =
            self.leases.is_empty() && self.outbox.is_empty() && !self.builds.is_preparing();
        if let Some(timeout) = self.options.idle_timeout
            && is_idle
            && self.drain.is_none()
            && now >= self.active_at + timeout
        {
            tracing::info!(?timeout, "the farm has had no work for this worker");
            self.start_drain(Duration::ZERO, now);
        }
    }

    /// Returns when the drain next needs `advance_drain`, or ends.
    pub(super) fn get_drain_deadline(&self) -> Option<Instant> {
        let drain = self.drain?;
        if self.leases.is_empty() {
            Some(drain.get_exit_deadline())
        } else {
            Some(drain.job_deadline)
        }
    }

    /// Returns whether the leader has not confirmed the worker's departure in time.
    pub(super) fn has_drain_expired(&self, now: Instant) -> bool {
        self.drain
            .is_some_and(|drain| now >= drain.get_exit_deadline())
    }
}
