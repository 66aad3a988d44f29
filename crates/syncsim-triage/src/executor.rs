//! Executes the gate's plans as tasks of two queues.

use std::ops::ControlFlow;

use syncsim_core::contract::Contract;
use syncsim_core::id::NodeId;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::Stage;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{TraceEvent, TraceRecord};
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_gate::{BuildRole, CheckedEdits, GateError, PlanExecutor};
use syncsim_runner::checkout_paths::CheckoutPaths;
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::{Attempt, ExecutionLimits, create_error_result};
use syncsim_shrink::Recording;
use syncsim_task::{CandidateRunner, JobCounts, RetryOutcome, TaskPurpose, TaskQueue};

pub struct QueueExecutor {
    contract: Contract,
    current: CandidateRunner,
    baseline: Option<(CandidateRunner, Contract)>,
    /// Those of the current build. A baseline or a worker of an earlier release has none.
    checkout_paths: CheckoutPaths,
}

impl QueueExecutor {
    /// Each queue comes with the contract of its build.
    pub fn new(
        limits: ExecutionLimits,
        current: (TaskQueue, Contract),
        baseline: Option<(TaskQueue, Contract)>,
    ) -> Self {
        Self {
            checkout_paths: current
                .0
                .get_build()
                .load_checkout_paths()
                .unwrap_or_default(),
            contract: current.1,
            current: CandidateRunner::new(&current.0.with_purpose(TaskPurpose::Gate), limits),
            baseline: baseline.map(|(queue, contract)| {
                let queue = queue.with_purpose(TaskPurpose::Baseline);
                (CandidateRunner::new(&queue, limits), contract)
            }),
        }
    }

    /// Returns an executor on the same queues, for another thread.
    pub fn create_sibling(&self) -> Self {
        Self::new(
            self.current.limits,
            (self.current.queue.clone(), self.contract.clone()),
            self.baseline
                .as_ref()
                .map(|(runner, contract)| (runner.queue.clone(), contract.clone())),
        )
    }

    pub fn count_jobs(&self) -> JobCounts {
        self.current.queue.count_jobs()
    }

    pub(crate) fn resolve_plan(&self, source: PlanSource<'_>) -> Result<Plan, GateError> {
        Ok(self.current.queue.resolve_plan(source)?)
    }

    fn get_runner(&mut self, role: BuildRole) -> (&mut CandidateRunner, &Contract) {
        match role {
            BuildRole::Current => (&mut self.current, &self.contract),
            BuildRole::Baseline => {
                let (runner, contract) = self
                    .baseline
                    .as_mut()
                    .expect("the gate has checked `has_baseline`");
                (runner, contract)
            }
        }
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
            message: last_attempt.message,
        }),
    }
}

impl PlanExecutor for QueueExecutor {
    fn get_contract(&self) -> Contract {
        self.contract.clone()
    }

    fn has_baseline(&self) -> bool {
        self.baseline.is_some()
    }

    fn set_last_stage(&mut self, stage: Option<Stage>) {
        self.current.set_last_stage(stage);
    }

    fn execute_plan(
        &mut self,
        role: BuildRole,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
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

    fn list_crashes(&mut self, plan: &Plan) -> Result<Vec<(NodeId, VirtualTime)>, GateError> {
        let CandidateRunner { queue, limits, .. } = &self.current;
        let mut crashes = Vec::new();
        let mut add_record = |record: TraceRecord<'_>| {
            if record.time > plan.barrier {
                return ControlFlow::Break(());
            }
            if let (Some(node), TraceEvent::Crashed) = (record.node, &record.event) {
                crashes.push((node, record.time));
            }
            ControlFlow::Continue(())
        };
        match queue.trace_plan(PlanSource::Plan(plan), *limits, &mut add_record)? {
            Some(Attempt::Failed(attempt)) => Err(ExecutorError::Host(attempt.message).into()),
            _ => Ok(crashes),
        }
    }

    fn count_checked_edits(&mut self, plan: &Plan) -> Result<CheckedEdits, GateError> {
        let CandidateRunner { queue, limits, .. } = &self.current;
        let outcome = queue.find_outcome(PlanSource::Plan(plan), *limits)?;
        Ok((&require_result(outcome)?.coverage).into())
    }

    fn count_idle_jobs(&self) -> usize {
        self.count_jobs().idle_count
    }

    fn prefetch_plans(&mut self, role: BuildRole, plans: &[Plan]) {
        let (runner, contract) = self.get_runner(role);
        let is_allowed = |plan: &&Plan| check_plan_contract(plan, contract).is_ok();
        runner.prefetch_plans(plans.iter().filter(is_allowed));
    }

    fn cancel_prefetched_plans(&mut self, role: BuildRole) {
        self.get_runner(role).0.cancel_plans();
    }

    fn count_predictions(&mut self, next_plan: &Plan) -> usize {
        self.current.count_predictions(next_plan)
    }

    fn replace_predictions(&mut self, predictions: &[Plan]) {
        self.current.replace_predictions(predictions);
    }
}
