//! What the oracles did not judge.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::result::Coverage;

use crate::text::{describe_excused_edits, format_count, format_quantity};

/// The keys are the names of [`ExcuseReason`](syncsim_core::excuse::ExcuseReason).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcusedCounts {
    /// The edits that the final state was allowed to lack.
    pub edits: BTreeMap<String, u64>,
    /// The reads of an item that lacked an expected edit and were accepted.
    pub reads: BTreeMap<String, u64>,
}

impl From<&Coverage> for ExcusedCounts {
    fn from(coverage: &Coverage) -> Self {
        Self {
            edits: coverage.excused_edit_counts.clone(),
            reads: coverage.excused_read_counts.clone(),
        }
    }
}

/// Returns a clause with a leading semicolon, or an empty string if `coverage` has no excuse.
pub(crate) fn describe_excuses(coverage: &Coverage) -> String {
    let describe_share = |(counts, other_count, noun): (&BTreeMap<_, u64>, u64, &str)| {
        let count = counts.values().copied().fold(0, u64::saturating_add);
        let total = format_quantity(count.saturating_add(other_count), noun);
        (count > 0).then(|| format!("{} of {total}", format_count(count)))
    };
    let shares = [
        (
            &coverage.excused_edit_counts,
            coverage.required_edit_count,
            "edit",
        ),
        (
            &coverage.excused_read_counts,
            coverage.judged_read_count,
            "read",
        ),
    ];
    let shares: Vec<_> = shares.into_iter().filter_map(describe_share).collect();
    match shares.is_empty() {
        // A build of an earlier release reports only this count.
        true => describe_excused_edits(coverage.excused_edit_count),
        false => format!("; not judged: {}", shares.join(" and ")),
    }
}
