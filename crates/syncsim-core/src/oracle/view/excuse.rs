//! The reasons for which a correct engine shows another value than that of the expected write.
//!
//! Any edit that was made before the read counts, even if it is concurrent, optional, rejected or
//! undelivered: a replica may apply the removal that an overwrite implies before its new value.

use std::collections::BTreeSet;

use super::ReadContext;
use super::expectation::Expectation;
use crate::contract::{ConflictScope, DeletionPolicy, RegisterPolicy};
use crate::id::ItemId;
use crate::ledger::Requirement;
use crate::model::view::{Cell, CellKind, Origin, PRESENCE_CELL, Value, Write};

impl ReadContext<'_> {
    /// Returns true if the cell `index` may have `value` in spite of `expectation`.
    pub(super) fn is_excused(&self, index: usize, expectation: Expectation, value: Value) -> bool {
        let cell = &self.item.cells[index];
        let write_index = expectation.get_write_index();
        let write = &cell.writes[write_index];
        // The reader may have discarded the item after this edit, and need not have it again yet.
        let precedes_resync = matches!(expectation, Expectation::Own(_))
            && self.resynced_at.is_some_and(|time| {
                let record = self.get_record(write);
                record.time <= time || record.process != self.reader.process
            });
        (precedes_resync
            && self.item.edits[0].index < self.evidence.count_restored_edits(&self.reader))
            || self.may_be_destroyed(write.origin)
            || self.may_lack_item(index)
            || self.may_be_destroyed(cell.writes[0].origin)
            || self.may_lack_dependency(cell, expectation)
            || self.may_follow_dropped_move(write)
            || self.may_be_replaced(cell, write_index, value)
            || match cell.kind {
                CellKind::Presence => value == Value::PRESENT && self.may_survive_deletion(write),
                CellKind::Parent => self.may_ignore_move(write),
                CellKind::Register
                | CellKind::Tag
                | CellKind::Element
                | CellKind::ElementMove
                | CellKind::Increment
                | CellKind::TextInsertion
                | CellKind::TextDeletion => false,
            }
    }

    /// Returns true if a deletion of the item, or a conflict of its versions, lets the field `cell`
    /// have `value` whatever was written to it.
    pub(super) fn is_excused_by_conflict(&self, cell: &Cell, value: Value) -> bool {
        if !self.item.has_conflict(self.reader.edit_count) {
            return false;
        }
        let policy = self.item.collection.policy;
        if policy.scope != ConflictScope::PerField {
            return true;
        }
        let presence_writes = self.list_writes(&self.item.cells[PRESENCE_CELL]);
        let mut later_writes = presence_writes.iter().skip(1);
        let may_return = policy.deletion != DeletionPolicy::DeleteWins
            || later_writes
                .clone()
                .any(|write| write.value == Value::PRESENT);
        // An engine may apply a deletion field by field.
        let is_removal = value == Value::ABSENT && cell.kind != CellKind::TextDeletion;
        (may_return || is_removal)
            && later_writes.any(|write| {
                write.origin.client == self.reader.client
                    || write.origin.index < self.reader.reachable_edit_count
            })
    }

    /// Returns true if the edit is rejected at any time, may have been lost with its author, or may have
    /// been discarded after a revocation or a restore of the backend.
    fn may_be_destroyed(&self, origin: Origin) -> bool {
        let record = &self.evidence.ledger.get_records()[origin.index as usize];
        match record.requirement {
            _ if origin.index < self.reader.discarded_edit_count => true,
            _ if self.may_be_lost_by_restore(origin) => true,
            _ if record.exemption.is_some() => true,
            Requirement::Required => false,
            Requirement::Rejected => true,
            Requirement::Optional if record.process == self.reader.process => {
                record.disk_replacement_count != self.reader.disk_replacement_count
            }
            Requirement::Optional => {
                let author = self
                    .evidence
                    .activity
                    .get_start(record.client, record.start_count);
                author
                    .stopped_at
                    .is_some_and(|time| time <= self.reader.time)
            }
        }
    }

    /// Returns true if the item, or the version that has the expected write, may have been destroyed.
    fn may_lack_item(&self, index: usize) -> bool {
        let keeps_whole_versions = self.item.collection.policy.scope != ConflictScope::PerField;
        if keeps_whole_versions && index != PRESENCE_CELL {
            self.list_edits()
                .any(|origin| self.may_be_destroyed(origin))
        } else {
            self.may_be_destroyed(self.item.edits[0])
        }
    }

    /// Returns true if a text edit refers, also indirectly, to text that the reader need not have.
    fn may_lack_dependency(&self, cell: &Cell, expectation: Expectation) -> bool {
        // The edit was acknowledged, but the text around it may have been in a cache that was lost.
        let is_recovered =
            matches!(expectation, Expectation::Own(index) if !self.has_made(&cell.writes[index]));
        let mut visited = BTreeSet::new();
        let mut pending = cell.dependencies.clone();
        while let Some(index) = pending.pop() {
            let dependency = &self.item.cells[index];
            if visited.insert(index) {
                if self.may_be_destroyed(dependency.writes[0].origin)
                    || (is_recovered && !self.is_expected(self.id, index))
                {
                    return true;
                }
                pending.extend(&dependency.dependencies);
            }
        }
        false
    }

    /// Returns true if another write that may win over the one at `write_index` explains `value`.
    fn may_be_replaced(&self, cell: &Cell, write_index: usize, value: Value) -> bool {
        let writes = self.list_writes(cell);
        let is_flag = cell.kind.is_flag();
        // A removal need not cover an addition that its author did not see.
        if is_flag
            && value == Value::PRESENT
            && cell
                .find_unique_write(value, self.reader.edit_count)
                .is_none()
        {
            return true;
        }
        if value == Value::ABSENT && !is_flag {
            return self.may_any_write_win(cell, write_index, 0..writes.len());
        }
        let candidates = cell.list_value_writes(value, self.reader.edit_count);
        self.may_any_write_win(cell, write_index, candidates)
    }

    /// Returns true if a write at one of the ascending `indexes` may win over the one at `write_index`.
    fn may_any_write_win(
        &self,
        cell: &Cell,
        write_index: usize,
        indexes: impl DoubleEndedIterator<Item = usize> + Clone,
    ) -> bool {
        let mut indexes = indexes.filter(|&index| index != write_index);
        if (indexes.clone().next_back()).is_some_and(|index| index > write_index) {
            return true;
        }
        let Some(first_index) = indexes.clone().next() else {
            return false;
        };
        let uses_wall_clock = self.item.get_policy(cell).uses_wall_clock();
        let expected_record = self.get_record(&cell.writes[write_index]);
        let is_ancestor = cell.list_ancestors(first_index, write_index);
        indexes.any(|index| {
            !is_ancestor[index - first_index]
                || self.may_be_lost_by_restore(cell.writes[index].origin)
                || (uses_wall_clock
                    && !expected_record.has_later_wall_clock(self.get_record(&cell.writes[index])))
        })
    }

    /// Returns true if the policy lets an update keep the item in spite of `deletion`.
    fn may_survive_deletion(&self, deletion: &Write) -> bool {
        let policy = self.item.collection.policy;
        let is_final = policy.deletion == DeletionPolicy::DeleteWins
            && policy.scope != ConflictScope::ServerWins;
        let may_win = |update: Origin| {
            let is_earlier_in_process = update.client == deletion.origin.client
                && update.start_count == deletion.origin.start_count
                && update.index <= deletion.origin.index;
            !is_earlier_in_process
                || policy.registers == RegisterPolicy::WallClock
                || self.may_be_destroyed(update)
        };
        !is_final && self.list_edits().skip(1).any(may_win)
    }

    /// Returns true if the backend may have dropped `write` together with an earlier move of the item
    /// that it could not apply.
    fn may_follow_dropped_move(&self, write: &Write) -> bool {
        if self.item.collection.policy.scope != ConflictScope::ServerWins {
            return false;
        }
        let cell = (self.item.cells.iter()).find(|cell| cell.kind == CellKind::Parent);
        let mut moves = cell.into_iter().flat_map(|cell| self.list_writes(cell));
        moves.any(|earlier| {
            earlier.origin.index < write.origin.index
                && earlier.origin.client == write.origin.client
                && self.may_ignore_move(earlier)
        })
    }

    /// Returns true if the parent of `write` may be absent, or may descend from the item.
    fn may_ignore_move(&self, write: &Write) -> bool {
        let Some(parent) = write.value.to_parent() else {
            return false;
        };
        let cells = &self.evidence.view_log.items[&parent];
        // A partial cache may have dropped the parent.
        self.evidence.contract.partial_cache
            || self.list_writes(&cells.cells[PRESENCE_CELL]).len() > 1
            || self.may_be_destroyed(cells.edits[0])
            || !self.is_expected(parent, PRESENCE_CELL)
            || self.may_descend_from_item(parent)
    }

    /// Returns true if some combination of moves puts `descendant` below the item.
    fn may_descend_from_item(&self, descendant: ItemId) -> bool {
        let mut visited = BTreeSet::new();
        let mut pending = vec![descendant];
        while let Some(id) = pending.pop() {
            if visited.insert(id) {
                let cells = &self.evidence.view_log.items[&id].cells;
                let cell = cells.iter().find(|cell| cell.kind == CellKind::Parent);
                let moves = cell.into_iter().flat_map(|cell| self.list_writes(cell));
                pending.extend(moves.filter_map(|write| write.value.to_parent()));
            }
        }
        visited.contains(&self.id)
    }

    /// Returns the edits of the item that were made before the read.
    fn list_edits(&self) -> impl Iterator<Item = Origin> {
        let edits = self.item.edits.iter().copied();
        edits.take_while(|origin| origin.index < self.reader.edit_count)
    }
}
