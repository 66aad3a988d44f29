//! Which features a seed gets: those that the contract allows and that swarm variation keeps.

use syncsim_core::contract::{Contract, FaultKind, TransportMode, is_fault_allowed};
use syncsim_core::distribution::Distribution;
use syncsim_core::plan::MAX_MESSAGE_DELAY;
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::VirtualDuration;

use super::choose_value;
use crate::scenario::Scenario;

pub(super) struct FeatureSelection<'a> {
    pub contract: &'a Contract,
    /// `None` without swarm variation.
    swarm: Option<Swarm>,
}

#[derive(Clone, Copy)]
struct Swarm {
    key: RandomKey,
    /// It varies by seed, because one bug needs many faults together and another needs most absent.
    fault_probability: Probability,
}

impl<'a> FeatureSelection<'a> {
    pub fn new(scenario: &Scenario, contract: &'a Contract, key: RandomKey) -> Self {
        let key = key.derive_named("swarm");
        let fault_probability = Probability::from_percent(choose_value(key, &[15, 35, 50, 65, 90]));
        Self {
            contract,
            swarm: scenario.swarm.then_some(Swarm {
                key,
                fault_probability,
            }),
        }
    }

    pub fn is_swarm(&self) -> bool {
        self.swarm.is_some()
    }

    pub fn is_fault_allowed(&self, kind: FaultKind) -> bool {
        is_fault_allowed(self.contract, kind)
    }

    /// A latency reorders unordered messages, so it needs the contract's permission. Even a constant
    /// one does, when delivery becomes prompt at the barrier.
    pub fn may_vary_latency(&self) -> bool {
        self.contract.transport_mode == TransportMode::Ordered
            || self.is_fault_allowed(FaultKind::MessageReordering)
    }

    /// Returns whether the feature `name`, which injects faults of `kind`, is on in this seed.
    pub fn is_fault_enabled(&self, name: &str, kind: FaultKind) -> bool {
        self.is_fault_allowed(kind) && self.is_selected(name)
    }

    pub fn is_selected(&self, name: &str) -> bool {
        self.swarm.is_none_or(|swarm| {
            swarm
                .key
                .derive_named(name)
                .draw_bool(swarm.fault_probability)
        })
    }

    /// Returns this seed's factor for a rate: 1 without swarm, otherwise a power of 2 up to `max`.
    pub fn draw_factor(&self, name: &str, max: u64) -> u64 {
        self.swarm.map_or(1, |swarm| {
            let key = swarm.key.derive_named(name).derive_named("factor");
            1 << key.draw_below(u64::from(max.ilog2()) + 1)
        })
    }

    /// Under swarm variation, makes `latency` up to 8 times lower or higher. Which of a round trip,
    /// a sync and an engine's timers takes longest decides which races can happen.
    pub fn vary_latency(
        &self,
        name: &str,
        latency: &Distribution<VirtualDuration>,
    ) -> Distribution<VirtualDuration> {
        if !self.is_swarm() {
            return latency.clone();
        }
        let eighths = self.draw_factor(name, 64);
        latency.map_parameters(|value| {
            VirtualDuration((value.0 * eighths).div_ceil(8)).min(MAX_MESSAGE_DELAY)
        })
    }

    /// Under swarm variation, sets a random subset of `weights` to 0 and scales the others. At least
    /// one weight that is above 0 remains.
    pub fn vary_weights(&self, name: &str, keep_probability: Probability, weights: &mut [u64]) {
        let candidates: Vec<_> = (0..weights.len())
            .filter(|&index| weights[index] > 0)
            .collect();
        let Some(swarm) = self.swarm.filter(|_| !candidates.is_empty()) else {
            return;
        };
        let key = swarm.key.derive_named(name);
        let kept_index = choose_value(key, &candidates);
        for (index, weight) in weights.iter_mut().enumerate() {
            let key = key.derive(index as u64);
            let is_kept = index == kept_index || key.draw_bool(keep_probability);
            *weight *= u64::from(is_kept) << key.derive_named("factor").draw_below(3);
        }
    }
}
