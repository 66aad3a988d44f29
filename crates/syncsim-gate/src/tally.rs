//! The exit status as a function of the conclusions.
//!
//! | First row that applies | Outcome |
//! | --- | --- |
//! | A failing seed has no conclusion yet, or a committed file no result | `Incomplete` |
//! | A seed has a regression, a new failure or one that was not shrunk | `NewFailures` |
//! | Fewer than half of the seeds pass, as they are or without their triggers | `TestedTooLittle` |
//! | Otherwise | `Accepted` |

use serde::{Deserialize, Serialize};

use crate::conclusion::Conclusion;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GateOutcome {
    Accepted,
    TestedTooLittle,
    NewFailures,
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
    /// The cleared and untested seeds with a failure that is known only by a `PresumptionRule`.
    pub presumed_seed_count: u64,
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
            Some(Conclusion::New(_)) => &mut self.new_seed_count,
            Some(Conclusion::Unshrunk) => &mut self.unshrunk_seed_count,
            Some(Conclusion::Cleared(_)) => &mut self.cleared_seed_count,
            Some(Conclusion::Untested(_)) => &mut self.untested_seed_count,
        } += 1;
        let presumption = conclusion.and_then(Conclusion::get_presumption);
        self.presumed_seed_count += u64::from(presumption.is_some());
    }

    /// Returns true if at least half of `seed_count` seeds pass, as they are or once cleared.
    pub fn has_tested_enough(&self, pass_count: u64, seed_count: u64) -> bool {
        (pass_count + self.cleared_seed_count) * 2 >= seed_count
    }

    pub fn decide_outcome(&self, pass_count: u64, seed_count: u64) -> GateOutcome {
        if self.pending_seed_count + self.pending_file_count > 0 {
            GateOutcome::Incomplete
        } else if self.regression_seed_count + self.new_seed_count + self.unshrunk_seed_count > 0 {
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
        for (pass_count, conclusions, expected) in [
            (4, vec![], Accepted),
            (0, vec![Some(Cleared(None)), Some(Untested(None))], Accepted),
            (1, vec![Some(Untested(None))], Accepted),
            (
                1,
                vec![Some(Untested(None)), Some(Untested(None))],
                TestedTooLittle,
            ),
            (
                0,
                vec![
                    Some(Cleared(None)),
                    Some(Untested(None)),
                    Some(Untested(None)),
                ],
                TestedTooLittle,
            ),
            (
                9,
                vec![Some(Cleared(None)), Some(Regression(None))],
                NewFailures,
            ),
            (9, vec![Some(Cleared(None)), Some(New(None))], NewFailures),
            (9, vec![Some(Cleared(None)), Some(Unshrunk)], NewFailures),
            (0, vec![Some(Untested(None)), Some(New(None))], NewFailures),
            (9, vec![Some(Cleared(None)), None], Incomplete),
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
}
