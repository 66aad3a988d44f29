//! Assigns every failure of a set to a problem, and describes each problem.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use syncsim_report::problem::Suspect;
use syncsim_runner::failure::{
    FailureGroupKey, FailureSignature, ShrunkFailure, get_step_kind_name,
};
use syncsim_runner::source_path::SourceFrame;

use crate::affinity::{Cluster, Terms, Weights};
use crate::cluster::cluster_samples;
use crate::exceptions::{MIN_FAILURE_COUNT, find_exceptions};
use crate::failure_set::{FailureSet, Origin};
use crate::features::Evidence;
use crate::suspects::{add_error_location, rank_suspects};
use crate::title::{create_problem_id, create_title};

/// A problem needs a kind of step if this share of its failures has it.
const NEEDED_PERCENT: usize = 75;

/// The estimate of one root cause.
pub struct FoundProblem {
    /// Unique among the problems of one call.
    pub id: String,
    pub title: String,
    /// Ascending.
    pub origins: Vec<Origin>,
    /// The groups of the failures whose origin is [`Origin::Seed`].
    pub groups: BTreeSet<FailureGroupKey>,
    /// The shortest plan of the most frequent group. It is a saved one only if all are.
    pub example: (Origin, ShrunkFailure),
    /// Those of its failures that are not saved ones.
    pub signatures: BTreeSet<FailureSignature>,
    pub suspects: Vec<Suspect>,
    /// The example of the more frequent problem of which this is probably a variant.
    pub parent_example: Option<Origin>,
}

impl FoundProblem {
    pub fn is_known(&self) -> bool {
        (self.origins.last()).is_some_and(|origin| matches!(origin, Origin::Saved(_)))
    }

    pub fn count_seeds(&self) -> usize {
        BTreeSet::from_iter(self.origins.iter().filter_map(|origin| origin.get_seed())).len()
    }
}

#[derive(Default)]
struct Members<'a> {
    samples: Vec<&'a (Origin, ShrunkFailure)>,
    origins_by_group: BTreeMap<&'a FailureGroupKey, Vec<Origin>>,
}

impl Members<'_> {
    /// Returns for each sample whether it is an [exception](crate::exceptions), or nothing if the
    /// problem is too small to have any.
    fn flag_exceptions(&self) -> Vec<(Origin, bool)> {
        let failure_count: usize = self.origins_by_group.values().map(Vec::len).sum();
        if failure_count < MIN_FAILURE_COUNT {
            return Vec::new();
        }
        let mut samples_by_group = BTreeMap::<_, Vec<_>>::new();
        for &sample in &self.samples {
            let group = sample.1.get_group_key();
            samples_by_group.entry(group).or_default().push(sample);
        }
        let groups = Vec::from_iter(
            samples_by_group
                .iter()
                .map(|(group, samples)| (&samples[0].1.plan, self.origins_by_group[group].len())),
        );
        std::iter::zip(samples_by_group.values(), find_exceptions(&groups))
            .flat_map(|(samples, flag)| samples.iter().map(move |(origin, _)| (*origin, flag)))
            .collect()
    }
}

/// Returns new problems before known ones, variants after the others, and frequent before rare ones. Only the findings
/// and the steps decide, which merges more bugs than the evidence of executions does.
pub fn estimate_problems(failures: &FailureSet) -> Vec<FoundProblem> {
    cluster_failures(failures, &BTreeMap::new(), &[], &Weights::FITTED)
}

/// `lines` are those that the features of `evidence` name.
pub(crate) fn cluster_failures(
    failures: &FailureSet,
    evidence: &BTreeMap<Origin, Evidence>,
    lines: &[SourceFrame],
    weights: &Weights,
) -> Vec<FoundProblem> {
    let compute_score = |terms: &Terms, _: [&Cluster<'_>; 2]| weights.compute_affinity(terms);
    let mut clustering = cluster_samples(failures, evidence, &compute_score);
    let mut members = assign_failures(failures, &clustering.origins);
    let exception_flags = BTreeMap::from_iter(members.iter().flat_map(Members::flag_exceptions));
    if exception_flags.values().any(|&is_exception| is_exception) {
        let has_flag = |cluster: &Cluster<'_>, flag: bool| {
            let mut observations = cluster.observations.iter();
            observations.any(|observation| exception_flags.get(&observation.origin) == Some(&flag))
        };
        // An exception may still join a small problem, which may be its bug's own.
        let separate_exceptions = |terms: &Terms, [first, second]: [&Cluster<'_>; 2]| {
            let is_mixed = |flag: bool| has_flag(first, flag) && has_flag(second, !flag);
            if is_mixed(true) || is_mixed(false) {
                f64::NEG_INFINITY
            } else {
                weights.compute_affinity(terms)
            }
        };
        clustering = cluster_samples(failures, evidence, &separate_exceptions);
        members = assign_failures(failures, &clustering.origins);
    }
    let mut problems = Vec::from_iter(
        (members
            .iter()
            .map(|members| describe_problem(members, evidence, lines)))
        .enumerate(),
    );
    problems.sort_by_cached_key(|(_, problem)| (Reverse(problem.count_seeds()), problem.example.0));
    let min_affinity = weights.variant_threshold - weights.merge_threshold;
    for position in 0..problems.len() {
        let affinities = &clustering.affinities[problems[position].0];
        let parent = (problems[..position].iter())
            .filter(|(index, other)| {
                other.parent_example.is_none() && affinities[*index] > min_affinity
            })
            .max_by(|first, second| affinities[first.0].total_cmp(&affinities[second.0]));
        problems[position].1.parent_example = parent.map(|(_, parent)| parent.example.0);
    }
    let mut problems = Vec::from_iter(problems.into_iter().map(|(_, problem)| problem));
    problems.sort_by_key(|problem| (problem.is_known(), problem.parent_example.is_some()));
    make_ids_unique(&mut problems);
    problems
}

/// Numbers the second and later ones of the `problems` that have one symptom and the same kinds of steps.
pub fn make_ids_unique<'a>(problems: impl IntoIterator<Item = &'a mut FoundProblem>) {
    let mut id_counts = BTreeMap::<String, usize>::new();
    for problem in problems {
        problem
            .id
            .truncate(problem.id.find('-').unwrap_or(problem.id.len()));
        let count = id_counts.entry(problem.id.clone()).or_default();
        *count += 1;
        if *count > 1 {
            problem.id += &format!("-{count}");
        }
    }
}

/// A failure that was not clustered follows most of the samples of its variant.
fn assign_failures<'a>(failures: &'a FailureSet, clusters: &[Vec<Origin>]) -> Vec<Members<'a>> {
    let indexes: BTreeMap<Origin, usize> = (clusters.iter().enumerate())
        .flat_map(|(index, origins)| origins.iter().map(move |&origin| (origin, index)))
        .collect();
    let mut members = Vec::from_iter(clusters.iter().map(|_| Members::default()));
    for (key, variant) in &failures.variants {
        let mut counts = BTreeMap::<usize, usize>::new();
        for index in variant
            .samples
            .iter()
            .filter_map(|(origin, _)| indexes.get(origin))
        {
            *counts.entry(*index).or_default() += 1;
        }
        let majority = counts.into_iter().max_by_key(|&(_, count)| count);
        let (majority_index, _) = majority.expect("each variant has a clustered sample");
        for sample in &variant.samples {
            let members = &mut members[*indexes.get(&sample.0).unwrap_or(&majority_index)];
            members.samples.push(sample);
            members
                .origins_by_group
                .entry(&key.group)
                .or_default()
                .push(sample.0);
        }
        let origins = members[majority_index].origins_by_group.entry(&key.group);
        origins.or_default().extend(&variant.other_origins);
    }
    members
}

fn describe_problem(
    members: &Members<'_>,
    evidence: &BTreeMap<Origin, Evidence>,
    lines: &[SourceFrame],
) -> FoundProblem {
    let groups = &members.origins_by_group;
    let rank_sample = |(origin, failure): &&(Origin, ShrunkFailure)| {
        let group_size = groups[&failure.get_group_key()].len();
        (
            origin.get_seed().is_none(),
            Reverse(group_size),
            failure.plan.steps.len(),
            *origin,
        )
    };
    let example =
        (members.samples.iter().copied().min_by_key(rank_sample)).expect("a cluster has a sample");
    let mut origins: Vec<Origin> = groups.values().flatten().copied().collect();
    origins.sort_unstable();
    let is_needed = |kind: &String| {
        let groups = groups
            .iter()
            .filter(|(key, _)| key.step_kinds.contains(kind));
        let count: usize = groups.map(|(_, origins)| origins.len()).sum();
        count * 100 >= origins.len() * NEEDED_PERCENT
    };
    let needed_kinds = (example.1.plan.steps.iter())
        .filter(|step| {
            step.action
                .get_edit()
                .is_none_or(|edit| edit.target.is_some())
        })
        .map(get_step_kind_name)
        .chain(syncsim_runner::failure::list_client_kind_labels(
            &example.1.plan,
        ))
        .filter(is_needed)
        .collect();
    let samples = members.samples.iter();
    let evidence = samples.filter_map(|(origin, _)| evidence.get(origin));
    let mut suspects = rank_suspects(&Vec::from_iter(evidence), lines);
    add_error_location(&mut suspects, &example.1.violation);
    FoundProblem {
        id: create_problem_id(&example.1.violation, &needed_kinds),
        title: create_title(&example.1.violation, &needed_kinds),
        groups: (groups.iter())
            .filter(|(_, origins)| {
                origins
                    .iter()
                    .any(|origin| matches!(origin, Origin::Seed(_)))
            })
            .map(|(key, _)| (*key).clone())
            .collect(),
        origins,
        example: example.clone(),
        signatures: (members.samples.iter())
            .filter(|(origin, _)| origin.get_seed().is_some())
            .map(|(_, failure)| failure.get_signature())
            .collect(),
        suspects,
        parent_example: None,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use syncsim_core::id::Seed;

    use super::*;

    /// Returns the lost creation of a note, in a plan with `faults`.
    fn create_failure(faults: &[Value]) -> ShrunkFailure {
        let creation = json!({"edit": {
            "client": 0, "notebook": 0, "kind": "create_note", "target": null, "selector": 0,
            "size_bytes": 1, "non_ascii": false,
        }});
        let steps = std::iter::once(&creation)
            .chain(faults)
            .zip(1..)
            .map(|(action, id)| json!({"id": id, "at": "0s", "action": action}));
        let plan = json!({
            "version": 2, "seed": "0", "steps": Vec::from_iter(steps), "barrier": "1s",
            "clients": [{"id": 0, "notebooks": [0]}], "event_limit": 1000,
            "settlement": {"timeout": "0s", "quiescence_period": "2m"},
        });
        let violation = json!({
            "oracle": "durability", "kind": "missing_edit", "details": [],
            "message": "All clients agree on a wrong state of note 1 in notebook 0: it is absent.",
            "witness": {"edit": 1, "notebook": 0, "item": 1, "clients": [0]},
        });
        ShrunkFailure {
            status: syncsim_runner::failure::ShrinkStatus::Complete,
            plan: serde_json::from_value(plan).unwrap(),
            violation: serde_json::from_value(violation).unwrap(),
            trace_hash: Default::default(),
            execution_count: 0,
            event_count: 0,
        }
    }

    #[test]
    fn rare_failure_with_other_faults_gets_its_own_problem() {
        let create_crash = |node: Value| json!({"crash": {"node": node, "trigger": null, "unsynced_writes": "lose", "downtime": "0s"}});
        let client_crash = create_crash(json!({"client": 0}));
        let backend_crash = create_crash(json!("backend"));
        let offline = json!({"offline": {"client": 0, "duration": "1s", "silent": false}});
        let mut failures = FailureSet::default();
        let frequent = create_failure(std::slice::from_ref(&client_crash));
        for seed in 0..1000 {
            failures.add_failure(Origin::Seed(Seed(seed)), &frequent);
        }
        // This one has the usual fault too, so it is no exception.
        let variant = create_failure(&[client_crash, offline.clone()]);
        failures.add_failure(Origin::Seed(Seed(1000)), &variant);
        let rare = create_failure(&[backend_crash, offline]);
        failures.add_failure(Origin::Seed(Seed(1001)), &rare);

        let problems = estimate_problems(&failures);
        let seed_counts = Vec::from_iter(problems.iter().map(FoundProblem::count_seeds));
        assert_eq!(seed_counts, [1001, 1]);
        assert_eq!(problems[1].origins, [Origin::Seed(Seed(1001))]);
        assert_eq!(problems[1].parent_example, None);
    }
}
