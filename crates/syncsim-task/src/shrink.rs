//! A shrink whose candidates are tasks. It has the outcome of `Executor::resume_shrink`.

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::Stage;
use syncsim_executor::{
    ExecutorError, Interruption, ShrinkControl, convert_interruption, retry_candidate,
};
use syncsim_runner::{Attempt, ExecutionLimits, FailedAttempt};
use syncsim_shrink::{
    CandidateExecutor, Recording, ShrinkOptions, ShrinkOutcome, ShrinkState, resume_shrink,
};

use crate::candidates::CandidateRunner;
use crate::queue::TaskQueue;

/// The idle job slots of `queue` take the place of the job count of `control`. The inner error is a failed attempt.
pub fn resume_shrink_on_queue(
    queue: &TaskQueue,
    plan: &Plan,
    limits: ExecutionLimits,
    options: ShrinkOptions,
    state: ShrinkState,
    control: &mut dyn ShrinkControl,
) -> Result<Result<ShrinkOutcome, FailedAttempt>, ExecutorError> {
    let mut candidates = Candidates {
        contract: queue.describe_engine()?.contract,
        runner: CandidateRunner::new(queue.clone(), limits),
        control,
    };
    convert_interruption(resume_shrink(&mut candidates, plan, options, state))
}

struct Candidates<'a> {
    contract: Contract,
    runner: CandidateRunner,
    control: &'a mut dyn ShrinkControl,
}

impl CandidateExecutor for Candidates<'_> {
    type Error = Interruption;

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
    ) -> Result<Option<ExecutionResult>, Interruption> {
        let limits = self.runner.limits;
        match self.runner.start_attempts(plan, recording) {
            Some(make_attempt) => retry_candidate(limits, make_attempt),
            None => Ok(None),
        }
    }

    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, Interruption> {
        self.runner.set_last_stage(None);
        let attempt = self.runner.make_attempt(plan, self.runner.limits, None);
        match attempt.map_err(Err)? {
            Some(Attempt::Completed(report)) => Ok(Some(report.result)),
            Some(Attempt::Failed(attempt)) => Err(Ok(attempt)),
            None => Ok(None),
        }
    }

    fn get_prefetch_count(&mut self, plan: &Plan) -> usize {
        self.runner.count_predictions(plan)
    }

    fn prefetch_candidates(&mut self, plans: Vec<Plan>) {
        self.runner.replace_predictions(&plans);
    }

    fn save_progress(&mut self, state: &ShrinkState, best_plan: &Plan) -> Result<(), Interruption> {
        self.control.save_progress(state, best_plan);
        Ok(())
    }
}
