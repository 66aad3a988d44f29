//! The `problems` and `known_failures` of `summary.json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::result::{HarnessErrorReason, Oracle};
use syncsim_gate::Finding;
pub use syncsim_gate::{FailureStatus, GateOutcome, GateTally, SavedPlanStatus, UndecidedReason};

use crate::text::{format_count, format_quantity, format_step_counts};

/// The estimate of one root cause. The fields from `seed` on describe its simplest typical plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// Derived from the symptom and the kinds of steps, so it survives unrelated edits of the engine.
    pub id: String,
    pub title: String,
    /// The failing seeds, including those in which a known failure masked this problem.
    pub failure_count: u64,
    /// Further seeds that were not shrunk, and only have its oracle and kind. If it is `None`, as in the summary of an
    /// earlier release, `failure_count` includes them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub estimated_failure_count: Option<u64>,
    /// The gate gave each of its failures this status. Without `--known-failures` it is `new`. It is `None` in
    /// a comparison, which has its own `status`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status: Option<FailureStatus>,
    /// Whether `status` is `known` or `explained`. The summary of an earlier release has only this field.
    pub is_known: bool,
    /// If `status` is `review`, the number of its failures for each reason.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub review_reasons: BTreeMap<ReviewReason, u64>,
    /// The `id` of a more frequent problem that probably has the same root cause.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub variant_of: Option<String>,
    /// Indexes into `failure_groups`. A group can have failures of several problems.
    pub groups: Vec<usize>,
    /// The most suspicious first. It is empty if the build has no line coverage.
    pub suspects: Vec<Suspect>,
    pub seed: Seed,
    pub oracle: Oracle,
    pub kind: String,
    pub message: String,
    /// The oracle's further lines, such as the expected and the actual state.
    pub details: Vec<String>,
    /// `None` if no failure of the problem was shrunk.
    pub step_count: Option<usize>,
    /// The steps of that plan if each bulk step counts as its edits. `None` without such a step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expanded_step_count: Option<usize>,
    /// Relative to the output directory.
    pub failure_file: String,
    pub replay_command: String,
}

/// Why the gate neither accepts a failure nor calls it a regression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReviewReason {
    /// The baseline has the failure too, but no committed file covers it.
    NoFile,
    #[serde(untagged)]
    Undecided(UndecidedReason),
}

impl ReviewReason {
    /// Returns `None` unless the status of `finding` is `review`.
    pub fn from_finding(finding: Finding) -> Option<Self> {
        match finding {
            _ if finding.get_status() != FailureStatus::Review => None,
            Finding::Undecided(reason) => Some(Self::Undecided(reason)),
            _ => Some(Self::NoFile),
        }
    }
}

impl Problem {
    /// Returns a sentence for each reason why it needs review.
    pub fn list_review_reasons(&self) -> Vec<String> {
        let describe_count = |(reason, count): (&ReviewReason, &u64)| {
            let text = match *reason {
                ReviewReason::NoFile => "the baseline has it too, but no committed file covers it",
                ReviewReason::Undecided(reason) => describe_reason(reason),
            };
            format!("Review {}: {text}.", format_quantity(*count, "failure"))
        };
        self.review_reasons.iter().map(describe_count).collect()
    }

    /// Returns the size of the simplest plan.
    pub fn describe_plan(&self) -> String {
        (self.step_count).map_or("not shrunk".to_owned(), |count| {
            format_step_counts(count, self.expanded_step_count)
        })
    }
}

/// A line that a problem's plans execute, and their passing neighbors less often.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    pub file: String,
    pub line: u32,
    pub function: String,
}

impl std::fmt::Display for Suspect {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{}:{} in {}",
            self.file, self.line, self.function
        )
    }
}

/// What `--known-failures` established.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFailures {
    /// Identifies the names and contents of `files`, the baseline and the rules.
    pub digest: String,
    pub files: Vec<KnownFailureFile>,
    /// The digest of the build of `--baseline`.
    #[serde(default)]
    pub baseline: Option<String>,
    /// The digest of the build of `--fix-option` and `--fix-patch`.
    #[serde(default)]
    pub fixed_build: Option<String>,
    #[serde(flatten)]
    pub tally: GateTally,
    /// The failures that the evidence does not decide, by reason, oracle and kind.
    #[serde(default)]
    pub undecided_failures: Vec<UndecidedFailure>,
    /// The seeds of `harness_error_seed_count`, by reason.
    #[serde(default)]
    pub masked_harness_errors: Vec<MaskedHarnessError>,
}

/// Failures that are not known because nothing shows that the baseline has them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndecidedFailure {
    pub reason: UndecidedReason,
    pub oracle: Oracle,
    pub kind: String,
    pub seeds: Vec<Seed>,
    /// That of the first seed, relative to the output directory.
    pub failure_file: String,
}

fn describe_reason(reason: UndecidedReason) -> &'static str {
    match reason {
        UndecidedReason::NoBaseline => {
            "another build made its known failure; pass --baseline with the last accepted build"
        }
        UndecidedReason::FixedBuildFails => "the build with the fix does not pass its plans",
        UndecidedReason::NotSampled => {
            "the baseline does not fail alike; other seeds with this symptom and these faults have run variants"
        }
        UndecidedReason::BaselineCannotRun => "the baseline cannot run its plan",
        UndecidedReason::OtherMessage => "the baseline crashes there only with other messages",
        UndecidedReason::MovedTrigger => {
            "the baseline fails alike only with another timing; the change may have moved a known bug or added one"
        }
        UndecidedReason::ExactTiming => {
            "the baseline does not fail alike, and other timings do not show whether it has the bug"
        }
    }
}

impl UndecidedFailure {
    fn format_note(&self) -> String {
        let reason = describe_reason(self.reason);
        format!(
            "Not known: {}: {} ({}; {}), because {reason}.",
            self.oracle,
            self.kind,
            format_quantity(self.seeds.len() as u64, "seed"),
            self.failure_file
        )
    }
}

/// Harness errors that known failures mask, and that the baseline lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedHarnessError {
    pub reason: HarnessErrorReason,
    /// Like `failure_file`, that of the first seed.
    pub message: String,
    pub seeds: Vec<Seed>,
    /// It has the plan, which is not shrunk. The path is relative to the output directory.
    pub failure_file: String,
}

impl MaskedHarnessError {
    pub(crate) fn format_note(&self) -> String {
        format!(
            "A known failure masks the harness error {} ({}; {}): {}",
            self.reason,
            format_quantity(self.seeds.len() as u64, "seed"),
            self.failure_file,
            self.message.lines().next().unwrap_or_default(),
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFailureFile {
    pub name: String,
    pub status: SavedPlanStatus,
    /// Whether the fixed build does not pass its plan.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fails_with_fix: bool,
    /// The `id` of its problem, if the campaign has one.
    pub problem: Option<String>,
}

impl KnownFailures {
    /// Returns a sentence for each file that no longer fails as it was saved, and for each limit of the judgement.
    pub fn list_notes(&self, pass_count: u64, seed_count: u64) -> Vec<String> {
        let describe_file = |file: &KnownFailureFile| match file.status {
            _ if file.fails_with_fix => Some(format!(
                "The known failure {} does not pass on the build with the fix, and every one must.",
                file.name
            )),
            SavedPlanStatus::Failing => None,
            SavedPlanStatus::Fixed => Some(format!(
                "Fixed: the known failure {} no longer fails. Move it to the regression tests.",
                file.name
            )),
            SavedPlanStatus::Changed => Some(format!(
                "The known failure {} has another result on this build, and makes no failure known.",
                file.name
            )),
        };
        let mut notes: Vec<_> = self.files.iter().filter_map(describe_file).collect();
        let tally = &self.tally;
        notes.extend((self.masked_harness_errors.iter()).map(MaskedHarnessError::format_note));
        // A problem that needs review has its own reasons. The summary of an earlier release has no such problem.
        let is_in_problem = |failure: &&UndecidedFailure| {
            tally.review_seed_count > 0
                && ReviewReason::from_finding(Finding::Undecided(failure.reason)).is_some()
        };
        let undecided_failures = self
            .undecided_failures
            .iter()
            .filter(|it| !is_in_problem(it));
        notes.extend(undecided_failures.map(UndecidedFailure::format_note));
        if tally.review_seed_count > 0 {
            notes.push(format!(
                "Neither known nor shown to be a regression, and listed as problems to review: {}.",
                format_quantity(tally.review_seed_count, "failing seed"),
            ));
        }
        if tally.explained_seed_count > 0 {
            notes.push(format!(
                "Not tested for a failure that needs both a known and a new bug, but passed on the build with the fix: {}.",
                format_quantity(tally.explained_seed_count, "failing seed"),
            ));
        }
        if tally.cleared_seed_count > 0 {
            notes.push(format!(
                "Not tested for a bug that needs the trigger of a known failure, but passed without that trigger: {}.",
                format_quantity(tally.cleared_seed_count, "failing seed"),
            ));
        }
        if tally.untested_seed_count > 0 {
            notes.push(format!(
                "Not tested beyond a known failure, because no plan without its trigger passes: {}.",
                format_quantity(tally.untested_seed_count, "failing seed"),
            ));
        }
        if tally.unshrunk_seed_count > 0 {
            notes.push(format!(
                "Not shrunk, and therefore not known: {}.",
                format_quantity(tally.unshrunk_seed_count, "failing seed"),
            ));
        }
        if tally.pending_file_count > 0 {
            notes.push(format!(
                "Not executed yet: {}.",
                format_quantity(tally.pending_file_count, "known failure")
            ));
        }
        if tally.pending_seed_count > 0 {
            notes.push(format!(
                "Not compared with the known failures yet: {}. The same command resumes the comparison.",
                format_quantity(tally.pending_seed_count, "failing seed"),
            ));
        } else if tally.decide_outcome(pass_count, seed_count) == GateOutcome::TestedTooLittle {
            notes.push(format!(
                "The campaign tested too little: {} of {} pass without the triggers of known failures, \
                 and half must.",
                format_count(pass_count + tally.count_tested_seeds()),
                format_quantity(seed_count, "seed"),
            ));
        }
        notes
    }
}
