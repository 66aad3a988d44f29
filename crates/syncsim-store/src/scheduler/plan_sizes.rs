//! The sizes of a campaign's plans. They take up to 0.2 s to estimate, so the scheduler only reads them.

use std::ops::Range;

use serde::Deserialize;
use syncsim_core::id::Seed;
use syncsim_farm::limits::MAX_NAME_BYTES;
use syncsim_farm::message::CampaignSpec;
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;

use super::cost_model::Features;

const MAX_PLAN_COUNT: u64 = 1 << 16;
/// Only this many of a campaign's last seeds can be reordered. The others end long before it does.
const MAX_TAIL_COUNT: u64 = MAX_PLAN_COUNT - MAX_HEAD_COUNT;
/// The results of this many first seeds fit the model before the last ones start.
const MAX_HEAD_COUNT: u64 = 1 << 11;
/// A plan's size takes draws for each tier, some from long lists. So both counts above shrink for a
/// scenario with more tiers or bytes than these.
const MAX_UNSCALED_TIER_COUNT: usize = 8;
const MAX_UNSCALED_SCENARIO_BYTES: usize = 32 << 10;

/// The part of an `EngineDescription` that every version has.
#[derive(Default, Deserialize)]
struct EngineName {
    engine_name: String,
}

pub struct PlanSizes {
    /// Campaigns of one team with the same name start from each other's costs.
    pub(super) engine_name: String,
    head: Vec<Features>,
    tail: Vec<Features>,
    tail_start: u64,
    /// The sum over `tail`.
    tail_total: Features,
}

impl PlanSizes {
    /// Returns `None` for a scenario that this version cannot read.
    pub fn estimate(spec: &CampaignSpec) -> Option<Self> {
        let scenario = spec.scenario.parse::<Scenario>().ok()?;
        scenario.validate().ok()?;
        let tier_divisor = scenario.notebooks.len().div_ceil(MAX_UNSCALED_TIER_COUNT);
        let scenario_bytes = spec.scenario.as_str().len();
        let divisor = tier_divisor.max(scenario_bytes.div_ceil(MAX_UNSCALED_SCENARIO_BYTES)) as u64;
        let tail_count = (MAX_TAIL_COUNT / divisor).max(1);
        let tail_start = spec.seeds.count.saturating_sub(tail_count);
        let estimate_range = |indexes: Range<u64>| -> Vec<Features> {
            let seeds = indexes.map(|index| Seed(spec.seeds.first.0 + index));
            seeds
                .map(|seed| estimate_plan_size(&scenario, seed).into())
                .collect()
        };
        let tail = estimate_range(tail_start..spec.seeds.count);
        let EngineName { mut engine_name } = spec.engine.parse().unwrap_or_default();
        engine_name.truncate(engine_name.floor_char_boundary(MAX_NAME_BYTES));
        Some(Self {
            engine_name,
            head: estimate_range(0..tail_start.min(MAX_HEAD_COUNT / divisor)),
            tail_total: tail.iter().copied().sum(),
            tail,
            tail_start,
        })
    }

    pub fn count_plans(&self) -> usize {
        self.head.len() + self.tail.len()
    }

    /// Returns the indexes of the last seeds, which all have a size.
    pub(super) fn get_tail_indexes(&self) -> Range<u64> {
        self.tail_start..self.tail_start + self.tail.len() as u64
    }

    pub(super) fn get_tail_total(&self) -> Features {
        self.tail_total
    }

    pub(super) fn get_features(&self, index: u64) -> Option<Features> {
        match index.checked_sub(self.tail_start) {
            Some(offset) => self.tail.get(offset as usize).copied(),
            None => self.head.get(index as usize).copied(),
        }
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
            let plan_count = PlanSizes::estimate(&spec).unwrap().count_plans();
            let draw_count = (plan_count * tier_count) as u64;
            let max_draw_count = MAX_PLAN_COUNT * MAX_UNSCALED_TIER_COUNT as u64;
            assert!(
                (MAX_PLAN_COUNT..=max_draw_count).contains(&draw_count),
                "{draw_count}"
            );
        }
    }
}
