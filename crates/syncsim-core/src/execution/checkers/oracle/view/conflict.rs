//! The other edits that may take the place of the write that a read must reflect.
//!
//! Any edit that was made before the read counts, even if it is concurrent, optional or undelivered: a
//! replica may apply the removal that an overwrite implies before its new value. An edit stops
//! counting once the reader has rejected it. This file finds the evidence, and `model::conflict_rule`
//! says what the policy requires with it.

use std::collections::BTreeSet;

use super::expectation::{Expectation, ShownWrite};
use super::{DISPLAY_TIMEOUT, ReadContext};
use crate::excuse::ExcuseReason;
use crate::id::ItemId;
use crate::model::conflict_rule::JudgedState;
use crate::model::view::{Cell, CellKind, ItemCells, Origin, PRESENCE_CELL, Value, Write};

impl ReadContext<'_> {
    /// Returns the conflict of the whole item that lets its field `cell` have `value` in spite of
    /// `expectation`.
    pub(super) fn find_item_conflict(
        &self,
        cell: &Cell,
        expectation: Expectation,
        value: Value,
    ) -> Option<ExcuseReason> {
        let write = &cell.writes[expectation.get_write_index()];
        if !self.item.has_conflict(self.reader.edit_count) || self.follows_all_conflicts(write) {
            return None;
        }
        let policy = self.item.collection.policy;
        if policy.keeps_whole_versions() {
            return Some(ExcuseReason::VersionConflict);
        }
        let mut later_writes = self.list_later_presence_writes();
        let may_return = policy.may_undo_deletion()
            || (later_writes.clone()).any(|write| write.value == Value::PRESENT);
        // An engine may apply a deletion field by field.
        let is_removal = value == Value::ABSENT && cell.kind != CellKind::TextDeletion;
        let may_have_arrived = later_writes.any(|write| self.may_have_arrived(write.origin));
        ((may_return || is_removal) && may_have_arrived && !self.shows_settled_recreation(write))
            .then_some(ExcuseReason::Deletion)
    }

    /// Returns true if the reader's client made `write` on a re-creation that the read still shows,
    /// together with an edit of the item that another client made after the backend had acknowledged
    /// `write` and every creation and deletion. The reader has then downloaded the item past those.
    fn shows_settled_recreation(&self, write: &Write) -> bool {
        let presence_writes = self.list_writes(&self.item.cells[PRESENCE_CELL]);
        let [_, deletions @ .., creation] = presence_writes else {
            return false;
        };
        let is_confirmed_before = |other: &Write, time| {
            (self.get_record(other).acknowledged_backend_at).is_some_and(|at| at < time)
                && self.find_loss(other.origin).is_none()
                && !self.may_be_uploaded_again(other.origin)
        };
        let is_later_foreign_write = |(_, shown): (CellKind, &Write)| {
            shown.origin.client != self.reader.client
                && (presence_writes.iter().chain([write]))
                    .all(|other| is_confirmed_before(other, self.get_record(shown).time))
        };
        let shows_creation = |values| {
            self.list_shown_writes(values).any(|(kind, shown)| {
                kind == CellKind::Register && shown.origin.index == creation.origin.index
            })
        };
        let created_at = self.get_record(creation).time;
        write.origin.client == self.reader.client
            && self.item.collection.policy.is_deletion_final()
            && creation.value == Value::PRESENT
            && (deletions.iter())
                .all(|other| other.value == Value::ABSENT && is_confirmed_before(other, created_at))
            && shows_creation(self.values)
            && (self.list_shown_writes(self.values)).any(is_later_foreign_write)
            && (self.evidence.view_log)
                .find_values_before_edit(self.item, write.origin)
                .is_some_and(shows_creation)
    }

    /// Returns each write that alone explains one of the `values` of a read, with the kind of its cell.
    fn list_shown_writes(&self, values: &[Value]) -> impl Iterator<Item = (CellKind, &Write)> {
        (self.item.cells.iter().zip(values))
            .filter(|&(cell, &value)| value != Value::ABSENT && cell.kind != CellKind::TextDeletion)
            .filter_map(|(cell, &value)| {
                let index = cell.find_unique_write(value, self.reader.edit_count)?;
                Some((cell.kind, &cell.writes[index]))
            })
    }

    /// Returns the excuse that a deletion of a list element gives its register or increment `cell` for
    /// `value`. A replica may apply it in parts, or drop the updates that it gets before it is undone.
    pub(super) fn find_element_conflict(&self, cell: &Cell, value: Value) -> Option<ExcuseReason> {
        let (CellKind::Register | CellKind::Increment, &[presence_index]) =
            (cell.kind, &cell.dependencies[..])
        else {
            return None;
        };
        let later_writes = &self.list_writes(&self.item.cells[presence_index])[1..];
        let may_return = self.item.collection.policy.uses_wall_clock()
            || self.item.has_conflict(self.reader.edit_count)
            || self.reader.restore_count > 0
            || (later_writes.iter()).any(|write| {
                write.value == Value::PRESENT || self.find_loss(write.origin).is_some()
            });
        let may_have_arrived = (later_writes.iter())
            .any(|write| write.value == Value::ABSENT && self.may_have_arrived(write.origin));
        ((may_return || value == Value::ABSENT) && may_have_arrived)
            .then_some(ExcuseReason::Deletion)
    }

    /// Returns true if the data of `edit` can have reached the reader.
    pub(super) fn may_have_arrived(&self, edit: Origin) -> bool {
        let edit_count = (self.reader.reachable_edit_count).min(self.reader.received_edit_count);
        edit.client == self.reader.client || edit.index < edit_count
    }

    /// Returns the deletions and re-creations of the item that the reader has not rejected.
    fn list_later_presence_writes(&self) -> impl DoubleEndedIterator<Item = &Write> + Clone {
        let writes = self.list_writes(&self.item.cells[PRESENCE_CELL]).iter();
        writes.skip(1).filter(|write| !self.has_rejected(write))
    }

    /// Returns true if the reading process made `write` on a version of the item that no deletion or
    /// other version can have replaced since.
    fn follows_all_conflicts(&self, write: &Write) -> bool {
        let policy = self.item.collection.policy;
        if !self.has_made(write) || policy.uses_wall_clock() {
            return false;
        }
        let is_own = |origin: &Origin| origin.client == self.reader.client;
        let own_writes = (self.list_later_presence_writes()).filter(|other| is_own(&other.origin));
        let is_settled = |other: &Write| {
            other.origin.index <= write.origin.index && self.find_loss(other.origin).is_none()
        };
        if !own_writes.clone().all(is_settled) {
            return false;
        }
        if (own_writes.clone().next_back()).is_some_and(|last| last.value == Value::ABSENT) {
            return !policy.keeps_whole_versions() && self.follows_last_creation(write);
        }
        let is_isolated =
            (self.evidence).is_isolated(&self.reader, self.get_record(write).time, DISPLAY_TIMEOUT);
        if policy.keeps_whole_versions() {
            let last_edit = self.list_edits().filter(is_own).last();
            return is_isolated && last_edit.is_some_and(|last| last.index == write.origin.index);
        }
        is_isolated
            || (self.list_later_presence_writes()).all(|other| self.has_made(other))
            || self.follows_last_creation(write)
    }

    /// Returns true if the reading process made `write` after reading a creation which has won over
    /// every other creation and deletion of the item, none of which a fault may have lost or reordered.
    fn follows_last_creation(&self, write: &Write) -> bool {
        let presence = &self.item.cells[PRESENCE_CELL];
        let writes = self.list_writes(presence);
        let last_index = writes.len() - 1;
        let creation = writes[last_index].origin;
        let is_intact = |other: &Write| {
            self.find_loss(other.origin).is_none() && !self.may_be_uploaded_again(other.origin)
        };
        let has_read_creation = |cell: &Cell| {
            let writes = self.list_writes(cell);
            let index = (writes.iter()).position(|other| other.origin.index == creation.index);
            cell.kind == CellKind::Register
                && index.is_some_and(|index| {
                    writes.iter().any(|later| {
                        self.has_made(later)
                            && later.origin.index <= write.origin.index
                            && later.has_seen_write(index)
                    })
                })
        };
        let was_creation_shown = |(cell, shown): (&Cell, &Option<ShownWrite>)| {
            cell.kind == CellKind::Register
                && shown.is_some_and(|shown| {
                    cell.writes[shown.write_index].origin.index == creation.index
                        && shown.start_count == self.reader.start_count
                        && shown.edit_count <= write.origin.index
                })
        };
        // The reader still showed the item when it had to reflect its own, confirmed deletion.
        let has_lost_to_creation = |other: &Write| {
            let [record, later] = [other, write].map(|write| self.get_record(write));
            other.value == Value::ABSENT
                && write.origin.index > creation.index
                && later.has_replica_of(record)
                && (record.acknowledged_backend_at).is_some_and(|time| time < later.time)
                && self.evidence.ledger.is_due_before(record.id, later.id)
        };
        // The creation's author had made it before a restart, and had to show it.
        let precedes_creation = |other: &Write| {
            let [record, later] = [other, &writes[last_index]].map(|write| self.get_record(write));
            later.has_replica_of(record) && self.evidence.ledger.is_due_before(record.id, later.id)
        };
        let has_won = || {
            (presence.list_ancestors(1, last_index).into_iter())
                .zip(&writes[1..last_index])
                .all(|(is_ancestor, other)| {
                    is_ancestor || precedes_creation(other) || has_lost_to_creation(other)
                })
        };
        let mut cells = self.item.cells.iter();
        writes[last_index].value == Value::PRESENT
            && writes.iter().all(is_intact)
            && (has_won()
                // Only that deletion explains why the creation's author lacked the item.
                || (matches!(writes, [_, _deletion, _]) && self.was_item_due(creation)))
            && (cells.clone().zip(self.shown_cells).any(was_creation_shown)
                || cells.any(has_read_creation))
    }

    /// Returns true if the read before `edit` had to show a value that its client gave a register of the item.
    fn was_item_due(&self, edit: Origin) -> bool {
        let ledger = self.evidence.ledger;
        let get_record = |origin: Origin| &ledger.get_records()[origin.index as usize];
        let registers = (self.item.cells.iter()).filter(|cell| cell.kind == CellKind::Register);
        !self.evidence.get_contract(edit.client).partial_cache
            && self.replica_excuse.is_none()
            && (registers.flat_map(|cell| cell.list_writes(edit.index))).any(|write| {
                write.value != Value::ABSENT
                    && !write.is_redundant
                    && get_record(edit).has_replica_of(get_record(write.origin))
                    && ledger.is_due_before(write.origin.edit, edit.edit)
                    && self.find_loss(write.origin).is_none()
            })
    }

    /// Returns true if another write that may win over the one at `write_index` explains `value`.
    pub(super) fn may_be_replaced(&self, cell: &Cell, write_index: usize, value: Value) -> bool {
        let writes = self.list_writes(cell);
        let is_flag = cell.kind.is_flag();
        // A removal need not cover an addition that its author did not see.
        if is_flag
            && value == Value::PRESENT
            && cell
                .find_unique_write(value, self.reader.edit_count)
                .is_none()
            && !self.has_seen_all_additions(cell, write_index)
        {
            return true;
        }
        if value == Value::ABSENT && !is_flag {
            return self.may_any_write_win(cell, write_index, 0..writes.len());
        }
        let candidates = cell.list_value_writes(value, self.reader.edit_count);
        self.may_any_write_win(cell, write_index, candidates)
    }

    /// Returns true if the author of the tag's removal at `write_index` had each addition of that tag in
    /// its read: it had read that addition before, or had made it and had to show it.
    fn has_seen_all_additions(&self, cell: &Cell, write_index: usize) -> bool {
        let removal = self.get_record(&cell.writes[write_index]);
        if cell.kind != CellKind::Tag
            || self.evidence.get_contract(removal.client).partial_cache
            || self.may_author_drop_item(cell.writes[write_index].origin, self.item)
        {
            return false;
        }
        let is_ancestor = cell.list_ancestors(0, write_index);
        (cell.list_value_writes(Value::PRESENT, self.reader.edit_count)).all(|index| {
            let addition = &cell.writes[index];
            let record = self.get_record(addition);
            is_ancestor.get(index) == Some(&true)
                && removal.replica_generation <= addition.origin.index
                && self.find_loss(addition.origin).is_none()
                && !self.may_be_uploaded_again(addition.origin)
                && (record.client != removal.client
                    || removal.has_replica_of(record)
                        && self.evidence.ledger.is_due_before(record.id, removal.id))
        })
    }

    /// Returns true if a write at one of the ascending `indexes` may win over the one at `write_index`.
    fn may_any_write_win(
        &self,
        cell: &Cell,
        write_index: usize,
        indexes: impl DoubleEndedIterator<Item = usize> + Clone,
    ) -> bool {
        let mut indexes = indexes
            .filter(|&index| index != write_index && !self.has_rejected(&cell.writes[index]));
        if (indexes.clone().next_back()).is_some_and(|index| index > write_index) {
            return true;
        }
        let Some(first_index) = indexes.clone().next() else {
            return false;
        };
        let policy = self.item.get_policy(cell);
        let expected_record = self.get_record(&cell.writes[write_index]);
        let is_ancestor = cell.list_ancestors(first_index, write_index);
        indexes.any(|index| {
            !policy.must_supersede(
                JudgedState::Read,
                || {
                    is_ancestor[index - first_index]
                        && !self.may_be_reordered(cell, index, write_index)
                },
                || expected_record.has_later_wall_clock(self.get_record(&cell.writes[index])),
                || false,
            )
        })
    }

    /// Returns true if a fault lets the write at `index` win over its descendant at `write_index`: it was
    /// uploaded again, or a later author had discarded it.
    fn may_be_reordered(&self, cell: &Cell, index: usize, write_index: usize) -> bool {
        let origin = cell.writes[index].origin;
        let may_be_forgotten =
            |later: &Write| self.get_record(later).replica_generation > origin.index;
        index > 0
            && (self.may_be_uploaded_again(origin)
                || (!cell.writes[write_index].has_seen_write(index)
                    && cell.writes[index + 1..=write_index]
                        .iter()
                        .any(may_be_forgotten)))
    }

    /// Returns true if the policy lets an update keep the item in spite of `deletion`.
    pub(super) fn may_survive_deletion(&self, deletion: &Write) -> bool {
        let policy = self.item.collection.policy;
        let is_known = |update: Origin| {
            update.client == deletion.origin.client
                && update.start_count == deletion.origin.start_count
                && update.index <= deletion.origin.index
                && self.find_loss(update).is_none()
                && !self.may_be_uploaded_again(update)
                && self.get_record(deletion).replica_generation <= update.index
        };
        // The clocks are no evidence here, so a read under `wall_clock` may show any updated item.
        (self.list_edits().skip(1))
            .any(|update| !policy.must_delete_item(|| is_known(update), || false))
    }

    /// Returns true if the backend may have dropped `write` together with an earlier move of the item
    /// that it could not apply.
    pub(super) fn may_follow_dropped_move(&self, write: &Write) -> bool {
        if !self.item.collection.policy.drops_stale_edits() {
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
    pub(super) fn may_ignore_move(&self, write: &Write) -> bool {
        let Some(parent) = write.value.to_parent() else {
            return false;
        };
        let cells = &self.evidence.view_log.items[parent];
        // A partial cache or a subscriber may have dropped the parent, on the reader or on the author.
        self.contract.partial_cache
            || self
                .evidence
                .get_contract(write.origin.client)
                .partial_cache
            || self.may_be_outside_subset(cells)
            || self.may_author_drop_item(write.origin, cells)
            || self.list_writes(&cells.cells[PRESENCE_CELL]).len() > 1
            || self.find_loss(cells.edits[0]).is_some()
            || !(self.is_expected(parent, PRESENCE_CELL) || self.shows_item(cells))
            || self.may_descend_from_item(parent)
    }

    /// Returns true if the read shows `item` too.
    fn shows_item(&self, item: &ItemCells) -> bool {
        let log = self.evidence.view_log;
        item.notebook == self.reader.notebook
            && self.reads.iter().any(|read| {
                read.item_index == item.index
                    && log.get_values(read)[PRESENCE_CELL] == Value::PRESENT
            })
    }

    /// Returns true if some combination of moves puts `descendant` below the item.
    fn may_descend_from_item(&self, descendant: ItemId) -> bool {
        let mut visited = BTreeSet::new();
        let mut pending = vec![descendant];
        while let Some(id) = pending.pop() {
            if visited.insert(id) {
                let cells = &self.evidence.view_log.items[id].cells;
                let cell = cells.iter().find(|cell| cell.kind == CellKind::Parent);
                let moves = cell.into_iter().flat_map(|cell| self.list_writes(cell));
                pending.extend(moves.filter_map(|write| write.value.to_parent()));
            }
        }
        visited.contains(&self.id)
    }

    /// Returns the edits of the item that were made before the read.
    pub(super) fn list_edits(&self) -> impl Iterator<Item = Origin> {
        let edits = self.item.edits.iter().copied();
        edits.take_while(|origin| origin.index < self.reader.edit_count)
    }
}
