//! Every seed's verdict, in a run-length encoding that the page's script reads.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use syncsim_core::result::{HarnessErrorReason, Oracle};

/// About 2 MB of a page. A run is a series of seeds of one class, so passes cost almost nothing.
const MAX_RUN_COUNT: usize = 400_000;

/// What the page says about a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum VerdictClass {
    /// A failure of the problem with this index.
    Problem(usize),
    /// A failure that has no problem of its own, because it was not shrunk.
    Unshrunk(Oracle),
    HarnessError(HarnessErrorReason),
    Pending,
    Pass,
}

/// The classes of a campaign's seeds, from the first on.
#[derive(Default)]
pub struct VerdictIndex {
    /// The number that stands for each class in the encoding.
    pub(super) codes: BTreeMap<VerdictClass, usize>,
    /// Codes and lengths.
    runs: Vec<(usize, u64)>,
    /// The seeds beyond the last run, once there are `MAX_RUN_COUNT`.
    pub(super) omitted_seed_count: u64,
}

impl VerdictIndex {
    /// Adds the next seed.
    pub fn add_verdict(&mut self, class: VerdictClass) {
        self.add_verdicts(class, 1);
    }

    pub fn add_verdicts(&mut self, class: VerdictClass, seed_count: u64) {
        if self.runs.len() == MAX_RUN_COUNT {
            self.omitted_seed_count += seed_count;
            return;
        }
        let next_code = self.codes.len();
        let code = *self.codes.entry(class).or_insert(next_code);
        match self.runs.last_mut() {
            Some((last_code, length)) if *last_code == code => *length += seed_count,
            _ => self.runs.push((code, seed_count)),
        }
    }
}

/// Writes the code and the length of each run, separated by spaces.
impl Display for VerdictIndex {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        (self.runs.iter()).try_for_each(|(code, length)| write!(formatter, "{code} {length} "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_verdicts_form_runs_up_to_the_limit() {
        let mut index = VerdictIndex::default();
        let classes = [VerdictClass::Pass, VerdictClass::Problem(7)];
        for class in [0, 0, 1, 0] {
            index.add_verdict(classes[class]);
        }
        assert_eq!(index.to_string(), "0 2 1 1 0 1 ");
        (1..=MAX_RUN_COUNT).for_each(|seed| index.add_verdict(classes[seed % 2]));
        assert_eq!(index.omitted_seed_count, 3);
    }
}
