//! Collects a stream of failures into groups, and orders the groups so that distinct bugs are first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_runner::failure::{Failure, FailureGroupKey, compute_example_rank};

use crate::summary::MAX_LISTED_SEED_COUNT;

/// The number of leading groups that are chosen for diversity. The rest are ordered by size.
const DIVERSE_GROUP_COUNT: usize = 100;
/// The distance of groups with disjoint step kinds.
const MAX_STEP_KIND_DISTANCE: usize = 1_000;
/// A step kind is essential to a failure kind if this share of its shrunk failures has it.
const ESSENTIAL_PERCENT: u64 = 75;

#[derive(Clone, Debug)]
pub struct CollectedGroup {
    pub key: FailureGroupKey,
    pub failure_count: u64,
    /// The first seeds that were added.
    pub seeds: Vec<Seed>,
    /// The failure with the smallest shrunk plan; of equal ones, the one with the lowest seed.
    pub smallest_failure: Failure,
}

/// Its memory grows with the number of groups, not of failures.
#[derive(Default)]
pub struct FailureGrouper {
    groups: BTreeMap<FailureGroupKey, CollectedGroup>,
}

impl FailureGrouper {
    pub fn add_failure(&mut self, failure: &Failure) {
        let key = failure.get_group_key();
        let group = self
            .groups
            .entry(key)
            .or_insert_with_key(|key| CollectedGroup {
                key: key.clone(),
                failure_count: 0,
                seeds: Vec::new(),
                smallest_failure: failure.clone(),
            });
        group.failure_count += 1;
        if group.seeds.len() < MAX_LISTED_SEED_COUNT {
            group.seeds.push(failure.seed);
        }
        if get_rank(failure) < get_rank(&group.smallest_failure) {
            group.smallest_failure = failure.clone();
        }
    }

    pub fn into_ordered_groups(self) -> Vec<CollectedGroup> {
        let groups = self.groups.into_values().collect();
        order_groups(groups, |group| (&group.key, group.failure_count))
    }
}

fn get_rank(failure: &Failure) -> (u64, Seed) {
    let step_count = (failure.shrunk_failure.as_ref()).map(|shrunk| shrunk.plan.steps.len() as u32);
    (compute_example_rank(step_count), failure.seed)
}

/// Starts with the largest group, and then repeatedly takes the group that differs most from all
/// those before it. Ordering by size alone would let the variants of one frequent bug hide a rare one.
pub fn order_groups<G>(
    mut groups: Vec<G>,
    get_key_and_count: impl Fn(&G) -> (&FailureGroupKey, u64),
) -> Vec<G> {
    groups.sort_by_key(|group| {
        let (key, failure_count) = get_key_and_count(group);
        (key.step_kinds.is_empty(), Reverse(failure_count))
    });
    let essential_kinds = find_essential_kinds(groups.iter().map(&get_key_and_count));
    let mut remaining: Vec<(G, usize)> = groups
        .into_iter()
        .map(|group| (group, usize::MAX))
        .collect();
    let mut ordered = Vec::with_capacity(remaining.len());
    while ordered.len() < DIVERSE_GROUP_COUNT {
        let Some(index) = (0..remaining.len()).min_by_key(|&index| Reverse(remaining[index].1))
        else {
            break;
        };
        let (chosen, _) = remaining.remove(index);
        for (group, distance) in &mut remaining {
            let chosen_key = get_key_and_count(&chosen).0;
            *distance = compute_distance(chosen_key, get_key_and_count(group).0, &essential_kinds)
                .min(*distance);
        }
        ordered.push(chosen);
    }
    ordered.extend(remaining.into_iter().map(|(group, _)| group));
    ordered
}

type EssentialKinds = BTreeMap<(Oracle, String), Vec<String>>;

/// Returns, for each oracle and failure kind, the step kinds that most of its shrunk failures have.
fn find_essential_kinds<'a>(
    groups: impl Iterator<Item = (&'a FailureGroupKey, u64)>,
) -> EssentialKinds {
    let mut counts = BTreeMap::<_, (u64, BTreeMap<&String, u64>)>::new();
    for (key, failure_count) in groups.filter(|(key, _)| !key.step_kinds.is_empty()) {
        let (total_count, step_kind_counts) =
            counts.entry((key.oracle, key.kind.clone())).or_default();
        *total_count += failure_count;
        for step_kind in &key.step_kinds {
            *step_kind_counts.entry(step_kind).or_default() += failure_count;
        }
    }
    let select_kinds =
        |(failure_kind, (total_count, mut counts)): (_, (u64, BTreeMap<&String, u64>))| {
            counts.retain(|_, count| *count * 100 >= total_count * ESSENTIAL_PERCENT);
            (failure_kind, counts.into_keys().cloned().collect())
        };
    counts.into_iter().map(select_kinds).collect()
}

/// Another oracle or failure kind is farthest. Next is a group that differs in an essential step kind,
/// because a failure without what the frequent bug needs has another cause. Otherwise the distance is
/// the fraction of the smaller set of step kinds that the other lacks, so a plan with merely
/// additional steps is at distance 0.
fn compute_distance(
    first: &FailureGroupKey,
    second: &FailureGroupKey,
    essential_kinds: &EssentialKinds,
) -> usize {
    if (first.oracle, &first.kind) != (second.oracle, &second.kind) {
        return MAX_STEP_KIND_DISTANCE + 2;
    }
    let mut kinds = essential_kinds
        .get(&(first.oracle, first.kind.clone()))
        .into_iter()
        .flatten();
    let is_shrunk = !first.step_kinds.is_empty() && !second.step_kinds.is_empty();
    if is_shrunk
        && kinds.any(|kind| first.step_kinds.contains(kind) != second.step_kinds.contains(kind))
    {
        return MAX_STEP_KIND_DISTANCE + 1;
    }
    let smaller_count = first.step_kinds.len().min(second.step_kinds.len());
    let shared_count = first.step_kinds.intersection(&second.step_kinds).count();
    (MAX_STEP_KIND_DISTANCE * (smaller_count - shared_count))
        .checked_div(smaller_count)
        .unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(oracle: Oracle, step_kinds: &[&str]) -> FailureGroupKey {
        FailureGroupKey {
            oracle,
            kind: "missing_edit".to_owned(),
            step_kinds: step_kinds.iter().map(|&kind| kind.to_owned()).collect(),
        }
    }

    #[test]
    fn rare_bugs_precede_the_variants_of_a_frequent_bug() {
        let mut groups: Vec<_> = (0..500)
            .map(|index| {
                let step_kinds = ["edit", "crash", &format!("variant_{index}")];
                (create_key(Oracle::Durability, &step_kinds), 600 - index)
            })
            .collect();
        groups.push((create_key(Oracle::Durability, &["edit", "crash"]), 5_000));
        groups.push((create_key(Oracle::Durability, &["edit", "wipe"]), 2));
        groups.push((create_key(Oracle::Model, &["edit", "crash"]), 1));
        let ordered = order_groups(groups, |(key, failure_count)| (key, *failure_count));
        let counts: Vec<u64> = ordered
            .iter()
            .map(|(_, failure_count)| *failure_count)
            .collect();
        assert_eq!(counts[..5], [5_000, 1, 2, 600, 599]);
        assert_eq!(counts.len(), 503);
    }

    #[test]
    fn group_without_an_essential_step_kind_is_second() {
        let groups = [
            (&["edit", "crash", "reset"][..], 900),
            (&["edit", "crash", "delay"], 400),
            (&["edit", "crash", "drop"], 300),
            (&["edit", "reset", "delay", "drop"], 1),
        ];
        let groups =
            groups.map(|(step_kinds, count)| (create_key(Oracle::Durability, step_kinds), count));
        let ordered = order_groups(groups.into(), |(key, failure_count)| (key, *failure_count));
        assert_eq!(ordered[1].1, 1);
    }
}
