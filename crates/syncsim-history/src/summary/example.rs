//! The one failure that a summary keeps of each problem.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::Violation;
use syncsim_runner::failure::{FailureSignature, ShrunkFailure};

/// The fields of a failure file that differ between the failures of one campaign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProblemExample {
    pub seed: Seed,
    pub violation: Violation,
    pub trace_hash: TraceHash,
    /// `None` if the failure was not shrunk, or its plan exceeds the summary's limits.
    pub shrunk_failure: Option<ShrunkFailure>,
    /// Those of the problem's failures in this campaign.
    pub problem_members: BTreeSet<FailureSignature>,
}
