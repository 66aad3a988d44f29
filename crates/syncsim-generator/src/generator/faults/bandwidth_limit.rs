//! The bandwidth of each client's link, in each direction.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::plan::action::LimitBandwidth;
use syncsim_core::plan::{LinkDirection, MAX_BITS_PER_SECOND};
use syncsim_core::random::Probability;
use syncsim_core::time::VirtualTime;

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};
use crate::scenario::Scenario;

pub(super) const BANDWIDTH_LIMIT: FaultGenerator = FaultGenerator {
    is_stated: |scenario| find_bandwidth(scenario).is_some(),
    add_initial_steps: None,
    // Nothing is aimed at these steps. They come last, so that the other faults keep their IDs.
    add_aimed_steps: Some(|generator, _| generator.add_bandwidth_limits()),
};

/// The rates of a swarm scenario that states none. At the lowest, the presets' largest insertion takes 100 s.
const SWARM_BITS_PER_SECOND: Distribution<u32> = Distribution::LogUniform(8_000, 1_000_000);
/// Each swarm seed limits one of these percentages of the links. A slow client beside fast ones falls behind.
const LIMITED_PERCENTAGES: [u32; 3] = [30, 60, 100];
/// Slow links cost CPU time and hide races with the backend's sync, so only one of this many swarm seeds that
/// select the fault keeps it (journal/detection-with-new-faults.md).
const SEEDS_PER_LIMITS: u64 = 2;

fn find_bandwidth(scenario: &Scenario) -> Option<Distribution<u32>> {
    let stated = scenario.network.bandwidth_bits_per_second.clone();
    let bandwidth = stated.or(scenario.swarm.then_some(SWARM_BITS_PER_SECOND))?;
    (!bandwidth.is_zero()).then_some(bandwidth)
}

impl Generator<'_> {
    fn add_bandwidth_limits(&mut self) {
        let is_enabled = self
            .features
            .is_fault_enabled("bandwidth", FaultKind::BandwidthLimit);
        let Some(bandwidth) = find_bandwidth(self.scenario).filter(|_| is_enabled) else {
            return;
        };
        let key = self.key.derive_named("bandwidth");
        if self.features.is_swarm() && key.derive_named("kept").draw_below(SEEDS_PER_LIMITS) != 0 {
            return;
        }
        let percentage = if self.features.is_swarm() {
            choose_value(key.derive_named("share"), &LIMITED_PERCENTAGES)
        } else {
            100
        };
        let probability = Probability::from_percent(percentage);
        for client in self.list_clients() {
            for direction in [LinkDirection::Upload, LinkDirection::Download] {
                let key = key.derive(client.0.into()).derive(direction as u64);
                let bits_per_second = bandwidth.sample(key);
                if bits_per_second > 0 && key.derive_named("limited").draw_bool(probability) {
                    let limit = LimitBandwidth {
                        client,
                        direction,
                        bits_per_second: bits_per_second.min(MAX_BITS_PER_SECOND),
                    };
                    self.add_step(VirtualTime::default(), limit.into());
                }
            }
        }
    }
}
