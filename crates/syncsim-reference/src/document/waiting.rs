//! Operations that arrived before one that they refer to.
//!
//! That happens after a restore of the backend, when authors upload their operations again in any
//! order. One whose dependency is permanently lost waits forever, on all replicas alike.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use syncsim::ItemId;

use super::Document;
use crate::operation::{Operation, OperationId};

/// What an operation provides, or needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dependency {
    Note(ItemId),
    /// An insertion of text, or an addition of a tag.
    Operation(OperationId),
}

/// Encoded operations, by the first dependency that each lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitingOperations(BTreeMap<Dependency, Vec<ByteBuf>>);

impl WaitingOperations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the highest generation of the operations that wait for a creation of `note`.
    pub fn find_last_generation(&self, note: ItemId) -> Option<u32> {
        let operations = self.0.get(&Dependency::Note(note))?.iter();
        let operations = operations
            .map(|encoded| Operation::decode(encoded).expect("`insert` encoded the operation"));
        operations.map(|operation| operation.generation).max()
    }

    #[cold]
    pub fn insert(&mut self, dependency: Dependency, operation: &Operation<'_>) {
        let operations = self.0.entry(dependency).or_default();
        operations.push(operation.encode().into());
    }
}

impl Document {
    /// Applies the operations that have waited for `provided`, and those that have waited for them.
    #[inline(never)]
    pub(super) fn apply_waiting_operations(&mut self, provided: Dependency) {
        // Most operations are newer than any that is awaited.
        if (self.waiting.0.last_key_value()).is_some_and(|(last, _)| provided > *last) {
            return;
        }
        let mut ready = self.waiting.0.remove(&provided).unwrap_or_default();
        while let Some(encoded) = ready.pop() {
            let operation = Operation::decode(&encoded).expect("`insert` encoded the operation");
            if let Some(provided) = self.merge_operation(&operation) {
                ready.extend(self.waiting.0.remove(&provided).into_iter().flatten());
            }
        }
    }
}
