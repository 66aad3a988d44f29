//! Starts tasks on one build, and repeats those that a fault of a host has ended.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use syncsim_core::plan::Plan;
use syncsim_core::trace::TraceRecord;
use syncsim_executor::{Build, CoverageMap, ExecutedLines, ExecutorError, PlanSource};
use syncsim_runner::{
    Attempt, Divergence, EngineDescription, ExecutionLimits, FailedAttempt, HashSeedSensitivity,
};
use syncsim_shrink::{Recording, ShrinkOutcome};

use crate::execution::load_coverage_map;
use crate::task::{Operation, PlanTask, TaskOutput, TaskResult};

const MAX_ATTEMPT_COUNT: u32 = 10;

/// Calling it blocks until the task has ended, or until the given deadline ends it. Dropping it cancels the task.
pub type OutputReceiver = Box<dyn FnOnce(Option<Instant>) -> TaskResult + Send + Sync>;

pub fn create_deadline_error() -> ExecutorError {
    ExecutorError::Host("the timeout has ended before the execution".to_owned())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskCounts {
    pub started_count: u64,
    /// Those that were awaited or canceled.
    pub ended_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobCounts {
    /// How many tasks could run at once.
    pub total_count: usize,
    /// How many more would start without delaying other work.
    pub idle_count: usize,
}

/// Where the tasks of one build run. Each call of `start_task` is a new execution.
pub trait QueueBackend: Send + Sync {
    fn start_task(&self, task: Arc<PlanTask>) -> OutputReceiver;

    fn count_jobs(&self) -> JobCounts;
}

/// Its methods block, and work on any thread.
#[derive(Clone)]
pub struct TaskQueue {
    shared: Arc<SharedState>,
    deadline: Option<Instant>,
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
    /// `None` once the deadline has passed.
    receiver: Option<OutputReceiver>,
}

impl Drop for PendingTask {
    fn drop(&mut self) {
        self.queue.shared.ended_count.fetch_add(1, Relaxed);
    }
}

/// Evaluates to the fields of the output that an operation has.
macro_rules! expect_output {
    ($output:expr, $($pattern:pat => $value:expr),+) => {
        match $output? {
            $($pattern => Ok($value),)+
            _ => Err(ExecutorError::Host("the output of a task does not match its operation".to_owned())),
        }
    };
}

impl PendingTask {
    fn wait_for_output(mut self) -> TaskResult {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let receiver = self.receiver.take().ok_or_else(create_deadline_error)?;
            let result = receiver(self.queue.deadline).and_then(|output| {
                match output.find_killed_attempt() {
                    Some(attempt) => Err(ExecutorError::Host(attempt.message.clone())),
                    None => Ok(output),
                }
            });
            if attempt_count == MAX_ATTEMPT_COUNT || !matches!(result, Err(ExecutorError::Host(_)))
            {
                return result;
            }
            self.receiver = self.queue.start_attempt(&self.task);
        }
    }

    /// For `Execute`.
    pub fn wait_for_attempt(self) -> Result<Attempt, ExecutorError> {
        expect_output!(self.wait_for_output(), TaskOutput::Attempt(attempt) => attempt)
    }

    /// For `ExecuteCandidate`. Returns `None` if the build does not support the plan.
    pub fn wait_for_candidate(self) -> Result<Option<(Attempt, Option<Recording>)>, ExecutorError> {
        expect_output!(
            self.wait_for_output(),
            TaskOutput::Candidate(attempt, recording) => Some((attempt, recording)),
            TaskOutput::UnsupportedPlan => None
        )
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
        }
    }

    /// Returns a handle whose tasks end with an error at `deadline`, unless an earlier one applies.
    #[must_use]
    pub fn with_deadline(&self, deadline: Option<Instant>) -> Self {
        Self {
            shared: self.shared.clone(),
            deadline: self.deadline.into_iter().chain(deadline).min(),
        }
    }

    pub fn get_build(&self) -> &Build {
        &self.shared.build
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn is_past_deadline(&self) -> bool {
        (self.deadline).is_some_and(|deadline| Instant::now() >= deadline)
    }

    pub fn count_jobs(&self) -> JobCounts {
        self.shared.backend.count_jobs()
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

    pub fn start_operation(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        operation: Operation,
    ) -> PendingTask {
        self.start_task(PlanTask::RunPlan {
            plan: source.into(),
            limits,
            operation,
        })
    }

    pub fn describe_engine(&self) -> Result<EngineDescription, ExecutorError> {
        let output = self.start_task(PlanTask::DescribeEngine).wait_for_output();
        expect_output!(output, TaskOutput::Description(description) => *description)
    }

    pub fn resolve_plan(&self, source: PlanSource<'_>) -> Result<Plan, ExecutorError> {
        if let PlanSource::Plan(plan) = source {
            return Ok(plan.clone());
        }
        let task = self.start_operation(source, Default::default(), Operation::GeneratePlan);
        expect_output!(task.wait_for_output(), TaskOutput::Plan(plan) => *plan)
    }

    pub fn execute_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<Attempt, ExecutorError> {
        (self.start_operation(source, limits, Operation::Execute)).wait_for_attempt()
    }

    pub fn locate_divergence(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        attempt_count: u32,
    ) -> Result<Option<Divergence>, ExecutorError> {
        let operation = Operation::LocateDivergence { attempt_count };
        let task = self.start_operation(source, limits, operation);
        expect_output!(task.wait_for_output(), TaskOutput::Divergence(found) => found.map(|divergence| *divergence))
    }

    pub fn shrink_hang(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
    ) -> Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError> {
        let task = self.start_operation(source, limits, Operation::ShrinkHang);
        expect_output!(task.wait_for_output(), TaskOutput::Shrink(result) => result)
    }

    /// Returns `None` if `visit_record` ended the trace early. Each page of a long trace is one execution.
    pub fn trace_plan(
        &self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> Result<Option<Attempt>, ExecutorError> {
        let start_page =
            |first_index| self.start_operation(source, limits, Operation::Trace { first_index });
        let (mut task, mut record_count) = (start_page(0), 0);
        loop {
            let (json_lines, attempt) = expect_output!(
                task.wait_for_output(),
                TaskOutput::Trace { json_lines, attempt } => (json_lines, attempt)
            )?;
            record_count += json_lines.lines().count() as u64;
            let next_task = attempt.is_none().then(|| start_page(record_count));
            for line in json_lines.lines() {
                let record = serde_json::from_str(line).map_err(|error| {
                    ExecutorError::Host(format!("cannot decode a trace record: {error}"))
                })?;
                if visit_record(record).is_break() {
                    return Ok(None);
                }
            }
            match next_task {
                Some(next_task) => task = next_task,
                None => return Ok(attempt),
            }
        }
    }

    fn start_task(&self, task: PlanTask) -> PendingTask {
        let task = Arc::new(task);
        self.shared.started_count.fetch_add(1, Relaxed);
        PendingTask {
            queue: self.clone(),
            receiver: self.start_attempt(&task),
            task,
        }
    }

    fn start_attempt(&self, task: &Arc<PlanTask>) -> Option<OutputReceiver> {
        (!self.is_past_deadline()).then(|| self.shared.backend.start_task(task.clone()))
    }
}
