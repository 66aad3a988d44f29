//! The shrinker: a deterministic search for the smallest plan that fails in the same way.

mod candidate;
mod driver;
mod passes;
mod prediction;
mod recording;
mod reduction;
mod search;
mod state;
mod verification;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::Stage;
use syncsim_runner::failure::ShrunkFailure;

use self::driver::Driver;
pub use self::recording::{ExecutedEdit, Recording};
pub use self::state::{ShrinkState, hash_plan};

/// Executes candidate plans for the shrinker.
pub trait CandidateExecutor {
    type Error;

    /// Candidates contain only the faults and edit kinds that this contract allows.
    fn get_contract(&self) -> Contract;

    /// Announces that no stage after `stage` can find the failure, so that `execute_candidate` may skip them.
    fn set_last_stage(&mut self, _stage: Stage) {}

    /// Returns `None` if the execution ended without a result.
    fn execute_candidate(
        &mut self,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, Self::Error>;

    /// Executes a plan that has failed before: the original at first, and the shrunk plan at last.
    /// Any other outcome counts as nondeterminism, so a timeout must be an error and not `None`.
    fn execute_failing_plan(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<ExecutionResult>, Self::Error> {
        self.execute_candidate(plan, None)
    }

    /// Returns how many other candidates could run while the search waits for the result of `plan`.
    fn get_prefetch_count(&mut self, _plan: &Plan) -> usize {
        0
    }

    /// Announces the candidates that may follow the next one, the most probable first, in place of
    /// those of the previous call. `execute_candidate` must return the same with and without it.
    fn prefetch_candidates(&mut self, _plans: Vec<Plan>) {}

    /// Called before each execution of a candidate, with the state from which [`resume_shrink`] continues.
    fn save_progress(
        &mut self,
        _state: &ShrinkState,
        _best_plan: &Plan,
    ) -> Result<(), Self::Error> {
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShrinkOptions {
    /// Whether to run the costly passes, which is worthwhile for the first failures of a kind.
    pub is_thorough: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShrinkOutcome {
    /// The plan was executed twice with equal results.
    Shrunk(Box<ShrunkFailure>),
    /// The original plan did not fail, or two executions of one plan differed.
    Nondeterministic { message: String },
}

/// Shrinks `plan`, which must fail an oracle. The outcome is a function of the arguments.
pub fn shrink_plan<X: CandidateExecutor>(
    executor: &mut X,
    plan: &Plan,
    options: ShrinkOptions,
) -> Result<ShrinkOutcome, X::Error> {
    resume_shrink(executor, plan, options, ShrinkState::default())
}

/// Like [`shrink_plan`], without repeating the executions that `state` has.
pub fn resume_shrink<X: CandidateExecutor>(
    executor: &mut X,
    plan: &Plan,
    options: ShrinkOptions,
    state: ShrinkState,
) -> Result<ShrinkOutcome, X::Error> {
    let mut driver = Driver {
        executor,
        state,
        event_count: 0,
        execution_count: 0,
    };
    Ok(match driver.shrink_plan(plan, options)? {
        Ok(shrunk_failure) => ShrinkOutcome::Shrunk(Box::new(shrunk_failure)),
        Err(mismatch) => ShrinkOutcome::Nondeterministic {
            message: mismatch.to_string(),
        },
    })
}
