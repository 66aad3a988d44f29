//! The excuses for a read that lacks an expected write.
//!
//! The ledger has the excuse of each edit, `resync` that of the reader's replica, and `conflict` those
//! that other edits provide.

use super::expectation::Expectation;
use super::resync::ReplicaExcuse;
use super::{Evidence, ReadContext};
use crate::contract::RestorePolicy;
use crate::excuse::ExcuseReason;
use crate::model::view::{Cell, CellKind, Origin, PRESENCE_CELL, Reader, Value, Write};

impl ReadContext<'_> {
    /// Returns why the cell `index` may have `value` in spite of `expectation`, although no write
    /// replaces the expected one.
    pub(super) fn find_excuse(
        &self,
        index: usize,
        expectation: Expectation,
        value: Value,
    ) -> Option<ExcuseReason> {
        let cell = &self.item.cells[index];
        let write = &cell.writes[expectation.get_write_index()];
        let is_invalid_move = || {
            self.may_follow_dropped_move(write)
                || (cell.kind == CellKind::Parent && self.may_ignore_move(write))
        };
        let is_undetermined_move = || {
            let Evidence {
                view_log, ledger, ..
            } = self.evidence;
            cell.kind == CellKind::ElementMove
                && !view_log.is_move_judged(self.item, index, ledger, &self.reader)
        };
        (self.find_loss(write.origin))
            .or_else(|| self.find_item_loss(index, expectation, value))
            .or_else(|| match index {
                PRESENCE_CELL => None,
                _ => self.find_item_conflict(cell, expectation, value),
            })
            .or_else(|| self.find_element_conflict(cell, value))
            .or_else(|| self.find_dependency_loss(index, expectation))
            .or_else(|| is_invalid_move().then_some(ExcuseReason::InvalidMove))
            .or_else(|| is_undetermined_move().then_some(ExcuseReason::MissingDependency))
    }

    /// Returns why the reader may lack the edit, although it has had it.
    pub(super) fn find_loss(&self, origin: Origin) -> Option<ExcuseReason> {
        self.find_destruction(origin).or_else(|| {
            let excuse = self.replica_excuse?;
            (origin.index < excuse.edit_count && excuse.end.is_none()).then_some(excuse.reason)
        })
    }

    fn find_destruction(&self, origin: Origin) -> Option<ExcuseReason> {
        (self.evidence).find_destruction(&self.reader, origin, self.replica_excuse)
    }

    /// Returns why the reader may lack the item, or the version of it that has the expected write.
    fn find_item_loss(
        &self,
        index: usize,
        expectation: Expectation,
        value: Value,
    ) -> Option<ExcuseReason> {
        let cell = &self.item.cells[index];
        let write = &cell.writes[expectation.get_write_index()];
        let keeps_whole_versions = self.item.collection.policy.keeps_whole_versions();
        let destruction = if keeps_whole_versions && index != PRESENCE_CELL {
            (self.list_edits()).find_map(|origin| self.find_destruction(origin))
        } else {
            let origins = [self.item.edits[0], cell.writes[0].origin];
            (origins.into_iter()).find_map(|origin| self.find_destruction(origin))
        };
        destruction.or_else(|| {
            let excuse = self.replica_excuse?;
            let record = self.get_record(write);
            // The reader may have discarded the item after its edit, and need not have it again yet.
            let has_ended = excuse.end.is_some_and(|end| {
                matches!(expectation, Expectation::Shown(_))
                    || (end <= record.time && record.process == self.reader.process)
            });
            // A pending edit belongs on top of whatever has been downloaded.
            let is_applicable = !keeps_whole_versions
                && cell.dependencies.is_empty()
                && (index != PRESENCE_CELL || value == Value::PRESENT)
                && self.is_in_outbox(write);
            (self.item.edits[0].index < excuse.edit_count && !has_ended && !is_applicable)
                .then_some(excuse.reason)
        })
    }

    /// Returns true if the reading process made `write` after the latest restore or revocation, has
    /// not delivered it, and may not discard it.
    fn is_in_outbox(&self, write: &Write) -> bool {
        let record = self.get_record(write);
        let may_be_reset = self.contract.restore_policy == RestorePolicy::Reset
            && record.replica_generation > write.origin.index;
        self.has_made(write)
            && (self.replica_excuse).is_none_or(|excuse| excuse.edit_count <= write.origin.index)
            && (record.acknowledged_backend_at).is_some_and(|time| time > self.reader.time)
            && !may_be_reset
    }

    /// Returns why the reader need not have text that the edit refers to, also indirectly.
    fn find_dependency_loss(&self, index: usize, expectation: Expectation) -> Option<ExcuseReason> {
        let cell = &self.item.cells[index];
        // The edit was acknowledged, but the text around it may have been in a cache that was lost.
        let is_recovered =
            matches!(expectation, Expectation::Own(index) if !self.has_made(&cell.writes[index]));
        // An engine may also position an edit next to something that was deleted or moved away, and no
        // read tells whether it has that, unless the reader's client made the removal.
        let may_refer_to_tombstone = || {
            let edit_index = cell.writes[0].origin.index;
            let is_tombstone = |(other_index, other): (usize, &Cell)| {
                let is_removal = |write: &Write| match other.kind {
                    CellKind::TextDeletion | CellKind::ElementMove => true,
                    kind => kind == CellKind::Element && write.value == Value::ABSENT,
                };
                other.field_index == cell.field_index
                    && (other.list_writes(edit_index).iter())
                        .any(|write| is_removal(write) && !self.has_tombstone(other_index, write))
            };
            self.item.cells.iter().enumerate().any(is_tombstone)
        };
        let expected_value = cell.writes[expectation.get_write_index()].value;
        (self.item.list_dependencies(index)).find_map(|(index, origin)| {
            let is_shown = self.values.get(index) == Some(&Value::PRESENT);
            // A deletion has no position, so it needs only what it deletes.
            let may_block_recovery = || match cell.kind {
                CellKind::TextDeletion => !is_shown && cell.dependencies.contains(&index),
                CellKind::Element => expected_value != Value::ABSENT,
                _ => true,
            };
            let may_be_missing = || {
                ((is_recovered && may_block_recovery()) || self.may_be_uploaded_again(origin))
                    && !self.is_expected(self.id, index)
                    && (!is_shown || may_refer_to_tombstone())
            };
            (self.find_loss(origin))
                .or_else(|| may_be_missing().then_some(ExcuseReason::MissingDependency))
        })
    }

    /// Returns true if the reader must have what `removal`, a deletion or a move in the cell `index`,
    /// left in its field: that edit is its own and due, and each edit that it refers to is so too, or is shown.
    fn has_tombstone(&self, index: usize, removal: &Write) -> bool {
        let is_stored = |write: &Write| {
            write.origin.client == self.reader.client
                && self.is_own_write_due(write)
                && self.find_loss(write.origin).is_none()
                && !self.may_be_uploaded_again(write.origin)
        };
        let has_cell = |index: usize| {
            let cell = &self.item.cells[index];
            is_stored(&cell.writes[0])
                || (cell.kind == CellKind::Element
                    && self.values.get(index) == Some(&Value::PRESENT))
        };
        is_stored(removal)
            && has_cell(index)
            && (self.item.list_dependencies(index)).all(|(index, _)| has_cell(index))
    }

    /// Returns true if a restore before the read may have lost the edit. It can then return at any time,
    /// and in any order.
    pub(super) fn may_be_uploaded_again(&self, origin: Origin) -> bool {
        let record = &self.evidence.ledger.get_records()[origin.index as usize];
        let restores = &self.evidence.restores[..self.reader.restore_count as usize];
        (restores.iter()).any(|restore| restore.may_lose_edit(origin.index, record))
    }
}

impl Evidence<'_> {
    /// Returns why the edit may be gone from every replica.
    pub(super) fn find_destruction(
        &self,
        reader: &Reader,
        origin: Origin,
        replica_excuse: Option<ReplicaExcuse>,
    ) -> Option<ExcuseReason> {
        let record = &self.ledger.get_records()[origin.index as usize];
        if record.rejected_at.is_some() {
            return Some(ExcuseReason::Rejection);
        }
        let excuse = record.excuse?;
        // Only a read of the restarted author makes it expect the edit, so the edit has survived.
        let has_survived_restart = record.process == reader.process
            && record.disk_replacement_count == reader.disk_replacement_count;
        // An edit with several excuses has the start of the first, which may be that restart.
        let follows_other_fault = || {
            let revocation = self.memberships.find_excuse(origin.index, record);
            reader.restore_count > 0 || revocation.is_some_and(|other| other.start <= reader.time)
        };
        let has_ended = match excuse.reason {
            ExcuseReason::Crash | ExcuseReason::DiskReplacement => has_survived_restart,
            _ if has_survived_restart && !follows_other_fault() => true,
            ExcuseReason::BackendRestore => replica_excuse
                .is_some_and(|replica| origin.index < replica.edit_count && replica.end.is_some()),
            _ => false,
        };
        (excuse.start <= reader.time && !has_ended).then_some(excuse.reason)
    }
}
