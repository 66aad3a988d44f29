//! What `syncsim compare` found: the problems of two campaigns, and the changes in coverage and cost.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::line_coverage::LineCoverage;
use crate::problem::Problem;
use crate::summary::{CampaignOutcome, Summary};
use crate::text::{format_count, format_quantity, format_seconds};
use crate::untested::UntestedFeature;

const COMPARISON_VERSION: u32 = 1;

/// The value of `compare --json`.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub version: u32,
    pub outcome: ComparisonOutcome,
    pub old: ComparedCampaign,
    pub new: ComparedCampaign,
    /// In the order of [`ProblemStatus`].
    pub problems: Vec<ComparedProblem>,
    /// What took effect in the old campaign only.
    pub newly_untested: Vec<UntestedFeature>,
    /// What the old campaign left untested, and the new one did not.
    pub newly_tested: Vec<UntestedFeature>,
    /// Functions that ran in the old campaign's sample or did not exist, and never ran in the new one's.
    pub newly_unexecuted_functions: Vec<String>,
    /// What makes the comparison say less than it seems to.
    pub warnings: Vec<String>,
}

/// The highest that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ComparisonOutcome {
    NoNewProblem,
    NewProblem,
    /// One of the campaigns has one, so some of its problems may be unknown.
    HarnessError,
}

impl ComparisonOutcome {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::NoNewProblem => "NO NEW PROBLEM",
            Self::NewProblem => "NEW PROBLEM",
            Self::HarnessError => "HARNESS ERROR",
        }
    }
}

/// The identity and the totals of one side.
#[derive(Clone, Debug, Serialize)]
pub struct ComparedCampaign {
    pub directory: String,
    pub name: String,
    pub submitted_at: Option<String>,
    pub build: String,
    pub seed_count: u64,
    pub fail_count: u64,
    pub harness_error_count: u64,
    pub required_edit_count: u64,
    pub checked_edit_count: u64,
    pub untested_count: u64,
    /// Both are `None` without line coverage.
    pub executed_line_count: Option<u64>,
    pub line_count: Option<u64>,
    pub cpu_seconds_per_execution: f64,
    pub total_seconds: f64,
}

/// A problem of the new campaign if it is new or persisting, and otherwise one of the old campaign.
#[derive(Clone, Debug, Serialize)]
pub struct ComparedProblem {
    pub status: ProblemStatus,
    /// For a persisting problem, the IDs that it had in the old campaign.
    pub old_ids: Vec<String>,
    /// The failing seeds that it had in the old campaign. It is 0 for a new problem.
    pub old_failure_count: u64,
    #[serde(flatten)]
    pub problem: Problem,
}

/// What became of a problem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemStatus {
    New,
    Persisting,
    /// A saved plan still fails on the new build, but no seed of the new campaign did so.
    NotFound,
    /// No saved plan fails as before, but one has another result than a pass, or there is none.
    Unresolved,
    /// All its saved plans pass on the new build.
    Fixed,
}

impl ProblemStatus {
    pub const ALL: [Self; 5] = [
        Self::New,
        Self::Persisting,
        Self::NotFound,
        Self::Unresolved,
        Self::Fixed,
    ];

    pub fn get_label(self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Persisting => "persisting",
            Self::NotFound => "not found",
            Self::Unresolved => "unresolved",
            Self::Fixed => "fixed",
        }
    }

    /// Returns a sentence that defines the status.
    pub fn get_explanation(self) -> &'static str {
        match self {
            Self::New => {
                "No saved plan of the old campaign fails like this on the new build, or the old build passes this one."
            }
            Self::Persisting => {
                "A saved plan of the old campaign fails like this on the new build."
            }
            Self::NotFound => {
                "Its saved plan still fails on the new build, but no seed of the new campaign fails like it."
            }
            Self::Unresolved => {
                "Its saved plan has another failure or a harness error on the new build, or it has no shrunk plan."
            }
            Self::Fixed => {
                "Its saved plans pass on the new build, except any that belong to a persisting problem."
            }
        }
    }
}

impl ComparedCampaign {
    fn new((directory, summary): (&str, &Summary)) -> Self {
        let line_counts = summary
            .line_coverage
            .as_ref()
            .map(LineCoverage::count_lines);
        let execution_count = summary.seed_count + summary.verified_count;
        Self {
            directory: directory.to_owned(),
            name: summary.get_name().to_owned(),
            submitted_at: summary.submitted_at.clone(),
            build: summary.build.clone(),
            seed_count: summary.seed_count,
            fail_count: summary.fail_count,
            harness_error_count: summary.harness_error_count,
            required_edit_count: summary.coverage.required_edit_count,
            checked_edit_count: summary.coverage.checked_edit_count,
            untested_count: summary.untested.len() as u64,
            executed_line_count: line_counts.map(|counts| counts.0),
            line_count: line_counts.map(|counts| counts.1),
            cpu_seconds_per_execution: summary.execution_cpu_seconds
                / execution_count.max(1) as f64,
            total_seconds: summary.total_seconds,
        }
    }

    fn list_measures(&self) -> [(&'static str, String); 8] {
        let format_share = |count: u64, total: u64| {
            let percent = count as f64 * 100.0 / total.max(1) as f64;
            format!("{} ({percent:.1}%)", format_count(count))
        };
        let lines = self.executed_line_count.zip(self.line_count);
        [
            ("Seeds", format_count(self.seed_count)),
            (
                "Failing seeds",
                format_share(self.fail_count, self.seed_count),
            ),
            ("Harness errors", format_count(self.harness_error_count)),
            (
                "Edits checked",
                format_share(self.checked_edit_count, self.required_edit_count),
            ),
            (
                "Lines executed",
                lines.map_or("unknown".into(), |(count, total)| {
                    format_share(count, total)
                }),
            ),
            ("Untested features", format_count(self.untested_count)),
            (
                "CPU time per execution",
                format_seconds(self.cpu_seconds_per_execution),
            ),
            ("Duration", format_seconds(self.total_seconds)),
        ]
    }
}

impl Comparison {
    /// Each side is an output directory's path and its summary.
    pub fn new(
        old: (&str, &Summary),
        new: (&str, &Summary),
        mut problems: Vec<ComparedProblem>,
    ) -> Self {
        problems.sort_by_key(|problem| problem.status);
        let mut warnings = Vec::new();
        for (directory, summary) in [old, new] {
            if summary.is_vacuous() {
                warnings.push(format!("The campaign in {directory} checked nothing."));
            } else if let count @ 1.. =
                summary.harness_error_count + summary.count_masked_harness_errors()
            {
                let errors = format_quantity(count, "harness error");
                warnings.push(format!("The campaign in {directory} has {errors}."));
            }
        }
        let is_harness_error =
            |summary: &Summary| summary.get_outcome() == CampaignOutcome::HarnessError;
        let outcome = if is_harness_error(old.1) || is_harness_error(new.1) {
            ComparisonOutcome::HarnessError
        } else if problems
            .iter()
            .any(|problem| problem.status == ProblemStatus::New)
        {
            ComparisonOutcome::NewProblem
        } else {
            ComparisonOutcome::NoNewProblem
        };
        // A summary that has no date is of a release that did not list what was untested.
        let has_untested = old.1.submitted_at.is_some() && new.1.submitted_at.is_some();
        let subtract = |first: &Summary, second: &Summary| match has_untested {
            true => subtract_features(&first.untested, &second.untested),
            false => Vec::new(),
        };
        if !has_untested {
            warnings
                .push("Untested features are not compared: a campaign does not list them.".into());
        }
        Self {
            version: COMPARISON_VERSION,
            outcome,
            old: ComparedCampaign::new(old),
            new: ComparedCampaign::new(new),
            problems,
            newly_untested: subtract(new.1, old.1),
            newly_tested: subtract(old.1, new.1),
            newly_unexecuted_functions: list_newly_unexecuted_functions(old.1, new.1),
            warnings,
        }
    }

    pub fn count_problems(&self, status: ProblemStatus) -> u64 {
        self.problems
            .iter()
            .filter(|problem| problem.status == status)
            .count() as u64
    }

    /// Returns the number of problems of each status, such as `1 new, 2 persisting, 0 fixed`.
    pub fn describe_counts(&self) -> String {
        let describe_status = |status| {
            let count = self.count_problems(status);
            let is_rare = matches!(status, ProblemStatus::NotFound | ProblemStatus::Unresolved);
            (count > 0 || !is_rare).then(|| format!("{count} {}", status.get_label()))
        };
        Vec::from_iter(ProblemStatus::ALL.into_iter().filter_map(describe_status)).join(", ")
    }

    /// Returns the name, the old value and the new value of each measure of coverage and cost.
    pub fn list_measures(&self) -> Vec<[String; 3]> {
        let pairs = std::iter::zip(self.old.list_measures(), self.new.list_measures());
        pairs
            .map(|((name, old), (_, new))| [name.to_owned(), old, new])
            .collect()
    }
}

fn subtract_features(
    first: &[UntestedFeature],
    second: &[UntestedFeature],
) -> Vec<UntestedFeature> {
    let keys = BTreeSet::from_iter(second.iter().map(|item| (item.category, &item.name)));
    let features = first
        .iter()
        .filter(|item| !keys.contains(&(item.category, &item.name)));
    features.cloned().collect()
}

fn list_newly_unexecuted_functions(old: &Summary, new: &Summary) -> Vec<String> {
    let list_functions = |summary: &Summary| {
        let files = summary.line_coverage.as_ref()?.files.iter();
        Some(BTreeSet::from_iter(files.flat_map(|file| {
            (file.unexecuted_functions.iter()).map(|function| format!("{}: {function}", file.path))
        })))
    };
    match (list_functions(old), list_functions(new)) {
        (Some(old), Some(new)) => new.difference(&old).cloned().collect(),
        _ => Vec::new(),
    }
}
