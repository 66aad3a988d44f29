//! The shrinker: a deterministic search for the smallest plan that fails in the same way.

mod candidate;
mod driver;
mod execution;
mod executor;
mod options;
mod passes;
mod prediction;
mod recording;
mod reduction;
mod search;
mod sizes;
mod state;
mod subsearch;
mod subsearch_runner;
mod verification;

use serde::{Deserialize, Serialize};
use syncsim_core::plan::Plan;
use syncsim_runner::failure::ShrunkFailure;

use self::driver::Driver;
pub use self::executor::CandidateExecutor;
pub use self::options::{EngineHost, ShrinkDepth, ShrinkOptions};
pub use self::recording::{ExecutedEdit, Recording};
pub use self::state::{OriginalFailure, ShrinkState, hash_plan};
pub use self::subsearch::{Subsearch, SubsearchResult, SubsearchSeries};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShrinkOutcome {
    /// The plan was executed twice with equal results.
    Shrunk(Box<ShrunkFailure>),
    /// The original plan did not fail, or two executions of one plan differed.
    Nondeterministic { message: String },
}

/// Shrinks `plan`, which must fail an oracle. The outcome is a function of the arguments, unless
/// [`CandidateExecutor::should_stop`] ends the search.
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
