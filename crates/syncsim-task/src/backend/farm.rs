//! Runs the tasks of one build on a farm's workers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_executor::{Build, ExecutorError};
use syncsim_farm::client::{ClientError, FarmClient, QueueClient, QueueError};
use syncsim_farm::id::generate_random_u64;
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::limits::MAX_SPECULATIVE_JOB_COUNT;
use syncsim_farm::message::{BuildKey, Environment, Payload};
use syncsim_runner::ContainmentLevel;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::Subsearch;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::interface::{
    JobCounts, OutputReceiver, QueueBackend, RoundOutput, StartedSubsearch, create_deadline_error,
};
use crate::spread::batch::CandidateBatch;
use crate::task::{PlanTask, TaskOutput, TaskResult, create_subsearch_tasks};

/// A new leader has heard from every worker within this time.
const MISSING_WORKERS_TIMEOUT: Duration = Duration::from_secs(4);
const BUSY_WORKERS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);

/// When the plans of a farm's queue run on this machine instead.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Fallback {
    /// Only a task that does not fit the farm's messages does.
    #[default]
    Never,
    /// While no worker can run the build, or the farm refuses the queue.
    WithoutWorkers,
    /// Also once the workers have taken no task for a while. It suits the few plans that hold back a report.
    WithoutFreeWorkers,
}

/// What the user should know about where plans run. A text may come from a worker or the leader.
pub enum DispatchWarning<'a> {
    /// The farm does not run a task as requested. A queue reports each kind of cause once.
    FarmUnavailable(&'a str),
    /// A native build runs on this machine, which may be unable to confine it.
    LocalNativeBuild,
}

pub(crate) struct FarmQueue {
    report_warning: fn(DispatchWarning<'_>),
    client: FarmClient,
    runtime: Handle,
    build: Build,
    queue: Arc<QueueClient>,
    fallback: Fallback,
    local_backend: Arc<dyn QueueBackend>,
    /// When the queue last had a lease or an output.
    progress_time: Mutex<Instant>,
    is_starved: AtomicBool,
    /// It has one task from the queue's first use on.
    exchanges: Mutex<JoinSet<()>>,
    start: Once,
    missing_workers_since: Mutex<Option<Instant>>,
    warning: Once,
    /// The error of the farm that has ended the queue's tasks.
    pub farm_error: OnceLock<ClientError>,
    size_warning: Once,
}

/// Blocks on any thread, including one that drives a runtime.
fn block_on<T>(runtime: &Handle, future: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| runtime.block_on(future))
}

impl FarmQueue {
    pub fn new(
        client: FarmClient,
        runtime: Handle,
        build: Build,
        containment_level: ContainmentLevel,
        fallback: Fallback,
        local_backend: Arc<dyn QueueBackend>,
        report_warning: fn(DispatchWarning<'_>),
    ) -> Arc<Self> {
        let key = BuildKey {
            digest: build.get_digest(),
            environment: Environment {
                platform: build.get_platform().into(),
                containment_level,
            },
        };
        Arc::new(Self {
            queue: QueueClient::new(client.clone(), key, generate_random_u64()),
            report_warning,
            client,
            runtime,
            build,
            fallback,
            local_backend,
            progress_time: Mutex::new(Instant::now()),
            is_starved: AtomicBool::new(false),
            exchanges: Mutex::default(),
            start: Once::new(),
            missing_workers_since: Mutex::default(),
            warning: Once::new(),
            farm_error: OnceLock::new(),
            size_warning: Once::new(),
        })
    }

    pub fn close_queue(&self) {
        self.start.call_once(|| {});
        (self.queue).abort_tasks(QueueError::Aborted("the command has ended".to_owned()));
        let exchanges = std::mem::take(&mut *self.exchanges.lock().expect("no holder panics"));
        if !exchanges.is_empty() {
            drop(exchanges);
            let close =
                async { tokio::time::timeout(CLOSE_TIMEOUT, self.queue.close_queue()).await };
            // Otherwise the leader removes the queue once it has been silent.
            _ = block_on(&self.runtime, close);
        }
    }

    fn start_exchanges(&self) {
        let (client, queue, build) = (self.client.clone(), self.queue.clone(), self.build.clone());
        let run_exchanges = async move {
            match client.upload_blobs(build.list_blobs()).await {
                Ok(_) => queue.run_exchanges_with_build(build.list_blobs()).await,
                Err(error) => queue.abort_tasks(error.into()),
            }
        };
        (self.exchanges.lock().expect("no holder panics")).spawn_on(run_exchanges, &self.runtime);
    }

    /// Returns why no worker can run the build, if that has lasted for a while.
    fn find_missing_workers(&self) -> Option<String> {
        let status = self.queue.get_status()?;
        let scheduling = status.scheduling;
        let has_holder = scheduling.ready_worker_count + scheduling.preparing_worker_count > 0;
        let reason = match status.job_count {
            1.. if scheduling.oversized_tasks.is_some() => {
                scheduling.oversized_tasks.map(|tasks| tasks.to_string())
            }
            0 => Some("the farm has no worker".to_owned()),
            _ => (scheduling.rejection_reason.filter(|_| !has_holder))
                .map(|reason| format!("no worker can run the build: {reason}")),
        };
        let mut since = self.missing_workers_since.lock().expect("no holder panics");
        *since = reason.as_ref().map(|_| since.unwrap_or_else(Instant::now));
        reason.filter(|_| since.is_some_and(|time| time.elapsed() >= MISSING_WORKERS_TIMEOUT))
    }

    /// Returns the backend that replaces the farm now, if any.
    fn find_fallback(&self) -> Option<&Arc<dyn QueueBackend>> {
        // A command holds its other queues while it waits for this one, so commands could wait for each other.
        let reason = match self.queue.find_refusal() {
            Some(refusal) => format!("the farm refuses the task queue: {refusal}"),
            None if self.is_starved.load(Relaxed) => "the farm's workers are busy".to_owned(),
            None => self.find_missing_workers()?,
        };
        let consequence = match self.fallback {
            Fallback::Never => "waiting for one",
            _ => "meanwhile, plans run on this machine",
        };
        self.warn_once(&self.warning, &format!("{reason}; {consequence}"));
        (self.fallback != Fallback::Never).then_some(&self.local_backend)
    }

    fn warn_once(&self, once: &Once, message: &str) {
        once.call_once(|| (self.report_warning)(DispatchWarning::FarmUnavailable(message)));
    }

    fn check_progress(&self, has_output: bool, task_start: Instant) {
        let mut progress_time = self.progress_time.lock().expect("no holder panics");
        let has_lease =
            || (self.queue.get_status()).is_some_and(|status| status.scheduling.lease_count > 0);
        if has_output || has_lease() {
            *progress_time = Instant::now();
        } else if self.fallback == Fallback::WithoutFreeWorkers
            && task_start.max(*progress_time).elapsed() >= BUSY_WORKERS_TIMEOUT
        {
            self.is_starved.store(true, Relaxed);
        }
    }

    /// Runs a task on this machine, because its input or output does not fit the farm's messages.
    fn start_oversized_task(&self, task: Arc<PlanTask>, reason: String) -> OutputReceiver {
        let message = format!("{reason}; such a task runs on this machine");
        self.warn_once(&self.size_warning, &message);
        if !self.build.is_wasm() {
            (self.report_warning)(DispatchWarning::LocalNativeBuild);
        }
        self.local_backend.start_round(task)
    }

    fn start_on_farm(self: &Arc<Self>, task: Arc<PlanTask>) -> OutputReceiver {
        let output = match Payload::encode(&task) {
            Ok(input) => self.queue.add_task(input),
            Err(error) => return self.start_oversized_task(task, error.to_string()),
        };
        let (queue, start) = (self.clone(), Instant::now());
        Box::new(move |deadline| {
            let mut output = Box::pin(output.wait_for_output());
            loop {
                let next_poll = match queue.find_fallback() {
                    Some(_) => Instant::now(),
                    None => Instant::now() + POLL_INTERVAL,
                };
                let end = deadline.map_or(next_poll, |deadline| deadline.min(next_poll));
                let wait = async { tokio::time::timeout_at(end.into(), &mut output).await };
                let result = block_on(&queue.runtime, wait);
                queue.check_progress(result.is_ok(), start);
                if let Ok(result) = result
                    && (result.is_ok() || queue.find_fallback().is_none())
                {
                    if let Err(QueueError::Farm(error)) = &result {
                        _ = queue.farm_error.set(error.clone());
                    }
                    // The leader has repeated the task on other machines, which counts too.
                    let attempt_count = match &result {
                        Err(QueueError::AttemptsExhausted(_)) => MAX_ATTEMPT_COUNT as u32,
                        _ => 1,
                    };
                    return match decode_output(result) {
                        Err(ExecutorError::InvalidInput(reason))
                            if Payload::is_size_error(&reason) =>
                        {
                            queue.start_oversized_task(task, reason)(deadline)
                        }
                        result => RoundOutput {
                            attempt_count,
                            ..result.into()
                        },
                    };
                } else if Some(end) == deadline {
                    return Err(create_deadline_error()).into();
                } else if let Some(fallback) = queue.find_fallback() {
                    drop(output);
                    return fallback.start_round(task)(deadline);
                }
            }
        })
    }
}

fn decode_output(result: Result<Payload, QueueError>) -> TaskResult {
    let output = result.map_err(|error| ExecutorError::Host(error.to_string()))?;
    (output.decode()).map_err(|error| ExecutorError::Host(error.to_string()))?
}

/// The receivers of its tasks keep the queue.
pub(crate) struct FarmBackend(pub Arc<FarmQueue>);

impl QueueBackend for FarmBackend {
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver {
        let queue = &self.0;
        queue.start.call_once(|| queue.start_exchanges());
        match queue.find_fallback() {
            Some(fallback) => fallback.start_round(task),
            None => queue.start_on_farm(task),
        }
    }

    fn start_subsearches(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        if let Some(fallback) = self.0.find_fallback() {
            return fallback.start_subsearches(plan, limits, subsearches);
        }
        // The search's own samples need a job slot too. Each task has the whole plan, so a large fleet gets only a few.
        let slot_count =
            MAX_SPECULATIVE_JOB_COUNT.saturating_sub(self.0.queue.count_pending_tasks());
        let idle_count = self
            .count_jobs()
            .idle_count
            .saturating_sub(1)
            .min(slot_count);
        let start_task = |(subsearch, task)| -> Option<StartedSubsearch> {
            let mut output = self.0.queue.add_task(Payload::encode(&task).ok()?);
            let poll_result = move || match output.try_receive_output() {
                Some(output) => Poll::Ready(
                    decode_output(output.map(|it| it.0))
                        .ok()
                        .and_then(TaskOutput::into_subsearch_result),
                ),
                None => Poll::Pending,
            };
            Some((subsearch, Box::new(poll_result)))
        };
        let tasks = create_subsearch_tasks(plan, limits, subsearches.take(idle_count), |it| {
            CandidateBatch::new(None, it)
        });
        tasks.map_while(start_task).collect()
    }

    fn count_jobs(&self) -> JobCounts {
        if let Some(fallback) = self.0.find_fallback() {
            return fallback.count_jobs();
        }
        let status = self.0.queue.get_status().unwrap_or_default();
        JobCounts {
            total_count: status.job_count as usize,
            idle_count: status.idle_job_count as usize,
        }
    }
}
