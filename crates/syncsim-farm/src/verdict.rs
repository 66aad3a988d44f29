//! The verdict function.
//!
//! For one seed of one campaign, the first matching row applies:
//!
//! | Condition | Verdict |
//! | --- | --- |
//! | A mismatch while shrinking, or two different results from any campaign with the same input | `nondeterminism` |
//! | Two counted attempts ended by the handler timeout | `handler_timeout` |
//! | Two counted attempts in which a child process exceeded the memory limit | `memory_limit` |
//! | Three counted attempts that reached a limit, or three successive kills or lost workers | `attempts_exhausted` |
//! | This campaign's results all shared code, and need one from separate contexts | pending |
//! | Two of this campaign's results are a harness error | that error |
//! | Two of this campaign's results are a failure | `fail` |
//! | `execution_count` of this campaign's results are a pass | `pass` |
//! | Otherwise | pending |
//!
//! Attempts are counted only while the seed is pending, so a verdict changes only to
//! `nondeterminism`, unless the operator discards some of its evidence, or a failed audit refutes it.

use serde::{Deserialize, Serialize};
use syncsim_core::result::{self, HarnessErrorReason, Oracle, Outcome, OutcomeKind};

use crate::encoding::core_value;
use crate::limits::MAX_ATTEMPT_COUNT;
use crate::record::ResultRecord;

/// This many handler timeouts, or this many attempts above the memory limit, end a seed. The second
/// handler timeout has twice the limit of the first.
const MAX_SAME_CAUSE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Pass,
    Fail(#[serde(with = "core_value")] Oracle),
    HarnessError(#[serde(with = "core_value")] HarnessErrorReason),
}

impl Verdict {
    pub const NONDETERMINISM: Self = Self::HarnessError(HarnessErrorReason::Nondeterminism);
    pub const ATTEMPTS_EXHAUSTED: Self = Self::HarnessError(HarnessErrorReason::AttemptsExhausted);
    pub const MEMORY_LIMIT: Self = Self::HarnessError(HarnessErrorReason::MemoryLimit);
    pub const HANDLER_TIMEOUT: Self = Self::HarnessError(HarnessErrorReason::HandlerTimeout);

    /// Returns the verdict that enough results with this outcome give.
    pub fn from_outcome(outcome: &Outcome) -> Self {
        outcome.get_kind().into()
    }

    /// Returns `pass`, `fail` or `harness_error`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Pass => "pass",
            Self::Fail(_) => "fail",
            Self::HarnessError(_) => "harness_error",
        }
    }
}

impl From<OutcomeKind> for Verdict {
    fn from(kind: OutcomeKind) -> Self {
        match kind {
            OutcomeKind::Pass => Self::Pass,
            OutcomeKind::Fail(oracle) => Self::Fail(oracle),
            OutcomeKind::HarnessError(reason) => Self::HarnessError(reason),
        }
    }
}

/// A result's fingerprint in the farm's encoding.
pub type Fingerprint = result::Fingerprint<Verdict>;

impl From<&ResultRecord> for Fingerprint {
    fn from(record: &ResultRecord) -> Self {
        Self::new(&record.outcome, record.trace_hash)
    }
}

/// Everything that is saved about one seed. Each execution ID appears once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence<'a> {
    /// This campaign's results.
    pub results: &'a [Fingerprint],
    /// The results of other retained campaigns that have the same input digest.
    pub other_results: &'a [Fingerprint],
    /// Of the failed attempts that were saved while the seed was pending: those that reached a limit,
    /// or the latest successive kills and lost workers if those are more.
    pub attempt_count: usize,
    /// The attempts that the handler timeout ended.
    pub handler_timeout_count: usize,
    /// The attempts in which a child process exceeded the memory limit.
    pub memory_limit_count: usize,
    /// Whether a mismatch is known from elsewhere: from shrinking, or from a deleted campaign.
    pub has_known_mismatch: bool,
    /// Whether `results` all shared code, and are a failure, are audited or follow a failed audit.
    pub lacks_separate_result: bool,
}

/// Returns the seed's verdict, or `None` while it is pending.
pub fn decide_verdict(execution_count: u8, evidence: Evidence<'_>) -> Option<Verdict> {
    let mut all_results = evidence.results.iter().chain(evidence.other_results);
    let has_mismatch = all_results.next().is_some_and(|first| {
        first.outcome == Verdict::NONDETERMINISM || all_results.any(|result| result != first)
    });
    if has_mismatch || evidence.has_known_mismatch {
        return Some(Verdict::NONDETERMINISM);
    }
    if evidence.handler_timeout_count >= MAX_SAME_CAUSE_COUNT {
        return Some(Verdict::HANDLER_TIMEOUT);
    }
    if evidence.memory_limit_count >= MAX_SAME_CAUSE_COUNT {
        return Some(Verdict::MEMORY_LIMIT);
    }
    if evidence.attempt_count >= MAX_ATTEMPT_COUNT {
        return Some(Verdict::ATTEMPTS_EXHAUSTED);
    }
    let outcome = evidence.results.first()?.outcome;
    let has_all_results = count_missing_results(execution_count, evidence.results) == 0;
    (has_all_results && !evidence.lacks_separate_result).then_some(outcome)
}

/// Returns how many more results a pending seed needs, if they all agree with `results`.
pub fn count_missing_results(execution_count: u8, results: &[Fingerprint]) -> u8 {
    let required_count = match results.first() {
        Some(result) if result.outcome != Verdict::Pass => 2,
        _ => execution_count.max(1),
    };
    required_count.saturating_sub(u8::try_from(results.len()).unwrap_or(u8::MAX))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use syncsim_core::id::TraceHash;

    use super::*;

    const fn create_result(outcome: Verdict, trace_hash: u128) -> Fingerprint {
        Fingerprint {
            outcome,
            trace_hash: TraceHash(trace_hash),
        }
    }

    const PASS: Fingerprint = create_result(Verdict::Pass, 1);
    const OTHER_PASS: Fingerprint = create_result(Verdict::Pass, 2);
    const FAIL: Fingerprint = create_result(Verdict::Fail(Oracle::Model), 1);
    const OTHER_FAIL: Fingerprint = create_result(Verdict::Fail(Oracle::Durability), 1);
    const LIMIT: Fingerprint = create_result(Verdict::MEMORY_LIMIT, 1);
    const TRAP: Fingerprint = create_result(Verdict::NONDETERMINISM, 1);

    #[test]
    fn first_matching_row_applies() {
        type Row<'a> = (
            u8,
            &'a [Fingerprint],
            &'a [Fingerprint],
            usize,
            Option<Verdict>,
        );
        let mismatch = Some(Verdict::NONDETERMINISM);
        let exhausted = Some(Verdict::ATTEMPTS_EXHAUSTED);
        let rows: &[Row<'_>] = &[
            // execution_count, results, other_results, attempt_count, expected
            (2, &[], &[], 0, None),
            (2, &[PASS], &[], 0, None),
            (1, &[PASS], &[], 0, Some(Verdict::Pass)),
            (2, &[PASS, PASS], &[], 2, Some(Verdict::Pass)),
            (2, &[PASS], &[PASS, PASS], 0, None),
            (1, &[], &[PASS], 0, None),
            (1, &[FAIL], &[], 0, None),
            (1, &[FAIL, FAIL], &[], 0, Some(FAIL.outcome)),
            (1, &[LIMIT], &[], 0, None),
            (2, &[LIMIT, LIMIT], &[], 0, Some(Verdict::MEMORY_LIMIT)),
            (2, &[TRAP], &[], 0, mismatch),
            (1, &[PASS], &[TRAP], 0, mismatch),
            (2, &[PASS, OTHER_PASS], &[], 0, mismatch),
            (2, &[PASS, FAIL], &[], 0, mismatch),
            (2, &[FAIL, OTHER_FAIL], &[], 0, mismatch),
            (2, &[PASS, PASS, OTHER_PASS], &[], 0, mismatch),
            (2, &[PASS, PASS], &[OTHER_PASS], 0, mismatch),
            (2, &[], &[], 2, None),
            (2, &[], &[], 3, exhausted),
            (2, &[PASS, PASS], &[], 3, exhausted),
            (2, &[PASS, FAIL], &[], 3, mismatch),
        ];
        for &(execution_count, results, other_results, attempt_count, expected) in rows {
            let evidence = Evidence {
                results,
                other_results,
                attempt_count,
                ..Evidence::default()
            };
            assert_eq!(
                decide_verdict(execution_count, evidence),
                expected,
                "{evidence:?}"
            );
            let evidence = Evidence {
                has_known_mismatch: true,
                ..evidence
            };
            assert_eq!(
                decide_verdict(execution_count, evidence),
                mismatch,
                "{evidence:?}"
            );
        }
    }

    #[test]
    fn only_a_second_handler_timeout_decides_and_none_is_a_mismatch() {
        let decide = |results, handler_timeout_count| {
            let evidence = Evidence {
                results,
                attempt_count: handler_timeout_count,
                handler_timeout_count,
                ..Evidence::default()
            };
            decide_verdict(2, evidence)
        };
        assert_eq!(decide(&[], 1), None);
        assert_eq!(decide(&[PASS, PASS], 1), Some(Verdict::Pass));
        assert_eq!(decide(&[FAIL, FAIL], 1), Some(FAIL.outcome));
        for results in [&[][..], &[PASS], &[PASS, PASS], &[FAIL, FAIL]] {
            assert_eq!(decide(results, 2), Some(Verdict::HANDLER_TIMEOUT));
        }
    }

    #[test]
    fn second_attempt_above_the_memory_limit_decides_before_the_attempts_are_exhausted() {
        for (attempt_count, memory_limit_count, expected) in [
            (2, 1, None),
            (2, 2, Some(Verdict::MEMORY_LIMIT)),
            (3, 2, Some(Verdict::MEMORY_LIMIT)),
            (3, 1, Some(Verdict::ATTEMPTS_EXHAUSTED)),
        ] {
            let evidence = Evidence {
                attempt_count,
                memory_limit_count,
                ..Evidence::default()
            };
            assert_eq!(decide_verdict(2, evidence), expected);
        }
    }

    fn generate_results() -> impl Strategy<Value = Vec<Fingerprint>> {
        let result = prop_oneof![
            8 => Just(PASS),
            1 => prop::sample::select(vec![OTHER_PASS, FAIL, OTHER_FAIL, LIMIT, TRAP]),
        ];
        prop_oneof![
            prop::collection::vec(result, 0..5),
            prop::collection::vec(Just(FAIL), 0..4)
        ]
    }

    proptest! {
        #[test]
        fn order_of_results_is_irrelevant(
            execution_count in 1..=2u8,
            (results, shuffled) in generate_results()
                .prop_flat_map(|results| (Just(results.clone()), Just(results).prop_shuffle())),
        ) {
            let decide = |results| {
                decide_verdict(execution_count, Evidence { results, ..Evidence::default() })
            };
            prop_assert_eq!(decide(&results), decide(&shuffled));
        }

        #[test]
        fn verdict_changes_only_to_nondeterminism(
            execution_count in 1..=2u8,
            results in generate_results(),
            attempt_counts in prop::collection::vec(0..3usize, 6),
        ) {
            let mut evidence = Evidence::default();
            let mut saved = None;
            for (result_count, new_attempt_count) in (0..=results.len()).zip(attempt_counts) {
                evidence.results = &results[..result_count];
                if decide_verdict(execution_count, evidence).is_none() {
                    evidence.attempt_count += new_attempt_count;
                }
                let verdict = decide_verdict(execution_count, evidence);
                let is_revised = saved.is_some() && verdict != saved;
                prop_assert!(!is_revised || verdict == Some(Verdict::NONDETERMINISM));
                if verdict == Some(Verdict::Pass) {
                    prop_assert!(result_count >= execution_count.into());
                    prop_assert!(evidence.results.iter().all(|result| *result == results[0]));
                    prop_assert_eq!(results[0].outcome, Verdict::Pass);
                }
                saved = verdict;
            }
        }
    }
}
