//! What a queue needs from the machines behind it.

use std::sync::{Arc, MutexGuard};
use std::task::Poll;
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_executor::{Executor, ExecutorError};
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::{Subsearch, SubsearchResult};

use crate::task::{PlanTask, TaskResult};

/// How one submission of a task to a backend has ended.
pub struct RoundOutput {
    pub result: TaskResult,
    /// More than 1 only if a farm's leader has given up after that many.
    pub attempt_count: u32,
    /// For a task that has run early, this precedes the call of its receiver.
    pub end_time: Instant,
}

impl From<TaskResult> for RoundOutput {
    fn from(result: TaskResult) -> Self {
        Self {
            result,
            attempt_count: 1,
            end_time: Instant::now(),
        }
    }
}

/// Calling it blocks until the task has ended, or until the given deadline ends it. Dropping it
/// cancels the task.
pub type OutputReceiver = Box<dyn FnOnce(Option<Instant>) -> RoundOutput + Send + Sync>;

/// Calling it does not block. It is ready with `None` if the subsearch has no result on that core.
/// Dropping it cancels the subsearch.
pub type SubsearchReceiver = Box<dyn FnMut() -> Poll<Option<SubsearchResult>> + Send + Sync>;

/// Calling it does not block. It returns the result of a completed execution, which the task's receiver returns too.
pub type ResultPreview = Box<dyn Fn() -> Option<ExecutionResult> + Send + Sync>;

pub type SpeculativeRound = (OutputReceiver, ResultPreview);

pub type StartedSubsearch = (Subsearch, SubsearchReceiver);

pub fn create_deadline_error() -> ExecutorError {
    ExecutorError::Host("the timeout has ended before the execution".to_owned())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobCounts {
    /// How many tasks could run at once.
    pub total_count: usize,
    /// How many more would start without delaying other work.
    pub idle_count: usize,
}

/// Where the tasks of one build run.
pub trait QueueBackend: Send + Sync {
    /// Each call is a new execution.
    fn start_round(&self, task: Arc<PlanTask>) -> OutputReceiver;

    /// Ends a series of rounds that have started together, so that the backend can combine them.
    /// `candidate_duration` is what one has lately taken, or zero.
    fn flush_rounds(&self, _candidate_duration: Duration) {}

    /// Starts one of `subsearches` of `plan` on each job slot that is idle now, besides the calling thread.
    fn start_subsearches(
        &self,
        _plan: &Plan,
        _limits: ExecutionLimits,
        _subsearches: &mut dyn Iterator<Item = Subsearch>,
    ) -> Vec<StartedSubsearch> {
        Vec::new()
    }

    /// Starts `task`, which may be long and may not be needed, if a job slot is idle now besides that of the search.
    /// Another worker gets its plan as a difference from `seed_plan`, which is the generated plan of some seed.
    fn start_speculative_round(
        &self,
        task: Arc<PlanTask>,
        _seed_plan: Option<&Plan>,
    ) -> Option<SpeculativeRound> {
        if self.count_jobs().idle_count <= 1 {
            return None;
        }
        Some((self.start_round(task), Box::new(|| None)))
    }

    fn count_jobs(&self) -> JobCounts;

    /// Returns an executor for the calling thread, if the backend has one that is free.
    fn lend_executor(&self) -> Option<MutexGuard<'_, Executor>> {
        None
    }
}
