//! A job slot: one thread with the executors of its latest two builds.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{ExecutionResult, HarnessError, HarnessErrorReason, Outcome};
use syncsim_executor::{AbortHandle, Build, Executor, ExecutorError, PlanSource};
use syncsim_farm::message::{BuildKey, Environment, Task};
use syncsim_farm::record::{ShrinkResult, TaskKind};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionReport, FailedAttempt};
use syncsim_shrink::ShrinkOutcome;
use syncsim_task::{PlanTask, SharedExecutor, shrink_hang};
use tokio::sync::oneshot;

use super::core_claim::CoreClaim;
use super::known_hangs::{BuildHangs, KnownHangs};
use super::queue_task::{encode_output, run_queue_task};
use super::shrink_job::ShrinkHost;
use super::usage::UsageMeter;
use crate::backend::{Job, JobOutput, TaskOutcome};
use crate::build_error::BuildError;
use crate::logic::encode_shrunk_failure;

/// How often a task is tried on a new runner before the runner's death is blamed on the task.
const MAX_HOST_FAULT_COUNT: usize = 3;
/// A lease this large has short executions, and there is enough work to keep every slot busy.
const MIN_PINNED_SEED_COUNT: u64 = 64;
/// A slot that has no job for this long gives its core back.
const CORE_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

enum Message {
    RunJob(
        Job,
        Build,
        BuildHangs,
        Cancellation,
        oneshot::Sender<JobOutput>,
    ),
    ReleaseBuild(BuildKey),
}

enum JobInput {
    Scenario(Box<Scenario>),
    QueueTask(PlanTask),
}

impl JobInput {
    fn from_job(job: &Job) -> Result<Self, String> {
        match &job.input {
            Some(input) if job.task == Task::Batch => {
                (input.decode().map(Self::QueueTask)).map_err(|error| error.to_string())
            }
            _ => (job.spec.scenario.parse().map(Self::Scenario))
                .map_err(|error| format!("invalid scenario: {error}")),
        }
    }
}

/// Lets the future of one job abort that job's executor call, and no other.
#[derive(Clone, Default)]
struct Cancellation(Arc<Mutex<CancellationState>>);

#[derive(Default)]
struct CancellationState {
    is_canceled: bool,
    running_call: Option<AbortHandle>,
}

impl Cancellation {
    fn lock_state(&self) -> MutexGuard<'_, CancellationState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn set_running_call(&self, call: Option<AbortHandle>) -> Result<(), BuildError> {
        let mut state = self.lock_state();
        state.running_call = call;
        if state.is_canceled {
            Err(BuildError::Canceled)
        } else {
            Ok(())
        }
    }
}

struct CancelOnDrop(Cancellation);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.is_canceled = true;
        state.running_call.take().inspect(AbortHandle::abort);
    }
}

/// Dropping the slot ends its thread and its runner.
pub(super) struct Slot {
    sender: mpsc::Sender<Message>,
}

impl Slot {
    pub fn start(slot_index: usize, shrink_host: Arc<ShrinkHost>) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name(format!("slot-{slot_index}"));
        thread.spawn(move || {
            let mut slot = SlotThread {
                shrink_host,
                executor: None,
                previous_executor: None,
                core_claim: None,
                runner_cpu_micros: 0,
            };
            slot.serve_messages(receiver);
        })?;
        Ok(Self { sender })
    }

    /// Dropping the future cancels the job.
    pub fn run_job(
        &self,
        job: Job,
        build: Build,
        hangs: BuildHangs,
    ) -> impl Future<Output = JobOutput> + use<> {
        let (sender, receiver) = oneshot::channel();
        let guard = CancelOnDrop(Cancellation::default());
        _ = self
            .sender
            .send(Message::RunJob(job, build, hangs, guard.0.clone(), sender));
        async move {
            let _guard = guard;
            let host_error = Some("the job slot's thread has ended".to_owned());
            receiver.await.unwrap_or(JobOutput {
                host_error,
                ..JobOutput::default()
            })
        }
    }

    pub fn release_build(&self, key: &BuildKey) {
        _ = self.sender.send(Message::ReleaseBuild(key.clone()));
    }
}

/// Starts `build`, which runs its self-test, and checks that it has the expected environment.
pub(super) fn start_executor(
    build: &Build,
    expected: &Environment,
) -> Result<Executor, BuildError> {
    let executor = Executor::start(build, Some(expected.containment_level))?;
    let actual = Environment::from(executor.get_description());
    if actual != *expected {
        return Err(BuildError::EnvironmentMismatch {
            expected: expected.clone(),
            actual,
        });
    }
    Ok(executor)
}

struct SlotThread {
    shrink_host: Arc<ShrinkHost>,
    executor: Option<(BuildKey, SharedExecutor)>,
    /// The gate alternates between a build and its baseline.
    previous_executor: Option<(BuildKey, SharedExecutor)>,
    core_claim: Option<CoreClaim>,
    /// What the runners have used for the current job.
    runner_cpu_micros: u64,
}

impl SlotThread {
    fn serve_messages(&mut self, receiver: mpsc::Receiver<Message>) {
        while let Some(message) = self.receive_message(&receiver) {
            match message {
                Message::RunJob(job, build, hangs, cancellation, sender) => {
                    let hangs = hangs.get_campaign_hangs(&job);
                    let meter = UsageMeter::start();
                    let mut output = self.run_job(&job, &build, &hangs, &cancellation);
                    output.usage = meter.finish(std::mem::take(&mut self.runner_cpu_micros));
                    _ = sender.send(output);
                }
                Message::ReleaseBuild(key) => {
                    self.executor.take_if(|(held, _)| *held == key);
                    self.previous_executor.take_if(|(held, _)| *held == key);
                }
            }
        }
    }

    fn receive_message(&mut self, receiver: &mpsc::Receiver<Message>) -> Option<Message> {
        if self.core_claim.is_some() {
            match receiver.recv_timeout(CORE_IDLE_TIMEOUT) {
                Ok(message) => return Some(message),
                Err(_) => self.set_core_claim(None),
            }
        }
        receiver.recv().ok()
    }

    /// A runner inherits the thread's cores when it starts, so a change needs a new one.
    fn set_core_claim(&mut self, core_claim: Option<CoreClaim>) {
        if core_claim.is_some() != self.core_claim.is_some() {
            self.executor = None;
            self.previous_executor = None;
        }
        self.core_claim = core_claim;
    }

    fn run_job(
        &mut self,
        job: &Job,
        build: &Build,
        hangs: &KnownHangs,
        cancellation: &Cancellation,
    ) -> JobOutput {
        let started_at = Instant::now();
        let key = BuildKey::from(&*job.spec);
        if self.executor.as_ref().is_none_or(|(held, _)| *held != key) {
            let executor = self.previous_executor.take_if(|(held, _)| *held == key);
            if let Some(previous) = std::mem::replace(&mut self.executor, executor) {
                self.previous_executor = Some(previous);
            }
        }
        if self.core_claim.is_none() && job.seeds.count >= MIN_PINNED_SEED_COUNT {
            self.set_core_claim(CoreClaim::acquire());
        }
        let input = JobInput::from_job(job);
        let mut output = JobOutput::default();
        for seed in job.seeds.iter() {
            let outcome = match &input {
                Ok(input) => self.run_task(job, build, hangs, input, seed, cancellation),
                Err(message) => Ok(reject_input(job.task, message.clone())),
            };
            match outcome {
                Ok(outcome) => output.outcomes.push((seed, outcome)),
                Err(BuildError::IncompatibleCampaign(error)) => {
                    output.campaign_error = Some(error.to_string());
                    break;
                }
                Err(error) => output.host_error = Some(error.to_string()),
            }
            if output.host_error.is_some() || started_at.elapsed() >= Job::TARGET_DURATION {
                break;
            }
        }
        // Long tasks gain nothing from a fixed core, and must be free to leave a busy one.
        if output.outcomes.len() <= 2 && started_at.elapsed() >= Job::TARGET_DURATION {
            self.set_core_claim(None);
        }
        output
    }

    /// A fault of the host is the task's only if it recurs on runners that pass their self-test.
    fn run_task(
        &mut self,
        job: &Job,
        build: &Build,
        hangs: &KnownHangs,
        input: &JobInput,
        seed: Seed,
        cancellation: &Cancellation,
    ) -> Result<TaskOutcome, BuildError> {
        let mut message = String::new();
        let mut was_rejected = false;
        let mut was_incompatible = false;
        let shrink_host = self.shrink_host.clone();
        let _core = shrink_host.occupy_core();
        for _ in 0..MAX_HOST_FAULT_COUNT {
            let executor = self.get_executor(job, build)?;
            cancellation.set_running_call(Some(executor.lock_executor().get_abort_handle()))?;
            let initial_cpu_micros = executor.lock_executor().get_total_cpu_micros();
            let call = AssertUnwindSafe(|| match input {
                JobInput::Scenario(scenario) => call_executor(
                    executor,
                    job,
                    hangs,
                    &shrink_host,
                    PlanSource::Seed(scenario, seed),
                ),
                JobInput::QueueTask(task) => run_queue_task(&mut executor.lock_executor(), task),
            });
            let result = catch_unwind(call);
            let cpu_micros = executor.lock_executor().get_total_cpu_micros();
            self.runner_cpu_micros += cpu_micros.saturating_sub(initial_cpu_micros);
            // An aborted executor refuses all later calls.
            cancellation
                .set_running_call(None)
                .inspect_err(|_| self.executor = None)?;
            message = match result {
                Ok(Ok(outcome)) => return Ok(outcome),
                // An engine whose runtime no longer starts rejects every input, so a new runner
                // must pass its self-test and agree.
                Ok(Err(ExecutorError::InvalidInput(message))) => {
                    if std::mem::replace(&mut was_rejected, true) {
                        return Ok(reject_input(job.task, message));
                    }
                    message
                }
                // If a new runner passes its self-test and agrees, the cause is in the job's limits.
                Ok(Err(error @ ExecutorError::IncompatibleHost(_))) => {
                    if std::mem::replace(&mut was_incompatible, true) {
                        return Err(BuildError::IncompatibleCampaign(error));
                    }
                    error.to_string()
                }
                Ok(Err(error)) => error.to_string(),
                Err(_) => "the executor panicked; the worker's log has the location".to_owned(),
            };
            self.executor = None;
        }
        self.get_executor(job, build)?;
        Ok(create_killed_attempt(message))
    }

    fn get_executor(&mut self, job: &Job, build: &Build) -> Result<&SharedExecutor, BuildError> {
        let started = match self.executor.take() {
            Some(started) => started,
            None => {
                let executor = start_executor(build, &job.spec.environment)?;
                self.runner_cpu_micros += executor.get_total_cpu_micros();
                (BuildKey::from(&*job.spec), executor.into())
            }
        };
        Ok(&self.executor.insert(started).1)
    }
}

fn call_executor(
    executor: &SharedExecutor,
    job: &Job,
    hangs: &KnownHangs,
    shrink_host: &ShrinkHost,
    source: PlanSource<'_>,
) -> Result<TaskOutcome, ExecutorError> {
    let result = match job.task {
        Task::Execute { .. } => {
            return hangs
                .execute_seed(&mut executor.lock_executor(), job, source)
                .map(TaskOutcome::Attempt);
        }
        Task::Shrink { .. } => shrink_host.run_shrink(executor, job, source)?,
        Task::Batch | Task::CheckFiles { .. } | Task::Judge { .. } => {
            let message = "the lease of a queue's or gate's task has no input";
            return Err(ExecutorError::Host(message.to_owned()));
        }
        Task::ShrinkHang => shrink_hang(&mut executor.lock_executor(), source, job.limits)?,
    };
    Ok(match result {
        Ok(ShrinkOutcome::Shrunk(mut shrunk)) => TaskOutcome::Shrink(ShrinkResult::Shrunk {
            group: shrunk.get_group_key(),
            step_count: shrunk.plan.steps.len() as u32,
            shrunk_failure: encode_shrunk_failure(&mut shrunk),
        }),
        Ok(ShrinkOutcome::Nondeterministic { message }) => {
            TaskOutcome::Shrink(ShrinkResult::Nondeterminism { message })
        }
        Err(attempt) => TaskOutcome::Attempt(Attempt::Failed(attempt)),
    })
}

/// Input that the build cannot run fails alike on every worker, so it is a result.
fn reject_input(task: Task, message: String) -> TaskOutcome {
    if task == Task::Batch {
        return encode_output(&Err(ExecutorError::InvalidInput(message)));
    }
    if task.get_kind() == TaskKind::Shrink {
        return create_killed_attempt(message);
    }
    let reason = HarnessErrorReason::InvalidPlan;
    let result = ExecutionResult {
        outcome: Outcome::HarnessError(HarnessError { reason, message }),
        trace_hash: TraceHash::default(),
        client_count: 0,
        edit_count: 0,
        event_count: 0,
        coverage: Default::default(),
    };
    let report = ExecutionReport {
        result,
        checkpoints: Default::default(),
        cpu_micros: 0,
        peak_memory_bytes: 0,
    };
    TaskOutcome::Attempt(Attempt::Completed(Box::new(report)))
}

fn create_killed_attempt(message: String) -> TaskOutcome {
    let attempt = FailedAttempt {
        cause: AttemptFailureCause::Killed,
        message,
        cpu_micros: 0,
        hang: None,
    };
    TaskOutcome::Attempt(Attempt::Failed(attempt))
}
