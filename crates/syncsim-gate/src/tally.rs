//! The exit status as a function of the conclusions.
//!
//! | First row that applies | Outcome |
//! | --- | --- |
//! | A failing seed has no conclusion yet, or a committed file no result | `Incomplete` |
//! | A known failure masks a harness error that the baseline lacks | `HarnessError` |
//! | A seed has a regression, a new failure or one that was not shrunk | `NewFailures` |
//! | Fewer than half of the seeds pass, as they are or without their triggers | `TestedTooLittle` |
//! | Otherwise | `Accepted` |

use serde::{Deserialize, Serialize};

use crate::conclusion::{CheckedEdits, Conclusion};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GateOutcome {
    Accepted,
    TestedTooLittle,
    NewFailures,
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
    /// They have only known failures, and pass without the steps that trigger those.
    pub cleared_seed_count: u64,
    /// They had only known failures until their budget ended.
    pub untested_seed_count: u64,
    /// Their known failure masks a harness error that the baseline lacks.
    pub harness_error_seed_count: u64,
    /// In the summary of an earlier release, the seeds that it accepted without evidence. They count as new.
    pub presumed_seed_count: u64,
    /// The sums over the passing remainders of the cleared seeds. It is `None` without one, and in the summary of an
    /// earlier release.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cleared_edits: Option<CheckedEdits>,
    /// They have no conclusion yet.
    pub pending_seed_count: u64,
    /// The committed files that have no result yet.
    pub pending_file_count: u64,
}

impl GateTally {
    /// Counts one failing seed, whose `conclusion` is `None` while it is pending.
    pub fn add_seed(&mut self, conclusion: Option<&Conclusion>) {
        *match conclusion {
            None => &mut self.pending_seed_count,
            Some(Conclusion::Regression(_)) => &mut self.regression_seed_count,
            Some(Conclusion::New | Conclusion::MaskedNew(_) | Conclusion::Undecided(..)) => {
                &mut self.new_seed_count
            }
            Some(Conclusion::MaskedHarnessError(..)) => &mut self.harness_error_seed_count,
            Some(Conclusion::Unshrunk) => &mut self.unshrunk_seed_count,
            Some(Conclusion::Cleared(edits)) => {
                let sums = self.cleared_edits.get_or_insert_default();
                sums.required_edit_count += edits.required_edit_count;
                sums.checked_edit_count += edits.checked_edit_count;
                &mut self.cleared_seed_count
            }
            Some(Conclusion::Untested) => &mut self.untested_seed_count,
        } += 1;
    }

    /// Returns true if at least half of `seed_count` seeds pass, as they are or once cleared.
    pub fn has_tested_enough(&self, pass_count: u64, seed_count: u64) -> bool {
        (pass_count + self.cleared_seed_count) * 2 >= seed_count
    }

    pub fn decide_outcome(&self, pass_count: u64, seed_count: u64) -> GateOutcome {
        let new_count = self.new_seed_count + self.unshrunk_seed_count + self.presumed_seed_count;
        if self.pending_seed_count + self.pending_file_count > 0 {
            GateOutcome::Incomplete
        } else if self.harness_error_seed_count > 0 {
            GateOutcome::HarnessError
        } else if self.regression_seed_count + new_count > 0 {
            GateOutcome::NewFailures
        } else if !self.has_tested_enough(pass_count, seed_count) {
            GateOutcome::TestedTooLittle
        } else {
            GateOutcome::Accepted
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outcome_is_the_first_row_that_applies() {
        use Conclusion::{Cleared, New, Regression, Unshrunk, Untested};
        use GateOutcome::{Accepted, Incomplete, NewFailures, TestedTooLittle};
        let edits = CheckedEdits::default();
        for (pass_count, conclusions, expected) in [
            (4, vec![], Accepted),
            (0, vec![Some(Cleared(edits)), Some(Untested)], Accepted),
            (1, vec![Some(Untested)], Accepted),
            (1, vec![Some(Untested), Some(Untested)], TestedTooLittle),
            (
                0,
                vec![Some(Cleared(edits)), Some(Untested), Some(Untested)],
                TestedTooLittle,
            ),
            (
                9,
                vec![Some(Cleared(edits)), Some(Regression(None))],
                NewFailures,
            ),
            (9, vec![Some(Cleared(edits)), Some(New)], NewFailures),
            (9, vec![Some(Cleared(edits)), Some(Unshrunk)], NewFailures),
            (0, vec![Some(Untested), Some(New)], NewFailures),
            (9, vec![Some(Cleared(edits)), None], Incomplete),
            (9, vec![Some(Regression(None)), None], Incomplete),
        ] {
            let mut tally = GateTally::default();
            for conclusion in &conclusions {
                tally.add_seed(conclusion.as_ref());
            }
            let outcome = tally.decide_outcome(pass_count, pass_count + conclusions.len() as u64);
            assert_eq!(outcome, expected, "{pass_count} passes and {conclusions:?}");
        }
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
