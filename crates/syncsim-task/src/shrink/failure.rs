//! A shrink whose candidates are tasks. Neither the backend nor its job count changes the outcome.

use std::ops::ControlFlow;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::Stage;
use syncsim_executor::PlanSource;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::retry::RetryScope;
use syncsim_shrink::{
    CandidateExecutor, Recording, ShrinkDepth, ShrinkOptions, ShrinkState, Subsearch,
    SubsearchResult, SubsearchSeries,
};

use super::result::{ShrinkError, ShrinkResult, convert_result};
use crate::candidates::CandidateRunner;
use crate::event::TaskPurpose;
use crate::queue::{RetryOutcome, TaskQueue};

/// Called before each candidate, with the state from which a search continues and the smallest plan
/// so far. After `Break` that plan is verified, and is the outcome with the status `partial`.
pub type ProgressObserver<'a> = &'a mut dyn FnMut(&ShrinkState, &Plan) -> ControlFlow<()>;

/// Shrinks the plan of `source`, which must fail an oracle.
pub fn shrink_plan(
    queue: &TaskQueue,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
    depth: ShrinkDepth,
) -> ShrinkResult {
    let plan = queue.resolve_plan(source)?;
    let state = ShrinkState::default();
    resume_shrink(queue, &plan, limits, depth, state, &mut |_, _| {
        ControlFlow::Continue(())
    })
}

/// Like [`shrink_plan`], without repeating the executions that `state` has.
pub fn resume_shrink(
    queue: &TaskQueue,
    plan: &Plan,
    limits: ExecutionLimits,
    depth: ShrinkDepth,
    state: ShrinkState,
    observe_progress: ProgressObserver<'_>,
) -> ShrinkResult {
    let queue = queue.with_purpose(TaskPurpose::Shrink);
    let description = queue.describe_engine()?;
    let host = description.containment_level.into();
    let options = ShrinkOptions {
        depth,
        host,
        lacks_bulk_steps: !description.has_bulk_steps(),
    };
    let mut candidates = Candidates {
        contract: description.contract,
        runner: CandidateRunner::new(&queue, limits),
        observe_progress,
        should_stop: false,
    };
    let result = syncsim_shrink::resume_shrink(&mut candidates, plan, options, state);
    convert_result(result)
}

struct Candidates<'a> {
    contract: Contract,
    runner: CandidateRunner,
    observe_progress: ProgressObserver<'a>,
    should_stop: bool,
}

impl CandidateExecutor for Candidates<'_> {
    type Error = ShrinkError;

    fn get_contract(&self) -> Contract {
        self.contract.clone()
    }

    fn set_last_stage(&mut self, stage: Stage) {
        self.runner.set_last_stage(Some(stage));
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, ShrinkError> {
        // Only a plan that would be a harness error as a seed has no result. Rejecting one after a
        // single timeout or a kill would make the shrunk plan depend on the host.
        match self.runner.execute_plan(plan, recording)? {
            Some(RetryOutcome::Completed(result)) => Ok(Some(*result)),
            Some(RetryOutcome::Exhausted { last_attempt, .. })
                if !last_attempt.cause.is_timeout() =>
            {
                Err(ShrinkError::FailedAttempt(last_attempt))
            }
            _ => Ok(None),
        }
    }

    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, ShrinkError> {
        self.runner.cancel_plans();
        // This plan has had a result within its limits, so an exceeded one is this machine's. A
        // farm's leader then gives the whole shrink to another machine, with longer timeouts.
        let mut runner = CandidateRunner::new(&self.runner.queue, self.runner.limits);
        runner.queue = runner.queue.with_retry_scope(RetryScope::HostFaults);
        match runner.execute_plan(plan, None)? {
            Some(RetryOutcome::Completed(result)) => Ok(Some(*result)),
            Some(
                RetryOutcome::LimitExceeded(last_attempt)
                | RetryOutcome::Exhausted { last_attempt, .. },
            ) => Err(ShrinkError::FailedAttempt(last_attempt)),
            None => Ok(None),
        }
    }

    fn get_prefetch_count(&mut self, plan: &Plan) -> usize {
        self.runner.count_predictions(plan)
    }

    fn prefetch_candidates(&mut self, plans: Vec<Plan>) {
        self.runner.replace_predictions(&plans);
    }

    fn poll_subsearch(
        &mut self,
        plan: &Plan,
        subsearch: &Subsearch,
        successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        self.runner.poll_subsearch(plan, subsearch, successors)
    }

    fn cancel_subsearches(&mut self) {
        self.runner.cancel_subsearches();
    }

    fn save_progress(&mut self, state: &ShrinkState, best_plan: &Plan) -> Result<(), ShrinkError> {
        self.should_stop = (self.observe_progress)(state, best_plan).is_break();
        Ok(())
    }

    fn should_stop(&mut self) -> bool {
        self.should_stop
    }
}
