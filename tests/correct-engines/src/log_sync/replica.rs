//! A client's state of one notebook, which is a function of its journal.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim::{DeletionPolicy, EditId, ItemId};

use super::{Operation, Page, Snapshot};

#[derive(Serialize, Deserialize)]
pub(super) enum JournalEntry {
    /// Removes `removed_edits` from the outbox, and appends `operation`.
    Edit {
        removed_edits: BTreeSet<EditId>,
        operation: Option<Operation>,
    },
    Page(Page),
}

#[derive(Default)]
pub(super) struct Replica {
    pub confirmed: Snapshot,
    pub outbox: Vec<Operation>,
    /// The edits of `outbox` that the view omits.
    hidden_edits: BTreeSet<EditId>,
    /// `confirmed` with `outbox` applied, or `None` if it must be rebased.
    view: Option<Snapshot>,
}

impl Replica {
    pub fn hide_edit(&mut self, edit: EditId) {
        self.hidden_edits.insert(edit);
    }

    /// Returns the last edit of `item`, whether the view shows it or not.
    pub fn get_version(&mut self, item: ItemId, deletion: DeletionPolicy) -> Option<EditId> {
        let last_operation = self.outbox.iter().rfind(|operation| operation.item == item);
        let hidden_edit = last_operation
            .map(|operation| operation.edit)
            .filter(|edit| self.hidden_edits.contains(edit));
        hidden_edit.or_else(|| self.get_view(deletion).get_version(item))
    }

    pub fn show_edit(&mut self, edit: EditId) {
        if self.hidden_edits.remove(&edit) {
            self.view = None;
        }
    }

    pub fn get_view(&mut self, deletion: DeletionPolicy) -> &Snapshot {
        self.view.get_or_insert_with(|| {
            let mut view = self.confirmed.clone();
            self.outbox
                .iter()
                .filter(|operation| !self.hidden_edits.contains(&operation.edit))
                .for_each(|operation| view.apply_operation(operation, deletion));
            view
        })
    }

    /// Returns the operations that left the outbox.
    pub fn apply_entry(
        &mut self,
        entry: &JournalEntry,
        deletion: DeletionPolicy,
    ) -> Vec<Operation> {
        match entry {
            JournalEntry::Edit {
                removed_edits,
                operation,
            } => {
                if !removed_edits.is_empty() {
                    self.view = None;
                }
                if let (Some(view), Some(operation)) = (&mut self.view, operation)
                    && !self.hidden_edits.contains(&operation.edit)
                {
                    view.apply_operation(operation, deletion);
                }
                self.outbox.extend(operation.clone());
                if removed_edits.is_empty() {
                    return Vec::new();
                }
                self.outbox
                    .extract_if(.., |pending| removed_edits.contains(&pending.edit))
                    .collect()
            }
            JournalEntry::Page(page) => {
                self.view = None;
                if let Some(snapshot) = page
                    .snapshot
                    .as_ref()
                    .filter(|snapshot| snapshot.length > self.confirmed.length)
                {
                    self.confirmed = snapshot.clone();
                }
                for operation in page
                    .operations
                    .iter()
                    .skip((self.confirmed.length - page.start) as usize)
                {
                    self.confirmed.apply_operation(operation, deletion);
                }
                let logged_edits = page.operations.iter().map(|operation| operation.edit);
                let logged_edits: BTreeSet<_> = logged_edits.collect();
                let is_decided = |edit| {
                    page.accepted_edits.contains(&edit)
                        || page.refused_edits.contains(&edit)
                        || logged_edits.contains(&edit)
                };
                // Only a prefix leaves: a rebased operation must not overwrite a later one of its author.
                let decided_count = self
                    .outbox
                    .iter()
                    .take_while(|pending| is_decided(pending.edit))
                    .count();
                self.outbox.drain(..decided_count).collect()
            }
        }
    }
}
