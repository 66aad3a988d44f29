//! The random keys of the faults that a plan is still to get.

use std::collections::BTreeMap;

use syncsim_core::contract::FaultKind;
use syncsim_core::random::RandomKey;

/// For each kind that a pair may use, one key for each counted fault that has no step yet.
pub(in crate::generator) struct FaultKeys(pub(super) BTreeMap<FaultKind, Vec<RandomKey>>);

impl FaultKeys {
    pub fn list_keys(&self, kind: FaultKind) -> &[RandomKey] {
        &self.0[&kind]
    }

    /// Removes the last `count` keys of `kind`.
    pub(super) fn take_keys(&mut self, kind: FaultKind, count: usize) -> Vec<RandomKey> {
        let keys = self.0.entry(kind).or_default();
        keys.split_off(keys.len() - count)
    }
}
