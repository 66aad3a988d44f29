//! What the gate says about one failing seed.

use serde::{Deserialize, Serialize};
use syncsim_core::result::Oracle;
use syncsim_runner::failure::ShrunkFailure;

/// The `status` of a failure and of its problem, the most urgent first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureStatus {
    /// The baseline does not have it.
    Regression,
    /// No committed file covers it, or it was not judged.
    #[default]
    New,
    Known,
}

/// Why a failure counts as known although it lacks the baseline's confirmation or a file. The weakest is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PresumptionRule {
    /// A file covers its oracle, kind and step kinds, and there is no baseline that can execute it.
    NoBaseline,
    /// A file covers those, and the baseline fails alike only after many changes of its counts and times.
    /// For a masked failure it suffices that most such changes make it pass on the current build too.
    ExactTiming,
    /// No file covers it, but it is no regression, and a file covers the symptom of a related plan.
    RelatedPlan,
}

/// The failure of a seed that was accepted by the weakest rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presumption {
    pub rule: PresumptionRule,
    pub oracle: Oracle,
    pub kind: String,
    /// `None` for the seed's own failure.
    pub masked_failure: Option<Box<ShrunkFailure>>,
}

/// A `ShrunkFailure` is one that the seed's own, known failure masked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    Regression(Option<Box<ShrunkFailure>>),
    New(Option<Box<ShrunkFailure>>),
    Unshrunk,
    /// Its failures are known, and it passes without their triggers.
    Cleared(Option<Presumption>),
    /// Its failures were known until the budget ended or too few edits remained.
    Untested(Option<Presumption>),
}

impl Conclusion {
    /// Returns the status of the seed's own failure.
    pub fn get_status(&self) -> FailureStatus {
        match self {
            Self::Regression(None) => FailureStatus::Regression,
            Self::New(None) | Self::Unshrunk => FailureStatus::New,
            _ => FailureStatus::Known,
        }
    }

    pub fn get_masked_failure(&self) -> Option<(FailureStatus, &ShrunkFailure)> {
        match self {
            Self::Regression(Some(failure)) => Some((FailureStatus::Regression, failure)),
            Self::New(Some(failure)) => Some((FailureStatus::New, failure)),
            _ => None,
        }
    }

    pub fn get_presumption(&self) -> Option<&Presumption> {
        match self {
            Self::Cleared(presumption) | Self::Untested(presumption) => presumption.as_ref(),
            _ => None,
        }
    }
}
