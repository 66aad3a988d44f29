//! A job slot: one thread with the executors of its latest three builds.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{ExecutionResult, HarnessError, HarnessErrorReason, Outcome};
use syncsim_executor::{AbortHandle, Build, Executor, ExecutorError, PlanSource};
use syncsim_farm::message::{BuildKey, Environment, GateTaskInput, Task};
use syncsim_farm::record::{JudgementOutcome, ShrinkResult, TaskKind};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionReport, FailedAttempt};
use syncsim_shrink::ShrinkOutcome;
use syncsim_task::{PlanTask, SharedExecutor, shrink_hang};
use tokio::sync::oneshot;

use super::core_claim::CoreClaim;
use super::gate_cache::GateData;
use super::gate_job::{GateJob, PurposeTimes, create_judgement_record};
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

/// A gate's task needs three. With a fourth, the slot could also alternate with another campaign,
/// but each idle runner holds memory.
const MAX_EXECUTOR_COUNT: usize = 3;

/// What the worker has prepared for a job.
#[derive(Clone)]
pub(super) struct JobResources {
    /// One for each of the job's builds.
    pub builds: Vec<Build>,
    pub hangs: BuildHangs,
    /// `None` unless the job is that of a gate.
    pub gate_data: Option<GateData>,
}

enum Message {
    RunJob(
        Box<Job>,
        JobResources,
        Cancellation,
        oneshot::Sender<JobOutput>,
    ),
    ReleaseBuild(BuildKey),
    ReleaseAllBuilds,
}

enum JobInput {
    Scenario(Box<Scenario>),
    QueueTask(PlanTask),
    Gate(Arc<GateTaskInput>, GateData),
}

impl JobInput {
    fn from_job(job: &Job, resources: &JobResources) -> Result<Self, String> {
        if let Some((input, data)) = job.gate_input.clone().zip(resources.gate_data.clone()) {
            return Ok(Self::Gate(input, data));
        }
        match &job.input {
            Some(input) if job.task == Task::Batch => {
                (input.decode().map(Self::QueueTask)).map_err(|error| error.to_string())
            }
            _ => (job.spec.scenario.parse().map(Self::Scenario))
                .map_err(|error| format!("invalid scenario: {error}")),
        }
    }
}

/// Lets the future of one job abort that job's executor calls, and no other.
#[derive(Clone, Default)]
struct Cancellation(Arc<Mutex<CancellationState>>);

#[derive(Default)]
struct CancellationState {
    is_canceled: bool,
    running_calls: Vec<AbortHandle>,
}

impl Cancellation {
    fn lock_state(&self) -> MutexGuard<'_, CancellationState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn set_running_calls(&self, calls: Vec<AbortHandle>) -> Result<(), BuildError> {
        let mut state = self.lock_state();
        state.running_calls = calls;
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
        std::mem::take(&mut state.running_calls)
            .iter()
            .for_each(AbortHandle::abort);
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
                executors: Vec::new(),
                failed_build: None,
                purpose_times: PurposeTimes::default(),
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
        resources: JobResources,
    ) -> impl Future<Output = JobOutput> + use<> {
        let (sender, receiver) = oneshot::channel();
        let guard = CancelOnDrop(Cancellation::default());
        _ = self.sender.send(Message::RunJob(
            job.into(),
            resources,
            guard.0.clone(),
            sender,
        ));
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

    /// Ends the slot's runners, after its running job.
    pub fn release_all_builds(&self) {
        _ = self.sender.send(Message::ReleaseAllBuilds);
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
    /// The most recently used is the first.
    executors: Vec<(BuildKey, SharedExecutor)>,
    /// The build that has not started for the current job.
    failed_build: Option<BuildKey>,
    purpose_times: PurposeTimes,
    core_claim: Option<CoreClaim>,
    /// What the runners have used for the current job.
    runner_cpu_micros: u64,
}

impl SlotThread {
    fn serve_messages(&mut self, receiver: mpsc::Receiver<Message>) {
        while let Some(message) = self.receive_message(&receiver) {
            match message {
                Message::RunJob(job, resources, cancellation, sender) => {
                    let hangs = resources.hangs.get_campaign_hangs(&job);
                    let meter = UsageMeter::start();
                    let mut output = self.run_job(&job, &resources, &hangs, &cancellation);
                    output.usage = meter.finish(std::mem::take(&mut self.runner_cpu_micros));
                    let purpose_times = std::mem::take(&mut self.purpose_times);
                    let times = purpose_times.lock().expect("no holder of the lock panics");
                    output.usage.cpu_parts = Vec::from_iter(times.clone());
                    output.failed_build = self.failed_build.take();
                    _ = sender.send(output);
                }
                Message::ReleaseBuild(key) => self.end_executors(&[key]),
                Message::ReleaseAllBuilds => self.executors.clear(),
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
            self.executors.clear();
        }
        self.core_claim = core_claim;
    }

    fn run_job(
        &mut self,
        job: &Job,
        resources: &JobResources,
        hangs: &KnownHangs,
        cancellation: &Cancellation,
    ) -> JobOutput {
        let started_at = Instant::now();
        if self.core_claim.is_none() && job.seeds.count >= MIN_PINNED_SEED_COUNT {
            self.set_core_claim(CoreClaim::acquire());
        }
        let input = JobInput::from_job(job, resources);
        let mut output = JobOutput::default();
        for seed in job.seeds.iter() {
            let outcome = match &input {
                Ok(input) => self.run_task(job, resources, hangs, input, seed, cancellation),
                Err(message) => Ok(reject_input(job, message.clone())),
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
        resources: &JobResources,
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
            let executors = self.start_executors(job, &resources.builds)?;
            let list_executors = || {
                executors
                    .iter()
                    .map(|(_, executor)| executor.lock_executor())
            };
            let sum_cpu_micros = || {
                list_executors()
                    .map(|it| it.get_total_cpu_micros())
                    .sum::<u64>()
            };
            cancellation
                .set_running_calls(list_executors().map(|it| it.get_abort_handle()).collect())?;
            let initial_cpu_micros = sum_cpu_micros();
            let executor = &executors[0].1;
            let call = AssertUnwindSafe(|| match input {
                JobInput::Scenario(scenario) => call_executor(
                    executor,
                    job,
                    hangs,
                    &shrink_host,
                    PlanSource::Seed(scenario, seed),
                ),
                JobInput::QueueTask(task) => run_queue_task(&mut executor.lock_executor(), task),
                JobInput::Gate(input, data) => GateJob {
                    job,
                    input,
                    data,
                    executors: &executors,
                    host: &shrink_host,
                    purpose_times: &self.purpose_times,
                }
                .run_task(),
            });
            let result = catch_unwind(call);
            self.runner_cpu_micros += sum_cpu_micros().saturating_sub(initial_cpu_micros);
            // An aborted executor refuses all later calls.
            cancellation
                .set_running_calls(Vec::new())
                .inspect_err(|_| self.end_executors(&job.builds))?;
            message = match result {
                Ok(Ok(outcome)) => return Ok(outcome),
                // An engine whose runtime no longer starts rejects every input, so a new runner
                // must pass its self-test and agree.
                Ok(Err(ExecutorError::InvalidInput(message))) => {
                    if std::mem::replace(&mut was_rejected, true) {
                        return Ok(reject_input(job, message));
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
            self.end_executors(&job.builds);
        }
        self.start_executors(job, &resources.builds)?;
        Ok(create_killed_attempt(message))
    }

    /// Returns one executor for each build of `job`, and ends the least recently used others.
    fn start_executors(
        &mut self,
        job: &Job,
        builds: &[Build],
    ) -> Result<Vec<(BuildKey, SharedExecutor)>, BuildError> {
        // Ending them first leaves their memory to the new ones.
        let mut spare_count = MAX_EXECUTOR_COUNT.saturating_sub(job.builds.len());
        self.executors.retain(|(key, _)| {
            let is_spare = !job.builds.contains(key) && spare_count > 0;
            spare_count -= usize::from(is_spare);
            is_spare || job.builds.contains(key)
        });
        for (index, (key, build)) in std::iter::zip(&job.builds, builds).enumerate() {
            let entry = match self.executors.iter().position(|(held, _)| held == key) {
                Some(position) => self.executors.remove(position),
                None => {
                    let executor = start_executor(build, &key.environment)
                        .inspect_err(|_| self.failed_build = Some(key.clone()))?;
                    self.runner_cpu_micros += executor.get_total_cpu_micros();
                    (key.clone(), executor.into())
                }
            };
            self.executors.insert(index, entry);
        }
        Ok(self.executors[..builds.len()].to_vec())
    }

    fn end_executors(&mut self, builds: &[BuildKey]) {
        self.executors.retain(|(key, _)| !builds.contains(key));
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
            return hangs.execute_seed(&mut executor.lock_executor(), job, source);
        }
        Task::Shrink { .. } => shrink_host.run_shrink(executor, job, source)?,
        Task::Batch | Task::CheckFiles { .. } | Task::Judge { .. } | Task::Precompute { .. } => {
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
fn reject_input(job: &Job, message: String) -> TaskOutcome {
    let task = job.task;
    let judgement = job
        .gate_input
        .as_ref()
        .and_then(|input| input.judgement.as_ref());
    if let (Task::Judge { gate, is_thorough }, Some(input)) = (task, judgement) {
        let outcome = JudgementOutcome::Unjudged(message);
        return TaskOutcome::Judgement(create_judgement_record(gate, is_thorough, input, outcome));
    }
    if task == Task::Batch {
        return encode_output(&Err(ExecutorError::InvalidInput(message)));
    }
    if task.get_kind() != TaskKind::Execute {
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
