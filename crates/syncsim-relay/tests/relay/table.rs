//! A small CRDT for the row model, which also checks what the relay promises to a library.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim::model::rows::{Row, RowEdit, RowModel};
use syncsim::{Contract, EditKind, EngineError, EngineResult, FaultKind, ItemId};
use syncsim_relay::{Replica, ReplicaId};

pub const NO_BUG: u8 = 0;
/// An update that arrives before its dependencies is dropped.
pub const DROPS_EARLY_UPDATES: u8 = 1;
/// A snapshot lacks the deletions.
pub const SNAPSHOT_OMITS_DELETIONS: u8 = 2;

/// No bug: the library has compacted snapshots, and refuses an update that does not follow one.
pub const COMPACTS_HISTORY: u8 = 3;
/// A compacted snapshot lacks the deletions.
pub const COMPACTION_OMITS_DELETIONS: u8 = 4;

/// A Lamport timestamp.
type OperationId = (u64, ReplicaId);

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    /// The latest operation that the author had.
    dependency: Option<OperationId>,
    edit: RowEdit,
}

type Operations = BTreeMap<OperationId, Operation>;

/// Rows are the replay of all operations in timestamp order.
pub struct Table<const BUG: u8> {
    id: ReplicaId,
    operations: Operations,
    row_operations: BTreeMap<ItemId, BTreeSet<OperationId>>,
    /// The latest operation of the compacted snapshot that it has loaded.
    history_start: Option<OperationId>,
}

impl<const BUG: u8> Table<BUG> {
    fn has_dependency(&self, operation: &Operation) -> bool {
        (operation.dependency).is_none_or(|id| self.operations.contains_key(&id))
    }
}

impl<const BUG: u8> Replica for Table<BUG> {
    type Model = RowModel;

    fn get_contract() -> Contract {
        let mut contract = Contract {
            edit_kinds: EditKind::ROW_KINDS.into(),
            isolates_notebooks: true,
            ..Contract::default()
        };
        (contract.survived_faults).extend([
            FaultKind::Grant,
            FaultKind::Revoke,
            FaultKind::ErrorResponse,
        ]);
        contract
    }

    fn create(id: ReplicaId) -> EngineResult<Self> {
        Ok(Self {
            id,
            operations: Operations::new(),
            row_operations: BTreeMap::new(),
            history_start: None,
        })
    }

    fn apply_edit(&mut self, edit: &RowEdit) -> EngineResult<Vec<u8>> {
        let dependency = self.operations.keys().next_back().copied();
        let id = (dependency.map_or(0, |id| id.0 + 1), self.id);
        let edit = edit.clone();
        let update =
            postcard::to_allocvec(&Operations::from([(id, Operation { dependency, edit })]))?;
        self.apply_update(&update)?;
        Ok(update)
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        let operations: Operations = postcard::from_bytes(update)?;
        for (id, operation) in operations {
            if BUG == DROPS_EARLY_UPDATES && !self.has_dependency(&operation) {
                continue;
            }
            if operation.dependency < self.history_start && !self.operations.contains_key(&id) {
                return Err(EngineError::new(format!("{id:?} needs compacted history")));
            }
            let row = operation.edit.get_row_id();
            self.row_operations.entry(row).or_default().insert(id);
            if (self.operations.get(&id)).is_some_and(|other| other.edit != operation.edit) {
                return Err(EngineError::new(format!("{id:?} was used twice")));
            }
            self.operations.insert(id, operation);
        }
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let mut rows: Vec<ItemId> = self.row_operations.keys().copied().collect();
        rows.retain(|&row| matches!(self.read_item(row), Ok(Some(_))));
        Ok(rows)
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<Row>> {
        let ids = self.row_operations.get(&item).into_iter().flatten();
        Ok(ids.fold(None, |row, id| self.operations[id].edit.apply_to(row)))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        if BUG == NO_BUG && !(self.operations.values()).all(|entry| self.has_dependency(entry)) {
            return Err(EngineError::new(
                "a snapshot was saved with a pending update",
            ));
        }
        let mut operations = self.operations.clone();
        if BUG == SNAPSHOT_OMITS_DELETIONS {
            remove_deletions(&mut operations);
        }
        Ok(postcard::to_allocvec(&(self.history_start, operations))?)
    }

    fn save_compacted_snapshot(&mut self) -> EngineResult<Option<Vec<u8>>> {
        let mut operations = self.operations.clone();
        let history_start = operations.keys().next_back().copied();
        match BUG {
            COMPACTS_HISTORY => {}
            COMPACTION_OMITS_DELETIONS => remove_deletions(&mut operations),
            _ => return Ok(None),
        }
        Ok(Some(postcard::to_allocvec(&(history_start, operations))?))
    }

    fn load_snapshot(&mut self, snapshot: &[u8]) -> EngineResult<()> {
        let (history_start, operations) = postcard::take_from_bytes(snapshot)?;
        self.apply_update(operations)?;
        self.history_start = history_start;
        Ok(())
    }
}

fn remove_deletions(operations: &mut Operations) {
    operations.retain(|_, operation| !matches!(operation.edit, RowEdit::DeleteRow { .. }));
}
