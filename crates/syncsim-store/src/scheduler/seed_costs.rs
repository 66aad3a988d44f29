//! Starts a campaign's longest seeds early enough that it does not end by waiting for them.
//!
//! Seeds go in the order of their indexes, which gives early verdicts and spreads the large plans
//! over time. A seed goes first once its predicted duration comes near the time that the campaign
//! still needs (journal/longest-first.md).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::record::RecordBatch;

use super::cost_model::{CostModel, CostWeights, Features};
use super::pace::convert_seconds;
use super::plan_sizes::PlanSizes;
use super::untouched_seeds::UntouchedSeeds;

/// A seed may take this multiple of its prediction without delaying the end. Its faults can cost a
/// factor of four, a slow machine two, and a lost worker two more.
const DURATION_MARGIN: f64 = 16.0;
/// A shorter seed shares a lease with its neighbors instead.
const MIN_REORDERED_SECONDS: f64 = 1.0;

pub(super) struct SeedCosts {
    sizes: Arc<PlanSizes>,
    model: CostModel,
    /// The bits of each cost, which order like the costs, with the seed's index. A heap is built in
    /// linear time. It may have seeds that are no longer untouched. It is `None` until a seed is
    /// needed, and after the model has changed.
    order: Option<BinaryHeap<(u32, Reverse<u32>)>>,
    /// The cost of the untouched seeds among the campaign's last ones.
    untouched_cost: f64,
}

impl SeedCosts {
    pub fn new(
        sizes: Arc<PlanSizes>,
        learned: Option<CostWeights>,
        untouched: &UntouchedSeeds,
    ) -> Self {
        let mut costs = Self {
            model: CostModel::new(sizes.get_tail_total(), learned),
            sizes,
            order: None,
            untouched_cost: 0.0,
        };
        costs.reset_order(untouched);
        costs
    }

    pub fn get_sizes(&self) -> &PlanSizes {
        &self.sizes
    }

    /// Returns the engine's name and its weights, if enough results support them.
    pub fn find_learned_weights(&self) -> Option<(&str, CostWeights)> {
        Some((&self.sizes.engine_name, self.model.find_learned_weights()?))
    }

    /// Returns `None` before the first measurement, and if a seed has no size.
    pub fn predict_duration(&self, indexes: Range<u64>) -> Option<Duration> {
        let seconds: Option<f64> = indexes.map(|index| self.predict_cost(index)).sum();
        seconds
            .filter(|_| self.model.is_fitted())
            .map(convert_seconds)
    }

    /// Returns the CPU time of one execution of each untouched seed, if the engine has shown any.
    pub fn predict_untouched_duration(&self, untouched: &UntouchedSeeds) -> Option<Duration> {
        let seconds = self.predict_untouched_cost(untouched);
        self.model.has_unit().then(|| convert_seconds(seconds))
    }

    pub fn observe_results(
        &mut self,
        batch: &RecordBatch,
        first_seed: Seed,
        untouched: &UntouchedSeeds,
    ) {
        if batch.results.is_empty() || batch.cpu_micros == 0 || !self.model.needs_observations() {
            return;
        }
        let results = batch.results.iter();
        let features: Option<Features> = results
            .map(|result| result.seed.0.wrapping_sub(first_seed.0))
            .map(|index| self.sizes.get_features(index))
            .sum();
        let cpu_seconds = batch.cpu_micros as f64 / 1e6;
        if features.is_some_and(|features| self.model.add_observation(features, cpu_seconds)) {
            self.reset_order(untouched);
        }
    }

    /// Must be told of each range that leaves the untouched seeds.
    pub fn remove_seeds(&mut self, indexes: &Range<u64>) {
        let indexes = indexes.start.max(self.sizes.get_tail_indexes().start)..indexes.end;
        let costs = indexes.filter_map(|index| self.predict_cost(index));
        self.untouched_cost -= costs.sum::<f64>();
    }

    /// Returns the longest untouched seed if it must start now. `concurrent_count` seeds run at once.
    pub fn find_urgent_seed(
        &mut self,
        untouched: &UntouchedSeeds,
        concurrent_count: f64,
    ) -> Option<u64> {
        if self.order.is_none() {
            self.order = Some(self.order_seeds(untouched));
        }
        let order = self.order.as_mut()?;
        let index = loop {
            let &(_, Reverse(index)) = order.peek()?;
            if untouched.contains(index.into()) {
                break u64::from(index);
            }
            order.pop();
        };
        let remaining_cost = self.predict_untouched_cost(untouched);
        let cost = self.predict_cost(index)?;
        let is_long = !self.model.is_fitted() || cost >= MIN_REORDERED_SECONDS;
        (is_long && cost * DURATION_MARGIN >= remaining_cost / concurrent_count).then_some(index)
    }

    /// It orders seeds also before the model has a unit.
    pub fn predict_cost(&self, index: u64) -> Option<f64> {
        Some(self.model.predict_cost(self.sizes.get_features(index)?))
    }

    /// Returns how many seeds like that at `index` cost as much as all untouched ones.
    pub fn count_equivalent_seeds(&self, index: u64, untouched: &UntouchedSeeds) -> Option<f64> {
        Some(self.predict_untouched_cost(untouched) / self.predict_cost(index)?)
    }

    fn predict_untouched_cost(&self, untouched: &UntouchedSeeds) -> f64 {
        let tail = self.sizes.get_tail_indexes();
        let tail_cost = self.model.predict_cost(self.sizes.get_tail_total());
        let mean_cost = tail_cost / (tail.end - tail.start) as f64;
        self.untouched_cost + untouched.count_indexes_below(tail.start) as f64 * mean_cost
    }

    fn list_costs(&self, untouched: &UntouchedSeeds) -> impl Iterator<Item = (u64, f64)> {
        let indexes = untouched.list_indexes(self.sizes.get_tail_indexes());
        indexes.filter_map(|index| Some((index, self.predict_cost(index)?)))
    }

    fn reset_order(&mut self, untouched: &UntouchedSeeds) {
        self.order = None;
        self.untouched_cost = self.list_costs(untouched).map(|(_, cost)| cost).sum();
    }

    fn order_seeds(&self, untouched: &UntouchedSeeds) -> BinaryHeap<(u32, Reverse<u32>)> {
        self.list_costs(untouched)
            .map(|(index, cost)| ((cost as f32).to_bits(), Reverse(index as u32)))
            .collect()
    }
}
