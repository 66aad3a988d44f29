//! How many verdicts rest on executions whose JavaScript nodes shared optimized code.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;

use crate::text::format_count;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedCode {
    /// The passes whose executions have all shared code.
    pub pass_count: u64,
    /// The passes and failures that have equal results from shared code and from separate contexts.
    pub audited_count: u64,
    /// The seed whose results differed between both, which has ended the campaign's sharing.
    pub mismatch_seed: Option<Seed>,
}

impl SharedCode {
    /// Returns `None` if no result has shared code.
    pub fn describe(&self) -> Option<String> {
        if let Some(seed) = self.mismatch_seed {
            return Some(format!(
                "ended, because seed {seed} had another result in separate contexts; every pass \
                 needs a result from those"
            ));
        }
        (self.pass_count + self.audited_count > 0).then(|| {
            format!(
                "{} passed with it alone, {} also executed in separate contexts",
                format_count(self.pass_count),
                format_count(self.audited_count)
            )
        })
    }
}
