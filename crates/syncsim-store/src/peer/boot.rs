//! Boot IDs, which tell the runs of one node apart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_farm::registry::FIRST_GENERATION;

/// The bits of a sequence number above these count the node's replacements.
const RUN_BIT_COUNT: u32 = 48;
/// Leaves half of a generation's sequence numbers for increments.
const MAX_CLOCK_MILLIS: u64 = 1 << (RUN_BIT_COUNT - 1);

/// Identifies one run of a node. A greater ID supersedes a smaller one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BootId {
    /// Greater than that of every earlier run that the node has heard of. Every run of
    /// a replacement has a greater one than any run of the machine that it replaces.
    pub sequence: u64,
    /// Separates two runs that chose the same sequence number from an old or empty disk.
    pub nonce: u64,
}

impl BootId {
    /// The clock only makes it likely that this ID is already the greatest of its generation.
    pub fn new(generation: u64, clock_millis: u64, nonce: u64) -> Self {
        let replacement_count = generation - FIRST_GENERATION;
        Self {
            sequence: replacement_count << RUN_BIT_COUNT | clock_millis.min(MAX_CLOCK_MILLIS),
            nonce,
        }
    }

    /// Returns the clock at the start of the run, or a later time of an earlier run.
    pub fn get_clock_millis(self) -> u64 {
        self.sequence % (1 << RUN_BIT_COUNT)
    }

    pub fn get_generation(self) -> u64 {
        FIRST_GENERATION + (self.sequence >> RUN_BIT_COUNT)
    }
}

/// The greatest known boot ID of each node. Every peer message carries the sender's vector, so a
/// node that has an entry of a leader also knows each boot ID that the leader knew before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootVector(BTreeMap<u64, BootId>);

impl BootVector {
    pub fn get(&self, node_id: u64) -> BootId {
        self.0.get(&node_id).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, BootId)> {
        self.0.iter().map(|(&node_id, &boot_id)| (node_id, boot_id))
    }

    pub fn register(&mut self, node_id: u64, boot_id: BootId) {
        let known = self.0.entry(node_id).or_default();
        *known = boot_id.max(*known);
    }

    pub fn merge(&mut self, other: &Self) {
        for (node_id, boot_id) in other.iter() {
            self.register(node_id, boot_id);
        }
    }

    /// Returns whether merging `other` would change nothing.
    pub fn includes(&self, other: &Self) -> bool {
        (other.iter()).all(|(node_id, boot_id)| self.get(node_id) >= boot_id)
    }
}

#[cfg(test)]
mod tests {
    use syncsim_farm::registry::MAX_GENERATION;

    use super::*;

    #[test]
    fn later_generation_supersedes_any_clock() {
        for generation in [FIRST_GENERATION, MAX_GENERATION - 1] {
            let replaced = BootId::new(generation, u64::MAX, u64::MAX);
            assert_eq!(replaced.get_generation(), generation);
            assert!(BootId::new(generation + 1, 0, 0) > replaced);
        }
    }
}
