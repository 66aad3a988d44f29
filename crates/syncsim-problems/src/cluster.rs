//! Partitions the samples of a failure set by their affinity.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use rayon::prelude::*;

use crate::affinity::{Cluster, Observation, PassingExecutions, Terms, compute_terms};
use crate::failure_set::{FailureSet, Origin};
use crate::features::{Evidence, Feature, count_features, list_plan_features};
use crate::symptom::Symptom;

/// A single observation joins a cluster at once only above this affinity. The doubtful ones wait until the
/// clusters have grown.
const IMMEDIATE_AFFINITY: f64 = 1.0;

/// A set with fewer than one in this many features, such as that of a plan, is encoded by lookups.
const SPARSE_FEATURE_FACTOR: usize = 16;

/// Gives each feature its bit.
struct FeatureIndexes<'a>(BTreeMap<&'a Feature, usize>);

impl<'a> FeatureIndexes<'a> {
    fn new(sets: impl Iterator<Item = &'a BTreeSet<Feature>>) -> Self {
        Self(
            count_features(sets.flatten())
                .into_keys()
                .zip(0..)
                .collect(),
        )
    }

    fn encode_features(&self, features: &BTreeSet<Feature>) -> FixedBitSet {
        let mut bits = FixedBitSet::with_capacity(self.0.len());
        if features.len() * SPARSE_FEATURE_FACTOR < self.0.len() {
            bits.extend(features.iter().map(|feature| self.0[feature]));
            return bits;
        }
        // Both are sorted, and an execution has most features.
        let mut features = features.iter().peekable();
        let entries =
            (self.0.iter()).filter(|(feature, _)| features.next_if_eq(*feature).is_some());
        bits.extend(entries.map(|(_, &index)| index));
        bits
    }
}

/// Returns the affinity of two clusters from their terms.
pub type ScoreFunction<'a> = &'a (dyn Fn(&Terms, [&Cluster<'_>; 2]) -> f64 + Sync);

struct Comparator<'a> {
    passing: PassingExecutions,
    compute_score: ScoreFunction<'a>,
}

impl Comparator<'_> {
    fn create_cluster<'a>(&self, observations: Vec<&'a Observation<'a>>) -> Cluster<'a> {
        Cluster::new(observations, &self.passing)
    }

    fn compute_affinity(&self, first: &Cluster<'_>, second: &Cluster<'_>) -> f64 {
        (self.compute_score)(
            &compute_terms(first, second, &self.passing),
            [first, second],
        )
    }
}

pub struct Clustering {
    /// For each cluster, the samples that represent it. A variant's samples without evidence are left
    /// out, except for its first if none has any.
    pub origins: Vec<Vec<Origin>>,
    /// The affinity of each cluster to each other one.
    pub affinities: Vec<Vec<f64>>,
}

pub fn cluster_samples(
    failures: &FailureSet,
    evidence: &BTreeMap<Origin, Evidence>,
    compute_score: ScoreFunction<'_>,
) -> Clustering {
    let mut plan_evidence = BTreeMap::new();
    for variant in failures.variants.values() {
        let has_evidence =
            (variant.samples.iter()).any(|(origin, _)| evidence.contains_key(origin));
        if let Some((origin, failure)) = variant.samples.first().filter(|_| !has_evidence) {
            let features = list_plan_features(&failure.plan);
            let neighbors = Vec::new();
            plan_evidence.insert(
                *origin,
                Evidence {
                    features,
                    neighbors,
                },
            );
        }
    }
    let neighbors = || evidence.values().flat_map(|evidence| &evidence.neighbors);
    let own_features =
        (evidence.values().chain(plan_evidence.values())).map(|evidence| &evidence.features);
    let indexes =
        FeatureIndexes::new(own_features.chain(neighbors().map(|neighbor| &neighbor.features)));
    let passing = neighbors().filter(|neighbor| neighbor.symptom.is_none());
    let passing = passing
        .map(|neighbor| indexes.encode_features(&neighbor.features))
        .collect();
    let comparator = Comparator {
        passing: PassingExecutions::new(passing, indexes.0.len()),
        compute_score,
    };
    let executed = list_observations(failures, evidence, &indexes);
    let unexecuted = list_observations(failures, &plan_evidence, &indexes);

    let mut clusters = merge_clusters(
        assign_observations(
            executed.iter().map(|(observation, _)| observation),
            &comparator,
        ),
        &comparator,
    );
    let mut origins = collect_origins(&clusters, &executed);
    // These lack the features of an execution, so they join a cluster without changing its trigger.
    let mut unmatched = Vec::new();
    let find_closest = |(observation, _): &(Observation<'_>, _)| {
        find_closest_cluster(
            &comparator.create_cluster(vec![observation]),
            &clusters,
            &comparator,
        )
    };
    let closest_clusters: Vec<_> = unexecuted.par_iter().map(find_closest).collect();
    for ((observation, samples), closest_cluster) in unexecuted.iter().zip(closest_clusters) {
        match closest_cluster {
            Some((index, affinity)) if affinity > -IMMEDIATE_AFFINITY => {
                origins[index].extend(samples)
            }
            _ => unmatched.push(observation),
        }
    }
    let other_clusters = assign_observations(unmatched.into_iter(), &comparator);
    let other_clusters = merge_clusters(other_clusters, &comparator);
    origins.extend(collect_origins(&other_clusters, &unexecuted));
    clusters.extend(other_clusters);
    let list_affinities = |cluster: &Cluster<'_>| {
        let compare = |other: &Cluster<'_>| match std::ptr::addr_eq(cluster, other) {
            true => f64::INFINITY,
            false => comparator.compute_affinity(cluster, other),
        };
        clusters.iter().map(compare).collect()
    };
    Clustering {
        origins,
        affinities: clusters.par_iter().map(list_affinities).collect(),
    }
}

type Observations<'a> = Vec<(Observation<'a>, Vec<Origin>)>;

/// Returns the simplest first.
fn list_observations<'a>(
    failures: &'a FailureSet,
    evidence: &'a BTreeMap<Origin, Evidence>,
    indexes: &FeatureIndexes<'_>,
) -> Observations<'a> {
    let mut observations = Observations::new();
    for (key, variant) in &failures.variants {
        let first_index = observations.len();
        for (origin, failure) in &variant.samples {
            let Some(evidence) = evidence.get(origin) else {
                continue;
            };
            let features = indexes.encode_features(&evidence.features);
            let mut siblings = observations[first_index..].iter_mut();
            if let Some((sibling, origins)) =
                siblings.find(|(sibling, _)| sibling.features == features)
            {
                sibling.sample_count += 1;
                origins.push(*origin);
                continue;
            }
            let mut observation = Observation {
                origin: *origin,
                variant: key,
                symptom: Symptom::from(&failure.violation),
                sample_count: 1,
                necessary_features: FixedBitSet::with_capacity(features.len()),
                features,
                passing_neighbors: Vec::new(),
                failing_neighbors: Vec::new(),
            };
            for neighbor in &evidence.neighbors {
                let features = indexes.encode_features(&neighbor.features);
                if let Some(symptom) = &neighbor.symptom {
                    observation.failing_neighbors.push((symptom, features));
                    continue;
                }
                (observation.necessary_features).extend(observation.features.difference(&features));
                (observation.passing_neighbors)
                    .extend((!neighbor.lacks_creation).then_some(features));
            }
            observations.push((observation, vec![*origin]));
        }
    }
    observations.sort_by_key(|(observation, _)| {
        (
            observation.variant.step_count,
            Reverse(observation.sample_count),
        )
    });
    observations
}

fn collect_origins(clusters: &[Cluster<'_>], observations: &Observations<'_>) -> Vec<Vec<Origin>> {
    let list_origins = |cluster: &Cluster<'_>| {
        let is_member = |observation| {
            (cluster.observations.iter()).any(|member| std::ptr::addr_eq(*member, observation))
        };
        (observations.iter())
            .filter(|(observation, _)| is_member(std::ptr::from_ref(observation)))
            .flat_map(|(_, origins)| origins.iter().copied())
            .collect()
    };
    clusters.iter().map(list_origins).collect()
}

fn find_closest_cluster(
    cluster: &Cluster<'_>,
    others: &[Cluster<'_>],
    comparator: &Comparator<'_>,
) -> Option<(usize, f64)> {
    let affinities = others
        .par_iter()
        .map(|other| comparator.compute_affinity(cluster, other));
    (affinities.enumerate()).max_by(|(_, first), (_, second)| first.total_cmp(second))
}

fn assign_observations<'a>(
    observations: impl Iterator<Item = &'a Observation<'a>>,
    comparator: &Comparator<'_>,
) -> Vec<Cluster<'a>> {
    let mut clusters = Vec::<Cluster<'a>>::new();
    for observation in observations {
        let cluster = comparator.create_cluster(vec![observation]);
        match find_closest_cluster(&cluster, &clusters, comparator) {
            Some((index, affinity)) if affinity > IMMEDIATE_AFFINITY => {
                clusters[index] = join_clusters(&clusters[index], &cluster, comparator)
            }
            _ => clusters.push(cluster),
        }
    }
    clusters
}

fn join_clusters<'a>(
    first: &Cluster<'a>,
    second: &Cluster<'a>,
    comparator: &Comparator<'_>,
) -> Cluster<'a> {
    comparator.create_cluster([&first.observations[..], &second.observations].concat())
}

/// Merges the closest two clusters for as long as their affinity is positive.
fn merge_clusters<'a>(initial: Vec<Cluster<'a>>, comparator: &Comparator<'_>) -> Vec<Cluster<'a>> {
    let mut clusters = BTreeMap::<usize, Cluster<'a>>::new();
    let mut pairs = Vec::<(f64, usize, usize)>::new();
    let mut unpaired = initial;
    unpaired.reverse();
    for id in 0.. {
        let cluster = match unpaired.pop() {
            Some(cluster) => cluster,
            None => {
                let best = pairs
                    .iter()
                    .max_by(|first, second| first.0.total_cmp(&second.0));
                let Some(&(_, first, second)) = best else {
                    break;
                };
                let merged = join_clusters(&clusters[&first], &clusters[&second], comparator);
                clusters.retain(|id, _| ![first, second].contains(id));
                pairs.retain(|(_, first, second)| {
                    clusters.contains_key(first) && clusters.contains_key(second)
                });
                merged
            }
        };
        let pair_with = |(other_id, other): (&usize, &Cluster<'_>)| {
            (comparator.compute_affinity(&cluster, other), *other_id, id)
        };
        pairs.par_extend(
            (clusters.par_iter().map(pair_with)).filter(|(affinity, ..)| *affinity > 0.0),
        );
        clusters.insert(id, cluster);
    }
    clusters.into_values().collect()
}
