//! What the `view` oracle knows about the items of a model.
//!
//! Each item is split into cells, and each cell is a register: the item's presence, a register
//! field, the parent, one element of a set or a list, one increment, the text of one insertion, or
//! the effect of one text deletion.
//! An edit writes cells, and a read gives each of them a value. So one set of rules covers
//! every field.

pub(super) mod cell;
pub(super) mod item;
pub(super) mod reader;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

pub(crate) use self::cell::{Cell, CellKind, Origin, Value, Write};
use self::item::Misordering;
pub(crate) use self::item::{InvalidValue, ItemCells, PRESENCE_CELL};
pub(crate) use self::reader::Reader;
use super::field::view::{FieldCells, create_field_cells};
use super::history::hash_value;
use super::item_table::ItemTable;
use super::operation::Operation;
use super::queried_register::QueriedRegister;
use super::{Model, NotebookState};
use crate::contract::schema::Collection;
use crate::engine::Query;
use crate::id::{ItemId, NotebookId};
use crate::ledger::{EditRecord, Ledger};
use crate::plan::MAX_PREFIX_BYTES;

/// Of the lists that an edit reads, only those of a notebook with at most this many items are
/// checked, so that the cost of an edit does not grow with its notebook.
const MAX_LISTED_ITEM_COUNT: usize = 32;

/// How a model with a schema splits its items into cells.
pub struct ViewSchema<M: Model> {
    pub(super) item_noun: &'static str,
    pub(super) get_collections: fn(&M) -> &[Rc<Collection>],
    /// Returns the latest prepared edit.
    pub(super) get_operation: fn(&M) -> &Operation,
    /// Returns the item of that edit as its author read it, unless it was absent.
    pub(super) get_seen_item: fn(&M) -> Option<&M::Item>,
    pub(super) apply_edit: ApplyEdit<M::Edit, M::Item>,
    /// Records the writes of an edit, given the item that its author saw.
    pub(super) record_edit: RecordEdit<M::Item>,
    /// Sets the value of each cell, but that of `PRESENCE_CELL`, in a slice that is all absent.
    pub(super) read_cells: ReadCells<M::Item>,
    /// Returns the items of one cycle of parents, if there is any.
    pub(super) find_cycle: FindCycle<M>,
    /// Returns true if `read_cells` is too slow to run before every edit.
    pub(super) is_large: fn(&Collection, &M::Item) -> bool,
    /// Returns `None` unless a client of the plan has a query.
    pub(super) find_queried_register: fn(&M) -> Option<&QueriedRegister>,
    /// Returns what a query selects of the agreed state, given the state that its client shows.
    pub(crate) select_subset: SelectSubset<M>,
}

type ApplyEdit<E, I> = fn(&E, Option<I>) -> Option<I>;
type RecordEdit<I> = fn(&mut ItemCells, &mut [FieldCells], &Operation, Option<&I>);
type FindCycle<M> = fn(&[Rc<Collection>], &NotebookState<M>) -> Option<Vec<ItemId>>;
type SelectSubset<M> = fn(&M, &Query, &NotebookState<M>, &NotebookState<M>) -> NotebookState<M>;
type ReadCells<I> = fn(
    &ItemCells,
    &[FieldCells],
    &Reader,
    &I,
    &mut [Value],
    &mut Vec<Misordering>,
) -> Result<(), InvalidValue>;

/// What one read showed of one item.
pub(crate) struct ItemRead {
    /// The index in `ViewLog::readers`. The items of one notebook read share it.
    pub reader_index: u32,
    /// The `ItemCells::index` of the item, which is in the reader's notebook.
    pub item_index: u32,
    /// The values of the item's leading cells in `ViewLog::values`. An absent item has only one.
    values: Range<u32>,
}

impl ItemRead {
    /// Reads with equal keys showed the same values, with no edit of their item between them.
    pub fn get_values_key(&self) -> u32 {
        self.values.start
    }
}

/// The writes and the reads of one execution.
#[derive(Default)]
pub(crate) struct ViewLog {
    /// The name in messages of an item that no edit created.
    pub item_noun: &'static str,
    collections: Vec<Rc<Collection>>,
    /// `None` unless a client of the plan has a query.
    pub queried_register: Option<QueriedRegister>,
    /// By `ItemCells::layout_index`, the cells of each field and the number of header cells.
    layouts: Vec<(Vec<FieldCells>, usize)>,
    pub items: ItemTable<ItemCells>,
    notebook_items: BTreeMap<NotebookId, Vec<ItemId>>,
    /// By ledger index, the item of each edit.
    pub edited_items: Vec<ItemId>,
    pub reads: Vec<ItemRead>,
    readers: Vec<Reader>,
    values: Vec<Value>,
    /// For each client, the first read that is wrong whatever happens later.
    pub invalid_reads: Vec<(Reader, ItemId, InvalidValue)>,
    /// By item and cell, the first read that showed an insertion out of order.
    pub misordered_reads: BTreeMap<(ItemId, usize), (Reader, InvalidValue)>,
}

/// Keeps only the first of each client. Another client's contract may have switched the check off.
fn add_invalid_read(
    reads: &mut Vec<(Reader, ItemId, InvalidValue)>,
    read: (Reader, ItemId, InvalidValue),
) {
    if reads.iter().all(|other| other.0.client != read.0.client) {
        reads.push(read);
    }
}

impl ViewLog {
    pub fn new<M: Model>(model: &M) -> Self {
        Self {
            item_noun: M::VIEW_SCHEMA.map_or("item", |schema| schema.item_noun),
            collections: M::VIEW_SCHEMA.map_or(Vec::new(), |schema| {
                (schema.get_collections)(model).to_vec()
            }),
            queried_register: M::VIEW_SCHEMA
                .and_then(|schema| (schema.find_queried_register)(model).cloned()),
            ..Self::default()
        }
    }

    pub fn get_values(&self, read: &ItemRead) -> &[Value] {
        &self.values[read.values.start as usize..read.values.end as usize]
    }

    pub fn get_reader(&self, read: &ItemRead) -> &Reader {
        &self.readers[read.reader_index as usize]
    }

    /// Returns what the author of `edit` showed of `item` in its last read since the previous edit.
    pub fn find_values_before_edit(&self, item: &ItemCells, edit: Origin) -> Option<&[Value]> {
        let end =
            (self.reads).partition_point(|read| self.get_reader(read).edit_count <= edit.index);
        (self.reads[..end].iter().rev())
            .map(|read| (read, self.get_reader(read)))
            .take_while(|(_, reader)| reader.edit_count == edit.index)
            .find(|(read, reader)| {
                (reader.client, reader.start_count) == (edit.client, edit.start_count)
                    && (reader.notebook, read.item_index) == (item.notebook, item.index)
            })
            .map(|(read, _)| self.get_values(read))
    }

    /// Returns true if `ledger` confirms that the read of `reader` lacks the move in the cell `index` of
    /// `item`, to which it gave the value `Value::ABSENT`.
    pub fn is_move_judged(
        &self,
        item: &ItemCells,
        index: usize,
        ledger: &Ledger,
        reader: &Reader,
    ) -> bool {
        let field_index = usize::from(item.cells[index].field_index);
        matches!(&self.layouts[item.layout_index].0[field_index],
            FieldCells::List(list) if list.is_move_judged(item, index, ledger, reader.edit_count))
    }

    /// Returns the items of each notebook, in the order of `ItemCells::index`.
    pub fn group_items_by_notebook(&self) -> BTreeMap<NotebookId, Vec<(ItemId, &ItemCells)>> {
        let list_items = |ids: &[ItemId]| ids.iter().map(|&id| (id, &self.items[id])).collect();
        (self.notebook_items.iter())
            .map(|(&notebook, ids)| (notebook, list_items(ids)))
            .collect()
    }

    fn push_read(&mut self, reader: Reader, item_index: u32, values: Range<u32>) {
        if self.readers.last() != Some(&reader) {
            self.readers.push(reader);
        }
        self.reads.push(ItemRead {
            reader_index: self.readers.len() as u32 - 1,
            item_index,
            values,
        });
    }

    /// Records the latest edit of `model`, which has the ledger index `index`.
    pub fn record_edit<M: Model>(
        &mut self,
        model: &M,
        record: &EditRecord,
        index: u32,
        edit: &M::Edit,
    ) {
        let Some(schema) = M::VIEW_SCHEMA else {
            return;
        };
        let operation = (schema.get_operation)(model);
        let id = operation.item;
        let seen = (schema.get_seen_item)(model);
        let policy = operation.collection.policy;
        if self.items.get(id).is_none() {
            let ids = self.notebook_items.entry(record.notebook).or_default();
            ids.push(id);
            let mut item = ItemCells::new(
                ids.len() as u32 - 1,
                record.notebook,
                operation.collection.clone(),
            );
            item.layout_index = self.layouts.len();
            self.layouts.push(create_field_cells(&operation.collection));
            self.items.insert(id, item);
        }
        let item = self.items.get_mut(id).expect("the item has been inserted");
        self.edited_items.push(id);
        item.begin_edit(record, index);
        if let Some(register) = &self.queried_register
            && let Some(value) = register.find_written_value(operation)
        {
            let start = value.chars().take(MAX_PREFIX_BYTES).collect();
            item.queried_writes.push((item.get_origin(), start));
        }
        let field_cells = &mut self.layouts[item.layout_index].0;
        (schema.record_edit)(item, field_cells, operation, seen);
        if policy.keeps_whole_versions() {
            let version = hash_value(&(schema.apply_edit)(edit, seen.cloned()));
            item.record_version(hash_value(&seen), version, policy.uses_wall_clock());
        }
    }

    /// Records that the edit with the ledger index `index` waits for its client's start.
    pub(crate) fn record_queued_edit(&mut self, index: usize) {
        let id = self.edited_items.get(index);
        if let Some(item) = id.and_then(|id| self.items.get_mut(*id)) {
            item.forget_wall_clock();
        }
    }

    /// Records the wall clocks that the deferred edit `record`, with the ledger index `index`, may get.
    pub(crate) fn record_waiting_edit(&mut self, record: &EditRecord, index: u32) {
        let id = self.edited_items.get(index as usize);
        if let Some(item) = id.and_then(|id| self.items.get_mut(*id))
            && item.collection.policy.uses_wall_clock()
            && item.collection.policy.keeps_whole_versions()
        {
            item.widen_wall_clock(record, index);
        }
    }

    /// Records the read of one item that precedes an edit.
    pub fn record_item<M: Model>(&mut self, reader: Reader, id: ItemId, item: Option<&M::Item>) {
        self.record_cells::<M>(reader, id, item, true);
    }

    /// Records the list that precedes an edit. It proves only that the other items are absent.
    pub fn record_list(&mut self, reader: Reader, ids: &[ItemId]) {
        if self.count_items(reader.notebook) <= MAX_LISTED_ITEM_COUNT {
            self.record_absent_items(reader, |id| !ids.contains(&id));
        }
    }

    pub fn record_notebook<M: Model>(&mut self, reader: Reader, state: &NotebookState<M>) {
        if M::VIEW_SCHEMA.is_none() {
            return;
        }
        for (&id, item) in state {
            self.record_whole_item::<M>(reader, id, item);
        }
        self.record_absent_items(reader, |id| !state.contains_key(&id));
        if let Some(cycle) =
            M::VIEW_SCHEMA.and_then(|schema| (schema.find_cycle)(&self.collections, state))
        {
            add_invalid_read(
                &mut self.invalid_reads,
                (reader, cycle[0], InvalidValue::ParentCycle(cycle)),
            );
        }
    }

    /// Most items of a notebook are as in the previous read of any client, and share its values.
    fn record_whole_item<M: Model>(&mut self, reader: Reader, id: ItemId, item: &M::Item) {
        let hash = hash_value(item);
        let previous = self.items.get(id).and_then(|cells| cells.latest_read);
        if let Some((_, index)) = previous.filter(|previous| previous.0 == hash) {
            let read = &self.reads[index];
            let earlier = self.get_reader(read);
            // Whether text may end inside an atom depends on the reading process.
            let is_same_start =
                earlier.client == reader.client && earlier.start_count == reader.start_count;
            if earlier.notebook == reader.notebook
                && (is_same_start || !self.get_values(read).contains(&Value::UNDETERMINED))
            {
                return self.push_read(reader, read.item_index, read.values.clone());
            }
        }
        let index = self.reads.len();
        self.record_cells::<M>(reader, id, Some(item), false);
        if let Some(cells) = self.items.get_mut(id).filter(|_| self.reads.len() > index) {
            cells.latest_read = Some((hash, index));
        }
    }

    fn count_items(&self, notebook: NotebookId) -> usize {
        self.notebook_items.get(&notebook).map_or(0, Vec::len)
    }

    fn record_absent_items(&mut self, reader: Reader, is_absent: impl Fn(ItemId) -> bool) {
        let ids = self
            .notebook_items
            .get(&reader.notebook)
            .into_iter()
            .flatten();
        let mut absent_items = (0..).zip(ids).filter(|&(_, &id)| is_absent(id)).peekable();
        if absent_items.peek().is_some() && self.readers.last() != Some(&reader) {
            self.readers.push(reader);
        }
        for (item_index, _) in absent_items {
            let start = self.values.len() as u32;
            self.values.push(Value::ABSENT);
            self.reads.push(ItemRead {
                reader_index: self.readers.len() as u32 - 1,
                item_index,
                values: start..start + 1,
            });
        }
    }

    fn record_cells<M: Model>(
        &mut self,
        reader: Reader,
        id: ItemId,
        item: Option<&M::Item>,
        skips_large_fields: bool,
    ) {
        let Some(schema) = M::VIEW_SCHEMA else {
            return;
        };
        let cells = self
            .items
            .get(id)
            .filter(|cells| cells.notebook == reader.notebook);
        let start = self.values.len();
        let mut misorderings = Vec::new();
        let result = match (cells, item) {
            (None, None) => return,
            (None, Some(_)) => Err(InvalidValue::UnknownItem),
            (Some(cells), None) => {
                self.values.push(Value::ABSENT);
                Ok(cells.index)
            }
            (Some(cells), Some(item)) => {
                let (field_cells, header_cell_count) = &self.layouts[cells.layout_index];
                let cell_count = if skips_large_fields && (schema.is_large)(&cells.collection, item)
                {
                    *header_cell_count
                } else {
                    cells.cells.len()
                };
                self.values.resize(start + cell_count, Value::ABSENT);
                self.values[start + PRESENCE_CELL] = Value::PRESENT;
                let values = &mut self.values[start..];
                (schema.read_cells)(cells, field_cells, &reader, item, values, &mut misorderings)
                    .map(|()| cells.index)
            }
        };
        for (cell, value) in misorderings {
            (self.misordered_reads.entry((id, cell))).or_insert((reader, value));
        }
        match result {
            Ok(item_index) => {
                self.push_read(reader, item_index, start as u32..self.values.len() as u32)
            }
            Err(invalid_value) => {
                self.values.truncate(start);
                add_invalid_read(&mut self.invalid_reads, (reader, id, invalid_value));
            }
        }
    }
}
