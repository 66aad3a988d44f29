//! The shrinker: a deterministic search for the smallest plan that fails in the same way.

use serde::{Deserialize, Serialize};

use crate::failure::ShrunkFailure;
use crate::plan::Plan;
use crate::result::ExecutionResult;
use crate::trace::FiredFault;

/// Executes candidate plans for the shrinker.
pub trait CandidateExecutor {
    type Error;

    /// Returns `None` if the execution ended without a result. If `fired_faults` is given, it
    /// receives the faults that fired.
    fn execute_candidate(
        &mut self,
        plan: &Plan,
        fired_faults: Option<&mut Vec<FiredFault>>,
    ) -> Result<Option<ExecutionResult>, Self::Error>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShrinkOptions {
    /// Whether to run the costly passes, which is worthwhile for one failure per group.
    pub is_thorough: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShrinkOutcome {
    /// The plan was executed twice with equal results.
    Shrunk(Box<ShrunkFailure>),
    /// The original plan did not fail, or two executions of one plan differed.
    Nondeterministic { message: String },
}

pub fn shrink_plan<X: CandidateExecutor>(
    _executor: &mut X,
    _plan: &Plan,
    _options: ShrinkOptions,
) -> Result<ShrinkOutcome, X::Error> {
    todo!()
}
