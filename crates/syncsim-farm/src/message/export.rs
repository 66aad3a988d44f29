//! Pages of verdicts and failures.

use serde::{Deserialize, Serialize};
use syncsim_core::id::{Seed, TraceHash};

use super::EvidenceMachines;
use crate::document::Document;
use crate::encoding::since_version_3;
use crate::id::Digest;
use crate::record::{AttemptRecord, ResultRecord, ShrinkResult};
use crate::verdict::Verdict;

/// Entries in ascending order of seeds. A page may be shorter than requested, to bound its size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// The campaign's revision when the page was read.
    pub revision: u64,
    pub entries: Vec<T>,
    /// Where the next page starts; `None` on the last page.
    pub next: Option<Seed>,
}

pub type VerdictPage = Page<VerdictEntry>;
pub type FailurePage = Page<FailureEntry>;

/// One seed. The hash and the counts are those of its first saved result, or `None` and 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictEntry {
    pub seed: Seed,
    /// `None` while the seed is pending.
    pub verdict: Option<Verdict>,
    pub trace_hash: Option<TraceHash>,
    /// The number of results that the verdict rests on. Further equal results are not counted.
    pub execution_count: u32,
    pub client_count: u32,
    pub edit_count: u32,
    pub event_count: u64,
}

/// What the gate of a version 4 client has concluded about a failing seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConclusionEntry {
    pub seed: Seed,
    /// The digest of everything that the conclusion depends on.
    pub key: Digest,
    /// A `syncsim_gate::Conclusion`.
    pub conclusion: Document,
}

/// The evidence for a verdict other than `pass`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureEntry {
    pub seed: Seed,
    pub verdict: Verdict,
    /// One record for each distinct result, including a conflicting one from another campaign.
    pub results: Vec<ResultRecord>,
    /// The failed attempts to execute or shrink the seed.
    pub attempts: Vec<AttemptRecord>,
    pub shrink: ShrinkState,
    #[serde(default, with = "since_version_3")]
    pub machines: EvidenceMachines,
}

impl FailureEntry {
    pub fn is_failure(&self) -> bool {
        matches!(self.verdict, Verdict::Fail(_))
    }

    pub fn is_shrunk(&self) -> bool {
        matches!(self.shrink, ShrinkState::Ended(ShrinkResult::Shrunk { .. }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShrinkState {
    /// The verdict is not `fail`, or `max_shrink_count` was reached.
    NotRequested,
    Pending,
    Ended(ShrinkResult),
    AttemptsExhausted,
}
