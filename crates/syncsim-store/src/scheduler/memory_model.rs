//! Predicts the peak memory of a seed from its plan's size and the peaks of its campaign so far.

use super::cost_model::{CostModel, Features};

/// Below this, every seed gets the highest peak so far, which saves the fits.
const MIN_MODELED_BYTES: u64 = 64 << 20;
const MAX_OBSERVATION_COUNT: usize = 256;
/// The share of the observed peaks that their predictions cover. The jobs of a worker rarely peak
/// together, and it postpones one if they do.
const COVERED_PERCENT: usize = 90;

#[derive(Default)]
pub(super) struct MemoryModel {
    max_peak_bytes: u64,
    fit: Option<Fit>,
}

struct Fit {
    /// Its costs are bytes.
    model: CostModel,
    observations: Vec<(Features, f64)>,
    /// Raises the model's mean to [`COVERED_PERCENT`] of the observations.
    margin: f64,
}

impl MemoryModel {
    /// `sizes` has the seed's features, and their sum over the campaign's plans.
    pub fn add_observation(&mut self, peak_bytes: u64, sizes: Option<(Features, Features)>) {
        self.max_peak_bytes = self.max_peak_bytes.max(peak_bytes);
        // A result without an execution, such as that of an invalid plan, has no peak.
        let is_relevant = peak_bytes > 0 && self.max_peak_bytes >= MIN_MODELED_BYTES;
        let Some((features, total)) = sizes.filter(|_| is_relevant) else {
            return;
        };
        let fit = self.fit.get_or_insert_with(|| Fit {
            // The prior is a constant, the runtime's own size. That of CPU times grows with the plan.
            model: CostModel::new(
                total,
                Some(std::array::from_fn(|index| f64::from(index == 0))),
            ),
            observations: Vec::new(),
            margin: 1.0,
        });
        if fit.observations.len() < MAX_OBSERVATION_COUNT {
            fit.observations.push((features, peak_bytes as f64));
            fit.model.add_observation(features, peak_bytes as f64);
            fit.update_margin();
        }
    }

    /// Returns whether seeds may get different predictions.
    pub fn is_fitted(&self) -> bool {
        self.fit.is_some()
    }

    /// Returns 0 before the first observation.
    pub fn predict_peak_bytes(&self, features: Option<Features>) -> u64 {
        match (&self.fit, features) {
            (Some(fit), Some(features)) => (fit.model.predict_cost(features) * fit.margin) as u64,
            _ => self.max_peak_bytes,
        }
    }
}

impl Fit {
    fn update_margin(&mut self) {
        let compute_ratio =
            |&(features, bytes): &(Features, f64)| bytes / self.model.predict_cost(features);
        let mut ratios = Vec::from_iter(self.observations.iter().map(compute_ratio));
        let rank = ratios.len() * COVERED_PERCENT / 100;
        self.margin = *ratios.select_nth_unstable_by(rank, f64::total_cmp).1;
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::id::Seed;
    use syncsim_generator::estimate_plan_size;
    use syncsim_generator::scenario::Scenario;

    use super::*;

    const MIB: f64 = (1 << 20) as f64;

    #[test]
    fn prediction_follows_a_constant_peak_and_one_that_grows_with_the_plan() {
        let scenario = Scenario::get_preset("release").unwrap();
        let plans = Vec::from_iter((0..600).map(|seed| estimate_plan_size(&scenario, Seed(seed))));
        let total: Features = plans.iter().map(|&plan| Features::from(plan)).sum();
        for client_mib in [0.0, 15.0] {
            let compute_peak = |client_count| (200.0 + client_mib * client_count as f64) * MIB;
            let mut model = MemoryModel::default();
            for &plan in &plans[..MAX_OBSERVATION_COUNT] {
                let peak_bytes = compute_peak(plan.client_count) as u64;
                model.add_observation(peak_bytes, Some((plan.into(), total)));
            }
            for &plan in &plans[MAX_OBSERVATION_COUNT..] {
                let predicted_bytes = model.predict_peak_bytes(Some(plan.into()));
                let ratio = predicted_bytes as f64 / compute_peak(plan.client_count);
                assert!(
                    (0.8..1.5).contains(&ratio),
                    "{client_mib}, {plan:?}: {ratio}"
                );
            }
        }
    }
}
