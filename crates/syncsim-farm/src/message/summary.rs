//! The summary of a campaign that has ended, and the pages of a team's history.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::implement_text_serde;
use syncsim_runner::BuildDigest;

use super::{CampaignCounts, CampaignOverview, FarmError, Labels};
use crate::id::{CampaignId, Digest, SeedRange};

/// Identifies a problem in all campaigns of one team.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProblemId(pub u32);

impl fmt::Display for ProblemId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

impl FromStr for ProblemId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u32::from_str_radix(text, 16).map(Self)
    }
}

implement_text_serde!(
    ProblemId,
    to_raw = u32::to_le_bytes,
    from_raw = u32::from_le_bytes
);

/// The stored form of `syncsim_gate::FailureStatus`, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemStatus {
    Regression,
    New,
    Review,
    Explained,
    Known,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProblemSummary {
    pub id: ProblemId,
    pub title: String,
    /// The most urgent one among its failures. The example has it.
    pub status: ProblemStatus,
    /// The seeds whose own plan has the problem.
    pub failure_count: u64,
    /// Its failures in the plans that the gate has derived from other failing seeds.
    pub masked_count: u64,
    pub example_seed: Seed,
    /// `None` if the example has no shrunk plan.
    pub example_step_count: Option<u32>,
    /// The digests of its failures' symptoms, ascending.
    pub symptoms: Vec<Digest>,
}

/// What the known failures of one problem do on the campaign's build. With several files, the first variant that
/// applies to one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileResult {
    Failing,
    /// Another failure, or no result.
    Changed,
    Passing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignSummary {
    /// The digest of all that the summary depends on. It changes with a revision or a later gate.
    pub source: Digest,
    pub revision: u64,
    pub counts: CampaignCounts,
    /// With the last complete gate, if there is one. It is `None` if the leader could not read the campaign's
    /// documents, such as the conclusions of another triage version.
    pub exit_status: Option<u8>,
    /// That of `campaign wait`, which no later gate changes.
    pub submitted_exit_status: Option<u8>,
    pub build: BuildDigest,
    pub seeds: SeedRange,
    pub engine_name: String,
    /// The digest of the scenario and the engine's name, model, contract and platform. Only campaigns with one workload have
    /// comparable failure rates.
    pub workload: Digest,
    /// The most urgent first, and then the most frequent.
    pub problems: Vec<ProblemSummary>,
    /// The failures that were not shrunk, or exceed the summary's limits. They may belong to any problem.
    pub unclassified_count: u64,
    pub file_results: Vec<(ProblemId, FileResult)>,
}

impl CampaignSummary {
    /// Fails unless the campaign's build may become the team's baseline.
    pub fn check_acceptance(&self, campaign: CampaignId, is_forced: bool) -> Result<(), FarmError> {
        let reason = match self.exit_status {
            Some(0 | 5) => return Ok(()),
            Some(1) if is_forced => return Ok(()),
            Some(1) => {
                "its exit status is 1, so it has a regression or a new failure, or tested too little; \
                 pass --force to accept that"
            }
            Some(2) => "its exit status is 2, because a known failure does not pass with the fix",
            Some(3) => "its exit status is 3, so it has a harness error or checked nothing",
            Some(_) => "its exit status is 4, so it is incomplete",
            None => {
                "the store nodes cannot read its results; they need the version that submitted it"
            }
        };
        Err(FarmError::InvalidRequest(format!(
            "campaign {campaign} cannot be accepted: {reason}"
        )))
    }
}

/// One campaign of a team's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    pub overview: CampaignOverview,
    /// `None` until the leader has summarized the campaign.
    pub summary: Option<CampaignSummary>,
    /// Whether there is a summary, and the campaign has not changed since.
    pub is_current: bool,
    /// Whether the leader will replace `summary`, without a further change of the campaign.
    pub is_pending: bool,
    /// Whether a client has run a gate that the farm could not take. The summary lacks its result.
    pub has_client_gate: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryQuery {
    /// A listed campaign has all of them.
    pub labels: Labels,
    /// The highest ID to list.
    pub last: CampaignId,
    pub max_count: u32,
    /// If it is false, each entry has only its overview.
    pub includes_summaries: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPage {
    /// The newest first. A page may be shorter than requested, and even empty.
    pub entries: Vec<HistoryEntry>,
    /// The `last` of the next page; `None` on the last page.
    pub next: Option<CampaignId>,
}

/// The campaign whose build is a team's `@accepted` baseline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub campaign: CampaignId,
    pub build: BuildDigest,
    /// The campaign's revision at its acceptance. A later one may have failures that nobody has reviewed.
    pub revision: u64,
}
