//! The failures of the new campaign that the old one has too, with the same seed, trace hash and message.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_runner::failure::{CrashMessage, Failure};

use super::SavedCampaign;
use crate::error::CliResult;

/// They are old whether or not they were shrunk, and however they are clustered.
#[derive(Default)]
pub struct RepeatedFailures {
    pub seeds: BTreeSet<Seed>,
    /// The number of the other failures that have no shrunk plan.
    pub other_unshrunk_count: u64,
}

impl RepeatedFailures {
    pub fn find(old: &SavedCampaign, new: &SavedCampaign) -> CliResult<Self> {
        // A trace hash does not cover the message of a crash.
        let create_key = |failure: &Failure| {
            let Failure {
                seed,
                trace_hash,
                violation,
                ..
            } = failure;
            (
                *seed,
                trace_hash.0,
                violation.kind.clone(),
                CrashMessage::from_violation(violation),
            )
        };
        let mut executions = BTreeSet::new();
        old.visit_failures(|failure| {
            executions.insert(create_key(&failure));
        })?;
        let mut repeated = Self::default();
        new.visit_failures(|failure| {
            if executions.contains(&create_key(&failure)) {
                repeated.seeds.insert(failure.seed);
            } else if failure.shrunk_failure.is_none() {
                repeated.other_unshrunk_count += 1;
            }
        })?;
        Ok(repeated)
    }
}
