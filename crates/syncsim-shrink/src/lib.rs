//! The shrinker: a deterministic search for the smallest plan that fails in the same way.

mod candidate;
mod passes;
mod recording;
mod reduction;
mod search;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::ExecutionResult;
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};

pub use self::recording::{ExecutedEdit, Recording};
use self::search::{Execute, ExecutionKind, Mismatch, Search, Stopped};

/// Executes candidate plans for the shrinker.
pub trait CandidateExecutor {
    type Error;

    /// Candidates contain only the faults and edit kinds that this contract allows.
    fn get_contract(&self) -> Contract;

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
    let contract = executor.get_contract();
    let mut executor_error = None;
    let mut execute = |plan: &Plan, kind: ExecutionKind<'_>| {
        if executor_error.is_some() {
            return Err(Stopped);
        }
        let result = match kind {
            ExecutionKind::Candidate(faults) => executor.execute_candidate(plan, faults),
            ExecutionKind::FailingPlan => executor.execute_failing_plan(plan),
        };
        result.map_err(|error| {
            executor_error = Some(error);
            Stopped
        })
    };
    let outcome = match run_search(&mut execute, contract, plan, options) {
        Ok(shrunk_failure) => ShrinkOutcome::Shrunk(Box::new(shrunk_failure)),
        Err(mismatch) => ShrinkOutcome::Nondeterministic {
            message: mismatch.to_string(),
        },
    };
    executor_error.map_or(Ok(outcome), Err)
}

fn run_search(
    execute: &mut Execute<'_>,
    contract: Contract,
    plan: &Plan,
    options: ShrinkOptions,
) -> Result<ShrunkFailure, Mismatch> {
    let mut search = Search::start(execute, contract, plan, options)?;
    let status = if search.run_with_budget(100, |search| passes::run_passes(search, options)) {
        ShrinkStatus::Complete
    } else {
        search.renew_budget();
        search.run_with_budget(100, passes::restate_edits);
        ShrinkStatus::Partial
    };
    search.verify_result(status)
}
