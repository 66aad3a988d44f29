//! Predicts the CPU time of a seed as a weighted sum of its plan's sizes.
//!
//! A sum needs no measurement of single seeds, so the CPU time of a batch of results is enough.

use std::array;

use syncsim_generator::PlanSize;

const FEATURE_COUNT: usize = 5;
/// The share of the mean cost that each feature is presumed to explain (journal/longest-first.md).
const PRIOR_SHARES: [f64; FEATURE_COUNT] = [0.05, 0.15, 0.1, 0.25, 0.45];
/// The presumed shares count as this many measured executions.
const PRIOR_EXECUTION_COUNT: f64 = 4.0;
const FIT_ITERATION_COUNT: usize = 100;
const MAX_OBSERVATION_COUNT: usize = 4096;
/// The weights of a campaign with this many observations are the prior of its engine's next one.
const MIN_LEARNED_OBSERVATION_COUNT: usize = 32;
/// The part of such a prior that stays with [`PRIOR_SHARES`], because the engine may have changed.
const DEFAULT_PRIOR_SHARE: f64 = 0.05;

/// The CPU seconds for each unit of each feature.
pub(super) type CostWeights = [f64; FEATURE_COUNT];

/// The sizes of one plan, or the sums of several. A store node keeps millions of them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Features([f32; FEATURE_COUNT]);

impl Features {
    fn get_values(self) -> [f64; FEATURE_COUNT] {
        self.0.map(f64::from)
    }
}

impl From<PlanSize> for Features {
    fn from(size: PlanSize) -> Self {
        Self([
            1.0,
            size.edit_count as f32,
            size.client_count as f32,
            size.delivery_count as f32,
            size.device_time.0 as f32,
        ])
    }
}

impl std::iter::Sum for Features {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        let sums = items.fold([0.0; FEATURE_COUNT], |sums, item| {
            array::from_fn(|index| sums[index] + item.get_values()[index])
        });
        Self(sums.map(|sum| sum as f32))
    }
}

pub(super) struct CostModel {
    /// Of one plan of the campaign.
    means: [f64; FEATURE_COUNT],
    prior_shares: [f64; FEATURE_COUNT],
    weights: CostWeights,
    has_learned_prior: bool,
    /// Each has its CPU seconds.
    observations: Vec<(Features, f64)>,
    fitted_count: usize,
}

fn multiply_features(weights: &[f64; FEATURE_COUNT], features: Features) -> f64 {
    std::iter::zip(weights, features.get_values())
        .map(|(weight, value)| weight * value)
        .sum()
}

impl CostModel {
    /// `total` is the sum over a sample of the campaign's plans. `learned` is from an earlier campaign.
    pub fn new(total: Features, learned: Option<CostWeights>) -> Self {
        let sums = total.get_values();
        let means = sums.map(|sum| (sum / sums[0]).max(1.0));
        let mut mean_cost = 1.0;
        let mut prior_shares = PRIOR_SHARES;
        if let Some(weights) = learned {
            let costs: [f64; FEATURE_COUNT] = array::from_fn(|index| weights[index] * means[index]);
            mean_cost = costs.iter().sum();
            prior_shares = array::from_fn(|index| {
                (1.0 - DEFAULT_PRIOR_SHARE) * costs[index] / mean_cost
                    + DEFAULT_PRIOR_SHARE * PRIOR_SHARES[index]
            });
        }
        Self {
            means,
            prior_shares,
            weights: array::from_fn(|index| mean_cost * prior_shares[index] / means[index]),
            has_learned_prior: learned.is_some(),
            observations: Vec::new(),
            fitted_count: 0,
        }
    }

    /// Returns whether a cost is in seconds. Otherwise it is a multiple of the mean.
    pub fn has_unit(&self) -> bool {
        self.has_learned_prior || self.is_fitted()
    }

    pub fn find_learned_weights(&self) -> Option<CostWeights> {
        (self.fitted_count >= MIN_LEARNED_OBSERVATION_COUNT).then_some(self.weights)
    }

    /// Returns whether the campaign's own results have set the weights.
    pub fn is_fitted(&self) -> bool {
        self.fitted_count > 0
    }

    pub fn needs_observations(&self) -> bool {
        self.observations.len() < MAX_OBSERVATION_COUNT
    }

    pub fn predict_cost(&self, features: Features) -> f64 {
        multiply_features(&self.weights, features)
    }

    /// Returns whether the predictions have changed, which they do whenever the observations have doubled.
    pub fn add_observation(&mut self, features: Features, cpu_seconds: f64) -> bool {
        self.observations.push((features, cpu_seconds));
        let is_due = self.observations.len() >= 2 * self.fitted_count;
        if is_due {
            self.fit_weights();
        }
        is_due
    }

    /// Expectation maximization: each observation's time is divided among the features in proportion
    /// to their current terms. No weight can become negative.
    fn fit_weights(&mut self) {
        self.fitted_count = self.observations.len();
        let total: Features = self
            .observations
            .iter()
            .map(|observation| observation.0)
            .sum();
        let total_seconds: f64 = self
            .observations
            .iter()
            .map(|observation| observation.1)
            .sum();
        let prior_weights = array::from_fn(|index| self.prior_shares[index] / self.means[index]);
        let mean_seconds = total_seconds / multiply_features(&prior_weights, total);
        self.weights = prior_weights;
        for _ in 0..FIT_ITERATION_COUNT {
            let mut seconds = self
                .prior_shares
                .map(|share| share * mean_seconds * PRIOR_EXECUTION_COUNT);
            for &(features, cpu_seconds) in &self.observations {
                let ratio = cpu_seconds / self.predict_cost(features);
                for (index, sum) in seconds.iter_mut().enumerate() {
                    *sum += ratio * self.weights[index] * features.get_values()[index];
                }
            }
            self.weights = array::from_fn(|index| {
                seconds[index]
                    / (total.get_values()[index] + self.means[index] * PRIOR_EXECUTION_COUNT)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::id::Seed;
    use syncsim_generator::estimate_plan_size;
    use syncsim_generator::scenario::Scenario;

    use super::*;

    #[test]
    fn model_learns_whichever_size_an_engine_depends_on() {
        let scenario = Scenario::get_preset("release").unwrap();
        let get_features = |seed| Features::from(estimate_plan_size(&scenario, Seed(seed)));
        let plans = Vec::from_iter((0..1_000).map(get_features));
        for feature_index in 2..FEATURE_COUNT {
            let mut model = CostModel::new(plans.iter().copied().sum(), None);
            let mean = model.means[feature_index];
            let compute_seconds =
                |plan: &Features| 1.0 + 30.0 * plan.get_values()[feature_index] / mean;
            for batch in plans[..512].chunks(2) {
                let seconds = batch.iter().map(compute_seconds).sum();
                model.add_observation(batch.iter().copied().sum(), seconds);
            }
            for plan in plans[512..]
                .iter()
                .filter(|plan| compute_seconds(plan) > 30.0)
            {
                let ratio = model.predict_cost(*plan) / compute_seconds(plan);
                assert!((0.8..1.25).contains(&ratio), "{feature_index}: {ratio}");
            }
        }
    }
}
