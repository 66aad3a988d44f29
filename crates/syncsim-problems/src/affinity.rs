//! How likely it is that two clusters of failures have one cause.
//!
//! A bug is taken to be a conjunction of features. What all failures of a cluster have in common is its *trigger*. Two
//! clusters of one bug share a trigger that passing executions rarely have; two bugs share only what most plans do.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;

use crate::failure_set::{Origin, VariantKey};
use crate::symptom::Symptom;

/// The simplest observations of a cluster that stand for it in the costly terms.
const MAX_COMPARED_COUNT: usize = 12;

pub const TERM_COUNT: usize = 13;
/// What the affinity of two clusters is a weighted sum of, in the order of [`Weights::FITTED`].
pub type Terms = [f64; TERM_COUNT];

/// The parameters of the clustering. `scripts/fit-problems` computes them.
#[derive(Clone, Copy, Debug)]
pub struct Weights {
    /// Those of a logistic regression over pairs of clusters with known bugs.
    pub terms: Terms,
    /// Clusters are merged above these log odds.
    pub merge_threshold: f64,
    /// Above these, the rarer problem is marked as a variant of the other.
    pub variant_threshold: f64,
}

impl Weights {
    pub const FITTED: Self = Self {
        terms: [
            -3.12, // The constant
            -0.35, // The logarithm of the smaller cluster's samples
            3.90,  // Similar words
            0.76,  // Overlapping symptoms
            1.46,  // The same specific symptom
            0.90,  // The same kind of witness edit
            0.86,  // Similar triggers
            0.59,  // The smaller cluster has the larger one's trigger
            -1.10, // Passing executions that only the common trigger admits
            -1.62, // Passing neighbors that have the common trigger
            1.24,  // Similar necessary features
            1.54,  // A neighbor with the other cluster's symptom
            1.23,  // A neighbor with its symptom and its trigger
        ],
        merge_threshold: 0.2,
        variant_threshold: -0.5,
    };

    /// Returns log odds, shifted so that clusters are merged above 0.
    pub(crate) fn compute_affinity(&self, terms: &Terms) -> f64 {
        let products = self
            .terms
            .iter()
            .zip(terms)
            .map(|(weight, term)| weight * term);
        products.sum::<f64>() - self.merge_threshold
    }
}

/// Samples of one variant whose executions have the same features. Each bit of a set is one feature.
pub struct Observation<'a> {
    /// The first of the samples.
    pub origin: Origin,
    pub variant: &'a VariantKey,
    pub symptom: Symptom,
    pub sample_count: usize,
    pub features: FixedBitSet,
    /// The features that some passing neighbor lacks.
    pub necessary_features: FixedBitSet,
    /// The passing neighbors that lack something else than a creation.
    pub passing_neighbors: Vec<FixedBitSet>,
    pub failing_neighbors: Vec<(&'a Symptom, FixedBitSet)>,
}

/// The distinct passing neighbors of all samples.
pub struct PassingExecutions {
    execution_count: usize,
    /// For each feature, the executions that lack it.
    lacking_executions: Vec<FixedBitSet>,
    /// The features that some execution lacks.
    varying_features: FixedBitSet,
    /// For each feature, the square of its inverse document frequency.
    weights: Vec<f64>,
}

impl PassingExecutions {
    pub fn new(executions: BTreeSet<FixedBitSet>, feature_count: usize) -> Self {
        let mut counts = vec![0_usize; feature_count];
        for index in executions.iter().flat_map(FixedBitSet::ones) {
            counts[index] += 1;
        }
        let compute_weight = |count: usize| {
            ((executions.len() + 1) as f64 / (count + 1) as f64)
                .ln()
                .powi(2)
        };
        let mut lacking_executions =
            vec![FixedBitSet::with_capacity(executions.len()); feature_count];
        let mut varying_features = FixedBitSet::with_capacity(feature_count);
        for (index, features) in executions.iter().enumerate() {
            for feature in features.zeroes() {
                lacking_executions[feature].insert(index);
                varying_features.insert(feature);
            }
        }
        Self {
            weights: counts.into_iter().map(compute_weight).collect(),
            execution_count: executions.len(),
            lacking_executions,
            varying_features,
        }
    }

    /// Most triggers are those of plans that were not executed, which have few features. So this visits the trigger's
    /// features, and not the executions.
    fn compute_share_with(&self, trigger: &FixedBitSet) -> f64 {
        let mut lacking = FixedBitSet::with_capacity(self.execution_count);
        for feature in (trigger & &self.varying_features).ones() {
            lacking.union_with(&self.lacking_executions[feature]);
        }
        (lacking.count_zeroes(..) + 1) as f64 / (self.execution_count + 1) as f64
    }

    fn sum_weights(&self, indexes: impl Iterator<Item = usize>) -> f64 {
        indexes.map(|index| self.weights[index]).sum()
    }

    /// Returns the cosine similarity, in which rare features weigh most.
    fn compute_similarity(&self, first: &FixedBitSet, second: &FixedBitSet) -> f64 {
        let norm = self.sum_weights(first.ones()) * self.sum_weights(second.ones());
        self.sum_weights(first.intersection(second)) / (norm + 1e-9).sqrt()
    }
}

/// Observations that are taken to have one cause, the simplest first.
pub struct Cluster<'a> {
    pub observations: Vec<&'a Observation<'a>>,
    trigger: FixedBitSet,
    passing_share: f64,
    symptom_counts: BTreeMap<&'a Symptom, usize>,
    word_sets: BTreeSet<&'a BTreeSet<String>>,
    witness_kinds: BTreeSet<&'a Option<String>>,
}

impl<'a> Cluster<'a> {
    /// `observations` must not be empty.
    pub fn new(mut observations: Vec<&'a Observation<'a>>, passing: &PassingExecutions) -> Self {
        observations.sort_by_key(|observation| observation.variant.step_count);
        let mut trigger = observations[0].features.clone();
        let mut symptom_counts = BTreeMap::new();
        for observation in &observations {
            trigger.intersect_with(&observation.features);
            *symptom_counts.entry(&observation.symptom).or_default() += 1;
        }
        let variants = || observations.iter().map(|observation| observation.variant);
        Self {
            passing_share: passing.compute_share_with(&trigger),
            trigger,
            symptom_counts,
            word_sets: variants().map(|variant| &variant.words).collect(),
            witness_kinds: variants().map(|variant| &variant.witness_kind).collect(),
            observations,
        }
    }

    fn get_size(&self) -> (usize, std::cmp::Reverse<usize>) {
        let step_count = self.observations[0].variant.step_count;
        (self.observations.len(), std::cmp::Reverse(step_count))
    }

    fn compute_share(&self, predicate: impl Fn(&Observation<'_>) -> bool) -> f64 {
        let count = self
            .observations
            .iter()
            .filter(|observation| predicate(observation))
            .count();
        count as f64 / self.observations.len() as f64
    }

    fn has_symptom(&self, symptom: &Symptom) -> bool {
        self.symptom_counts.contains_key(symptom)
    }

    fn list_simplest(&self) -> impl Iterator<Item = &'a Observation<'a>> {
        self.observations.iter().take(MAX_COMPARED_COUNT).copied()
    }
}

fn compute_jaccard_index(first: &BTreeSet<String>, second: &BTreeSet<String>) -> f64 {
    let shared_count = first.intersection(second).count();
    shared_count as f64 / (first.len() + second.len() - shared_count).max(1) as f64
}

fn find_maximum(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

pub fn compute_terms(
    first: &Cluster<'_>,
    second: &Cluster<'_>,
    passing: &PassingExecutions,
) -> Terms {
    let (small, large) = match first.get_size() > second.get_size() {
        true => (second, first),
        false => (first, second),
    };
    let sample_count: usize = small
        .observations
        .iter()
        .map(|observation| observation.sample_count)
        .sum();
    let mut terms = [0.0; TERM_COUNT];
    terms[..2].copy_from_slice(&[1.0, (sample_count as f64).ln()]);
    terms[2..6].copy_from_slice(&compare_findings(small, large));
    terms[6..10].copy_from_slice(&compare_triggers(small, large, passing));
    terms[10..].copy_from_slice(&compare_neighbors(small, large, passing));
    terms
}

/// Compares what the oracles said.
fn compare_findings(small: &Cluster<'_>, large: &Cluster<'_>) -> [f64; 4] {
    let match_words = |words: &&BTreeSet<String>| {
        find_maximum((large.word_sets.iter()).map(|other| compute_jaccard_index(words, other)))
    };
    let word_similarity =
        small.word_sets.iter().map(match_words).sum::<f64>() / small.word_sets.len() as f64;
    let compute_overlap = |(symptom, count): (&&Symptom, &usize)| {
        let large_count = large.symptom_counts.get(symptom).copied().unwrap_or(0);
        let small_share = *count as f64 / small.observations.len() as f64;
        small_share.min(large_count as f64 / large.observations.len() as f64)
    };
    let symptom_overlap: f64 = small.symptom_counts.iter().map(compute_overlap).sum();
    let specific_share = small.compute_share(|observation| {
        observation.symptom.is_specific() && large.has_symptom(&observation.symptom)
    });
    let shares_witness_kind = !small.witness_kinds.is_disjoint(&large.witness_kinds);
    [
        word_similarity,
        symptom_overlap,
        specific_share,
        shares_witness_kind.into(),
    ]
}

/// Measures how well the common trigger still separates failing from passing executions.
fn compare_triggers(
    small: &Cluster<'_>,
    large: &Cluster<'_>,
    passing: &PassingExecutions,
) -> [f64; 4] {
    let trigger = &small.trigger & &large.trigger;
    let added_passing_share = passing.compute_share_with(&trigger) - large.passing_share;
    let has_large_trigger = passing.sum_weights(large.trigger.difference(&trigger)) == 0.0;
    let neighbors = || {
        small
            .list_simplest()
            .flat_map(|observation| &observation.passing_neighbors)
    };
    let unexplained_count = neighbors()
        .filter(|features| trigger.is_subset(features))
        .count();
    let unexplained_share = (unexplained_count as f64 + 0.5) / (neighbors().count() + 1) as f64;
    let similarity = passing.compute_similarity(&small.trigger, &large.trigger);
    [
        similarity,
        has_large_trigger.into(),
        added_passing_share,
        unexplained_share,
    ]
}

/// Measures whether the steps have the same effects, and whether removing one turns a failure into the other.
fn compare_neighbors(
    small: &Cluster<'_>,
    large: &Cluster<'_>,
    passing: &PassingExecutions,
) -> [f64; 3] {
    let similarity = find_maximum(small.list_simplest().take(3).flat_map(|first| {
        (large.list_simplest().take(8)).map(|second| {
            passing.compute_similarity(&first.necessary_features, &second.necessary_features)
        })
    }));
    let changed_symptom_share = small.compute_share(|observation| {
        (observation.failing_neighbors.iter())
            .any(|(symptom, _)| **symptom != observation.symptom && large.has_symptom(symptom))
    });
    let reduced_share = small.compute_share(|observation| {
        (observation.failing_neighbors.iter()).any(|(symptom, features)| {
            large.has_symptom(symptom) && large.trigger.is_subset(features)
        })
    });
    [similarity, changed_symptom_share, reduced_share]
}
