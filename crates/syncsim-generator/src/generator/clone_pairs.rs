//! The clients that are two devices of one user, of which one starts from a copy of the other.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::ClientId;
use syncsim_core::random::RandomKey;

use super::features::FeatureSelection;
use super::shuffle_clients;
use crate::scenario::Scenario;

const FEATURE_NAME: &str = "device_clones";
/// The clients of a pair get no step of access and no query. So a swarm seed with such faults has at most one
/// pair for this many clients, except in one of [`SEEDS_PER_ALL_PAIRS`] seeds (journal/detection-with-new-faults.md).
const CLIENTS_PER_PAIR: u32 = 8;
const SEEDS_PER_ALL_PAIRS: u64 = 5;

#[derive(Clone, Copy)]
pub(super) struct ClonePair {
    pub source: ClientId,
    pub clone: ClientId,
    pub key: RandomKey,
}

impl ClonePair {
    pub fn has_client(&self, client: ClientId) -> bool {
        client == self.source || client == self.clone
    }
}

pub(super) fn get_clone_count(scenario: &Scenario) -> &Distribution<u32> {
    let devices = &scenario.devices;
    devices
        .clone_count
        .as_ref()
        .unwrap_or(&devices.restore_count)
}

/// Returns disjoint pairs, each of one kind of client. They are drawn before the edits, because both
/// clients of a pair must have the same notebooks.
pub(super) fn draw_clone_pairs(
    scenario: &Scenario,
    features: &FeatureSelection<'_>,
    client_count: u32,
    key: RandomKey,
) -> Vec<ClonePair> {
    if !features.is_fault_enabled(FEATURE_NAME, FaultKind::DeviceClone) {
        return Vec::new();
    }
    let key = key.derive_named(FEATURE_NAME);
    let mut clients = shuffle_clients(key.derive_named("clients"), client_count);
    clients.retain(|&client| features.is_allowed_on(client, FaultKind::DeviceClone));
    let find_kind = |client: ClientId| features.contracts.find_kind_index(client.into());
    let mut pairs = Vec::new();
    let mut max_count = get_clone_count(scenario).sample(key) as usize;
    if features.is_swarm()
        && features.has_restricting_fault()
        && key
            .derive_named("all pairs")
            .draw_below(SEEDS_PER_ALL_PAIRS)
            != 0
    {
        max_count = max_count.min((client_count / CLIENTS_PER_PAIR) as usize);
    }
    while pairs.len() < max_count
        && let Some(source) = clients.pop()
    {
        if let Some(index) = clients
            .iter()
            .rposition(|&other| find_kind(other) == find_kind(source))
        {
            pairs.push(ClonePair {
                source,
                clone: clients.remove(index),
                key: key.derive(pairs.len() as u64),
            });
        }
    }
    pairs
}
