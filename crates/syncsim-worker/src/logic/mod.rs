//! The worker's logic. It uses only `tokio::time`, a [`FarmClient`] and a [`Backend`], so it runs
//! deterministically under paused time. This file is the asynchronous shell.

mod activity;
mod admission;
mod build_table;
mod departure;
mod drain;
mod local_lease;
mod memory_budget;
mod outbox;
mod precomputation;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{AbortHandle, BoxFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use syncsim_farm::client::{ClientError, FarmClient, compute_retry_delay};
use syncsim_farm::id::MachineId;
use syncsim_farm::message::{
    BuildKey, ExchangeRequest, ExchangeResponse, FarmError, Request, Response,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

pub use self::drain::DrainTrigger;
pub(crate) use self::outbox::encode_shrunk_failure;
use self::state::{Command, WorkerLogic};
use crate::backend::{Backend, ExchangeEvent, JobOutput, MemorySample};
use crate::build_error::BuildError;

/// How often a worker that needs nothing renews its leases and reports its records.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// How often it asks while another campaign is using its shared slots.
const SHARING_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest time between two long polls, in case the leader answers them at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// After this many failures in a row, about a second, the outage is logged.
const LOGGED_FAILURE_COUNT: u32 = 24;

#[derive(Clone, Debug, Default)]
pub struct WorkerOptions {
    pub machine: MachineId,
    /// The name under which the farm lists the results of `machine`.
    pub machine_name: Option<String>,
    pub job_count: u32,
    pub peer_address: Option<String>,
    /// Why this host cannot confine a native build, if it cannot.
    pub confinement_problem: Option<String>,
    /// The source of the worker's ID, its execution IDs and its jitter. It must differ for each start.
    pub random_seed: u64,
    /// The memory of the worker and all its jobs. Without it, every job is admitted.
    pub memory_bytes: Option<u64>,
    /// The version of the gates whose tasks the backend runs, or 0 if it runs none.
    pub triage_version: u32,
    pub drain_trigger: DrainTrigger,
    /// The worker leaves once the farm has had no work for it for this long.
    pub idle_timeout: Option<Duration>,
}

/// Runs a worker until it has drained, the future is dropped, or the farm gives an error that no
/// retry cures.
pub async fn run_worker_logic(
    options: WorkerOptions,
    client: FarmClient,
    backend: &dyn Backend,
) -> Result<(), ClientError> {
    let mut random = fastrand::Rng::with_seed(options.random_seed);
    let mut shell = Shell {
        drain_requests: options.drain_trigger.subscribe(),
        logic: WorkerLogic::new(options, random.fork(), Instant::now()),
        random,
        backend,
        tasks: FuturesUnordered::new(),
        job_handles: BTreeMap::new(),
        failure_count: 0,
        has_left: false,
    };
    while !shell.has_left {
        if shell.logic.has_drain_expired(Instant::now()) {
            let has_lost_records = !shell.logic.outbox.is_empty();
            tracing::warn!(has_lost_records, "no leader has confirmed the drain");
            break;
        }
        shell.run_exchange(&client).await?;
    }
    Ok(())
}

enum Completion {
    Build(BuildKey, Result<(), BuildError>),
    Job(usize, JobOutput),
    Memory(Option<MemorySample>),
    Canceled,
}

struct Shell<'a> {
    logic: WorkerLogic,
    random: fastrand::Rng,
    backend: &'a dyn Backend,
    tasks: FuturesUnordered<BoxFuture<'a, Completion>>,
    job_handles: BTreeMap<usize, AbortHandle>,
    failure_count: u32,
    drain_requests: watch::Receiver<Option<Duration>>,
    /// Whether the leader has confirmed the last records, and the return of every lease.
    has_left: bool,
}

impl Shell<'_> {
    /// Sends one request, handles its answer, and waits until the next one is due.
    async fn run_exchange(&mut self, client: &FarmClient) -> Result<(), ClientError> {
        let started_at = Instant::now();
        if self.logic.count_long_jobs(None, started_at) > 0 {
            (self.logic).set_spare_job_count(self.backend.count_spare_jobs());
        }
        let request = Request::Exchange(Box::new(self.logic.create_request(started_at)));
        let Request::Exchange(exchange) = &request else {
            unreachable!("it was just created")
        };
        let is_poll = exchange.worker.wait_millis > 0;
        self.backend.observe_exchange(ExchangeEvent::Sent(exchange));
        // An urgent update cancels a long poll. The next request releases its reply's leases.
        let Some(result) = self
            .run_tasks_until(client.try_call_leader(&request), is_poll)
            .await
        else {
            return Ok(());
        };
        let response = match result {
            Ok(Response::Exchange(response)) => response,
            Ok(_) => {
                return Err(ClientError::InvalidResponse(
                    "it is not an exchange".to_owned(),
                ));
            }
            Err(error) => return self.handle_failure(exchange, error).await,
        };
        if std::mem::take(&mut self.failure_count) >= LOGGED_FAILURE_COUNT {
            tracing::info!("the farm is reachable again");
        }
        let log_id = client.get_confirmed_log_id();
        self.backend
            .observe_exchange(ExchangeEvent::Confirmed(exchange, log_id));
        self.backend.observe_fleet(response.has_idle_worker);
        let was_empty_poll = is_poll && response.is_empty();
        self.logic
            .handle_response(exchange.batches.len(), response, Instant::now());
        if exchange.worker.has_left() && self.logic.outbox.is_empty() {
            self.has_left = true;
            return Ok(());
        }
        self.logic.drain_if_idle(Instant::now());
        let interval = match self.logic.count_idle_jobs() {
            0 if self.logic.is_sharing_slots(Instant::now()) => SHARING_INTERVAL,
            0 => HEARTBEAT_INTERVAL,
            _ if was_empty_poll => MIN_POLL_INTERVAL,
            _ => return Ok(()),
        };
        self.run_tasks_until(sleep_until(started_at + interval), true)
            .await;
        Ok(())
    }

    async fn handle_failure(
        &mut self,
        exchange: &ExchangeRequest,
        error: ClientError,
    ) -> Result<(), ClientError> {
        self.backend
            .observe_exchange(ExchangeEvent::Failed(exchange));
        self.logic.activity.resend_tasks();
        match &error {
            // Resending would fail forever. The tasks stay pending, so they are leased again.
            ClientError::Farm(FarmError::InvalidRequest(_)) => {
                tracing::error!(%error, "the farm rejected a request; dropping its records");
                let response = ExchangeResponse::default();
                self.logic
                    .handle_response(exchange.batches.len(), response, Instant::now());
            }
            // After a regression, campaign IDs may be reused, so no held record can be trusted.
            ClientError::Farm(FarmError::PermissionDenied(_))
            | ClientError::WrongCluster { .. }
            | ClientError::LogRegression { .. } => return Err(error),
            _ if self.failure_count == LOGGED_FAILURE_COUNT => tracing::warn!(%error, "retrying"),
            _ => {}
        }
        self.logic.active_at = Instant::now();
        let jitter_percent = self.random.u32(50..150);
        let delay = compute_retry_delay(self.failure_count) * jitter_percent / 100;
        self.failure_count = self.failure_count.saturating_add(1);
        self.run_tasks_until(sleep_until(Instant::now() + delay), false)
            .await;
        Ok(())
    }

    /// Runs jobs and downloads until `future` completes. With `stops_on_urgent_update`, it returns
    /// `None` as soon as there is something to tell the leader. It always does so once a drain has
    /// expired.
    async fn run_tasks_until<T>(
        &mut self,
        future: impl Future<Output = T>,
        stops_on_urgent_update: bool,
    ) -> Option<T> {
        let mut future = std::pin::pin!(future);
        loop {
            let now = Instant::now();
            self.logic.advance_time(now);
            self.run_commands();
            if (stops_on_urgent_update && self.logic.has_urgent_update)
                || self.logic.has_drain_expired(now)
            {
                return None;
            }
            let deadline = self.logic.get_next_deadline(now);
            tokio::select! {
                biased;
                // It precedes the jobs, because the signal that requests it may have killed them.
                Ok(()) = self.drain_requests.changed() => {
                    if let Some(timeout) = *self.drain_requests.borrow() {
                        self.logic.start_drain(timeout, Instant::now());
                    }
                }
                output = &mut future => return Some(output),
                Some(completion) = self.tasks.next() => self.handle_completion(completion),
                () = sleep_until(deadline.unwrap_or(now)), if deadline.is_some() => {}
            }
        }
    }

    fn handle_completion(&mut self, completion: Completion) {
        let now = Instant::now();
        match completion {
            Completion::Build(key, result) => {
                if let Some(size_bytes) = self.backend.count_build_bytes(&key) {
                    self.logic.builds.set_size(&key, size_bytes);
                }
                self.logic.handle_prepared_build(&key, result, now)
            }
            Completion::Job(slot_index, output) => {
                self.logic.handle_job_output(slot_index, output, now)
            }
            Completion::Memory(sample) => self.logic.handle_memory_sample(sample, now),
            Completion::Canceled => {}
        }
    }

    fn run_commands(&mut self) {
        let backend = self.backend;
        for command in self.logic.commands.drain(..) {
            match command {
                Command::PrepareBuild(offer) => {
                    let key = BuildKey::from(&offer);
                    let task = backend
                        .prepare_build(offer)
                        .map(|result| Completion::Build(key, result));
                    self.tasks.push(task.boxed());
                }
                Command::ReleaseBuild(key) => backend.release_build(&key),
                Command::RunJob(job) => {
                    let slot_index = job.slot_index;
                    let (task, handle) = abortable(backend.run_job(job));
                    self.job_handles.insert(slot_index, handle);
                    self.tasks.push(Box::pin(task.map(move |output| {
                        output.map_or(Completion::Canceled, |output| {
                            Completion::Job(slot_index, output)
                        })
                    })));
                }
                Command::MeasureMemory => {
                    self.tasks
                        .push(backend.measure_memory().map(Completion::Memory).boxed());
                }
                Command::CancelJob { slot_index } => {
                    self.job_handles
                        .remove(&slot_index)
                        .inspect(|handle| handle.abort());
                }
            }
        }
    }
}
