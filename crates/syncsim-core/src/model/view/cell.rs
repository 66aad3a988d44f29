//! One cell of an item, its writes, and which of them happened before which.

use xxhash_rust::xxh3::xxh3_64;

use crate::id::{ClientId, EditId, ItemId};

/// The value of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

pub(crate) struct Cell {
    pub kind: CellKind,
    /// The index of its field in the item's collection. It means nothing for the item's presence.
    pub field_index: u16,
    /// In execution order, and never empty.
    pub writes: Vec<Write>,
    /// The indexes of the insertions that a text edit refers to. It may be lost with any of them.
    pub dependencies: Vec<usize>,
}

impl Cell {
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

    pub fn has_write(&self, value: Value) -> bool {
        // Most reads show a recent write.
        self.writes.iter().rev().any(|write| write.value == value)
    }

    /// Returns the index of the write of `value` among the first `edit_count` edits, if there is
    /// exactly one.
    pub fn find_unique_write(&self, value: Value, edit_count: u32) -> Option<usize> {
        let writes = self.list_writes(edit_count);
        let index = writes.iter().position(|write| write.value == value)?;
        (writes[index + 1..].iter().all(|write| write.value != value)).then_some(index)
    }

    /// Returns, for each write before the one at `index`, whether it happened before that one. An
    /// item's creation happened before all other writes of its registers.
    pub fn list_ancestors(&self, index: usize) -> Vec<bool> {
        let mut is_ancestor = vec![false; index + 1];
        is_ancestor[0] = matches!(self.kind, CellKind::Register | CellKind::Parent);
        is_ancestor[index] = true;
        for current in (1..=index).rev() {
            if is_ancestor[current] {
                for predecessor in self.writes[current].predecessors.into_iter().flatten() {
                    is_ancestor[predecessor as usize] = true;
                }
            }
        }
        is_ancestor.truncate(index);
        is_ancestor
    }
}
