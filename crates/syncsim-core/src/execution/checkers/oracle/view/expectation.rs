//! The writes that a read must reflect: the reader's own, and those that it has shown before.

use std::ops::Range;

use super::{Evidence, ReadContext};
use crate::contract::AcknowledgementLevel;
use crate::id::ItemId;
use crate::model::view::{Cell, CellKind, PRESENCE_CELL, Reader, Value, Write};
use crate::time::VirtualTime;

/// A write that a read has shown.
#[derive(Clone, Copy)]
pub(super) struct ShownWrite {
    /// Its index in its cell.
    pub write_index: usize,
    /// The time of the earliest edit that a replica needs in order to show it.
    pub edit_time: VirtualTime,
    /// The first read that showed it, and the process that made that read.
    pub time: VirtualTime,
    pub start_count: u32,
    /// The number of edits before that read, which orders it among those of the same time.
    pub edit_count: u32,
    /// The latest process that showed it.
    pub last_start_count: u32,
}

#[derive(Clone, Copy)]
pub(super) enum Expectation {
    /// The index of a write of the reading client.
    Own(usize),
    Shown(ShownWrite),
}

impl Expectation {
    pub fn get_write_index(self) -> usize {
        match self {
            Self::Own(index) => index,
            Self::Shown(shown) => shown.write_index,
        }
    }
}

impl ReadContext<'_> {
    /// Returns the reading client's latest write of `cell` that must be visible by now.
    pub(super) fn find_own_write(&self, cell: &Cell) -> Option<Expectation> {
        let is_due = |write: &Write| {
            write.origin.client == self.reader.client
                && !write.is_redundant
                && self.is_own_write_due(write)
        };
        self.list_writes(cell)
            .iter()
            .rposition(is_due)
            .map(Expectation::Own)
    }

    pub(super) fn is_own_write_due(&self, write: &Write) -> bool {
        let record = self.get_record(write);
        let time = self.reader.time;
        if !self.is_loaded || record.rejected_at.is_some() {
            false
        } else if self.has_made(write) {
            self.evidence.is_edit_due(record, time, self.is_optimistic)
        } else {
            // A process that was running meanwhile need not have loaded the edit.
            let start =
                (self.evidence.activity).get_start(self.reader.client, self.reader.start_count);
            let is_stored_before_start =
                (record.acknowledged_local_at).is_some_and(|time| time < start.started_at);
            (record.process == self.reader.process || is_stored_before_start)
                && record.disk_replacement_count == self.reader.disk_replacement_count
                && self
                    .evidence
                    .is_refreshed(record, AcknowledgementLevel::Local, time)
        }
    }

    /// Returns the write of the cell `index` that the reader must still show, given the entries of
    /// its item.
    pub(super) fn find_shown_write(
        &self,
        shown_cells: &[Option<ShownWrite>],
        index: usize,
    ) -> Option<Expectation> {
        let shown = (*shown_cells.get(index)?)?;
        let is_expected = shown.last_start_count == self.reader.start_count
            || (self.is_loaded && self.is_persisted(shown));
        is_expected.then_some(Expectation::Shown(shown))
    }

    /// Returns true if an earlier process had to write `shown`, and no write has been lost since.
    fn is_persisted(&self, shown: ShownWrite) -> bool {
        self.evidence.is_state_persisted(
            &self.reader,
            shown.start_count,
            shown.edit_time..shown.time,
        )
    }

    /// Returns true if the reader must have the first write of the cell `index` of `id`, or a later one.
    pub(super) fn is_expected(&self, id: ItemId, index: usize) -> bool {
        let Some(item) = self.evidence.view_log.items.get(id) else {
            return false;
        };
        let shown_item = (self.shown_items.get(item.index as usize))
            .filter(|_| item.notebook == self.reader.notebook);
        self.find_own_write(&item.cells[index]).is_some()
            || shown_item.is_some_and(|shown| self.find_shown_write(&shown.cells, index).is_some())
    }

    /// Returns the new entry of the cell `index`, if only one write explains `value`.
    pub(super) fn find_new_shown_write(&self, index: usize, value: Value) -> Option<ShownWrite> {
        let cell = &self.item.cells[index];
        let start_count = self.reader.start_count;
        let previous = self.shown_cells.get(index).copied().flatten();
        let was_shown_by_process =
            previous.is_some_and(|shown| shown.last_start_count == start_count);
        let identifies_write = match cell.kind {
            CellKind::TextDeletion => false,
            // What a process has shown can disappear only through a removal.
            kind if kind.is_flag() && value == Value::ABSENT => was_shown_by_process,
            _ => value != Value::ABSENT,
        };
        if !identifies_write {
            return None;
        }
        let write_index = cell.find_unique_write(value, self.reader.edit_count)?;
        let record = self.get_record(&cell.writes[write_index]);
        // What an own edit has replaced must return with that edit's rejection.
        if record.rejected_at.is_some()
            && record.client == self.reader.client
            && was_shown_by_process
        {
            return None;
        }
        let edit_time = match cell.dependencies.is_empty() {
            true => record.time,
            false => {
                self.get_record(&self.item.cells[PRESENCE_CELL].writes[0])
                    .time
            }
        };
        match previous.filter(|shown| shown.write_index == write_index) {
            Some(_) if was_shown_by_process => None,
            Some(shown) if self.is_persisted(shown) => Some(ShownWrite {
                last_start_count: start_count,
                ..shown
            }),
            _ => Some(ShownWrite {
                write_index,
                edit_time,
                time: self.reader.time,
                edit_count: self.reader.edit_count,
                start_count,
                last_start_count: start_count,
            }),
        }
    }
}

impl Evidence<'_> {
    /// Returns true if the earlier process `start_count` had to write what it obtained within `period`,
    /// and no write has been lost since. One that ran beside the reader does not count.
    ///
    /// A failed storage call excuses only what the process may have had by then.
    pub(super) fn is_state_persisted(
        &self,
        reader: &Reader,
        start_count: u32,
        period: Range<VirtualTime>,
    ) -> bool {
        let activity = self.activity;
        let processes = activity.list_starts(reader.client);
        let started_at = processes[reader.start_count as usize - 1].started_at;
        let processes = &processes[start_count as usize - 1..reader.start_count as usize - 1];
        let delay = self.get_contract(reader.client).persistence_delay;
        let failed_at = activity.find_storage_failure(reader.client, started_at);
        let may_have_failed = (failed_at.zip(processes.first()))
            .is_some_and(|(time, process)| time >= period.start.max(process.started_at));
        !self.is_memory_only(reader)
            && !may_have_failed
            && processes.iter().all(|process| !process.has_lost_writes)
            && (processes.first().and_then(|process| process.stopped_at)).is_some_and(
                |stopped_at| {
                    stopped_at <= started_at
                        && activity.has_run_for(reader.process, period.end, stopped_at, delay)
                },
            )
    }

    /// Returns true if the client has stored nothing, under a contract that promises no storage.
    fn is_memory_only(&self, reader: &Reader) -> bool {
        let levels = &self.get_contract(reader.client).acknowledgement_levels;
        let process = self.activity.get_start(reader.client, reader.start_count);
        !levels.contains(&AcknowledgementLevel::Local) && !process.has_stored_data()
    }
}
