//! Executes the gate's plans as tasks of one queue for each build.

use std::sync::Arc;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Oracle};
use syncsim_core::stage::Stage;
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_gate::{
    BuildRole, CheckedEdits, GateBuild, GateError, GateInputs, PlanExecutor, RecordVisitor,
};
use syncsim_runner::checkout_paths::CheckoutPaths;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::{Attempt, EngineDescription, ExecutionLimits, create_error_result};
use syncsim_shrink::{
    EngineHost, Recording, Subsearch, SubsearchResult, SubsearchSeries, hash_plan,
};
use syncsim_task::{
    CandidateRunner, JobCounts, PendingTask, ResultPreview, RetryOutcome, TaskPurpose, TaskQueue,
};

use crate::progress::SharedProgress;

/// One queue for each build of a [`GateInputs`].
pub struct GateQueues {
    pub current: TaskQueue,
    pub baseline: Option<TaskQueue>,
    pub fixed: Option<TaskQueue>,
}

/// The hash of a plan, and what `execute_plan` has returned for it on another machine.
pub type KnownResult = (u128, ExecutionResult);

struct BuildRunner {
    runner: CandidateRunner,
    description: EngineDescription,
}

impl BuildRunner {
    fn create_sibling(&self) -> Self {
        Self {
            runner: CandidateRunner::new(&self.runner.queue, self.runner.limits),
            description: self.description.clone(),
        }
    }
}

pub struct QueueExecutor {
    current: BuildRunner,
    baseline: Option<BuildRunner>,
    fixed: Option<BuildRunner>,
    /// Those of the current build. A baseline or a worker of an earlier release has none.
    pub(crate) checkout_paths: CheckoutPaths,
    /// That of the running judgement, if it has a look-ahead.
    pub(crate) progress: Option<Arc<SharedProgress>>,
    known_results: Vec<(BuildRole, KnownResult)>,
}

impl QueueExecutor {
    /// Each queue comes with the description of its build.
    pub fn new(
        limits: ExecutionLimits,
        current: (TaskQueue, EngineDescription),
        baseline: Option<(TaskQueue, EngineDescription)>,
        fixed: Option<(TaskQueue, EngineDescription)>,
    ) -> Self {
        let create_runner = |(queue, description): (TaskQueue, _), purpose| BuildRunner {
            runner: CandidateRunner::new(&queue.with_purpose(purpose), limits),
            description,
        };
        let checkout_paths = current.0.get_build().load_checkout_paths();
        Self {
            checkout_paths: checkout_paths.unwrap_or_default(),
            known_results: Vec::new(),
            current: create_runner(current, TaskPurpose::Gate),
            baseline: baseline.map(|build| create_runner(build, TaskPurpose::Baseline)),
            fixed: fixed.map(|build| create_runner(build, TaskPurpose::Baseline)),
            progress: None,
        }
    }

    /// # Panics
    ///
    /// If `queues` lacks a build of `inputs`, because a judgement without it would be another one.
    pub fn for_gate(limits: ExecutionLimits, inputs: &GateInputs, queues: GateQueues) -> Self {
        let add_description = |queue: Option<TaskQueue>, build: &Option<GateBuild>| {
            let description = build.as_ref()?.description.clone();
            Some((
                queue.expect("each build of the gate has a queue"),
                description,
            ))
        };
        Self::new(
            limits,
            (queues.current, inputs.current.description.clone()),
            add_description(queues.baseline, &inputs.baseline),
            add_description(queues.fixed, &inputs.fixed),
        )
    }

    /// Returns an executor on the same queues, for another thread.
    pub fn create_sibling(&self) -> Self {
        Self {
            current: self.current.create_sibling(),
            baseline: self.baseline.as_ref().map(BuildRunner::create_sibling),
            fixed: self.fixed.as_ref().map(BuildRunner::create_sibling),
            checkout_paths: self.checkout_paths.clone(),
            progress: None,
            known_results: self.known_results.clone(),
        }
    }

    /// The plan of `result` is then not executed on that build, unless it is recorded. `role` is not
    /// the current build, whose executions may have a last stage.
    pub fn add_known_result(&mut self, role: BuildRole, result: KnownResult) {
        debug_assert_ne!(role, BuildRole::Current);
        self.known_results.push((role, result));
    }

    fn find_known_result(&self, role: BuildRole, plan: &Plan) -> Option<&ExecutionResult> {
        // Most judgements have no known result, and hash no plan.
        let mut results = self.known_results.iter();
        results
            .find(|(own_role, (plan_hash, _))| *own_role == role && *plan_hash == hash_plan(plan))
            .map(|(_, (_, result))| result)
    }

    pub fn count_jobs(&self) -> JobCounts {
        self.get_current_queue().count_jobs()
    }

    pub(crate) fn get_current_queue(&self) -> &TaskQueue {
        &self.current.runner.queue
    }

    /// Returns true if some build has an idle job slot besides that of the judgement.
    pub(crate) fn has_idle_job(&self) -> bool {
        let builds = [
            Some(&self.current),
            self.baseline.as_ref(),
            self.fixed.as_ref(),
        ];
        let mut builds = builds.into_iter().flatten();
        builds.any(|build| build.runner.queue.count_jobs().idle_count > 1)
    }

    /// See [`CandidateRunner::start_speculative_plan`].
    pub(crate) fn start_speculative_plan(
        &self,
        role: BuildRole,
        plan: &Plan,
        seed_plan: &Plan,
    ) -> Option<(PendingTask, ResultPreview)> {
        let build = match role {
            BuildRole::Current => &self.current,
            BuildRole::Baseline => self.baseline.as_ref()?,
            BuildRole::Fixed => self.fixed.as_ref()?,
        };
        if build.runner.queue.count_jobs().idle_count <= 1
            || self.find_known_result(role, plan).is_some()
        {
            return None;
        }
        check_plan_contract(plan, &build.description.contract).ok()?;
        build.runner.start_speculative_plan(plan, seed_plan)
    }

    fn find_result(
        &mut self,
        role: BuildRole,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        if recording.is_none()
            && let Some(result) = self.find_known_result(role, plan)
        {
            return Ok(Some(result.clone()));
        }
        let (runner, contract) = self.get_runner(role);
        if check_plan_contract(plan, contract).is_err() {
            return Ok(None);
        }
        let Some(outcome) = runner.execute_plan(plan, recording)? else {
            return Ok(None);
        };
        let mut result = require_result(outcome)?;
        self.checkout_paths.rewrite_outcome(&mut result.outcome);
        Ok(Some(result))
    }

    fn get_runner(&mut self, role: BuildRole) -> (&mut CandidateRunner, &Contract) {
        let build = match role {
            BuildRole::Current => Some(&mut self.current),
            BuildRole::Baseline => self.baseline.as_mut(),
            BuildRole::Fixed => self.fixed.as_mut(),
        };
        let build = build.expect("the gate has checked `has_build`");
        (&mut build.runner, &build.description.contract)
    }
}

/// A confirmed hang or memory limit is a result. Any other failed attempt is an error.
fn require_result(outcome: RetryOutcome) -> Result<ExecutionResult, GateError> {
    match outcome {
        RetryOutcome::Completed(result) => Ok(*result),
        RetryOutcome::LimitExceeded(attempt) => Ok(create_error_result(attempt.into())),
        RetryOutcome::Exhausted {
            attempt_count,
            last_attempt,
        } => Err(GateError::AttemptsExhausted {
            attempt_count,
            cause: last_attempt.cause,
            message: last_attempt.message,
        }),
    }
}

impl PlanExecutor for QueueExecutor {
    fn get_contract(&self) -> Contract {
        self.current.description.contract.clone()
    }

    fn get_host(&self) -> EngineHost {
        self.current.description.containment_level.into()
    }

    fn has_bulk_steps(&self) -> bool {
        self.current.description.has_bulk_steps()
    }

    fn has_build(&self, role: BuildRole) -> bool {
        match role {
            BuildRole::Current => true,
            BuildRole::Baseline => self.baseline.is_some(),
            BuildRole::Fixed => self.fixed.is_some(),
        }
    }

    fn has_checked_edits(&self, edits: CheckedEdits) -> bool {
        if self.current.description.counts_checked_edits() {
            edits.checked_edit_count > 0
        } else {
            edits.required_edit_count > 0
        }
    }

    fn start_masked_search(&mut self) {
        let queue = &mut self.current.runner.queue;
        *queue = queue.with_purpose(TaskPurpose::MaskedSearch);
    }

    fn set_last_stage(&mut self, stage: Option<Stage>) {
        self.current.runner.set_last_stage(stage);
    }

    fn execute_plan(
        &mut self,
        role: BuildRole,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        let Some(progress) = self.progress.clone() else {
            return self.find_result(role, plan, recording);
        };
        if let Some(task) = progress.start_execution(role, plan) {
            self.get_runner(role).0.adopt_task(task);
        }
        let result = self.find_result(role, plan, recording)?;
        progress.end_execution(plan, &result);
        Ok(result)
    }

    fn trace_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        visit_record: RecordVisitor<'_>,
    ) -> Result<(), GateError> {
        let CandidateRunner { queue, limits, .. } = self.get_runner(build).0;
        match queue.trace_plan(PlanSource::Plan(plan), *limits, visit_record)? {
            Some(Attempt::Failed(attempt)) => Err(ExecutorError::Host(attempt.message).into()),
            _ => Ok(()),
        }
    }

    fn start_shrink(&mut self) -> Option<ShrunkFailure> {
        if let Some(progress) = &self.progress {
            progress.start_shrink();
        }
        None
    }

    fn end_shrink(&mut self, failure: &ShrunkFailure) {
        if let Some(progress) = &self.progress {
            progress.end_shrink(failure);
        }
    }

    fn prefetch_plans(&mut self, role: BuildRole, plans: &[Plan]) {
        let is_unknown = |plan: &&Plan| self.find_known_result(role, plan).is_none();
        let plans = Vec::from_iter(plans.iter().filter(is_unknown));
        let (runner, contract) = self.get_runner(role);
        let is_allowed = |plan: &&Plan| check_plan_contract(plan, contract).is_ok();
        runner.prefetch_plans(plans.into_iter().filter(is_allowed));
    }

    fn cancel_prefetched_plans(&mut self, role: BuildRole) {
        self.get_runner(role).0.cancel_plans();
    }

    fn poll_subsearch(
        &mut self,
        plan: &Plan,
        subsearch: &Subsearch,
        successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        // Another core would compare the kinds of crashes without rewriting their paths.
        if subsearch.get_oracle() == Some(Oracle::EngineError) {
            return None;
        }
        self.current
            .runner
            .poll_subsearch(plan, subsearch, successors)
    }

    fn cancel_subsearches(&mut self) {
        self.current.runner.cancel_subsearches();
    }

    fn count_predictions(&mut self, next_plan: &Plan) -> usize {
        self.current.runner.count_predictions(next_plan)
    }

    fn replace_predictions(&mut self, predictions: &[Plan]) {
        self.current.runner.replace_predictions(predictions);
    }
}
