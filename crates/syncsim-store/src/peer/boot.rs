//! Boot IDs, which tell the runs of one node apart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Identifies one run of a node. A greater ID supersedes a smaller one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BootId {
    /// Greater than that of every earlier run that the node has heard of.
    pub sequence: u64,
    /// Separates two runs that chose the same sequence number from an old or empty disk.
    pub nonce: u64,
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
