//! Which seeds get a thorough judgement, and what their results mean for the others.
//!
//! Variants cost about 100 executions of a seed, and only choose between a regression and a review. So they are spent on
//! the lowest seeds of each symptom and set of fault kinds. No sample can make another seed's failure known.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_runner::failure::ShrunkFailure;

use crate::conclusion::{Conclusion, Finding, SampleKey};

/// How many of the lowest seeds of each [`SampleKey`] get a thorough judgement.
pub const SAMPLE_COUNT: u32 = 8;
/// The most sample keys of one judgement.
pub const MAX_SAMPLE_KEY_COUNT: usize = 4;
/// Only remainders find a bug that fails just one of a few dozen seeds. So these get more samples than a difference.
const KNOWN_KEY_COUNT: u64 = 4;
/// Larger sets of fault kinds share one key. A night has hundreds of them, each with a few plans that need an exact timing.
const MAX_KEY_FAULT_KIND_COUNT: usize = 2;

/// Which plan of a failure the baseline does not fail alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DifferingPlan {
    Shrunk,
    OnlyWhole,
}

fn create_key(text: &str) -> SampleKey {
    SampleKey(*blake3::hash(text.as_bytes()).as_bytes())
}

/// Returns the key of a seed whose own failure the baseline has.
pub(crate) fn create_known_key(seed: Seed) -> SampleKey {
    create_key(&format!("known {}", seed.0 % KNOWN_KEY_COUNT))
}

pub(crate) fn create_difference_key(failure: &ShrunkFailure, plan: DifferingPlan) -> SampleKey {
    let signature = failure.get_signature();
    // The faults of a plan that fails on both builds are those of a known bug, and tell no difference from another.
    let has_own_key =
        plan == DifferingPlan::Shrunk && signature.fault_kinds.len() <= MAX_KEY_FAULT_KIND_COUNT;
    let faults = if has_own_key {
        Vec::from_iter(signature.fault_kinds).join(" ")
    } else {
        "*".to_owned()
    };
    let (oracle, kind) = (signature.oracle, signature.kind);
    create_key(&format!(
        "difference {}\n{faults}\n{oracle}\n{kind}",
        plan as u8
    ))
}

/// For each key, whether all its samples are regressions.
#[derive(Default)]
pub struct SampleFindings(BTreeMap<SampleKey, bool>);

impl SampleFindings {
    /// Ignores a conclusion that is not thorough, and changes none.
    pub fn add_conclusion(&mut self, conclusion: &mut Conclusion) {
        if conclusion.is_thorough {
            for (key, finding) in list_differences(conclusion) {
                *self.0.entry(key).or_insert(true) &= *finding == Finding::Regression;
            }
        }
    }

    /// A shrunk plan that differs from the baseline and has run no variants becomes a regression if all samples of its
    /// key are regressions, so that one bug is one problem.
    pub fn apply_to(&self, conclusion: &mut Conclusion) {
        if conclusion.is_thorough {
            return;
        }
        for (key, finding) in list_differences(conclusion) {
            if self.0.get(&key) == Some(&true) {
                *finding = Finding::Regression;
            }
        }
        conclusion.masked_failures.sort_by_key(|it| it.finding);
    }
}

/// Applies the [`SampleFindings`] of a campaign's final conclusions to them.
pub fn apply_samples<'a>(conclusions: impl IntoIterator<Item = &'a mut Conclusion>) {
    let mut conclusions = Vec::from_iter(conclusions);
    let mut findings = SampleFindings::default();
    for conclusion in &mut conclusions {
        findings.add_conclusion(conclusion);
    }
    for conclusion in conclusions {
        findings.apply_to(conclusion);
    }
}

fn list_differences(conclusion: &mut Conclusion) -> Vec<(SampleKey, &mut Finding)> {
    let masked_failures = conclusion.masked_failures.iter_mut();
    std::iter::once((conclusion.difference, &mut conclusion.finding))
        .chain(masked_failures.map(|masked| (masked.difference, &mut masked.finding)))
        .filter_map(|(key, finding)| Some((key?, finding)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conclusion::UndecidedReason::{MovedTrigger, NotSampled};

    #[test]
    fn seed_without_variants_is_a_regression_only_if_all_samples_of_its_key_are() {
        use Finding::{Explained, Regression, Undecided};
        // The key, whether it is thorough, and its finding before and after.
        let rows = [
            (1, true, Regression, Regression),
            (1, false, Undecided(NotSampled), Regression),
            (1, false, Explained, Regression),
            (2, true, Regression, Regression),
            (2, true, Undecided(MovedTrigger), Undecided(MovedTrigger)),
            (2, false, Undecided(NotSampled), Undecided(NotSampled)),
            (3, false, Undecided(NotSampled), Undecided(NotSampled)),
        ];
        let mut conclusions = rows.map(|(key, is_thorough, finding, _)| Conclusion {
            difference: Some(SampleKey([key; 32])),
            is_thorough,
            ..finding.into()
        });
        apply_samples(&mut conclusions);
        assert_eq!(conclusions.map(|it| it.finding), rows.map(|row| row.3));
    }
}
