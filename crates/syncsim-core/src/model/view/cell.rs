//! One cell of an item, its writes, and which of them happened before which.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::id::{ClientId, EditId, ItemId};

/// A cell with more writes than this indexes them by value.
const MAX_SCANNED_WRITE_COUNT: usize = 32;

/// The value of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Value(u64);

impl Value {
    /// Also empty text, and no parent.
    pub const ABSENT: Self = Self(0);
    pub const PRESENT: Self = Self(1);
    /// The read says nothing about the cell.
    pub const UNDETERMINED: Self = Self(u64::MAX);

    pub fn from_text(text: &str) -> Self {
        if text.is_empty() {
            Self::ABSENT
        } else {
            Self(xxh3_64(text.as_bytes()))
        }
    }

    pub fn from_flag(is_present: bool) -> Self {
        Self(is_present.into())
    }

    pub fn from_parent(parent: Option<ItemId>) -> Self {
        Self(parent.map_or(0, |parent| u64::from(parent.0) + 1))
    }

    pub fn to_parent(self) -> Option<ItemId> {
        self.0.checked_sub(1).map(|id| ItemId(id as u32))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CellKind {
    Presence,
    /// A register of text, of a field or of an element of a list.
    Register,
    Parent,
    /// The presence of a string in a set.
    Tag,
    /// The presence of an element in a list.
    Element,
    /// It is absent if a list lacks one move, subject to `ViewLog::is_move_judged`, and undetermined
    /// otherwise.
    ElementMove,
    Increment,
    /// It is present if the body has every atom of one insertion that no edit deleted.
    TextInsertion,
    /// It is present if the body has no atom of one deletion.
    TextDeletion,
}

impl CellKind {
    pub fn is_text(self) -> bool {
        matches!(self, Self::TextInsertion | Self::TextDeletion)
    }

    /// Returns true if the cell tells whether something exists that an edit can remove.
    pub fn is_flag(self) -> bool {
        matches!(self, Self::Presence | Self::Tag | Self::Element)
    }
}

/// The edit that makes a write.
#[derive(Clone, Copy, Default)]
pub(crate) struct Origin {
    pub edit: EditId,
    /// The edit's index in the ledger.
    pub index: u32,
    pub client: ClientId,
    pub start_count: u32,
    pub wall_clock_millis: u64,
}

pub(crate) struct Write {
    pub origin: Origin,
    pub value: Value,
    /// Its author already saw `value`, so an engine may skip it.
    pub is_redundant: bool,
    /// The indexes of the write that its author saw, and of the previous one of the same process.
    predecessors: [Option<u32>; 2],
}

impl Write {
    /// Returns true if its author read the write at `index` of the same cell.
    pub fn has_seen_write(&self, index: usize) -> bool {
        self.predecessors[0] == Some(index as u32)
    }
}

pub(crate) struct Cell {
    pub kind: CellKind,
    /// The index of its field in the item's collection. It means nothing for the item's presence.
    pub field_index: u16,
    /// In execution order, and never empty.
    pub writes: Vec<Write>,
    /// The indexes of the insertions that a text edit refers to. It may be lost with any of them.
    pub dependencies: Vec<usize>,
    /// The ascending indexes of the writes of each value. It is empty while the writes are few.
    value_writes: BTreeMap<Value, Vec<usize>>,
}

impl Cell {
    /// The caller records the first write.
    pub(super) fn new(kind: CellKind, field_index: u16, dependencies: Vec<usize>) -> Self {
        Self {
            kind,
            field_index,
            writes: Vec::with_capacity(1),
            dependencies,
            value_writes: BTreeMap::new(),
        }
    }

    /// `seen` is the value that the author read, which is absent for the cell's first write.
    pub(super) fn record_write(&mut self, origin: Origin, seen: Value, value: Value) {
        let seen_write = Some(seen)
            .filter(|&seen| seen != Value::ABSENT)
            .and_then(|seen| self.find_unique_write(seen, origin.index));
        let previous_write = self.writes.iter().rposition(|write| {
            write.origin.client == origin.client && write.origin.start_count == origin.start_count
        });
        self.writes.push(Write {
            origin,
            value,
            is_redundant: seen == value,
            predecessors: [seen_write, previous_write].map(|write| Some(write? as u32)),
        });
        if self.writes.len() > MAX_SCANNED_WRITE_COUNT {
            let first_index = match self.value_writes.is_empty() {
                true => 0,
                false => self.writes.len() - 1,
            };
            for index in first_index..self.writes.len() {
                let indexes = self.value_writes.entry(self.writes[index].value);
                indexes.or_default().push(index);
            }
        }
    }

    /// Returns the writes of the first `edit_count` edits.
    pub fn list_writes(&self, edit_count: u32) -> &[Write] {
        if (self.writes.last()).is_some_and(|write| write.origin.index < edit_count) {
            return &self.writes;
        }
        &self.writes[..self
            .writes
            .partition_point(|write| write.origin.index < edit_count)]
    }

    /// Returns the ascending indexes of the writes of `value` among the first `edit_count` edits.
    #[inline]
    pub fn list_value_writes(
        &self,
        value: Value,
        edit_count: u32,
    ) -> impl DoubleEndedIterator<Item = usize> + Clone {
        let write_count = self.list_writes(edit_count).len();
        let (indexes, scanned_count) = match self.value_writes.get(&value) {
            _ if self.value_writes.is_empty() => (&[][..], write_count),
            Some(indexes) => (
                &indexes[..indexes.partition_point(|&index| index < write_count)],
                0,
            ),
            None => (&[][..], 0),
        };
        let scanned = (0..scanned_count).filter(move |&index| self.writes[index].value == value);
        indexes.iter().copied().chain(scanned)
    }

    pub fn has_write(&self, value: Value) -> bool {
        // Most reads show a recent write.
        (self.list_value_writes(value, u32::MAX).next_back()).is_some()
    }

    /// Returns the index of the write of `value` among the first `edit_count` edits, if there is
    /// exactly one.
    pub fn find_unique_write(&self, value: Value, edit_count: u32) -> Option<usize> {
        let mut indexes = self.list_value_writes(value, edit_count);
        indexes.next().filter(|_| indexes.next().is_none())
    }

    /// Returns, for each write at `first_index..index`, whether it happened before the one at `index`.
    /// An item's creation happened before all other writes of its registers.
    pub fn list_ancestors(&self, first_index: usize, index: usize) -> Vec<bool> {
        let count = index - first_index;
        let mut is_ancestor = vec![false; count + 1];
        is_ancestor[0] =
            first_index == 0 && matches!(self.kind, CellKind::Register | CellKind::Parent);
        is_ancestor[count] = true;
        for offset in (1..=count).rev() {
            if is_ancestor[offset] {
                let predecessors = self.writes[first_index + offset].predecessors;
                for predecessor in predecessors.into_iter().flatten() {
                    if let Some(offset) = (predecessor as usize).checked_sub(first_index) {
                        is_ancestor[offset] = true;
                    }
                }
            }
        }
        is_ancestor.truncate(count);
        is_ancestor
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::RandomKey;

    #[test]
    fn index_and_partial_ancestors_agree_with_full_scans() {
        let mut cell = Cell::new(CellKind::Register, 0, Vec::new());
        for index in 0..4 * MAX_SCANNED_WRITE_COUNT as u32 {
            let draw_below = |id, bound| RandomKey(index.into()).derive(id).draw_below(bound);
            let origin = Origin {
                index,
                client: ClientId(draw_below(0, 8) as u32),
                ..Origin::default()
            };
            cell.record_write(origin, Value(draw_below(1, 50)), Value(draw_below(2, 50)));
            let edit_count = draw_below(3, u64::from(index) + 2) as usize;
            for value in (0..50).map(Value) {
                let expected = (0..edit_count).filter(|&write| cell.writes[write].value == value);
                let actual = cell.list_value_writes(value, edit_count as u32);
                assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
            }
            let first_index = edit_count.saturating_sub(1);
            assert_eq!(
                cell.list_ancestors(first_index, index as usize),
                cell.list_ancestors(0, index as usize)[first_index..]
            );
        }
    }
}
