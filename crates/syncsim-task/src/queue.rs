//! Starts tasks on one build, and repeats their failed attempts.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_executor::{Build, CoverageMap, ExecutedLines, Executor, ExecutorError, PlanSource};
use syncsim_runner::retry::{
    AttemptCounts, MAX_ATTEMPT_COUNT, RetryScope, RoundSummary, repeat_rounds,
};
use syncsim_runner::{
    Attempt, AttemptFailureCause, ContainmentLevel, Divergence, EngineDescription, ExecutionLimits,
    FailedAttempt, HashSeedSensitivity,
};
use syncsim_shrink::{Recording, Subsearch};

use crate::backend::inline::InlineBackend;
use crate::backend::interface::{
    JobCounts, OutputReceiver, QueueBackend, ResultPreview, RoundOutput, StartedSubsearch,
    create_deadline_error,
};
use crate::event::{EventSink, TaskEnd, TaskEvent, TaskPurpose};
use crate::execution::{load_coverage_map, run_task};
use crate::shrink::result::ShrinkResult;
use crate::task::{PlanTask, TaskOperation, TaskOutput, TaskResult};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskCounts {
    pub started_count: u64,
    /// Those that were awaited or canceled.
    pub ended_count: u64,
}

/// How the attempts of one plan ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RetryOutcome {
    Completed(Box<ExecutionResult>),
    /// The plan hangs or exceeds its memory limit repeatedly.
    LimitExceeded(FailedAttempt),
    /// No attempt had a result, which says nothing about the plan.
    Exhausted {
        attempt_count: u32,
        last_attempt: FailedAttempt,
    },
}

/// A handle with its own settings. Its methods block, and work on any thread.
#[derive(Clone)]
pub struct TaskQueue {
    shared: Arc<SharedState>,
    deadline: Option<Instant>,
    retry_scope: RetryScope,
    max_fault_count: u32,
    purpose: TaskPurpose,
    event_sink: Option<EventSink>,
    shows_output: bool,
}

struct SharedState {
    build: Build,
    backend: Arc<dyn QueueBackend>,
    coverage_map: OnceLock<Arc<CoverageMap>>,
    started_count: AtomicU64,
    ended_count: AtomicU64,
}

/// Dropping it cancels the task.
pub struct PendingTask {
    queue: TaskQueue,
    task: Arc<PlanTask>,
    /// That of the first attempt, if it has started before the task is awaited.
    receiver: Option<OutputReceiver>,
    /// It describes a cancellation until the task has been awaited.
    event: TaskEvent,
}

impl Drop for PendingTask {
    fn drop(&mut self) {
        self.queue.shared.ended_count.fetch_add(1, Relaxed);
        if let Some(record_event) = &self.queue.event_sink {
            if self.event.end == TaskEnd::Canceled {
                self.event.duration = self.event.start_time.elapsed();
            }
            record_event(&self.event);
        }
    }
}

pub(crate) fn create_mismatch_error() -> ExecutorError {
    ExecutorError::Host("the output of a task does not match its operation".to_owned())
}

/// Evaluates to the fields of the output that an operation has.
macro_rules! expect_output {
    ($output:expr, $pattern:pat => $value:expr) => {
        match $output? {
            $pattern => Ok($value),
            _ => Err(create_mismatch_error()),
        }
    };
}

/// Like [`Executor::start`], and repeats it after a fault of the host.
pub fn start_executor(
    build: &Build,
    level: Option<ContainmentLevel>,
) -> Result<Executor, ExecutorError> {
    let run_round = |_| {
        let result = Executor::start(build, level);
        let summary = RoundSummary {
            attempt_count: 1,
            failure_cause: result.as_ref().err().and_then(find_failure_cause),
        };
        (result, summary)
    };
    repeat_rounds(Default::default(), RetryScope::HostFaults, run_round).0
}

fn find_failure_cause(error: &ExecutorError) -> Option<AttemptFailureCause> {
    matches!(error, ExecutorError::Host(_)).then_some(AttemptFailureCause::Killed)
}

impl PendingTask {
    pub(crate) fn find_plan(&self) -> Option<&Plan> {
        self.task.find_plan()
    }

    /// Gives the task's event the purpose of `queue`.
    pub(crate) fn take_purpose(&mut self, queue: &TaskQueue) {
        self.event.purpose = queue.purpose;
    }

    /// Returns the last attempt's result. `run_inline` makes those that run on the calling thread.
    pub(crate) fn repeat_attempts(
        mut self,
        mut run_inline: impl FnMut(&mut Executor, &PlanTask) -> TaskResult,
    ) -> (TaskResult, AttemptCounts) {
        let queue = &self.queue;
        let first_limits = self.task.get_limits();
        let mut fault_count = 0;
        let run_round = |limits| {
            if self.task.get_limits() != limits {
                Arc::make_mut(&mut self.task).set_limits(limits);
            }
            let output = match self.receiver.take() {
                Some(receiver) => receiver(queue.deadline),
                None => queue.run_round(&self.task, &mut run_inline),
            };
            let attempt = output
                .result
                .as_ref()
                .ok()
                .and_then(TaskOutput::find_attempt);
            let failure_cause = match &output.result {
                Ok(output) => output.find_failed_attempt().map(|attempt| attempt.cause),
                Err(error) => find_failure_cause(error),
            };
            let event = &mut self.event;
            event.duration = output.end_time.saturating_duration_since(event.start_time);
            event.cpu_micros += attempt.map_or(0, get_cpu_micros);
            event.attempt_count += output.attempt_count;
            event.end = if output.result.is_ok() && failure_cause.is_none() {
                TaskEnd::Completed
            } else {
                TaskEnd::Failed
            };
            if failure_cause == Some(AttemptFailureCause::Killed) {
                fault_count += output.attempt_count;
            }
            let may_repeat = fault_count < queue.max_fault_count && !queue.is_past_deadline();
            let summary = RoundSummary {
                attempt_count: output.attempt_count,
                failure_cause: failure_cause.filter(|_| may_repeat),
            };
            (output.result, summary)
        };
        repeat_rounds(first_limits, queue.retry_scope, run_round)
    }

    /// A killed attempt is an error, because its output is incomplete.
    fn wait_for_output(self) -> TaskResult {
        let output = self.repeat_attempts(run_task).0?;
        match output.find_killed_attempt() {
            Some(attempt) => Err(ExecutorError::Host(attempt.message.clone())),
            None => Ok(output),
        }
    }

    /// For `Execute` and `ExecuteCandidate`. Returns `None` if the build does not support the plan.
    /// Also returns the CPU time. Only a completed attempt fills `recording`.
    pub(crate) fn wait_for_outcome(
        self,
        recording: Option<&mut Recording>,
    ) -> Result<Option<(RetryOutcome, u64)>, ExecutorError> {
        let (result, counts) = self.repeat_attempts(run_task);
        let (attempt, new_recording) = match result {
            Ok(TaskOutput::Attempt(attempt)) => (attempt, None),
            Ok(TaskOutput::Candidate(attempt, recording)) => (attempt, recording),
            Ok(TaskOutput::UnsupportedPlan) => return Ok(None),
            Ok(_) => return Err(create_mismatch_error()),
            Err(ExecutorError::Host(message)) => {
                let attempt = FailedAttempt {
                    cause: AttemptFailureCause::Killed,
                    message,
                    cpu_micros: 0,
                    hang: None,
                };
                (Attempt::Failed(attempt), None)
            }
            Err(error) => return Err(error),
        };
        let cpu_micros = get_cpu_micros(&attempt);
        let outcome = match attempt {
            Attempt::Completed(report) => {
                if let Some((recording, new_recording)) = recording.zip(new_recording) {
                    *recording = new_recording;
                }
                RetryOutcome::Completed(Box::new(report.result))
            }
            Attempt::Failed(attempt) if counts.is_limit_confirmed() => {
                RetryOutcome::LimitExceeded(attempt)
            }
            Attempt::Failed(last_attempt) => RetryOutcome::Exhausted {
                attempt_count: counts.attempt_count,
                last_attempt,
            },
        };
        Ok(Some((outcome, cpu_micros)))
    }

    /// For `CheckHashSeeds`.
    pub fn wait_for_hash_seeds(self) -> Result<HashSeedSensitivity, ExecutorError> {
        expect_output!(self.wait_for_output(), TaskOutput::HashSeeds(sensitivity) => sensitivity)
    }

    /// For `MeasureCoverage`.
    pub fn wait_for_coverage(self) -> Result<(Attempt, ExecutedLines), ExecutorError> {
        expect_output!(self.wait_for_output(), TaskOutput::Coverage(attempt, lines) => (attempt, lines))
    }
}

fn get_cpu_micros(attempt: &Attempt) -> u64 {
    match attempt {
        Attempt::Completed(report) => report.cpu_micros,
        Attempt::Failed(attempt) => attempt.cpu_micros,
    }
}

impl From<Arc<InlineBackend>> for TaskQueue {
    fn from(backend: Arc<InlineBackend>) -> Self {
        Self::new(backend.build.clone(), backend)
    }
}

/// All tasks run on the executor, one at a time.
impl From<Executor> for TaskQueue {
    fn from(executor: Executor) -> Self {
        InlineBackend::new(executor.into(), 0).into()
    }
}

impl TaskQueue {
    pub fn new(build: Build, backend: Arc<dyn QueueBackend>) -> Self {
        let shared = SharedState {
            build,
            backend,
            coverage_map: OnceLock::new(),
            started_count: AtomicU64::new(0),
            ended_count: AtomicU64::new(0),
        };
        Self {
            shared: Arc::new(shared),
            deadline: None,
            retry_scope: RetryScope::default(),
            max_fault_count: MAX_ATTEMPT_COUNT,
            purpose: TaskPurpose::default(),
            event_sink: None,
            shows_output: false,
        }
    }

    /// Returns a handle whose tasks end with an error at `deadline`, unless an earlier one applies.
    #[must_use]
    pub fn with_deadline(&self, deadline: Option<Instant>) -> Self {
        Self {
            deadline: self.deadline.into_iter().chain(deadline).min(),
            ..self.clone()
        }
    }

    #[must_use]
    pub fn with_retry_scope(&self, retry_scope: RetryScope) -> Self {
        Self {
            retry_scope,
            ..self.clone()
        }
    }

    /// Returns a handle whose tasks give up after `max_fault_count` attempts that a host has ended.
    #[must_use]
    pub fn with_max_fault_count(&self, max_fault_count: u32) -> Self {
        Self {
            max_fault_count,
            ..self.clone()
        }
    }

    #[must_use]
    pub fn with_purpose(&self, purpose: TaskPurpose) -> Self {
        Self {
            purpose,
            ..self.clone()
        }
    }

    /// Returns a handle that gives `event_sink` one event for each of its tasks.
    #[must_use]
    pub fn with_event_sink(&self, event_sink: Option<EventSink>) -> Self {
        Self {
            event_sink,
            ..self.clone()
        }
    }

    /// If `shows_output`, the handle's tasks that run on the calling thread copy what the engine
    /// prints to stderr.
    #[must_use]
    pub fn with_engine_output(&self, shows_output: bool) -> Self {
        Self {
            shows_output,
            ..self.clone()
        }
    }

    pub fn get_build(&self) -> &Build {
        &self.shared.build
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn is_past_deadline(&self) -> bool {
        self.deadline.is_some_and(|time| Instant::now() >= time)
    }

    pub fn count_jobs(&self) -> JobCounts {
        self.shared.backend.count_jobs()
    }

    pub(crate) fn flush_tasks(&self, candidate_duration: Duration) {
        self.shared.backend.flush_rounds(candidate_duration);
    }

    pub(crate) fn start_subsearches(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        self.shared
            .backend
            .start_subsearches(plan, limits, subsearches)
    }

    pub fn count_tasks(&self) -> TaskCounts {
        TaskCounts {
            ended_count: self.shared.ended_count.load(Relaxed),
            started_count: self.shared.started_count.load(Relaxed),
        }
    }

    /// Returns the lines that the indexes of `MeasureCoverage` stand for.
    pub fn get_coverage_map(&self) -> Result<&Arc<CoverageMap>, ExecutorError> {
        let SharedState {
            build,
            coverage_map,
            ..
        } = &*self.shared;
        if let Some(map) = coverage_map.get() {
            return Ok(map);
        }
        let description = self.describe_engine()?;
        let map = load_coverage_map(build, &description)?;
        Ok(coverage_map.get_or_init(|| map))
    }

    /// Starts a task that runs while the caller continues.
    pub fn start_operation(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        operation: TaskOperation,
    ) -> PendingTask {
        let mut pending = self.prepare_operation(source, limits, operation);
        if !self.is_past_deadline() {
            pending.receiver = Some(self.shared.backend.start_round(pending.task.clone()));
        }
        pending
    }

    /// Like [`Self::start_operation`]. See [`QueueBackend::start_speculative_round`].
    pub(crate) fn start_speculative_operation(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        operation: TaskOperation,
        seed_plan: Option<&Plan>,
    ) -> Option<(PendingTask, ResultPreview)> {
        if self.is_past_deadline() {
            return None;
        }
        let task = Arc::new(PlanTask::RunPlan {
            plan: source.into(),
            limits,
            operation,
        });
        let backend = &self.shared.backend;
        let (receiver, preview) = backend.start_speculative_round(task.clone(), seed_plan)?;
        let mut pending = self.prepare_task(task);
        pending.receiver = Some(receiver);
        Some((pending, preview))
    }

    /// Returns a task that starts when it is awaited, if possible on the calling thread.
    pub(crate) fn prepare_operation(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        operation: TaskOperation,
    ) -> PendingTask {
        self.prepare_task(PlanTask::RunPlan {
            plan: source.into(),
            limits,
            operation,
        })
    }

    pub fn describe_engine(&self) -> Result<EngineDescription, ExecutorError> {
        let task = self.prepare_task(PlanTask::DescribeEngine);
        expect_output!(task.wait_for_output(), TaskOutput::Description(description) => *description)
    }

    pub fn resolve_plan(&self, source: PlanSource<'_>) -> Result<Plan, ExecutorError> {
        if let PlanSource::Plan(plan) = source {
            return Ok(plan.clone());
        }
        let task = self.prepare_operation(source, Default::default(), TaskOperation::GeneratePlan);
        expect_output!(task.wait_for_output(), TaskOutput::Plan(plan) => *plan)
    }

    /// Like [`Self::resolve_plan`]. Returns `None` after an error, or if it would wait for another task.
    pub fn try_resolve_plan(&self, source: PlanSource<'_>) -> Option<Plan> {
        if let Some(mut executor) = self.lend_executor() {
            return executor.resolve_plan(source).ok();
        }
        let operation = TaskOperation::GeneratePlan;
        let (task, _) =
            self.start_speculative_operation(source, Default::default(), operation, None)?;
        match task.wait_for_output() {
            Ok(TaskOutput::Plan(plan)) => Some(*plan),
            _ => None,
        }
    }

    /// Returns the last attempt, which may have been killed.
    pub fn execute_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<Attempt, ExecutorError> {
        let task = self.prepare_operation(source, limits, TaskOperation::Execute);
        expect_output!(task.repeat_attempts(run_task).0, TaskOutput::Attempt(attempt) => attempt)
    }

    /// Like [`Self::execute_plan`], and tells a confirmed limit from exhausted attempts.
    pub fn find_outcome(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<RetryOutcome, ExecutorError> {
        let task = self.prepare_operation(source, limits, TaskOperation::Execute);
        let (outcome, _) = task
            .wait_for_outcome(None)?
            .ok_or_else(create_mismatch_error)?;
        Ok(outcome)
    }

    pub fn locate_divergence(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        attempt_count: u32,
    ) -> Result<Option<Divergence>, ExecutorError> {
        let operation = TaskOperation::LocateDivergence { attempt_count };
        let task = self.prepare_operation(source, limits, operation);
        expect_output!(task.wait_for_output(), TaskOutput::Divergence(found) => found.map(|it| *it))
    }

    /// The whole search is one task, because it compares real times of one machine.
    pub fn shrink_hang(&self, source: PlanSource<'_>, limits: ExecutionLimits) -> ShrinkResult {
        let queue = self.with_retry_scope(RetryScope::HostFaults);
        let task = queue.prepare_operation(source, limits, TaskOperation::ShrinkHang);
        expect_output!(task.repeat_attempts(run_task).0, TaskOutput::Shrink(result) => result)
    }

    /// Returns the executor on which a task that is awaited now would run, if any.
    pub(crate) fn lend_executor(&self) -> Option<MutexGuard<'_, Executor>> {
        // Nothing would end a task of the calling thread at the deadline.
        let backend = self.deadline.is_none().then_some(&self.shared.backend)?;
        backend.lend_executor()
    }

    fn prepare_task(&self, task: impl Into<Arc<PlanTask>>) -> PendingTask {
        self.shared.started_count.fetch_add(1, Relaxed);
        PendingTask {
            queue: self.clone(),
            task: task.into(),
            receiver: None,
            event: TaskEvent {
                purpose: self.purpose,
                start_time: Instant::now(),
                duration: Default::default(),
                cpu_micros: 0,
                attempt_count: 0,
                end: TaskEnd::Canceled,
            },
        }
    }

    fn run_round(
        &self,
        task: &Arc<PlanTask>,
        run_inline: &mut dyn FnMut(&mut Executor, &PlanTask) -> TaskResult,
    ) -> RoundOutput {
        if self.is_past_deadline() {
            return Err(create_deadline_error()).into();
        }
        let Some(mut executor) = self.lend_executor() else {
            return self.shared.backend.start_round(task.clone())(self.deadline);
        };
        executor.show_engine_output(self.shows_output);
        let result = run_inline(&mut executor, task);
        executor.show_engine_output(false);
        result.into()
    }
}
