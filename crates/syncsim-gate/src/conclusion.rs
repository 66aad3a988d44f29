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
    /// It cannot be compared with a baseline, or it was not judged.
    #[default]
    New,
    /// The evidence does not decide it, or the baseline has it and no committed file covers it.
    Review,
    /// The build with the known bugs fixed passes its plans.
    Explained,
    Known,
}

/// Why a failure is neither known nor a regression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UndecidedReason {
    /// The fixed build fails one of its plans, and no baseline shows that this failure is old.
    FixedBuildFails,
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
    /// The baseline does not fail alike. Only the samples with its symptom and its kinds of fault have run variants.
    NotSampled,
}

/// What the executions show about one failure, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    Regression,
    /// No file covers it, and there is no baseline.
    New,
    Unshrunk,
    Undecided(UndecidedReason),
    /// The baseline has it too, but no file covers it.
    Old,
    Explained,
    Known,
}

impl Finding {
    pub fn get_status(self) -> FailureStatus {
        use UndecidedReason::{BaselineCannotRun, FixedBuildFails, NoBaseline};
        match self {
            Self::Regression => FailureStatus::Regression,
            Self::New
            | Self::Unshrunk
            | Self::Undecided(NoBaseline | BaselineCannotRun | FixedBuildFails) => {
                FailureStatus::New
            }
            Self::Undecided(_) | Self::Old => FailureStatus::Review,
            Self::Explained => FailureStatus::Explained,
            Self::Known => FailureStatus::Known,
        }
    }
}

/// The most urgent part of a [`Conclusion`]. The first is the most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConclusionClass {
    /// A known failure masks a harness error that the baseline lacks.
    Error,
    Regression,
    New,
    Review,
    Explained,
    Known,
}

/// The counters of the same names in the `Coverage` of passing plans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedEdits {
    pub required_edit_count: u64,
    pub checked_edit_count: u64,
}

impl CheckedEdits {
    pub(crate) fn add_counts(&mut self, other: Self) {
        self.required_edit_count = self
            .required_edit_count
            .saturating_add(other.required_edit_count);
        self.checked_edit_count = self
            .checked_edit_count
            .saturating_add(other.checked_edit_count);
    }
}

impl From<&Coverage> for CheckedEdits {
    fn from(coverage: &Coverage) -> Self {
        Self {
            required_edit_count: coverage.required_edit_count,
            checked_edit_count: coverage.checked_edit_count,
        }
    }
}

/// A set of seeds whose lowest [`SAMPLE_COUNT`](crate::SAMPLE_COUNT) members get a thorough judgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SampleKey(pub [u8; 32]);

/// The failure of a plan that the gate has derived from a seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedFailure {
    pub finding: Finding,
    pub failure: ShrunkFailure,
    /// Its sample key, if the baseline does not fail the shrunk plan alike.
    pub difference: Option<SampleKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conclusion {
    /// That of the seed's own failure.
    pub finding: Finding,
    /// Like that of a [`MaskedFailure`], for the seed's own failure.
    pub difference: Option<SampleKey>,
    /// Those that are neither known nor explained, the most urgent first.
    pub masked_failures: Vec<MaskedFailure>,
    /// A harness error that the baseline lacks. Its plan is not shrunk, and its violation has the error's text.
    /// `masked_failures` is then empty.
    pub masked_error: Option<(HarnessErrorReason, Box<ShrunkFailure>)>,
    /// What the passing plans of the search for masked failures have checked, or `None` without one.
    pub cleared_edits: Option<CheckedEdits>,
    /// Whether each plan that differs from the baseline has run variants.
    pub is_thorough: bool,
}

impl From<Finding> for Conclusion {
    fn from(finding: Finding) -> Self {
        Self {
            finding,
            difference: None,
            masked_failures: Vec::new(),
            masked_error: None,
            cleared_edits: None,
            is_thorough: false,
        }
    }
}

impl Conclusion {
    /// Returns the status of the seed's own failure.
    pub fn get_status(&self) -> FailureStatus {
        self.finding.get_status()
    }

    pub fn get_class(&self) -> ConclusionClass {
        let statuses = self.list_masked_failures().into_iter().map(|it| it.0);
        match statuses.fold(self.get_status(), Ord::min) {
            _ if self.masked_error.is_some() => ConclusionClass::Error,
            FailureStatus::Regression => ConclusionClass::Regression,
            FailureStatus::New => ConclusionClass::New,
            FailureStatus::Review => ConclusionClass::Review,
            FailureStatus::Explained => ConclusionClass::Explained,
            FailureStatus::Known => ConclusionClass::Known,
        }
    }

    /// The files of `masked_failures/` number these from 1.
    pub fn list_masked_failures(&self) -> Vec<(FailureStatus, &ShrunkFailure)> {
        self.masked_failures
            .iter()
            .map(|masked| (masked.finding.get_status(), &masked.failure))
            .collect()
    }

    /// A masked failure comes with its number in [`Self::list_masked_failures`]. `None` is the seed's own failure.
    pub fn list_undecided_failures(
        &self,
    ) -> Vec<(UndecidedReason, Option<(usize, &ShrunkFailure)>)> {
        let masked_failures = (1..)
            .zip(&self.masked_failures)
            .map(|(number, masked)| (masked.finding, Some((number, &masked.failure))));
        std::iter::once((self.finding, None))
            .chain(masked_failures)
            .filter_map(|(finding, failure)| match finding {
                Finding::Undecided(reason) => Some((reason, failure)),
                _ => None,
            })
            .collect()
    }

    /// Its file in `masked_failures/` has the number 1.
    pub fn find_masked_error(&self) -> Option<(HarnessErrorReason, &ShrunkFailure)> {
        let (reason, failure) = self.masked_error.as_ref()?;
        Some((*reason, failure))
    }
}
