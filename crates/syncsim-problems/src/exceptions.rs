//! Finds the failures of a large problem that need other faults than nearly all of its others.
//!
//! The affinity compares a few samples, so it cannot know that thousands of failures need a client's
//! crash and twenty do not. A shrunk plan needs each of its faults. If a problem's usual sets of faults
//! account for nearly all of its failures, one that has none of those sets is probably another bug.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, Plan, Step};

/// A set of faults is usual if at least one of this many failures of a problem has exactly it. At
/// most as many may be exceptions: more show that the bug itself has many triggers.
const RARITY_DIVISOR: usize = 100;
/// In a smaller problem, a usual set occurs fewer than 5 times, and may be missed by chance.
pub(crate) const MIN_FAILURE_COUNT: usize = 5 * RARITY_DIVISOR;

type FaultSet = BTreeSet<&'static str>;

/// Returns whether the failures of each entry of `groups` are exceptions. An entry is one shrunk plan
/// of a failure group, and the number of the problem's failures in that group.
pub(crate) fn find_exceptions(groups: &[(&Plan, usize)]) -> Vec<bool> {
    // A bug that any of ten faults of the network triggers has a long tail of kinds, but one class.
    let [by_kind, by_class] = [get_fault_kind, get_fault_class].map(|get_name| {
        let fault_sets = groups
            .iter()
            .map(|&(plan, count)| (list_faults(plan).map(get_name).collect(), count));
        find_unusual_sets(&Vec::from_iter(fault_sets))
    });
    std::iter::zip(by_kind, by_class)
        .map(|(has_other_kinds, has_other_classes)| has_other_kinds || has_other_classes)
        .collect()
}

fn list_faults(plan: &Plan) -> impl Iterator<Item = &Step> {
    plan.steps
        .iter()
        .filter(|step| !matches!(step.action, Action::Edit(_) | Action::Read(_)))
}

fn get_fault_kind(step: &Step) -> &'static str {
    step.action.get_kind_name()
}

fn get_fault_class(step: &Step) -> &'static str {
    if !step.action.as_kind().restarts_process() {
        "other"
    } else if step.action.find_node() == Some(NodeId::Backend) {
        "backend_restart"
    } else {
        "client_restart"
    }
}

/// Returns for each of `fault_sets` whether it contains no usual set, if few do. Each has its count
/// of failures.
fn find_unusual_sets(fault_sets: &[(FaultSet, usize)]) -> Vec<bool> {
    let mut counts = BTreeMap::<&FaultSet, usize>::new();
    for (faults, count) in fault_sets {
        *counts.entry(faults).or_default() += count;
    }
    let total_count: usize = counts.values().sum();
    let is_rare = |count: usize| count * RARITY_DIVISOR < total_count;
    let is_usual = |faults: &FaultSet, count: usize| {
        // Every set contains the empty one, so that explains faults only if they are not rare.
        let explains_nothing = faults.is_empty() && is_rare(total_count - count);
        !is_rare(count) && !explains_nothing
    };
    let usual_sets = Vec::from_iter(
        counts
            .iter()
            .filter(|(faults, count)| is_usual(faults, **count))
            .map(|(faults, _)| *faults),
    );
    // A plan without faults lacks nothing that would tell another bug: the oracles' own restarts
    // and the timing of its edits can stand in for any fault.
    let is_unusual = |faults: &FaultSet| {
        !faults.is_empty() && !usual_sets.iter().any(|usual| usual.is_subset(faults))
    };
    let unusual_counts = counts.iter().filter(|(faults, _)| is_unusual(faults));
    let unusual_count = unusual_counts.map(|(_, count)| count).sum();
    let has_exceptions = total_count >= MIN_FAILURE_COUNT && is_rare(unusual_count);
    fault_sets
        .iter()
        .map(|(faults, _)| has_exceptions && is_unusual(faults))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the unusual ones of the sets, each of which is written as `a+b`.
    fn list_unusual_sets(counts: &[(&'static str, usize)]) -> Vec<&'static str> {
        let fault_sets = Vec::from_iter(
            counts
                .iter()
                .map(|&(names, count)| (names.split_terminator('+').collect(), count)),
        );
        std::iter::zip(counts, find_unusual_sets(&fault_sets))
            .filter_map(|((names, _), is_unusual)| is_unusual.then_some(*names))
            .collect()
    }

    #[test]
    fn only_a_rare_set_without_any_usual_one_is_an_exception() {
        let cases: [(&[_], &[_]); 7] = [
            (&[("a", 999), ("a+b", 2), ("b+c", 1)], &["b+c"]),
            (&[("a", 600), ("b", 400), ("b+c", 1), ("c", 1)], &["c"]),
            (&[("", 999), ("c", 1)], &["c"]),
            // The bug needs no fault, and many of its plans keep one.
            (&[("", 900), ("a", 99), ("c", 1)], &[]),
            (&[("a", 999), ("", 1)], &[]),
            // The bug has a long tail of triggers.
            (&[("a", 985), ("b", 5), ("c", 5), ("d", 5)], &[]),
            (&[("a", 400), ("c", 1)], &[]),
        ];
        for (counts, expected) in cases {
            assert_eq!(list_unusual_sets(counts), expected, "{counts:?}");
        }
    }
}
