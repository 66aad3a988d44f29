//! Fits the weights of the affinity to failures whose bugs are known.
//!
//! Each round clusters the campaigns with the latest weights, but forbids every merge of two bugs.
//! The pairs of clusters that were compared on the way are the examples of a logistic regression.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::affinity::{Cluster, TERM_COUNT, Terms, Weights};
use crate::cluster::cluster_samples;
use crate::evidence::EvidenceCollector;
use crate::failure_set::{FailureSet, Origin};

const ROUND_COUNT: usize = 3;
const ITERATION_COUNT: usize = 3000;
const LEARNING_RATE: f64 = 0.5;
const MOMENTUM: f64 = 0.9;
/// It keeps the weight of a term that rarely applies from growing without bound.
const REGULARIZATION: f64 = 1e-4;

/// The failures of an engine with several bugs.
pub struct LabeledCampaign {
    pub failures: FailureSet,
    pub collector: EvidenceCollector,
    /// The bug of each failure that exactly one bug causes by itself.
    pub bugs: BTreeMap<Origin, String>,
}

/// A pair of clusters.
struct Example {
    terms: Terms,
    has_one_bug: bool,
    /// Each campaign has the same total, however many pairs it has.
    importance: f64,
}

pub fn fit_weights(campaigns: &[LabeledCampaign]) -> Weights {
    let mut weights = Weights::FITTED;
    let mut examples = Vec::new();
    for _ in 0..ROUND_COUNT {
        examples.extend(
            campaigns
                .iter()
                .flat_map(|campaign| campaign.list_examples(&weights)),
        );
        weights.terms = fit_regression(&examples);
    }
    weights
}

impl LabeledCampaign {
    fn list_examples(&self, weights: &Weights) -> Vec<Example> {
        let pairs = Mutex::new(Vec::new());
        let find_bug = |cluster: &Cluster<'_>| {
            (cluster.observations.iter()).find_map(|observation| self.bugs.get(&observation.origin))
        };
        let compute_score = |terms: &Terms, clusters: [&Cluster<'_>; 2]| {
            let [Some(first), Some(second)] = clusters.map(find_bug) else {
                return f64::NEG_INFINITY;
            };
            pairs
                .lock()
                .expect("no holder panicked")
                .push((*terms, first == second));
            match first == second {
                true => weights.compute_affinity(terms),
                false => f64::NEG_INFINITY,
            }
        };
        cluster_samples(&self.failures, &self.collector.evidence, &compute_score);
        let pairs = pairs.into_inner().expect("no holder panicked");
        let importance = 1.0 / pairs.len() as f64;
        let create_example = |(terms, has_one_bug)| Example {
            terms,
            has_one_bug,
            importance,
        };
        pairs.into_iter().map(create_example).collect()
    }
}

/// Minimizes the logistic loss by gradient descent with momentum.
fn fit_regression(examples: &[Example]) -> Terms {
    let total_importance: f64 = examples.iter().map(|example| example.importance).sum();
    let mut weights = [0.0; TERM_COUNT];
    let mut velocity = [0.0; TERM_COUNT];
    for _ in 0..ITERATION_COUNT {
        let mut gradient = weights.map(|weight| weight * REGULARIZATION);
        for example in examples {
            let products = weights
                .iter()
                .zip(example.terms)
                .map(|(weight, term)| weight * term);
            let probability = 1.0 / (1.0 + (-products.sum::<f64>()).exp());
            let error = (probability - f64::from(example.has_one_bug)) * example.importance;
            for (component, term) in gradient.iter_mut().zip(example.terms) {
                *component += error * term / total_importance;
            }
        }
        for index in 0..TERM_COUNT {
            velocity[index] = MOMENTUM * velocity[index] - LEARNING_RATE * gradient[index];
            weights[index] += velocity[index];
        }
    }
    weights
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regression_recovers_the_log_odds_of_its_examples() {
        // Without the second term one pair in five has one bug, and with it four in five.
        let create_example = |index: usize| {
            let mut terms = [0.0; TERM_COUNT];
            terms[0] = 1.0;
            terms[1] = f64::from(index >= 5);
            Example {
                terms,
                has_one_bug: [0, 5, 6, 7, 8].contains(&index),
                importance: 1.0,
            }
        };
        let weights = fit_regression(&Vec::from_iter((0..10).map(create_example)));
        assert!((weights[0] + 4_f64.ln()).abs() < 0.02, "{weights:?}");
        assert!((weights[1] - 16_f64.ln()).abs() < 0.02, "{weights:?}");
    }
}
