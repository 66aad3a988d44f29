//! Executes the plans of a search, some of them before the search asks for them.

use std::time::Duration;

use syncsim_core::plan::Plan;
use syncsim_core::stage::Stage;
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_runner::ExecutionLimits;
use syncsim_runner::retry::RetryScope;
use syncsim_shrink::{Recording, Subsearch, SubsearchResult, SubsearchSeries};

use crate::backend::interface::ResultPreview;
use crate::queue::{PendingTask, RetryOutcome, TaskQueue};
use crate::subsearches::StartedSubsearches;
use crate::task::TaskOperation;

/// A shrink is predicted only while its candidates take this long on average. A prediction and the
/// start of further runners cost more than faster ones (journal/parallel-shrinking.md).
const MIN_PREDICTION_CPU_MICROS: u64 = 10_000;
/// A search that has used this much has repaid the start of further runners, so it is predicted for faster
/// candidates too, and its subsearches use other cores.
const LONG_SEARCH_CPU_MICROS: u64 = 400_000;
const MIN_LONG_SEARCH_PREDICTION_CPU_MICROS: u64 = 1_500;
/// Further candidates are too improbable to gain anything.
const MAX_PREDICTION_COUNT: usize = 128;

pub struct CandidateRunner {
    /// It repeats the attempts that exceed a limit, as a campaign does.
    pub queue: TaskQueue,
    /// Those of a plan's first attempt.
    pub limits: ExecutionLimits,
    last_stage: Option<Stage>,
    prefetched_tasks: Vec<PendingTask>,
    subsearches: StartedSubsearches,
    /// The candidate whose successors a shrink is predicting.
    next_plan: Option<Plan>,
    /// The size of the latest prediction.
    prediction_count: usize,
    /// Of the latest attempts.
    mean_cpu_micros: u64,
    total_cpu_micros: u64,
}

impl CandidateRunner {
    pub fn new(queue: &TaskQueue, limits: ExecutionLimits) -> Self {
        Self {
            queue: queue.with_retry_scope(RetryScope::HostFaultsAndLimits),
            limits,
            last_stage: None,
            prefetched_tasks: Vec::new(),
            subsearches: StartedSubsearches::default(),
            next_plan: None,
            prediction_count: 0,
            mean_cpu_micros: 0,
            total_cpu_micros: 0,
        }
    }

    /// Starts each of `plans` that has not started yet.
    pub fn prefetch_plans<'a>(&mut self, plans: impl IntoIterator<Item = &'a Plan>) {
        for plan in plans {
            if self.find_task(plan).is_none() {
                let operation = self.create_operation(None);
                let source = PlanSource::Plan(plan);
                let task = self.queue.start_operation(source, self.limits, operation);
                self.prefetched_tasks.push(task);
            }
        }
        self.queue
            .flush_tasks(Duration::from_micros(self.mean_cpu_micros));
    }

    /// Starts all stages of `plan` if a job slot is idle now. Another worker gets it as a difference from
    /// `seed_plan`, the generated plan of some seed. The task is for [`Self::adopt_task`] of a runner with equal limits.
    pub fn start_speculative_plan(
        &self,
        plan: &Plan,
        seed_plan: &Plan,
    ) -> Option<(PendingTask, ResultPreview)> {
        debug_assert_eq!(self.last_stage, None);
        let source = PlanSource::Plan(plan);
        let operation = self.create_operation(None);
        self.queue
            .start_speculative_operation(source, self.limits, operation, Some(seed_plan))
    }

    /// Makes `task`, of [`Self::start_speculative_plan`], a prefetched plan.
    pub fn adopt_task(&mut self, mut task: PendingTask) {
        if self.last_stage.is_none() {
            task.take_purpose(&self.queue);
            // It precedes any other task of its plan, which has started later.
            self.prefetched_tasks.insert(0, task);
        }
    }

    /// Later executions end after `stage`, or have all stages if it is `None`. It cancels the
    /// prefetched plans.
    pub fn set_last_stage(&mut self, stage: Option<Stage>) {
        self.last_stage = stage;
        self.cancel_plans();
    }

    pub fn cancel_plans(&mut self) {
        self.prefetched_tasks.clear();
    }

    /// Returns how many candidates a shrink should predict while it waits for `next_plan`.
    pub fn count_predictions(&mut self, next_plan: &Plan) -> usize {
        let min_cpu_micros = if self.total_cpu_micros < LONG_SEARCH_CPU_MICROS {
            MIN_PREDICTION_CPU_MICROS
        } else {
            MIN_LONG_SEARCH_PREDICTION_CPU_MICROS
        };
        if self.mean_cpu_micros < min_cpu_micros {
            return 0;
        }
        let is_on_predicted_path = self.find_task(next_plan).is_some();
        if is_on_predicted_path && self.prefetched_tasks.len() * 2 > self.prediction_count {
            return 0;
        }
        let counts = self.queue.count_jobs();
        let job_count = counts
            .idle_count
            .saturating_add(self.prefetched_tasks.len());
        let job_count = job_count.min(counts.total_count);
        let prediction_count = job_count.saturating_sub(1).min(MAX_PREDICTION_COUNT);
        self.next_plan = (prediction_count > 0).then(|| next_plan.clone());
        prediction_count
    }

    /// Starts the plan of the latest `count_predictions` and `predictions`, and cancels all others.
    pub fn replace_predictions(&mut self, predictions: &[Plan]) {
        let next_plan = self.next_plan.take();
        let is_needed =
            |plan: &Plan| Some(plan) == next_plan.as_ref() || predictions.contains(plan);
        self.prefetched_tasks
            .retain(|task| task.find_plan().is_some_and(is_needed));
        // The next plan must not wait behind its successors, unless the calling thread executes it.
        let next_plan = next_plan.filter(|_| self.queue.lend_executor().is_none());
        self.prefetch_plans(next_plan.iter().chain(predictions));
        self.prediction_count = predictions.len();
    }

    /// See [`syncsim_shrink::CandidateExecutor::poll_subsearch`]. It cancels the prefetched plans.
    pub fn poll_subsearch(
        &mut self,
        plan: &Plan,
        subsearch: &Subsearch,
        successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        debug_assert_eq!(self.last_stage, subsearch.get_last_stage());
        let result = self.subsearches.take_result(subsearch);
        // After a result, the calling thread may be free to run the next subsearch itself.
        if result.is_none() && self.total_cpu_micros >= LONG_SEARCH_CPU_MICROS {
            self.cancel_plans();
            self.subsearches
                .start_successors(&self.queue, (plan, self.limits), successors);
        }
        result
    }

    pub fn cancel_subsearches(&mut self) {
        self.subsearches = StartedSubsearches::default();
    }

    /// Returns `None` if the build does not support `plan`. Only a completed attempt fills
    /// `recording`.
    pub fn execute_plan(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<RetryOutcome>, ExecutorError> {
        let task = match self.find_task(plan).filter(|_| recording.is_none()) {
            Some(index) => self.prefetched_tasks.remove(index),
            None => {
                let operation = self.create_operation(recording.as_deref().cloned());
                let source = PlanSource::Plan(plan);
                self.queue.prepare_operation(source, self.limits, operation)
            }
        };
        let Some((outcome, cpu_micros)) = task.wait_for_outcome(recording)? else {
            return Ok(None);
        };
        if matches!(outcome, RetryOutcome::Completed(_)) {
            self.total_cpu_micros += cpu_micros;
            self.mean_cpu_micros = (3 * self.mean_cpu_micros + cpu_micros) / 4;
        }
        Ok(Some(outcome))
    }

    fn find_task(&self, plan: &Plan) -> Option<usize> {
        self.prefetched_tasks
            .iter()
            .position(|task| task.find_plan() == Some(plan))
    }

    fn create_operation(&self, recording: Option<Recording>) -> TaskOperation {
        TaskOperation::ExecuteCandidate {
            last_stage: self.last_stage,
            recording,
        }
    }
}
