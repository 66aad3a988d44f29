//! Executes the plans of a search, some of them before the search asks for them.

use syncsim_core::plan::Plan;
use syncsim_core::stage::Stage;
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_runner::{Attempt, ExecutionLimits};
use syncsim_shrink::Recording;

use crate::queue::{PendingTask, TaskQueue};
use crate::task::Operation;

/// A shrink is predicted only while its candidates take this long on average, because a prediction costs too.
const MIN_PREDICTION_CPU_MICROS: u64 = 10_000;
/// Further candidates are too improbable to gain anything.
const MAX_PREDICTION_COUNT: usize = 64;

type AttemptResult = Result<Attempt, ExecutorError>;

pub struct CandidateRunner {
    pub queue: TaskQueue,
    /// Those of a plan's first attempt.
    pub limits: ExecutionLimits,
    last_stage: Option<Stage>,
    prefetched_tasks: Vec<(Plan, PendingTask)>,
    /// The candidate whose successors a shrink is predicting.
    next_plan: Option<Plan>,
    /// The size of the latest prediction.
    prediction_count: usize,
    /// Of the latest attempts.
    mean_cpu_micros: u64,
}

impl CandidateRunner {
    pub fn new(queue: TaskQueue, limits: ExecutionLimits) -> Self {
        Self {
            queue,
            limits,
            last_stage: None,
            prefetched_tasks: Vec::new(),
            next_plan: None,
            prediction_count: 0,
            mean_cpu_micros: 0,
        }
    }

    /// Starts each of `plans` that has not started yet.
    pub fn prefetch_plans<'a>(&mut self, plans: impl IntoIterator<Item = &'a Plan>) {
        for plan in plans {
            if self.find_task(plan).is_none() {
                let task = self.start_task(plan, self.limits, None);
                self.prefetched_tasks.push((plan.clone(), task));
            }
        }
    }

    /// Later executions end after `stage`, or have all stages if it is `None`. It cancels the prefetched plans.
    pub fn set_last_stage(&mut self, stage: Option<Stage>) {
        self.last_stage = stage;
        self.cancel_plans();
    }

    pub fn cancel_plans(&mut self) {
        self.prefetched_tasks.clear();
    }

    /// Returns how many candidates a shrink should predict while it waits for `next_plan`.
    pub fn count_predictions(&mut self, next_plan: &Plan) -> usize {
        let is_on_predicted_path = self.find_task(next_plan).is_some();
        if self.mean_cpu_micros < MIN_PREDICTION_CPU_MICROS
            || is_on_predicted_path && self.prefetched_tasks.len() * 2 > self.prediction_count
        {
            return 0;
        }
        let job_count = self.queue.count_jobs().idle_count + self.prefetched_tasks.len();
        self.next_plan = Some(next_plan.clone());
        job_count.saturating_sub(1).min(MAX_PREDICTION_COUNT)
    }

    /// Starts the plan of the latest `count_predictions` and `predictions`, and cancels all other plans.
    pub fn replace_predictions(&mut self, predictions: &[Plan]) {
        let next_plan = self.next_plan.take();
        let next_plan = next_plan.as_ref();
        (self.prefetched_tasks)
            .retain(|(plan, _)| Some(plan) == next_plan || predictions.contains(plan));
        self.prefetch_plans(next_plan.into_iter().chain(predictions));
        self.prediction_count = predictions.len();
    }

    /// Makes the first attempt, and returns a function that yields it and then makes further ones. Returns `None` if the
    /// build does not support `plan`. Only a completed attempt fills `recording`.
    pub fn start_attempts(
        &mut self,
        plan: &Plan,
        mut recording: Option<&mut Recording>,
    ) -> Option<impl FnMut(ExecutionLimits) -> AttemptResult> {
        let first_attempt = self.make_attempt(plan, self.limits, recording.as_deref_mut());
        let mut first_attempt = first_attempt.transpose();
        let is_supported = first_attempt.is_some();
        is_supported.then_some(move |limits| match first_attempt.take() {
            Some(result) => result,
            None => (self.make_attempt(plan, limits, recording.as_deref_mut())?)
                .ok_or_else(|| ExecutorError::Host("a runner has refused the plan".to_owned())),
        })
    }

    pub(crate) fn make_attempt(
        &mut self,
        plan: &Plan,
        limits: ExecutionLimits,
        recording: Option<&mut Recording>,
    ) -> Result<Option<Attempt>, ExecutorError> {
        let index = (self.find_task(plan)).filter(|_| recording.is_none() && limits == self.limits);
        let task = match index {
            Some(index) => self.prefetched_tasks.remove(index).1,
            None => self.start_task(plan, limits, recording.as_deref().cloned()),
        };
        let Some((attempt, new_recording)) = task.wait_for_candidate()? else {
            return Ok(None);
        };
        if let Attempt::Completed(report) = &attempt {
            self.mean_cpu_micros = (3 * self.mean_cpu_micros + report.cpu_micros) / 4;
            if let Some((recording, new_recording)) = recording.zip(new_recording) {
                *recording = new_recording;
            }
        }
        Ok(Some(attempt))
    }

    fn find_task(&self, plan: &Plan) -> Option<usize> {
        (self.prefetched_tasks.iter()).position(|(other, _)| other == plan)
    }

    fn start_task(
        &self,
        plan: &Plan,
        limits: ExecutionLimits,
        recording: Option<Recording>,
    ) -> PendingTask {
        let operation = Operation::ExecuteCandidate {
            last_stage: self.last_stage,
            recording,
        };
        (self.queue).start_operation(PlanSource::Plan(plan), limits, operation)
    }
}
