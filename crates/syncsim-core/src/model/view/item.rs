//! The cells of one item.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::cell::{Cell, CellKind, Origin, Value};
use crate::contract::ConflictPolicy;
use crate::contract::schema::Collection;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::EditRecord;
use crate::model::history::quote_text;

/// The index of the cell that tells whether the item exists.
pub(crate) const PRESENCE_CELL: usize = 0;

/// What a read must not show.
pub(crate) enum InvalidValue {
    /// No edit created the item in that notebook.
    UnknownItem,
    /// The description of a value that no edit wrote.
    Unknown(String),
    /// The description of a value, and the edit that wrote it once.
    Duplicated(String, EditId),
    /// The name of a text field with its quoted value, and the edit whose text is out of order in it.
    MisorderedText(String, EditId),
    /// The name of a list, and the edit whose element is out of order in it.
    MisorderedList(String, EditId),
    /// Each item's parent is the next one, and that of the last is the first.
    ParentCycle(Vec<ItemId>),
}

/// The cell of an insertion that a read shows out of order, and the description of that. It is invalid
/// unless a neighbor of the insertion turns out to be lost.
pub(crate) type Misordering = (usize, InvalidValue);

pub(crate) struct ItemCells {
    /// The number of items of `notebook` whose first edit was earlier.
    pub index: u32,
    pub notebook: NotebookId,
    pub collection: Rc<Collection>,
    pub cells: Vec<Cell>,
    /// Every edit of the item, in execution order.
    pub edits: Vec<Origin>,
    /// Each write of the queried register, with as much of its value as a prefix can match. It is empty
    /// if no query can exclude the item.
    pub queried_writes: Vec<(Origin, String)>,
    /// The ledger index of the first edit after which any field may go back to an older value: a
    /// deletion, or a conflict under a policy that keeps or drops whole versions.
    pub first_conflict_index: Option<u32>,
    /// Under such a policy, the hashes of all versions before the first conflict, and the last one.
    versions: BTreeSet<u128>,
    last_version: Option<u128>,
    /// The hash of the item in its latest whole read since its last edit, and that read's index.
    pub(super) latest_read: Option<(u128, usize)>,
    /// The index of its entry in `ViewLog::layouts`.
    pub(super) layout_index: usize,
    /// The field of the cells that are added next.
    field_index: u16,
}

impl ItemCells {
    pub(in crate::model) fn new(
        index: u32,
        notebook: NotebookId,
        collection: Rc<Collection>,
    ) -> Self {
        Self {
            index,
            notebook,
            collection,
            cells: Vec::new(),
            edits: Vec::new(),
            queried_writes: Vec::new(),
            first_conflict_index: None,
            versions: BTreeSet::new(),
            last_version: None,
            latest_read: None,
            layout_index: 0,
            field_index: 0,
        }
    }

    /// The following writes belong to the edit of `record`, which has the ledger index `index`.
    pub(super) fn begin_edit(&mut self, record: &EditRecord, index: u32) {
        self.latest_read = None;
        self.edits.push(Origin {
            edit: record.id,
            index,
            client: record.client,
            start_count: record.start_count,
            wall_clock_millis: record.wall_clock_micros / 1_000,
        });
    }

    pub(in crate::model) fn get_origin(&self) -> Origin {
        *self
            .edits
            .last()
            .expect("`begin_edit` precedes every write")
    }

    /// The cells that are added next belong to the field at `index`.
    pub(in crate::model) fn select_field(&mut self, index: usize) {
        self.field_index = index as u16;
    }

    /// Returns the name of the field of `cell`, which is not the item's presence.
    pub fn get_field_name(&self, cell: &Cell) -> &str {
        &self.collection.fields[usize::from(cell.field_index)].name
    }

    /// Returns the policy that orders the writes of `cell`.
    pub fn get_policy(&self, cell: &Cell) -> ConflictPolicy {
        match cell.kind {
            CellKind::Presence => self.collection.policy,
            _ => (self.collection)
                .get_field_policy(&self.collection.fields[usize::from(cell.field_index)]),
        }
    }

    /// Adds a cell whose first write is `value`, and returns its index.
    pub(in crate::model) fn add_cell(
        &mut self,
        kind: CellKind,
        value: Value,
        dependencies: Vec<usize>,
    ) -> usize {
        let mut cell = Cell::new(kind, self.field_index, dependencies);
        cell.record_write(self.get_origin(), Value::ABSENT, value);
        self.cells.push(cell);
        self.cells.len() - 1
    }

    pub(in crate::model) fn record_write(&mut self, cell: usize, seen: Value, value: Value) {
        let origin = self.get_origin();
        self.cells[cell].record_write(origin, seen, value);
    }

    /// Records a creation, also of a deleted item. `fields` are the cells after `PRESENCE_CELL`,
    /// with the indexes of their fields.
    pub(in crate::model) fn record_creation(
        &mut self,
        fields: impl IntoIterator<Item = (usize, CellKind, Value)>,
    ) {
        let cells = [(0, CellKind::Presence, Value::PRESENT)]
            .into_iter()
            .chain(fields);
        for (index, (field_index, kind, value)) in cells.enumerate() {
            self.select_field(field_index);
            if index == self.cells.len() {
                self.add_cell(kind, value, Vec::new());
            } else {
                self.record_write(index, Value::ABSENT, value);
            }
        }
    }

    pub(in crate::model) fn record_deletion(&mut self, was_present: bool) {
        self.record_write(PRESENCE_CELL, Value::from_flag(was_present), Value::ABSENT);
        self.record_conflict();
    }

    /// Records that the engine may give the current edit any timestamp, so that the next may lose.
    pub(super) fn forget_wall_clock(&mut self) {
        if let Some(origin) = self.edits.last_mut() {
            origin.wall_clock_millis = u64::MAX;
        }
    }

    /// Records that the edit with the ledger index `index` may get any timestamp in the bounds of
    /// `record`. It may then lose to the previous edit, or win over the next.
    pub(super) fn widen_wall_clock(&mut self, record: &EditRecord, index: u32) {
        let Some(position) = self.edits.iter().rposition(|origin| origin.index == index) else {
            return;
        };
        let (lowest, highest) = record.get_wall_clock_bounds();
        let millis = &mut self.edits[position].wall_clock_millis;
        *millis = (*millis).max(highest / 1_000);
        let previous = self.edits[..position].last();
        let next = self.edits.get(position + 1);
        if previous.is_some_and(|previous| lowest / 1_000 <= previous.wall_clock_millis)
            || next.is_some_and(|next| next.wall_clock_millis <= highest / 1_000)
        {
            self.first_conflict_index = Some(self.first_conflict_index.unwrap_or(index).min(index));
        }
    }

    /// Records that the current edit turned the version `seen` into `version`.
    pub(super) fn record_version(&mut self, seen: u128, version: u128, uses_wall_clock: bool) {
        let may_lose_by_clock = uses_wall_clock
            && matches!(self.edits[..], [.., previous, current] if current.wall_clock_millis <= previous.wall_clock_millis);
        let follows_last_version = self
            .last_version
            .replace(version)
            .is_none_or(|last| last == seen);
        // A repeated version does not tell which of its writes an author saw.
        if !self.versions.insert(version) || !follows_last_version || may_lose_by_clock {
            self.record_conflict();
        }
    }

    fn record_conflict(&mut self) {
        let index = self.get_origin().index;
        self.first_conflict_index.get_or_insert(index);
    }

    /// Returns the index and the edit of each cell that the cell `index` refers to, also indirectly.
    pub fn list_dependencies(&self, index: usize) -> impl Iterator<Item = (usize, Origin)> {
        let mut visited = BTreeSet::new();
        let mut pending = self.cells[index].dependencies.clone();
        std::iter::from_fn(move || {
            let index =
                std::iter::from_fn(|| pending.pop()).find(|&index| visited.insert(index))?;
            pending.extend(&self.cells[index].dependencies);
            Some((index, self.cells[index].writes[0].origin))
        })
    }

    /// Returns true if there is a conflict among the first `edit_count` edits.
    pub fn has_conflict(&self, edit_count: u32) -> bool {
        self.first_conflict_index
            .is_some_and(|index| index < edit_count)
    }

    /// Returns the value of the register `cell` for `text`, which must be empty or written.
    pub(in crate::model) fn read_register(
        &self,
        cell: usize,
        field: &str,
        text: &str,
    ) -> Result<Value, InvalidValue> {
        let value = Value::from_text(text);
        if value == Value::ABSENT || self.cells[cell].has_write(value) {
            return Ok(value);
        }
        Err(InvalidValue::Unknown(format!(
            "the {field} {}",
            quote_text(text)
        )))
    }
}
