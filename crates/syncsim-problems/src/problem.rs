//! Assigns every failure of a set to a problem, and describes each problem.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use syncsim_report::problem::Suspect;
use syncsim_runner::failure::{
    FailureGroupKey, FailureSignature, ShrunkFailure, get_step_kind_name,
};

use crate::affinity::{Cluster, Terms, Weights};
use crate::cluster::cluster_samples;
use crate::evidence::EvidenceCollector;
use crate::failure_set::{FailureSet, Origin};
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

/// Returns new problems before known ones, variants after the others, and frequent before rare ones. Without an
/// `collector`, only the findings and the steps decide, which merges more bugs.
pub fn find_problems(
    failures: &FailureSet,
    collector: Option<&EvidenceCollector>,
) -> Vec<FoundProblem> {
    find_weighted_problems(failures, collector, &Weights::FITTED)
}

/// Like [`find_problems`], with other weights.
pub fn find_weighted_problems(
    failures: &FailureSet,
    collector: Option<&EvidenceCollector>,
    weights: &Weights,
) -> Vec<FoundProblem> {
    let no_evidence = BTreeMap::new();
    let evidence = collector.map_or(&no_evidence, |collector| &collector.evidence);
    let compute_score = |terms: &Terms, _: [&Cluster<'_>; 2]| weights.compute_affinity(terms);
    let clustering = cluster_samples(failures, evidence, &compute_score);
    let members = assign_failures(failures, &clustering.origins);
    let mut problems = Vec::from_iter(
        (members
            .iter()
            .map(|members| describe_problem(members, collector)))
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

fn describe_problem(members: &Members<'_>, collector: Option<&EvidenceCollector>) -> FoundProblem {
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
        .filter(is_needed)
        .collect();
    let mut suspects = collector.map_or_else(Vec::new, |collector| {
        let samples = members.samples.iter();
        let evidence = samples.filter_map(|(origin, _)| collector.evidence.get(origin));
        rank_suspects(&Vec::from_iter(evidence), collector.list_lines())
    });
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
