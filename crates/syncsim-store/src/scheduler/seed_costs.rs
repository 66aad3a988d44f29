//! Starts a campaign's longest seeds early enough that it does not end by waiting for them.
//!
//! Seeds go in the order of their indexes, which gives early verdicts and spreads the large plans
//! over time. A seed goes first once its predicted duration comes near the time that the campaign
//! still needs (journal/longest-first.md).

use std::ops::Range;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::message::CampaignSpec;
use syncsim_farm::record::RecordBatch;
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;

use super::cost_model::{CostModel, Features};
use super::untouched_seeds::UntouchedSeeds;

/// Only this many of a campaign's last seeds get a prediction. The others end long before it does.
const MAX_PREDICTED_COUNT: u64 = 1 << 16;
/// One lease waits for the sizes of at most this many plans.
const CHUNK_SEED_COUNT: u64 = 1 << 12;
/// A plan's size takes draws for each tier, some from long lists. The leader does nothing else
/// meanwhile, so both counts above shrink for a scenario with more tiers or bytes than these.
const MAX_UNSCALED_TIER_COUNT: usize = 8;
const MAX_UNSCALED_SCENARIO_BYTES: usize = 32 << 10;
/// A seed may take this multiple of its prediction without delaying the end. Its faults can cost a
/// factor of four, a slow machine two, and a lost worker two more.
const DURATION_MARGIN: f64 = 16.0;
/// A shorter seed shares a lease with its neighbors instead.
const MIN_REORDERED_SECONDS: f64 = 1.0;

pub(super) struct SeedCosts {
    scenario: Scenario,
    first_seed: Seed,
    seed_count: u64,
    /// Divides `MAX_PREDICTED_COUNT` and `CHUNK_SEED_COUNT`.
    count_divisor: u64,
    /// By descending index, from the campaign's last seed.
    features: Vec<Features>,
    model: CostModel,
    /// Indexes by ascending cost. It may list seeds that are no longer untouched.
    order: Vec<u64>,
    /// The cost of the untouched seeds that have a prediction, or `None` if `order` is outdated.
    untouched_cost: Option<f64>,
}

impl SeedCosts {
    /// Returns `None` for a scenario that this version cannot read.
    pub fn new(spec: &CampaignSpec) -> Option<Self> {
        let scenario = spec.scenario.parse::<Scenario>().ok()?;
        scenario.validate().ok()?;
        let count_divisor = (scenario.notebooks.len().div_ceil(MAX_UNSCALED_TIER_COUNT)).max(
            spec.scenario
                .as_str()
                .len()
                .div_ceil(MAX_UNSCALED_SCENARIO_BYTES),
        );
        let mut costs = Self {
            count_divisor: count_divisor as u64,
            scenario,
            first_seed: spec.seeds.first,
            seed_count: spec.seeds.count,
            features: Vec::new(),
            model: CostModel::new(Features::default()),
            order: Vec::new(),
            untouched_cost: None,
        };
        costs.add_chunk();
        costs.model = CostModel::new(costs.features.iter().copied().sum());
        Some(costs)
    }

    /// Returns `None` before the first measurement.
    pub fn predict_duration(&self, index: u64) -> Option<Duration> {
        let seconds = self.model.predict_cost(self.get_features(index));
        (Duration::try_from_secs_f64(seconds).ok()).filter(|_| self.model.is_fitted())
    }

    pub fn observe_results(&mut self, batch: &RecordBatch) {
        if batch.results.is_empty() || batch.cpu_micros == 0 || !self.model.needs_observations() {
            return;
        }
        let features = (batch.results.iter())
            .map(|result| self.get_features(result.seed.0.wrapping_sub(self.first_seed.0)))
            .sum();
        if (self.model).add_observation(features, batch.cpu_micros as f64 / 1e6) {
            self.untouched_cost = None;
        }
    }

    /// Must be told of each range that leaves the untouched seeds.
    pub fn remove_seeds(&mut self, indexes: &Range<u64>) {
        if let Some(cost) = self.untouched_cost {
            let predicted = indexes.start.max(self.get_first_predicted_index())..indexes.end;
            self.untouched_cost = Some(
                cost - predicted
                    .map(|features| self.predict_cost(features))
                    .sum::<f64>(),
            );
        }
    }

    /// Returns the longest untouched seed if it must start now. `concurrent_count` seeds run at once.
    pub fn find_urgent_seed(
        &mut self,
        untouched: &UntouchedSeeds,
        concurrent_count: f64,
    ) -> Option<u64> {
        self.add_chunk();
        let predicted_cost = match self.untouched_cost {
            Some(cost) => cost,
            None => self.sort_seeds(untouched),
        };
        while (self.order.pop_if(|index| !untouched.contains(*index))).is_some() {}
        let index = *self.order.last()?;
        let cost = self.predict_cost(index);
        let unpredicted_count = untouched.count_indexes_below(self.get_first_predicted_index());
        let mean_cost = predicted_cost / self.order.len() as f64;
        let remaining_cost = predicted_cost + unpredicted_count as f64 * mean_cost;
        let is_long = !self.model.is_fitted() || cost >= MIN_REORDERED_SECONDS;
        (is_long && cost * DURATION_MARGIN >= remaining_cost / concurrent_count).then_some(index)
    }

    fn get_first_predicted_index(&self) -> u64 {
        self.seed_count - self.features.len() as u64
    }

    fn get_features(&self, index: u64) -> Features {
        let position = (self.seed_count - 1).wrapping_sub(index);
        let known = self.features.get(position as usize).copied();
        let seed = Seed(self.first_seed.0.wrapping_add(index));
        known.unwrap_or_else(|| estimate_plan_size(&self.scenario, seed).into())
    }

    fn predict_cost(&self, index: u64) -> f64 {
        self.model.predict_cost(self.get_features(index))
    }

    fn add_chunk(&mut self) {
        let end = self.get_first_predicted_index();
        let start = (end.saturating_sub(CHUNK_SEED_COUNT.div_ceil(self.count_divisor))).max(
            self.seed_count
                .saturating_sub(MAX_PREDICTED_COUNT / self.count_divisor),
        );
        for index in (start..end).rev() {
            self.features.push(self.get_features(index));
            self.untouched_cost = None;
        }
    }

    fn sort_seeds(&mut self, untouched: &UntouchedSeeds) -> f64 {
        let indexes = self.get_first_predicted_index()..self.seed_count;
        let indexes = indexes.filter(|&index| untouched.contains(index));
        let mut costs = Vec::from_iter(indexes.map(|index| (self.predict_cost(index), index)));
        costs.sort_unstable_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(&left.1)));
        self.order = costs.iter().map(|&(_, index)| index).collect();
        *self
            .untouched_cost
            .insert(costs.iter().map(|cost| cost.0).sum())
    }
}

#[cfg(test)]
mod tests {
    use syncsim_farm::document::Document;

    use super::*;
    use crate::scheduler::tests::fixture::Fixture;

    #[test]
    fn a_scenario_with_many_tiers_takes_no_more_draws() {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(1_000_000);
        let mut spec = fixture.definitions[&campaign].spec.clone();
        for tier_count in [1, 1000] {
            let mut scenario = Scenario::default();
            scenario.notebooks = vec![scenario.notebooks[0].clone(); tier_count];
            spec.scenario = Document::from_value(&scenario);
            let mut costs = SeedCosts::new(&spec).unwrap();
            (0..100).for_each(|_| costs.add_chunk());
            let draw_count = (costs.features.len() * tier_count) as u64;
            let max_draw_count = MAX_PREDICTED_COUNT * MAX_UNSCALED_TIER_COUNT as u64;
            assert!(
                (MAX_PREDICTED_COUNT..=max_draw_count).contains(&draw_count),
                "{draw_count}"
            );
        }
    }
}
