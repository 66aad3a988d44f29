//! The exit status as a function of the conclusions.
//!
//! | First row that applies | Outcome |
//! | --- | --- |
//! | A failing seed has no conclusion yet, or a committed file no result | `Incomplete` |
//! | A known failure masks a harness error that the baseline lacks | `HarnessError` |
//! | A committed file does not pass on the fixed build | `FilesFailWithFix` |
//! | A seed has a regression, a new failure or one that was not shrunk | `NewFailures` |
//! | Fewer than half of the seeds pass, as they are, in a derived plan or on the fixed build | `TestedTooLittle` |
//! | A failure needs review | `Review` |
//! | Otherwise | `Accepted` |

use serde::{Deserialize, Serialize};

use crate::conclusion::{CheckedEdits, Conclusion, ConclusionClass, Finding};
use crate::inputs::FileChecks;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GateOutcome {
    Accepted,
    Review,
    TestedTooLittle,
    NewFailures,
    FilesFailWithFix,
    HarnessError,
    Incomplete,
}

/// The counts of a campaign's failing seeds by conclusion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GateTally {
    pub regression_seed_count: u64,
    pub new_seed_count: u64,
    pub unshrunk_seed_count: u64,
    /// Their most urgent failure has the status `review`.
    pub review_seed_count: u64,
    /// Those of `review_seed_count` that have a passing plan, as a cleared seed does.
    pub cleared_review_seed_count: u64,
    /// The fixed build passes them, and they mask no failure that is not known.
    pub explained_seed_count: u64,
    /// They have only known failures, and an extra plan or a remainder of theirs passes.
    pub cleared_seed_count: u64,
    /// They had only known failures until their budget ended.
    pub untested_seed_count: u64,
    /// Their known failure masks a harness error that the baseline lacks.
    pub harness_error_seed_count: u64,
    /// In the summary of an earlier release, the seeds that it accepted without evidence. They count as new.
    pub presumed_seed_count: u64,
    /// The sums over the passing plans of the seeds of `count_tested_seeds`. It is `None` without one, and in the summary of an
    /// earlier release.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cleared_edits: Option<CheckedEdits>,
    /// They have no conclusion yet.
    pub pending_seed_count: u64,
    /// The committed files that have no result yet.
    pub pending_file_count: u64,
    /// The committed files that do not pass on the fixed build.
    pub unfixed_file_count: u64,
}

impl GateTally {
    /// Returns a tally without seeds. `checks` is empty while the `file_count` committed files have no result.
    pub fn from_files(file_count: usize, checks: &FileChecks) -> Self {
        let results = || checks.checks.iter().take(file_count).flatten();
        Self {
            pending_file_count: (file_count - results().count()) as u64,
            unfixed_file_count: results().filter(|check| check.fails_with_fix).count() as u64,
            ..Self::default()
        }
    }

    /// Counts those of `fail_count` failing seeds that have no conclusion: `unshrunk_count` never get one, and the
    /// others are pending.
    pub fn add_unjudged_seeds(
        &mut self,
        fail_count: u64,
        conclusion_count: u64,
        unshrunk_count: u64,
    ) {
        self.unshrunk_seed_count += unshrunk_count;
        self.pending_seed_count = fail_count.saturating_sub(conclusion_count + unshrunk_count);
    }

    /// Counts one failing seed, whose `conclusion` is `None` while it is pending.
    pub fn add_seed(&mut self, conclusion: Option<&Conclusion>) {
        let Some(conclusion) = conclusion else {
            self.pending_seed_count += 1;
            return;
        };
        let class = conclusion.get_class();
        let is_cleared = conclusion.cleared_edits.is_some();
        *match class {
            ConclusionClass::Error => &mut self.harness_error_seed_count,
            ConclusionClass::Regression => &mut self.regression_seed_count,
            _ if conclusion.finding == Finding::Unshrunk => &mut self.unshrunk_seed_count,
            ConclusionClass::New => &mut self.new_seed_count,
            ConclusionClass::Review => &mut self.review_seed_count,
            ConclusionClass::Explained => &mut self.explained_seed_count,
            ConclusionClass::Known if is_cleared => &mut self.cleared_seed_count,
            ConclusionClass::Known => &mut self.untested_seed_count,
        } += 1;
        if class >= ConclusionClass::Review
            && let Some(edits) = conclusion.cleared_edits
        {
            self.cleared_edits.get_or_insert_default().add_counts(edits);
            self.cleared_review_seed_count += u64::from(class == ConclusionClass::Review);
        }
    }

    /// Returns the number of failing seeds for which another plan, or the fixed build, has passed.
    pub fn count_tested_seeds(&self) -> u64 {
        self.cleared_seed_count + self.cleared_review_seed_count + self.explained_seed_count
    }

    /// Returns true if at least half of `seed_count` seeds pass, as they are or once cleared.
    pub fn has_tested_enough(&self, pass_count: u64, seed_count: u64) -> bool {
        (pass_count + self.count_tested_seeds()) * 2 >= seed_count
    }

    pub fn decide_outcome(&self, pass_count: u64, seed_count: u64) -> GateOutcome {
        let new_count = self.new_seed_count + self.unshrunk_seed_count + self.presumed_seed_count;
        if self.pending_seed_count + self.pending_file_count > 0 {
            GateOutcome::Incomplete
        } else if self.harness_error_seed_count > 0 {
            GateOutcome::HarnessError
        } else if self.unfixed_file_count > 0 {
            GateOutcome::FilesFailWithFix
        } else if self.regression_seed_count + new_count > 0 {
            GateOutcome::NewFailures
        } else if !self.has_tested_enough(pass_count, seed_count) {
            GateOutcome::TestedTooLittle
        } else if self.review_seed_count > 0 {
            GateOutcome::Review
        } else {
            GateOutcome::Accepted
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conclusion::UndecidedReason::{
        BaselineCannotRun, ExactTiming, FixedBuildFails, MovedTrigger, NoBaseline, NotSampled,
        OtherMessage,
    };

    fn create_cleared_seed(finding: Finding) -> Option<Conclusion> {
        Some(Conclusion {
            cleared_edits: Some(CheckedEdits::default()),
            ..finding.into()
        })
    }

    fn decide_outcome(pass_count: u64, conclusions: &[&Option<Conclusion>]) -> GateOutcome {
        let mut tally = GateTally::default();
        for conclusion in conclusions {
            tally.add_seed(conclusion.as_ref());
        }
        tally.decide_outcome(pass_count, pass_count + conclusions.len() as u64)
    }

    #[test]
    fn outcome_is_the_first_row_that_applies() {
        use Finding::{Explained, Known, New, Old, Regression, Unshrunk};
        use GateOutcome::{Accepted, Incomplete, NewFailures, Review, TestedTooLittle};
        let [cleared, explained, old] = &[Known, Explained, Old].map(create_cleared_seed);
        let [untested, untested_old, new, regression, unshrunk] =
            &[Known, Old, New, Regression, Unshrunk].map(|finding| Some(finding.into()));
        for (pass_count, conclusions, expected) in [
            (4, vec![], Accepted),
            (0, vec![cleared, untested], Accepted),
            (0, vec![explained, untested], Accepted),
            (1, vec![untested], Accepted),
            (1, vec![untested, untested], TestedTooLittle),
            (0, vec![cleared, untested, untested], TestedTooLittle),
            (9, vec![cleared, old], Review),
            (0, vec![old, untested], Review),
            (0, vec![untested_old, untested], TestedTooLittle),
            (9, vec![old, regression], NewFailures),
            (9, vec![explained, regression], NewFailures),
            (9, vec![cleared, new], NewFailures),
            (9, vec![cleared, unshrunk], NewFailures),
            (0, vec![untested, new], NewFailures),
            (9, vec![cleared, &None], Incomplete),
            (9, vec![regression, &None], Incomplete),
        ] {
            let outcome = decide_outcome(pass_count, &conclusions);
            assert_eq!(outcome, expected, "{pass_count} passes and {conclusions:?}");
        }
    }

    #[test]
    fn undecided_failure_needs_review_only_if_the_baseline_has_executed_it() {
        let decide_reason = |reason| {
            let conclusion = create_cleared_seed(Finding::Undecided(reason));
            decide_outcome(9, &[&conclusion])
        };
        for reason in [MovedTrigger, ExactTiming, OtherMessage, NotSampled] {
            assert_eq!(decide_reason(reason), GateOutcome::Review);
        }
        for reason in [NoBaseline, BaselineCannotRun, FixedBuildFails] {
            assert_eq!(decide_reason(reason), GateOutcome::NewFailures);
        }
    }

    #[test]
    fn file_that_fails_with_the_fix_precedes_a_regression_but_no_harness_error() {
        let mut tally = GateTally {
            unfixed_file_count: 1,
            regression_seed_count: 1,
            ..GateTally::default()
        };
        assert_eq!(tally.decide_outcome(8, 10), GateOutcome::FilesFailWithFix);
        tally.harness_error_seed_count = 1;
        assert_eq!(tally.decide_outcome(8, 10), GateOutcome::HarnessError);
    }

    #[test]
    fn presumptions_of_an_earlier_release_are_not_accepted() {
        let tally = GateTally {
            cleared_seed_count: 1,
            presumed_seed_count: 1,
            ..GateTally::default()
        };
        assert_eq!(tally.decide_outcome(9, 10), GateOutcome::NewFailures);
    }
}
