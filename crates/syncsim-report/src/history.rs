//! A team's problems across its campaigns: the value of `history --json`, and its text.

use std::collections::BTreeMap;

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_gate::FailureStatus;

use crate::text::{format_count, format_quantity, join_items};

pub const HISTORY_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct History {
    pub version: u32,
    /// Every listed campaign has them.
    pub labels: BTreeMap<String, String>,
    /// It need not be among `campaigns`.
    pub accepted_campaign_id: Option<String>,
    /// Whether older campaigns have the labels too, so that a problem may have begun before its first listed one.
    pub is_truncated: bool,
    /// The oldest first.
    pub campaigns: Vec<HistoryCampaign>,
    /// Open before unconfirmed and fixed ones, and then the most recent first.
    pub problems: Vec<ProblemHistory>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SummaryState {
    Current,
    /// The campaign has changed since its summary, whose problems are listed but are no evidence of a fix.
    Revised,
    /// The campaign is running, or has only just ended.
    Pending,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HistoryCampaign {
    pub campaign_id: String,
    pub name: String,
    pub labels: BTreeMap<String, String>,
    pub submitted_at: String,
    pub summary: SummaryState,
    /// Whether the farm keeps only the summary and its examples.
    pub expired: bool,
    /// Like `exit_status`, it is `None` while the summary is pending.
    pub build: Option<String>,
    pub exit_status: Option<u8>,
    pub seed_count: u64,
    pub pass_count: u64,
    pub fail_count: u64,
    pub harness_error_count: u64,
    /// The failures that may belong to any problem.
    pub unclassified_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemState {
    Open,
    /// Later campaigns lack it, but they do not show that it is fixed.
    Unconfirmed,
    Fixed,
}

/// What indicates that a problem is fixed.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FixEvidence {
    /// Its known failures pass on the build of this campaign. That does not confirm the fix.
    KnownFailurePasses { campaign_id: String },
    /// The probability is that of finding it in none of these seeds, had its rate not changed.
    PassingSeeds { seed_count: u64, probability: f64 },
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ProblemHistory {
    pub id: String,
    pub title: String,
    pub state: ProblemState,
    /// `PassingSeeds` if `state` is `Fixed`. It may be `KnownFailurePasses` if `state` is `Unconfirmed`.
    pub evidence: Option<FixEvidence>,
    pub first_campaign_id: String,
    pub first_seen_at: String,
    pub last_campaign_id: String,
    pub last_seen_at: String,
    pub failure_count: u64,
    /// The seeds with a verdict from its first to its last campaign, in the workloads in which it has occurred.
    pub seed_count: u64,
    /// `failure_count` divided by `seed_count`.
    pub rate: f64,
    /// Whether those seeds have unclassified failures, which may be its own.
    pub is_rate_lower_bound: bool,
    /// The oldest first. It is never empty.
    pub occurrences: Vec<Occurrence>,
}

/// A problem in one campaign.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Occurrence {
    #[serde(skip)]
    pub campaign_index: usize,
    pub campaign_id: String,
    pub status: FailureStatus,
    pub failure_count: u64,
    /// Its failures in the plans that the gate has derived from other failing seeds. They are no part of a rate.
    pub masked_count: u64,
    pub rate: f64,
    pub example_seed: Seed,
}

impl History {
    pub fn describe_counts(&self) -> String {
        let describe_state = |state: ProblemState| {
            let count = self.problems.iter().filter(|it| it.state == state).count();
            (count > 0).then(|| format!("{} {}", format_count(count as u64), state.get_name()))
        };
        let states = [
            ProblemState::Open,
            ProblemState::Unconfirmed,
            ProblemState::Fixed,
        ];
        let campaigns = format_quantity(self.campaigns.len() as u64, "campaign");
        if self.problems.is_empty() {
            return format!("No problem in {campaigns}");
        }
        format!(
            "{} in {campaigns}: {}",
            format_quantity(self.problems.len() as u64, "problem"),
            join_items(states.into_iter().filter_map(describe_state))
        )
    }

    /// Returns a sentence for each reason why the problems may be incomplete or outdated.
    pub fn list_warnings(&self) -> Vec<String> {
        let describe_campaigns = |text: &str, applies: fn(&HistoryCampaign) -> bool| {
            let count = self.campaigns.iter().filter(|it| applies(it)).count() as u64;
            (count > 0).then(|| format!("{text}: {}.", format_quantity(count, "campaign")))
        };
        let truncation =
            "Older campaigns are not listed, so a problem may have begun earlier; raise --limit.";
        let warnings = [
            self.is_truncated.then(|| truncation.to_owned()),
            describe_campaigns("Running or not summarized yet", |it| {
                it.summary == SummaryState::Pending
            }),
            describe_campaigns("Revised since their summary", |it| {
                it.summary == SummaryState::Revised
            }),
            describe_campaigns("With failures that are not shrunk or not listed", |it| {
                it.unclassified_count > 0
            }),
        ];
        warnings.into_iter().flatten().collect()
    }

    pub fn format_occurrence_rate(&self, occurrence: &Occurrence) -> String {
        let is_lower_bound = self.get_campaign(occurrence).unclassified_count > 0;
        format_bounded_rate(occurrence.rate, is_lower_bound)
    }

    pub fn get_campaign(&self, occurrence: &Occurrence) -> &HistoryCampaign {
        &self.campaigns[occurrence.campaign_index]
    }
}

impl HistoryCampaign {
    pub fn format_labels(&self) -> String {
        format_labels(&self.labels)
    }

    pub fn describe_result(&self) -> String {
        let result = match self.exit_status {
            _ if self.summary == SummaryState::Pending => return "pending".to_owned(),
            Some(status) => format!("exit status {status}"),
            None => "unknown".to_owned(),
        };
        match self.summary {
            SummaryState::Current if self.expired => format!("{result}, expired"),
            SummaryState::Revised if self.expired => format!("{result}, expired and revised"),
            SummaryState::Revised => format!("{result}, revised"),
            _ => result,
        }
    }
}

impl ProblemState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Unconfirmed => "unconfirmed",
            Self::Fixed => "fixed",
        }
    }
}

impl ProblemHistory {
    pub fn get_first_occurrence(&self) -> &Occurrence {
        &self.occurrences[0]
    }

    pub fn get_last_occurrence(&self) -> &Occurrence {
        self.occurrences.last().expect("a problem has occurred")
    }

    pub fn format_rate(&self) -> String {
        format_bounded_rate(self.rate, self.is_rate_lower_bound)
    }

    pub fn describe_campaign_count(&self) -> String {
        format_quantity(self.occurrences.len() as u64, "campaign")
    }

    pub fn explain_state(&self) -> String {
        match (&self.evidence, self.state) {
            (Some(FixEvidence::KnownFailurePasses { campaign_id }), _) => format!(
                "Unconfirmed: its known failure passes on the build of campaign {campaign_id}, but a change of timing can \
                 cause that too. More seeds of its scenario must pass to confirm a fix."
            ),
            (Some(FixEvidence::PassingSeeds { seed_count, .. }), _) => format!(
                "Fixed: {} passed on later builds, which its earlier rate would give less than once in 1,000.",
                format_quantity(*seed_count, "seed")
            ),
            (None, ProblemState::Open) => {
                "Open: the last build that has run its scenario has it, or its known failure still fails."
                    .to_owned()
            }
            (None, _) => {
                "Unconfirmed: later builds have not shown it, but too few of their seeds pass, or another failure may belong to it."
                    .to_owned()
            }
        }
    }
}

impl Occurrence {
    pub fn get_status_name(&self) -> &'static str {
        match self.status {
            FailureStatus::Regression => "regression",
            FailureStatus::New => "new",
            FailureStatus::Review => "review",
            FailureStatus::Explained => "explained",
            FailureStatus::Known => "known",
        }
    }

    pub fn describe_counts(&self) -> String {
        let seeds = format_quantity(self.failure_count, "seed");
        match self.masked_count {
            0 => seeds,
            count => format!("{seeds}, {} masked", format_count(count)),
        }
    }
}

pub fn format_labels(labels: &BTreeMap<String, String>) -> String {
    Vec::from_iter(labels.iter().map(|(key, value)| format!("{key}={value}"))).join(" ")
}

/// Formats a share of seeds. A rate of 0 is that of a problem which was only ever masked.
pub fn format_rate(rate: f64) -> String {
    match rate {
        ..=0.0 => "masked".to_owned(),
        ..0.01 => format!("1 in {}", format_count(rate.recip().round() as u64)),
        _ => format!("{:.1}%", rate * 100.0),
    }
}

fn format_bounded_rate(rate: f64, is_lower_bound: bool) -> String {
    let prefix = if is_lower_bound && rate > 0.0 {
        "≥ "
    } else {
        ""
    };
    format!("{prefix}{}", format_rate(rate))
}

/// Returns the date of a time of the form `2025-01-31T23:59:00Z`.
pub fn get_date(time: &str) -> &str {
    time.split('T').next().unwrap_or_default()
}
