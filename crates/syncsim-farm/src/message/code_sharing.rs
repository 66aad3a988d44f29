//! When the nodes of a JavaScript build share their functions and classes, and which results are audited.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;

/// One in this many seeds has an execution in separate contexts, even if it passes.
const AUDIT_INTERVAL: u64 = 32;

/// Which executions of a campaign's seeds share code. A saved plan, and so `replay`, never does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CodeSharing {
    /// Also the mode of a campaign from before protocol version 5.
    #[default]
    Never,
    /// Those whose plan is large enough to gain.
    ByPlan,
    Always,
}

impl CodeSharing {
    /// The mode of a new campaign, unless its submitter chooses one.
    ///
    /// `ByPlan` makes an execution of a large seed 1.0 to 1.45 times cheaper. It is off because an
    /// independent test found state that leaked between nodes and caused a false pass, which the audits
    /// find only in the seeds that they sample. Turn it on once an independent test of the current
    /// host finds no leak. See journal/shared-code.md.
    pub const RECOMMENDED: Self = Self::Never;

    /// Returns whether a pass of `seed` needs a result from separate contexts.
    pub fn is_audited(seed: Seed) -> bool {
        // Consecutive seeds have unrelated plans, and every long enough range gets its share.
        seed.0.is_multiple_of(AUDIT_INTERVAL)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeSharingStatus {
    /// The passes whose executions have all shared code.
    pub shared_pass_count: u64,
    /// The seeds with a verdict that have equal results from shared code and from separate contexts.
    pub audited_count: u64,
    /// The seed whose results differed between both, which has ended the campaign's sharing.
    pub mismatch_seed: Option<Seed>,
}
