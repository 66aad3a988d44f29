//! The `view` oracle: what a client shows before settlement.
//!
//! Reads are recorded during the execution and judged after it, because a later rejection or wipe
//! excuses what it destroys. `expectation` derives what a read must reflect, `conflict` which other
//! edits it may show instead, and `excuse` why it may show neither.

mod conflict;
mod excuse;
mod expectation;
mod invalid_read;
mod own_edits;
mod report;
mod resync;
mod subscription;

use std::collections::BTreeMap;

use self::expectation::{Expectation, ShownWrite};
pub(crate) use self::own_edits::promises_optimistic_reads;
pub(crate) use self::report::report_surviving_state;
use self::resync::ReplicaExcuse;
use super::classification::BackendRestore;
use crate::contract::{Check, Contract, NodeContracts};
use crate::excuse::ExcuseReason;
use crate::execution::checkers::activity::ActivityLog;
use crate::execution::checkers::membership::Memberships;
use crate::execution::checkers::meters::transfer_time::TransferAllowance;
use crate::execution::checkers::subscriptions::Subscriptions;
use crate::id::{ClientId, ItemId, NotebookId};
use crate::index::ProcessIndex;
use crate::ledger::{EditRecord, Ledger, Requirement};
use crate::model::view::{
    Cell, CellKind, ItemCells, ItemRead, PRESENCE_CELL, Reader, Value, ViewLog, Write,
};
use crate::result::{Coverage, Violation};
use crate::time::{VirtualDuration, VirtualTime};

/// The time that a client may take to load its storage, to show an edit that it has not
/// acknowledged, or to hide one that it has rejected.
pub(crate) const DISPLAY_TIMEOUT: VirtualDuration = VirtualDuration::from_secs(10);

const CHECKS: [Check; 4] = [
    Check::OwnEditMissing,
    Check::ReadRegressed,
    Check::InvalidRead,
    Check::LeakedState,
];

/// What each process has shown of the items of each notebook, by `ItemCells::index`.
type ShownWrites = BTreeMap<(ProcessIndex, NotebookId), Vec<ShownItem>>;

#[derive(Default)]
struct ShownItem {
    /// For each cell, the write that the process showed last.
    cells: Vec<Option<ShownWrite>>,
    /// The values key and the `start_count` of a read that needs no check when it is repeated.
    valid_read: Option<(u32, u32)>,
}

/// What the oracles know about an execution that has ended.
#[derive(Clone, Copy)]
pub(crate) struct Evidence<'a> {
    pub contracts: &'a NodeContracts,
    pub ledger: &'a Ledger,
    pub activity: &'a ActivityLog,
    pub view_log: &'a ViewLog,
    pub memberships: &'a Memberships,
    pub subscriptions: &'a Subscriptions,
    pub restores: &'a [BackendRestore],
    pub transfer_allowance: &'a TransferAllowance,
}

impl<'a> Evidence<'a> {
    pub fn get_contract(&self, client: ClientId) -> &'a Contract {
        self.contracts.get_contract(client)
    }
}

/// One read of one item, and what its client showed before.
struct ReadContext<'a> {
    evidence: Evidence<'a>,
    /// That of the reading client.
    contract: &'a Contract,
    /// What the process has shown of the notebook, by `ItemCells::index`.
    shown_items: &'a [ShownItem],
    reader: Reader,
    id: ItemId,
    item: &'a ItemCells,
    /// What the same call showed of each item, this one included.
    reads: &'a [ItemRead],
    /// What the read gave the leading cells of `item`.
    values: &'a [Value],
    /// The entry of `shown_items` for this item.
    shown_cells: &'a [Option<ShownWrite>],
    /// Whether the process has had the time to load what earlier processes stored.
    is_loaded: bool,
    /// Whether the engine promises to show unacknowledged edits, or an earlier read showed one.
    is_optimistic: bool,
    replica_excuse: Option<ReplicaExcuse>,
}

/// How often each check had something to compare, in the order of [`Check::ALL`].
type CheckCounts = [u64; Check::ALL.len()];

pub(crate) fn check_reads(
    evidence: Evidence<'_>,
    coverage: &mut Coverage,
) -> Result<(), Box<Violation>> {
    let mut counts = CheckCounts::default();
    let mut excused_counts = BTreeMap::new();
    let result = check_log(evidence, &mut counts, &mut excused_counts);
    if result.is_ok() {
        let excused_count: u64 = excused_counts.values().sum();
        coverage.judged_read_count = evidence.view_log.reads.len() as u64 - excused_count;
        coverage.excused_read_counts = Coverage::name_reasons(excused_counts);
    }
    for check in CHECKS {
        coverage.count_check(evidence.contracts, check, counts[check as usize]);
    }
    result
}

/// Forgets what a process has shown of the `items` that `excuse` covers.
fn forget_items(
    shown_items: &mut [ShownItem],
    items: &[(ItemId, &ItemCells)],
    excuse: ReplicaExcuse,
) {
    for (shown_item, (_, item)) in shown_items.iter_mut().zip(items) {
        if item.edits[0].index < excuse.edit_count {
            *shown_item = ShownItem::default();
        }
    }
}

fn check_log(
    evidence: Evidence<'_>,
    counts: &mut CheckCounts,
    excused_counts: &mut BTreeMap<ExcuseReason, u64>,
) -> Result<(), Box<Violation>> {
    let log = evidence.view_log;
    if let Some((reader, id, value)) = invalid_read::find_invalid_read(evidence) {
        return Err(report::report_invalid_value(evidence, reader, id, value));
    }
    let notebook_items = log.group_items_by_notebook();
    let mut shown_writes = ShownWrites::new();
    let mut resyncs = resync::create_resyncs(evidence);
    let mut updates = Vec::new();
    // By kind of client, because an optimistic read of one kind says nothing about another.
    let mut optimistic_kinds = BTreeMap::new();
    for reads in (log.reads).chunk_by(|first, second| first.reader_index == second.reader_index) {
        let reader = *log.get_reader(&reads[0]);
        let contract = evidence.get_contract(reader.client);
        let is_optimistic = optimistic_kinds
            .entry(evidence.contracts.find_kind_index(reader.client.into()))
            .or_insert_with(|| promises_optimistic_reads(contract));
        let is_loaded = evidence.is_loaded(reader.client, reader.start_count, reader.time);
        let items = &notebook_items[&reader.notebook];
        let shown_items = shown_writes
            .entry((reader.process, reader.notebook))
            .or_default();
        let mut resync = evidence.find_replica_excuse(&reader).map(|excuse| {
            let resync = resyncs
                .entry((reader.process, reader.notebook))
                .or_default();
            if resync.begin_read(evidence, &reader) {
                forget_items(shown_items, items, excuse);
            }
            let end = resync.find_end();
            (ReplicaExcuse { end, ..excuse }, resync)
        });
        let replica_excuse = resync.as_ref().map(|entry| entry.0);
        let mut received_index = None;
        for read in reads {
            let item_index = read.item_index as usize;
            let shown_item = shown_items.get(item_index);
            let read_key = Some((read.get_values_key(), reader.start_count));
            if shown_item.is_some_and(|item| item.valid_read == read_key) {
                counts[Check::ReadRegressed as usize] += 1;
                continue;
            }
            let (id, item) = items[item_index];
            let values = log.get_values(read);
            let context = ReadContext {
                evidence,
                contract,
                shown_items,
                reader,
                id,
                item,
                reads,
                values,
                shown_cells: shown_item.map_or(&[], |item| &item.cells),
                is_loaded,
                is_optimistic: *is_optimistic,
                replica_excuse,
            };
            if values[PRESENCE_CELL] == Value::PRESENT {
                context.check_subscribed_item()?;
            } else if let Some(reason) = context.find_omission_excuse() {
                if context.is_expected(id, PRESENCE_CELL) && !item.has_conflict(reader.edit_count) {
                    *excused_counts.entry(reason).or_default() += 1;
                }
                continue;
            }
            // A value of the latest write stays valid, unless a rejection must hide it.
            let mut stays_valid = evidence.activity.author_rejections.is_empty();
            let mut excuse = None;
            for (index, &value) in values.iter().enumerate() {
                if value != Value::UNDETERMINED && !context.is_trivially_valid(index, value, counts)
                {
                    excuse = excuse.or(context.check_cell(index, value, counts)?);
                    let latest_write = context.list_writes(&context.item.cells[index]).last();
                    stays_valid &= latest_write.is_some_and(|write| write.value == value);
                    *is_optimistic =
                        *is_optimistic || context.is_shown_optimistically(index, value);
                    updates.extend(
                        context
                            .find_new_shown_write(index, value)
                            .map(|shown| (index, shown)),
                    );
                }
            }
            if let Some(reason) = excuse {
                *excused_counts.entry(reason).or_default() += 1;
            }
            stays_valid &= values[PRESENCE_CELL] == Value::PRESENT;
            if stays_valid || !updates.is_empty() {
                shown_items.resize_with(shown_items.len().max(item_index + 1), ShownItem::default);
                let ShownItem { cells, valid_read } = &mut shown_items[item_index];
                *valid_read = read_key.filter(|_| stays_valid);
                cells.resize(cells.len().max(values.len()), None);
                for (index, shown) in updates.drain(..) {
                    cells[index] = Some(shown);
                    let origin = item.cells[index].writes[shown.write_index].origin;
                    if origin.client != reader.client {
                        received_index = received_index.max(Some(origin.index));
                    }
                }
            }
        }
        if let Some((excuse, resync)) = &mut resync
            && resync.finish_read(evidence, &reader, *excuse, received_index)
        {
            forget_items(shown_items, items, *excuse);
        }
    }
    Ok(())
}

impl<'a> ReadContext<'a> {
    /// Returns true for the common values that `check_cell` would accept and that show nothing new.
    #[inline(always)]
    fn is_trivially_valid(&self, index: usize, value: Value, counts: &mut CheckCounts) -> bool {
        let cell = &self.item.cells[index];
        let Some(Some(shown)) = self.shown_cells.get(index) else {
            // Nothing is expected of the cell, and its value identifies no write.
            return (value == Value::ABSENT || cell.kind == CellKind::TextDeletion)
                && (cell.writes.iter()).all(|write| write.origin.client != self.reader.client);
        };
        // This process has shown the latest write before, which may replace any other.
        let is_repeated = shown.last_start_count == self.reader.start_count
            && cell.writes[shown.write_index].value == value
            && (cell.writes.get(shown.write_index + 1))
                .is_none_or(|next| next.origin.index >= self.reader.edit_count)
            && self.evidence.activity.author_rejections.is_empty();
        counts[Check::ReadRegressed as usize] += u64::from(is_repeated);
        is_repeated
    }

    /// Returns the excuse that `value` needs, if any.
    fn check_cell(
        &self,
        index: usize,
        value: Value,
        counts: &mut CheckCounts,
    ) -> Result<Option<ExcuseReason>, Box<Violation>> {
        let cell = &self.item.cells[index];
        match cell.kind {
            _ if value == Value::ABSENT => {}
            // The absence of text does not show that its deletion has arrived.
            CellKind::TextDeletion => self.check_deleted_text(index)?,
            _ => self.check_source(cell, value, counts)?,
        }
        let expectations = [
            self.find_own_write(cell),
            self.find_shown_write(self.shown_cells, index),
        ];
        let mut excuse = None;
        for expectation in expectations.into_iter().flatten() {
            let check = match expectation {
                Expectation::Own(_) => Check::OwnEditMissing,
                Expectation::Shown(_) => Check::ReadRegressed,
            };
            counts[check as usize] += 1;
            let write_index = expectation.get_write_index();
            let write = &cell.writes[write_index];
            if write.value == value
                || !self.contract.is_check_enabled(check)
                || self.may_be_replaced(cell, write_index, value)
                || (index == PRESENCE_CELL
                    && value == Value::PRESENT
                    && self.may_survive_deletion(write))
            {
                continue;
            }
            excuse = self.find_excuse(index, expectation, value);
            if excuse.is_none() {
                return Err(self.report_unmet_expectation(check, cell, expectation, value));
            }
        }
        Ok(excuse)
    }

    /// Checks that the reader, which lacks the text of the deletion in the cell `index`, has not
    /// rejected that deletion, or has another reason to lack the text.
    fn check_deleted_text(&self, index: usize) -> Result<(), Box<Violation>> {
        let cell = &self.item.cells[index];
        let deletion = &cell.writes[0];
        let may_be_deleted = |insertion: &usize| {
            self.item.cells.iter().any(|other| {
                other.kind == CellKind::TextDeletion
                    && other.dependencies.contains(insertion)
                    && (self.list_writes(other).iter()).any(|write| !self.has_rejected(write))
            })
        };
        // The process has read the text that it deleted.
        let may_be_absent = |insertion: &usize| {
            may_be_deleted(insertion)
                || (self.find_excuse(*insertion, Expectation::Own(0), Value::ABSENT)).is_some()
        };
        if self.has_made(deletion)
            && self.has_rejected(deletion)
            && self.contract.is_check_enabled(Check::InvalidRead)
            && !cell.dependencies.iter().all(may_be_absent)
        {
            return Err(self.report_rejected_write(cell, deletion));
        }
        Ok(())
    }

    /// Checks that some write of `value` can have reached the reader, and that it has not rejected all.
    fn check_source(
        &self,
        cell: &Cell,
        value: Value,
        counts: &mut CheckCounts,
    ) -> Result<(), Box<Violation>> {
        let contract = self.contract;
        let indexes = cell.list_value_writes(value, self.reader.edit_count);
        let list_sources = || indexes.clone().map(|index| &cell.writes[index]);
        let Some(first) = list_sources().next() else {
            return Ok(());
        };
        counts[Check::InvalidRead as usize] += 1;
        if list_sources().all(|write| self.has_rejected(write))
            && contract.is_check_enabled(Check::InvalidRead)
        {
            return Err(self.report_rejected_write(cell, first));
        }
        if list_sources().rev().any(|write| self.has_made(write)) {
            return Ok(());
        }
        counts[Check::LeakedState as usize] += 1;
        if first.origin.index >= self.reader.reachable_edit_count
            && contract.is_check_enabled(Check::LeakedState)
        {
            return Err(self.report_unreachable_write(cell, first));
        }
        Ok(())
    }

    /// Returns true if the process has received no message since the first write of `value`, so that
    /// it cannot have waited for the backend.
    fn is_shown_optimistically(&self, index: usize, value: Value) -> bool {
        let cell = &self.item.cells[index];
        value != Value::ABSENT
            && cell.kind != CellKind::TextDeletion
            && (cell.list_value_writes(value, self.reader.edit_count).next()).is_some_and(|index| {
                cell.writes[index].origin.index >= self.reader.reachable_edit_count
            })
    }

    /// Returns true if the reading process rejected `write` long enough ago, or an earlier process
    /// had to store its rejection.
    fn has_rejected(&self, write: &Write) -> bool {
        let rejections = &self.evidence.activity.author_rejections;
        if write.origin.client != self.reader.client {
            return false;
        }
        let Some(&start_count) = rejections.get(&write.origin.edit) else {
            return false;
        };
        let record = self.get_record(write);
        record.acknowledged_backend_at.is_none()
            && record.requirement == Requirement::Rejected
            && record.rejected_at.is_some_and(|time| {
                if start_count == self.reader.start_count {
                    self.has_run_since(time, DISPLAY_TIMEOUT)
                } else {
                    start_count < self.reader.start_count
                        && record.process == self.reader.process
                        && self.is_loaded
                        && (self.evidence).is_state_persisted(&self.reader, start_count, time..time)
                }
            })
    }

    /// Returns true if the reading process made `write`.
    fn has_made(&self, write: &Write) -> bool {
        write.origin.client == self.reader.client
            && write.origin.start_count == self.reader.start_count
    }

    fn has_run_since(&self, time: VirtualTime, timeout: VirtualDuration) -> bool {
        (self.evidence.activity).has_run_for(self.reader.process, time, self.reader.time, timeout)
    }

    /// Returns the writes of `cell` that were made before the read.
    fn list_writes<'c>(&self, cell: &'c Cell) -> &'c [Write] {
        cell.list_writes(self.reader.edit_count)
    }

    fn get_record(&self, write: &Write) -> &'a EditRecord {
        &self.evidence.ledger.get_records()[write.origin.index as usize]
    }
}
