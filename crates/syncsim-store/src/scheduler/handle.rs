//! The scheduler's asynchronous shell: one task owns the state machine, and runs a queue of calls.
//!
//! No thread ever waits for a lock, so an overloaded scheduler only makes its answers late. Calls
//! run in the order in which they were made, which puts the events of a commit before the exchange
//! that waited for it. The queue needs no bound of its own: a request waits for its call before it
//! proposes anything, so the queue holds a few calls for each open request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::config::SchedulerConfig;
use syncsim_farm::id::{CampaignId, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    BlockedTeam, BuildKey, CampaignSpec, ExchangeResponse, FarmError, FleetStatus, QueueOwner,
    SchedulingStatus, WorkerState,
};
use syncsim_farm::record::RecordBatch;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::event::{RangeExtension, SavedLease, SchedulerEvent};
use super::plan_sizes::PlanSizes;
use super::speculation::SearchAllowance;
use super::state::Scheduler;

type Call = Box<dyn FnOnce(&mut Shell, Instant) + Send>;

/// The scheduler of one leader term. Clones share it.
#[derive(Clone)]
pub struct SchedulerHandle {
    calls: mpsc::UnboundedSender<Call>,
}

/// The answer to an exchange.
#[derive(Default)]
pub struct Assignment {
    pub response: ExchangeResponse,
    /// The caller saves these leases before it replies.
    pub unsaved_leases: Vec<SavedLease>,
}

struct Shell {
    scheduler: Scheduler,
    held_requests: BTreeMap<WorkerId, oneshot::Sender<Assignment>>,
    is_closed: bool,
}

impl Shell {
    async fn run_calls(mut self, mut calls: mpsc::UnboundedReceiver<Call>) {
        while !self.is_closed
            && let Some(call) = calls.recv().await
        {
            let now = Instant::now();
            call(&mut self, now);
            self.scheduler.serve_new_tasks(now);
            for (id, response) in std::mem::take(&mut self.scheduler.replies) {
                if let Some(sender) = self.held_requests.remove(&id) {
                    self.send_assignment(id, response, sender);
                }
            }
        }
    }

    fn send_assignment(
        &mut self,
        id: WorkerId,
        mut response: ExchangeResponse,
        sender: oneshot::Sender<Assignment>,
    ) {
        response.has_idle_worker = self.scheduler.has_idle_worker();
        // If the request was canceled, the worker's next one releases these leases.
        if !sender.is_closed() {
            _ = sender.send(Assignment {
                response,
                unsaved_leases: self.scheduler.take_unsaved_leases(id),
            });
        }
    }
}

impl SchedulerHandle {
    /// Also returns the task that the caller must spawn. It ends after [`Self::close`].
    /// `random_seed` must differ between terms, because lease IDs derive from it.
    pub fn new(config: SchedulerConfig, random_seed: u64) -> (Self, impl Future<Output = ()>) {
        let shell = Shell {
            scheduler: Scheduler::new(config, random_seed, Instant::now()),
            held_requests: BTreeMap::new(),
            is_closed: false,
        };
        let (calls, receiver) = mpsc::unbounded_channel();
        (Self { calls }, shell.run_calls(receiver))
    }

    /// Queues the events of committed entries, which must come in log order. It never waits.
    pub fn apply_events(&self, events: impl IntoIterator<Item = SchedulerEvent>) {
        let events = Vec::from_iter(events);
        if !events.is_empty() {
            self.queue_call(move |shell, now| {
                for event in events {
                    shell.scheduler.apply_event(event, now);
                }
            });
        }
    }

    /// Until a campaign has its plan sizes, its seeds start in order.
    pub fn set_plan_sizes(&self, campaign: CampaignId, sizes: Arc<PlanSizes>) {
        self.queue_call(move |shell, _| shell.scheduler.set_plan_sizes(campaign, sizes));
    }

    /// Keeps the worker `id` from counting as silent while it waits for a commit.
    pub fn begin_commit(&self, id: WorkerId) -> PendingCommit<'_> {
        self.queue_call(move |shell, _| {
            *shell.scheduler.pending_commit_counts.entry(id).or_default() += 1;
        });
        PendingCommit { handle: self, id }
    }

    /// Must precede the proposal of a worker's `batches`, whose events queue the reruns. Returns
    /// them without the failed attempts that must not count against their seeds.
    pub async fn observe_batches(
        &self,
        mut batches: Vec<RecordBatch>,
    ) -> Result<Vec<RecordBatch>, FarmError> {
        self.run_call(move |scheduler, now| {
            for batch in &mut batches {
                scheduler.observe_batch(batch, now);
            }
            batches
        })
        .await
    }

    /// Answers an exchange after its batches are committed. It may wait for up to
    /// `worker.wait_millis`, and may be canceled.
    pub async fn answer_exchange(&self, worker: WorkerState) -> Assignment {
        let id = worker.id;
        let guard = OpenExchange {
            handle: self,
            id,
            sequence: worker.sequence,
        };
        let (sender, receiver) = oneshot::channel();
        self.queue_call(
            move |shell, now| match shell.scheduler.handle_exchange(worker, now) {
                Some(response) => shell.send_assignment(id, response, sender),
                None => drop(shell.held_requests.insert(id, sender)),
            },
        );
        // The sender is dropped if the term ends, or if a later request of the worker is held.
        let assignment = receiver.await.unwrap_or_default();
        std::mem::forget(guard);
        assignment
    }

    /// Expires leases. Returns failed attempts, which the caller proposes like a worker's batches.
    pub async fn advance_time(&self) -> Result<Vec<RecordBatch>, FarmError> {
        self.run_call(|scheduler, now| {
            let attempts = scheduler.advance_time(now);
            scheduler.serve_remaining_tasks(now);
            scheduler.overlap_long_seeds(now);
            attempts
        })
        .await
    }

    /// Returns the extensions of open seed ranges that the caller must commit.
    pub async fn list_extensions(
        &self,
        has_disk_space: bool,
    ) -> Result<Vec<RangeExtension>, FarmError> {
        self.run_call(move |scheduler, now| scheduler.list_extensions(has_disk_space, now))
            .await
    }

    /// While leasing is paused, leases are renewed but none is granted.
    pub fn set_leasing_paused(&self, is_paused: bool) {
        self.queue_call(move |shell, _| shell.scheduler.is_leasing_paused = is_paused);
    }

    /// Sets the number of teams that have a certificate.
    pub fn set_certified_team_count(&self, count: usize) {
        self.queue_call(move |shell, _| shell.scheduler.certified_team_count = Some(count));
    }

    /// Refuses a campaign of `team` that needs confinement, if no connected worker has that.
    pub async fn check_confinement(
        &self,
        team: TeamName,
        spec: &CampaignSpec,
    ) -> Result<(), FarmError> {
        let spec = spec.clone();
        self.run_call(move |scheduler, _| {
            scheduler.submitting_teams.insert(team);
            scheduler.check_confinement(&spec)
        })
        .await?
    }

    /// Answers every waiting worker, and ends the task. The leader calls it when its term ends.
    pub fn close(&self) {
        self.queue_call(|shell, _| shell.is_closed = true);
    }

    pub async fn get_fleet_status(&self) -> Result<FleetStatus, FarmError> {
        self.run_call(|scheduler, _| scheduler.get_fleet_status())
            .await
    }

    /// Returns `None` unless `owner` is a held lease of a search.
    pub async fn find_search_allowance(
        &self,
        owner: QueueOwner,
        build: BuildKey,
    ) -> Result<Option<SearchAllowance>, FarmError> {
        self.run_call(move |scheduler, _| scheduler.find_search_allowance(owner, &build))
            .await
    }

    pub async fn find_blocked_team(
        &self,
        team: TeamName,
    ) -> Result<Option<BlockedTeam>, FarmError> {
        self.run_call(move |scheduler, _| scheduler.find_blocked_team(&team))
            .await
    }

    pub async fn get_scheduling_status(
        &self,
        campaign: CampaignId,
    ) -> Result<Option<SchedulingStatus>, FarmError> {
        self.run_call(move |scheduler, now| {
            let mut status = scheduler.get_scheduling_status(campaign)?;
            let time_left = scheduler.estimate_time_left(campaign, now);
            status.remaining_seconds = time_left.map(|time| time.as_secs_f64());
            Some(status)
        })
        .await
    }

    /// Returns the job slot time that all unfinished work needs.
    pub async fn estimate_total_work(&self) -> Result<Duration, FarmError> {
        self.run_call(|scheduler, now| scheduler.estimate_total_work(now))
            .await
    }

    /// A closed scheduler drops the call.
    fn queue_call(&self, call: impl FnOnce(&mut Shell, Instant) + Send + 'static) {
        _ = self.calls.send(Box::new(call));
    }

    async fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Scheduler, Instant) -> T + Send + 'static,
    ) -> Result<T, FarmError> {
        let (sender, receiver) = oneshot::channel();
        self.queue_call(move |shell, now| {
            // An overloaded scheduler spends no time on a request that has timed out.
            if !sender.is_closed() {
                _ = sender.send(call(&mut shell.scheduler, now));
            }
        });
        let result = receiver.await;
        result.map_err(|_| FarmError::Unavailable("it is no longer the leader".into()))
    }
}

/// A commit that a worker's request waits for.
pub struct PendingCommit<'a> {
    handle: &'a SchedulerHandle,
    id: WorkerId,
}

impl Drop for PendingCommit<'_> {
    fn drop(&mut self) {
        let id = self.id;
        self.handle.queue_call(move |shell, now| {
            // The worker's exchange follows, but a tick may come between the two calls.
            shell.scheduler.record_contact(id, now);
            let counts = &mut shell.scheduler.pending_commit_counts;
            if let Some(count @ 2..) = counts.get_mut(&id) {
                *count -= 1;
            } else {
                counts.remove(&id);
            }
        });
    }
}

/// Tells the scheduler when an exchange is canceled before its answer.
struct OpenExchange<'a> {
    handle: &'a SchedulerHandle,
    id: WorkerId,
    sequence: u64,
}

impl Drop for OpenExchange<'_> {
    fn drop(&mut self) {
        let Self { id, sequence, .. } = *self;
        self.handle.queue_call(move |shell, now| {
            shell.scheduler.cancel_wait(id, sequence, now);
            let sender = shell.held_requests.get(&id);
            if sender.is_some_and(oneshot::Sender::is_closed) {
                shell.held_requests.remove(&id);
            }
        });
    }
}
