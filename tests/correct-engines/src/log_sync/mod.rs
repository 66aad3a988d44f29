//! The backend orders the operations of a notebook in a log. A client shows a prefix of that log
//! with its outbox applied on top.
//!
//! Every request carries the whole outbox, so the protocol tolerates an unordered transport.

mod backend;
mod client;
mod replica;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::{DeletionPolicy, EditId, ItemId, NotebookId};

use crate::link::DEFAULT_MAX_BACKOFF;
use crate::record::{Change, Records, Stamp, get_mutable_record};

pub use backend::LogBackend;
pub use client::LogClient;

#[derive(Clone, Copy, PartialEq)]
pub enum Persistence {
    /// Writes at once, and syncs each edit with `sync_blocking`.
    Blocking,
    /// Writes at once, and syncs each edit with `start_sync`.
    Asynchronous,
    /// Writes and syncs this long after the first unsaved change.
    Debounced(Duration),
    /// Never writes.
    Disabled,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Retention {
    WholeLog,
    /// Drops the operations that every member has stored durably.
    UnconfirmedSuffix,
    /// Replaces the log with a snapshot when it has this many operations.
    Snapshot(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Validation {
    AcceptAll,
    /// Refuses an operation unless its author saw the item's current version.
    CompareVersion,
    /// Refuses some operations arbitrarily, and those whose item or text anchor does not exist.
    Arbitrary,
}

/// When reads begin to include a client's own edit.
#[derive(Clone, Copy, PartialEq)]
pub enum Visibility {
    Immediate,
    /// Requires `Persistence::Asynchronous`.
    AfterSync,
    AfterCommit,
}

#[derive(Clone, Copy)]
pub struct LogOptions {
    /// Whether edits and commits are sent at once. Otherwise they wait for the next poll.
    pub pushes_changes: bool,
    /// Required on an unordered transport, where a poll is the only retry.
    pub poll_interval: Option<Duration>,
    pub max_backoff: Duration,
    pub persistence: Persistence,
    pub retention: Retention,
    pub validation: Validation,
    /// Whether a refused operation is reported with `reject_edit`. Otherwise it is acknowledged.
    pub reports_rejections: bool,
    /// Whether a hybrid logical clock orders writes. Otherwise the log index does.
    pub uses_hybrid_clock: bool,
    /// Whether a new operation removes the unsent ones that it makes redundant.
    pub coalesces_outbox: bool,
    pub visibility: Visibility,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            pushes_changes: true,
            poll_interval: None,
            max_backoff: DEFAULT_MAX_BACKOFF,
            persistence: Persistence::Blocking,
            retention: Retention::WholeLog,
            validation: Validation::AcceptAll,
            reports_rejections: false,
            uses_hybrid_clock: false,
            coalesces_outbox: false,
            visibility: Visibility::Immediate,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Operation {
    edit: EditId,
    item: ItemId,
    change: Change,
    /// The last edit of `item` that the author saw.
    base_version: Option<EditId>,
    hybrid_time: Option<u64>,
    /// The edits that this operation replaced in the outbox. They are acknowledged with it.
    coalesced_edits: Vec<EditId>,
}

/// The result of the first `length` operations of a log.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Snapshot {
    length: u32,
    records: Records,
}

impl Snapshot {
    fn apply_operation(&mut self, operation: &Operation, deletion: DeletionPolicy) {
        self.length += 1;
        // The log's order decides which move of a cycle is ineffective.
        if operation.hybrid_time.is_none() && self.would_form_cycle(operation) {
            return;
        }
        let stamp = Stamp {
            time: operation.hybrid_time.unwrap_or(self.length.into()),
            edit: operation.edit,
        };
        get_mutable_record(&mut self.records, operation.item).apply_change(
            stamp,
            &operation.change,
            deletion,
        );
    }

    fn would_form_cycle(&self, operation: &Operation) -> bool {
        let Change::Move(parent) = operation.change else {
            return false;
        };
        std::iter::successors(parent, |id| self.records.get(id)?.get_parent())
            .any(|id| id == operation.item)
    }

    fn get_version(&self, item: ItemId) -> Option<EditId> {
        Some(self.records.get(&item)?.get_last_stamp()?.edit)
    }
}

#[derive(Serialize, Deserialize)]
struct Request {
    notebook: NotebookId,
    cursor: u32,
    durable_cursor: u32,
    outbox: Vec<Operation>,
}

/// The log from index `start` to its end.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Page {
    snapshot: Option<Snapshot>,
    start: u32,
    operations: Vec<Operation>,
    accepted_edits: BTreeSet<EditId>,
    refused_edits: BTreeSet<EditId>,
}

#[derive(Serialize, Deserialize)]
struct Response {
    notebook: NotebookId,
    is_broadcast: bool,
    page: Page,
}
