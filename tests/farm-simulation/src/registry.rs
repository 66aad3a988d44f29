//! A model of the signed registry: which generation of each store node each host knows of.
//!
//! The real registry travels in the HTTP layer, which the simulation replaces. The generations in
//! the nodes' boot IDs are the real ones.

use std::collections::BTreeMap;

use syncsim_farm::id::StoreId;
use syncsim_farm::registry::FIRST_GENERATION;

use crate::process::Host;

/// A store node with the key of one generation. Each generation has its own address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreKey {
    pub store_id: StoreId,
    pub generation: u64,
}

#[derive(Default)]
pub struct RegistryModel {
    /// The replaced node of each version after the first.
    replacements: Vec<StoreId>,
    /// How many of `replacements` each host knows.
    known_counts: BTreeMap<Host, usize>,
    /// Whether store nodes refuse the connections of a revoked key. Otherwise only boot IDs stop it.
    pub is_enforced: bool,
}

impl RegistryModel {
    /// Signs the replacement of `store_id`. No host knows it yet.
    pub fn replace_store(&mut self, store_id: StoreId) -> StoreKey {
        self.replacements.push(store_id);
        self.get_key(self.replacements.len(), store_id)
    }

    /// Gives `host` the newest registry.
    pub fn publish_to(&mut self, host: Host) {
        self.known_counts.insert(host, self.replacements.len());
    }

    /// Gives both hosts the newer of their registries.
    pub fn exchange_between(&mut self, first: Host, second: Host) {
        let known_count = self
            .get_known_count(first)
            .max(self.get_known_count(second));
        self.known_counts
            .extend([(first, known_count), (second, known_count)]);
    }

    /// Returns the key that `host` expects of `store_id`.
    pub fn find_key(&self, host: Host, store_id: StoreId) -> StoreKey {
        self.get_key(self.get_known_count(host), store_id)
    }

    pub fn is_refused(&self, receiver: Host, sender: StoreKey) -> bool {
        self.is_enforced && sender.generation < self.find_key(receiver, sender.store_id).generation
    }

    /// Returns whether all nodes have been replaced since the registry that `host` has.
    pub fn has_no_current_address(&self, host: Host, store_count: u64) -> bool {
        let unknown_replacements = &self.replacements[self.get_known_count(host)..];
        (1..=store_count).all(|store_id| unknown_replacements.contains(&store_id))
    }

    fn get_known_count(&self, host: Host) -> usize {
        self.known_counts.get(&host).copied().unwrap_or_default()
    }

    fn get_key(&self, known_count: usize, store_id: StoreId) -> StoreKey {
        let replacements = self.replacements[..known_count].iter();
        StoreKey {
            store_id,
            generation: FIRST_GENERATION
                + replacements.filter(|&&id| id == store_id).count() as u64,
        }
    }
}
