//! The replicated state of one note or row, as a state-based CRDT.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use syncsim::{DeletionPolicy, EditId, ItemId, Query};

use crate::text::{Anchor, Span, Text};

pub type Records = BTreeMap<ItemId, Rc<Record>>;

/// `None` is a removed tag.
pub type Fields = BTreeMap<String, Option<String>>;

/// Orders writes. The design decides whether `time` is a log index or a logical or wall clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub time: u64,
    pub edit: EditId,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Create(Fields),
    SetFields(Fields),
    Move(Option<ItemId>),
    Increment(u64),
    InsertText(Option<Anchor>, Rc<str>),
    DeleteText(Vec<Span>),
    /// Holds the updates that the author has observed.
    Delete(BTreeSet<EditId>),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub is_created: bool,
    pub fields: BTreeMap<String, (Stamp, Option<String>)>,
    pub parent: Option<(Stamp, Option<ItemId>)>,
    pub increments: BTreeMap<EditId, u64>,
    pub text: Text,
    /// Recorded only under `DeletionPolicy::UpdateWins`.
    pub updates: BTreeSet<EditId>,
    deleted_updates: BTreeSet<EditId>,
    last_update: Option<Stamp>,
    last_deletion: Option<Stamp>,
}

impl Record {
    /// Idempotent and commutative.
    pub fn apply_change(&mut self, stamp: Stamp, change: &Change, policy: DeletionPolicy) {
        match change {
            Change::Create(fields) | Change::SetFields(fields) => {
                self.is_created |= matches!(change, Change::Create(_));
                for (name, value) in fields {
                    self.set_field(name, stamp, value);
                }
            }
            Change::Move(parent) => self.parent = self.parent.max(Some((stamp, *parent))),
            Change::Increment(amount) => {
                self.increments.insert(stamp.edit, *amount);
            }
            Change::InsertText(anchor, content) => {
                self.text.insert_run(stamp, *anchor, content.clone())
            }
            Change::DeleteText(spans) => self.text.delete_spans(spans),
            Change::Delete(observed_updates) => {
                self.deleted_updates.extend(observed_updates);
                self.last_deletion = self.last_deletion.max(Some(stamp));
                return;
            }
        }
        self.last_update = self.last_update.max(Some(stamp));
        if policy == DeletionPolicy::UpdateWins {
            self.updates.insert(stamp.edit);
        }
    }

    /// Returns whether `self` changed.
    pub fn merge_record(&mut self, other: &Self) -> bool {
        if self == other {
            return false;
        }
        let previous = self.clone();
        self.is_created |= other.is_created;
        for (name, (stamp, value)) in &other.fields {
            self.set_field(name, *stamp, value);
        }
        self.parent = self.parent.max(other.parent);
        self.increments.extend(&other.increments);
        self.text.merge_text(&other.text);
        self.updates.extend(&other.updates);
        self.deleted_updates.extend(&other.deleted_updates);
        self.last_update = self.last_update.max(other.last_update);
        self.last_deletion = self.last_deletion.max(other.last_deletion);
        *self != previous
    }

    pub fn is_visible(&self, policy: DeletionPolicy) -> bool {
        self.is_created
            && match policy {
                DeletionPolicy::DeleteWins => self.last_deletion.is_none(),
                DeletionPolicy::UpdateWins => !self.updates.is_subset(&self.deleted_updates),
                DeletionPolicy::LastWriterWins => self.last_update > self.last_deletion,
            }
    }

    /// Every record matches `None`.
    pub fn matches_query(&self, query: Option<&Query>) -> bool {
        query.is_none_or(|query| {
            let value = self
                .fields
                .get(&query.field)
                .and_then(|(_, value)| value.as_deref());
            query.matches_value(value.unwrap_or_default())
        })
    }

    pub fn get_last_stamp(&self) -> Option<Stamp> {
        self.last_update.max(self.last_deletion)
    }

    /// Returns a Lamport timestamp for `edit` above all that this record contains.
    pub fn create_next_stamp(&self, edit: EditId) -> Stamp {
        Stamp {
            time: self.get_last_stamp().map_or(0, |stamp| stamp.time + 1),
            edit,
        }
    }

    pub fn get_parent(&self) -> Option<ItemId> {
        self.parent?.1
    }

    fn set_field(&mut self, name: &str, stamp: Stamp, value: &Option<String>) {
        if self
            .fields
            .get(name)
            .is_none_or(|(current, _)| *current < stamp)
        {
            self.fields.insert(name.to_owned(), (stamp, value.clone()));
        }
    }
}

pub fn get_mutable_record(records: &mut Records, item: ItemId) -> &mut Record {
    Rc::make_mut(records.entry(item).or_default())
}
