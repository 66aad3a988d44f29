//! The record of a register: its writes, and the values that their authors read.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use super::happens_before::AccessLog;
use crate::contract::ConflictPolicy;
use crate::id::EditId;

pub struct Write<V> {
    pub edit: EditId,
    pub value: V,
    /// Whether its author had just read `value`. An engine may skip such a write.
    pub is_redundant: bool,
    /// The index of the latest earlier write of the value that its author had just read.
    pub(super) base_index: Option<usize>,
}

pub struct Register<V> {
    pub policy: ConflictPolicy,
    /// In execution order. The first is the item's creation.
    pub(super) writes: Vec<Write<V>>,
    pub(super) log: AccessLog,
    /// The index of each value in `log`.
    value_indexes: BTreeMap<V, usize>,
    read_semantics: fn(&V) -> ReadSemantics,
}

/// What a read of one value says about the writes that its process has received.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadSemantics {
    /// It has a write of that value.
    Exact,
    /// It has a write of that value, or it holds back a write whose dependencies are missing.
    Blank,
    /// Nothing: the value may stand for any write.
    Uninformative,
}

impl<V: Clone + Ord> Register<V> {
    /// Creates a register whose reads are all [`ReadSemantics::Exact`].
    pub fn new(creation: EditId, value: V, policy: ConflictPolicy) -> Self {
        Self::with_read_semantics(creation, value, policy, |_| ReadSemantics::Exact)
    }

    pub fn with_read_semantics(
        creation: EditId,
        value: V,
        policy: ConflictPolicy,
        read_semantics: fn(&V) -> ReadSemantics,
    ) -> Self {
        Self {
            policy,
            value_indexes: BTreeMap::from([(value.clone(), 0)]),
            writes: vec![Write {
                edit: creation,
                value,
                is_redundant: false,
                base_index: None,
            }],
            log: AccessLog::new(),
            read_semantics,
        }
    }

    /// Records that the author of `edit` read `value` just before it.
    pub fn record_read<Q: Ord + ?Sized>(&mut self, edit: EditId, value: &Q)
    where
        V: Borrow<Q>,
    {
        if self.writes.len() > 1
            && let Some((value, &value_index)) = self.value_indexes.get_key_value(value)
            && let semantics = (self.read_semantics)(value)
            && semantics != ReadSemantics::Uninformative
        {
            self.log
                .record_read(edit, value_index, semantics == ReadSemantics::Blank);
        }
    }

    /// Records a write. The read of `seen_value` has been recorded.
    pub fn record_write<Q: Ord + ?Sized>(&mut self, edit: EditId, seen_value: &Q, value: V)
    where
        V: Borrow<Q>,
    {
        let base_index = self.list_write_indexes(seen_value).last().copied();
        let unused_index = self.value_indexes.len();
        let value_index = *self
            .value_indexes
            .entry(value.clone())
            .or_insert(unused_index);
        self.log.record_write(edit, value_index);
        self.writes.push(Write {
            edit,
            is_redundant: value.borrow() == seen_value,
            value,
            base_index,
        });
    }

    pub(super) fn get_read_semantics(&self, value: &V) -> ReadSemantics {
        (self.read_semantics)(value)
    }

    /// Returns the writes in execution order, beginning with the item's creation.
    pub fn get_writes(&self) -> &[Write<V>] {
        &self.writes
    }

    /// Returns the last edit that wrote one of `values`.
    pub fn find_last_write(&self, values: &[&V]) -> Option<EditId> {
        let mut writes = self.writes.iter().rev();
        Some(writes.find(|write| values.contains(&&write.value))?.edit)
    }

    /// Returns the indexes of the writes of `value`, ascending.
    pub fn list_write_indexes<Q: Ord + ?Sized>(&self, value: &Q) -> &[usize]
    where
        V: Borrow<Q>,
    {
        (self.value_indexes.get(value)).map_or(&[], |&index| self.log.get_value_writes(index))
    }

    /// Returns the edits whose authors read `value`, unless only the creation had written it.
    pub fn list_readers(&self, value: &V) -> impl Iterator<Item = EditId> {
        let value_index = self.value_indexes.get(value).copied();
        value_index
            .into_iter()
            .flat_map(|index| self.log.list_readers(index))
    }
}

impl Register<String> {
    /// Returns the edit that wrote `text`, if a read of it can show no other.
    pub fn find_only_writer(&self, text: &str) -> Option<EditId> {
        match *self.list_write_indexes(text) {
            [index] if !text.is_empty() => Some(self.writes[index].edit),
            _ => None,
        }
    }

    /// Creates a register of text. An engine may show no text while a write waits for an earlier one.
    pub fn from_text(creation: EditId, text: String, policy: ConflictPolicy) -> Self {
        Self::with_read_semantics(creation, text, policy, |text| match text.is_empty() {
            true => ReadSemantics::Uninformative,
            false => ReadSemantics::Exact,
        })
    }
}
