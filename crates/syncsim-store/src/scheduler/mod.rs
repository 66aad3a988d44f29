//! The leader's scheduler. Its state is soft: it is rebuilt from [`SchedulerEvent`]s and the workers'
//! requests after each leader change, and no result depends on it.
//!
//! This file is the asynchronous shell. The other files are a state machine without I/O or a clock.

mod assignment;
mod build_holders;
mod build_offers;
mod campaign;
mod confinement;
mod cost_model;
mod event;
mod fleet_survey;
mod lease;
mod machine_health;
mod preemption;
mod ranking;
mod reconciliation;
mod refusal;
mod saved_leases;
mod seed_costs;
mod shared_slots;
mod state;
mod task_table;
#[cfg(test)]
mod tests;
mod timeouts;
mod untouched_seeds;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub use syncsim_farm::config::SchedulerConfig;
use syncsim_farm::id::{CampaignId, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    BlockedTeam, CampaignSpec, ExchangeResponse, FarmError, FleetStatus, SchedulingStatus,
    WorkerState,
};
use syncsim_farm::record::RecordBatch;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::event::*;
use self::state::Scheduler;

/// How often the leader calls [`SchedulerHandle::advance_time`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The scheduler of one leader term. Clones share it.
#[derive(Clone)]
pub struct SchedulerHandle {
    shell: Arc<Mutex<Shell>>,
}

struct Shell {
    scheduler: Scheduler,
    held_requests: BTreeMap<WorkerId, oneshot::Sender<ExchangeResponse>>,
    is_closed: bool,
}

impl SchedulerHandle {
    /// `random_seed` must differ between terms, because lease IDs derive from it.
    pub fn new(config: SchedulerConfig, random_seed: u64) -> Self {
        let scheduler = Scheduler::new(config, random_seed, Instant::now());
        let shell = Shell {
            scheduler,
            held_requests: BTreeMap::new(),
            is_closed: false,
        };
        Self {
            shell: Arc::new(Mutex::new(shell)),
        }
    }

    /// Applies the events of committed entries, in log order, and answers waiting workers.
    pub fn apply_events(&self, events: impl IntoIterator<Item = SchedulerEvent>) {
        self.update_shell(|shell, now| {
            events
                .into_iter()
                .for_each(|event| shell.scheduler.apply_event(event, now));
        });
    }

    /// Keeps the worker `id` from counting as silent while it waits for a commit.
    pub fn begin_commit(&self, id: WorkerId) -> PendingCommit<'_> {
        let counts = &mut self.lock_shell().scheduler.pending_commit_counts;
        *counts.entry(id).or_default() += 1;
        PendingCommit { handle: self, id }
    }

    /// Must precede the proposal of a worker's `batches`, whose events queue the reruns. Removes the
    /// failed attempts that must not count against their seeds.
    pub fn observe_batches(&self, batches: &mut [RecordBatch]) {
        let scheduler = &mut self.lock_shell().scheduler;
        let now = Instant::now();
        for batch in batches {
            scheduler.observe_batch(batch, now);
        }
    }

    /// Answers an exchange after its batches are committed and their events applied. It may wait
    /// for up to `worker.wait_millis`, and may be canceled.
    pub async fn answer_exchange(&self, worker: WorkerState) -> ExchangeResponse {
        let id = worker.id;
        let sequence = worker.sequence;
        let (sender, mut receiver) = oneshot::channel();
        self.update_shell(|shell, now| {
            if shell.is_closed {
                return;
            }
            match shell.scheduler.handle_exchange(worker, now) {
                Some(response) => drop(sender.send(response)),
                None => drop(shell.held_requests.insert(id, sender)),
            }
        });
        match receiver.try_recv() {
            Ok(response) => return response,
            // The scheduler is closed. Polling the receiver again would panic.
            Err(oneshot::error::TryRecvError::Closed) => return ExchangeResponse::default(),
            Err(oneshot::error::TryRecvError::Empty) => {}
        }
        let _guard = HeldRequest {
            handle: self,
            id,
            sequence,
        };
        receiver.await.unwrap_or_default()
    }

    /// Must follow [`Self::answer_exchange`]. The caller saves these leases before it replies.
    pub fn take_unsaved_leases(&self, worker: WorkerId) -> Vec<SavedLease> {
        self.lock_shell().scheduler.take_unsaved_leases(worker)
    }

    /// Expires leases. Returns failed attempts, which the caller proposes like a worker's batches.
    pub fn advance_time(&self) -> Vec<RecordBatch> {
        self.update_shell(|shell, now| {
            shell.held_requests.retain(|_, sender| !sender.is_closed());
            shell.scheduler.advance_time(now)
        })
    }

    /// While leasing is paused, leases are renewed but none is granted.
    pub fn set_leasing_paused(&self, is_paused: bool) {
        if self.lock_shell().scheduler.is_leasing_paused != is_paused {
            self.update_shell(|shell, _| shell.scheduler.is_leasing_paused = is_paused);
        }
    }

    /// Sets the number of teams that have a certificate.
    pub fn set_certified_team_count(&self, count: usize) {
        if self.lock_shell().scheduler.certified_team_count != Some(count) {
            self.update_shell(|shell, _| shell.scheduler.certified_team_count = Some(count));
        }
    }

    /// Refuses a campaign of `team` that needs confinement, if no connected worker has that.
    pub fn check_confinement(&self, team: TeamName, spec: &CampaignSpec) -> Result<(), FarmError> {
        let scheduler = &mut self.lock_shell().scheduler;
        scheduler.submitting_teams.insert(team);
        scheduler.check_confinement(spec)
    }

    /// Answers every waiting worker at once. The leader calls it when its term ends.
    pub fn close(&self) {
        let mut shell = self.lock_shell();
        shell.is_closed = true;
        shell.held_requests.clear();
    }

    pub fn get_fleet_status(&self) -> FleetStatus {
        self.lock_shell().scheduler.get_fleet_status()
    }

    pub fn list_blocked_teams(&self) -> Vec<BlockedTeam> {
        self.lock_shell().scheduler.list_blocked_teams()
    }

    pub fn get_scheduling_status(&self, campaign: CampaignId) -> Option<SchedulingStatus> {
        self.lock_shell().scheduler.get_scheduling_status(campaign)
    }

    fn lock_shell(&self) -> MutexGuard<'_, Shell> {
        self.shell.lock().expect("the scheduler does not panic")
    }

    /// Runs `update`, then answers the waiting workers for which there now is work.
    fn update_shell<T>(&self, update: impl FnOnce(&mut Shell, Instant) -> T) -> T {
        let shell = &mut *self.lock_shell();
        let now = Instant::now();
        let result = update(shell, now);
        shell.scheduler.serve_waiting_workers(now);
        for (id, response) in shell.scheduler.replies.drain(..) {
            if let Some(sender) = shell.held_requests.remove(&id) {
                // If the request was canceled, the worker's next one releases these leases.
                _ = sender.send(response);
            }
        }
        result
    }
}

/// A commit that a worker's request waits for.
pub struct PendingCommit<'a> {
    handle: &'a SchedulerHandle,
    id: WorkerId,
}

impl Drop for PendingCommit<'_> {
    fn drop(&mut self) {
        let counts = &mut self.handle.lock_shell().scheduler.pending_commit_counts;
        if let Some(count @ 2..) = counts.get_mut(&self.id) {
            *count -= 1;
        } else {
            counts.remove(&self.id);
        }
    }
}

/// Tells the scheduler when a held request is canceled.
struct HeldRequest<'a> {
    handle: &'a SchedulerHandle,
    id: WorkerId,
    sequence: u64,
}

impl Drop for HeldRequest<'_> {
    fn drop(&mut self) {
        self.handle
            .lock_shell()
            .scheduler
            .cancel_wait(self.id, self.sequence, Instant::now());
    }
}
