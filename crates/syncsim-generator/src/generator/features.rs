//! Which features a seed gets: those that the contract allows and that swarm variation keeps.

use syncsim_core::contract::{Contract, FaultKind, NodeContracts, is_fault_allowed};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{MAX_MESSAGE_DELAY, Step};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::VirtualDuration;

use super::choose_value;
use crate::scenario::Scenario;

pub(super) const GRANTS: &str = "grants";
pub(super) const REVOCATIONS: &str = "revocations";
pub(super) const READ_ONLY_MEMBERS: &str = "read_only_members";
pub(super) const SUBSCRIPTIONS: &str = "subscriptions";

pub(super) struct FeatureSelection<'a> {
    /// What all clients of the plan promise together.
    pub contract: &'a Contract,
    pub contracts: &'a NodeContracts,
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
    pub fn new(scenario: &Scenario, contracts: &'a NodeContracts, key: RandomKey) -> Self {
        let key = key.derive_named("swarm");
        let fault_probability = Probability::from_percent(choose_value(key, &[15, 35, 50, 65, 90]));
        Self {
            contract: &contracts.shared,
            contracts,
            swarm: scenario.swarm.then_some(Swarm {
                key,
                fault_probability,
            }),
        }
    }

    pub fn is_swarm(&self) -> bool {
        self.swarm.is_some()
    }

    /// Returns whether the plan may have a fault of `kind` on any node.
    pub fn is_fault_allowed(&self, kind: FaultKind) -> bool {
        if kind.is_backend_fault() {
            return self.is_allowed_on(NodeId::Backend, kind);
        }
        self.contracts
            .has_any_client(|contract| is_fault_allowed(contract, kind))
    }

    /// Returns whether `node` may get a fault of `kind`. One of the backend needs that of all clients.
    pub fn is_allowed_on(&self, node: impl Into<NodeId>, kind: FaultKind) -> bool {
        is_fault_allowed(self.contracts.get_contract(node), kind)
    }

    /// Removes from `step` what the kind of its client has not declared. Returns false if that is all of it.
    pub fn restrict_to_contracts(&self, step: &mut Step) -> bool {
        if !self.contracts.has_kinds() {
            return true;
        }
        let is_allowed = |kind| {
            step.holds_for_nodes(self.contracts, |contract| is_fault_allowed(contract, kind))
        };
        if !step.find_fault_kind().is_none_or(is_allowed) {
            return false;
        }
        if !step.find_added_fault_kind().is_none_or(is_allowed) {
            step.remove_added_fault();
        }
        true
    }

    pub fn may_vary_latency(&self) -> bool {
        self.contracts.has_any_client(Contract::allows_latency)
    }

    /// Returns whether the feature `name`, which injects faults of `kind`, is on in this seed.
    pub fn is_fault_enabled(&self, name: &str, kind: FaultKind) -> bool {
        self.is_fault_allowed(kind) && self.is_selected(name)
    }

    /// Returns whether a feature that restricts a client's access or items is on in this seed.
    pub fn has_restricting_fault(&self) -> bool {
        self.is_fault_enabled(GRANTS, FaultKind::Grant)
            || self.is_fault_enabled(REVOCATIONS, FaultKind::Revoke)
            || self.is_fault_enabled(READ_ONLY_MEMBERS, FaultKind::ReadOnlyMember)
            || self.is_fault_enabled(SUBSCRIPTIONS, FaultKind::Subscription)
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
