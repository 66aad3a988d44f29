//! What the gate says about one failing seed.

use serde::{Deserialize, Serialize};
use syncsim_core::result::{Coverage, HarnessErrorReason};
use syncsim_runner::failure::ShrunkFailure;

/// The `status` of a failure and of its problem, the most urgent first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureStatus {
    /// The baseline does not have it.
    Regression,
    /// No committed file covers it, the evidence does not decide it, or it was not judged.
    #[default]
    New,
    Known,
}

/// Why the evidence does not show whether the baseline has a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UndecidedReason {
    /// There is no baseline, and the files that cover it were made by another build, from other seeds.
    NoBaseline,
    /// The baseline refuses the plan, or has a harness error.
    BaselineCannotRun,
    /// The baseline does not fail alike, and the search among other timings has ended without an answer.
    ExactTiming,
    /// The baseline crashes in the same function, but has not shown this message.
    OtherMessage,
    /// The baseline does not fail alike, but it does in a close variant that the current build passes.
    MovedTrigger,
}

/// The counters of the same names in the `Coverage` of a passing remainder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedEdits {
    pub required_edit_count: u64,
    pub checked_edit_count: u64,
}

impl From<&Coverage> for CheckedEdits {
    fn from(coverage: &Coverage) -> Self {
        Self {
            required_edit_count: coverage.required_edit_count,
            checked_edit_count: coverage.checked_edit_count,
        }
    }
}

/// A `ShrunkFailure` is one that the seed's own, known failure masked. `None` stands for the seed's own failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    Regression(Option<Box<ShrunkFailure>>),
    Undecided(UndecidedReason, Option<Box<ShrunkFailure>>),
    /// No file covers the seed's own failure.
    New,
    /// The baseline has these failures too, but no file covers them. Each has another symptom.
    MaskedNew(Vec<ShrunkFailure>),
    /// The baseline lacks this harness error. The plan is not shrunk, and the violation has the error's text.
    MaskedHarnessError(HarnessErrorReason, Box<ShrunkFailure>),
    Unshrunk,
    /// Its failures are known, and it passes without their triggers.
    Cleared(CheckedEdits),
    /// Its failures were known until the budget ended or too few edits remained.
    Untested,
}

impl Conclusion {
    /// Returns the status of the seed's own failure.
    pub fn get_status(&self) -> FailureStatus {
        match self {
            Self::Regression(None) => FailureStatus::Regression,
            Self::Undecided(_, None) | Self::New | Self::Unshrunk => FailureStatus::New,
            _ => FailureStatus::Known,
        }
    }

    pub fn list_masked_failures(&self) -> Vec<(FailureStatus, &ShrunkFailure)> {
        match self {
            Self::Regression(Some(failure)) => vec![(FailureStatus::Regression, failure)],
            Self::Undecided(_, Some(failure)) => vec![(FailureStatus::New, failure)],
            Self::MaskedNew(failures) => {
                Vec::from_iter(failures.iter().map(|failure| (FailureStatus::New, failure)))
            }
            _ => Vec::new(),
        }
    }
}
