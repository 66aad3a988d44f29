//! Which machines gave a campaign's results, and how its verdicts were revised.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;

use crate::id::SeedRange;
use crate::record::{AttemptRecord, ResultRecord, ShrinkResult};
use crate::verdict::Verdict;

/// Consecutive seeds whose results are from the same machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineEntry {
    pub seeds: SeedRange,
    /// One name for each result of a seed, in ascending order. Discarded results are not listed.
    pub machines: Vec<String>,
}

/// The names of the machines that reported the evidence in a [`super::FailureEntry`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvidenceMachines {
    /// For each distinct result, all machines that gave it.
    pub results: Vec<Vec<String>>,
    /// One for each failed attempt.
    pub attempts: Vec<String>,
    pub shrink: Option<String>,
}

/// A seed whose verdict or evidence was revised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisionEntry {
    pub seed: Seed,
    /// The current verdict, or `None` while the seed runs again.
    pub verdict: Option<Verdict>,
    /// Oldest first.
    pub revisions: Vec<SeedRevision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedRevision {
    /// The campaign's revision after this one.
    pub revision: u64,
    pub previous_verdict: Option<Verdict>,
    /// `None` if a conflicting result was the cause.
    pub discarded: Option<DiscardedRecords>,
}

/// What the operator has discarded of one seed. The records are kept, but count for nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardedRecords {
    pub machine: String,
    /// Those of this campaign, and conflicting ones of others.
    pub results: Vec<ResultRecord>,
    pub attempts: Vec<AttemptRecord>,
    pub shrink: Option<ShrinkResult>,
}

/// How far the farm has come in discarding the results of one machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardProgress {
    pub machine: String,
    pub result_count: u64,
    /// The revised seeds of all campaigns.
    pub seed_count: u64,
    pub is_complete: bool,
}
