//! Items that were created again under the ID of a deleted one.
//!
//! The existence of such an item is a register, so of a concurrent creation and deletion the engine
//! may keep either. A creation may clear the fields or keep them, so an update is required only if
//! it certainly belongs to the last creation.

use std::collections::BTreeSet;

use super::item::Deletion;
use super::lifetime::FIRST_CREATION_INDEX;
use super::{
    FailureKind, FieldHistory, ItemHistory, Lifetime, ReadSemantics, Register, Report, Resolution,
};
use crate::contract::DeletionPolicy;
use crate::id::EditId;

impl<F: FieldHistory> ItemHistory<F> {
    /// Starts the register of the item's existence, before its first deletion is recorded.
    pub(super) fn track_existence(&mut self) {
        let get_semantics: fn(&bool) -> ReadSemantics = match self.collection.policy.deletion {
            DeletionPolicy::DeleteWins => |&exists| match exists {
                true => ReadSemantics::Exact,
                false => ReadSemantics::Blank,
            },
            // An update may have kept the item.
            DeletionPolicy::UpdateWins | DeletionPolicy::LastWriterWins => {
                |_| ReadSemantics::Uninformative
            }
        };
        let policy = self.collection.policy;
        let mut existence =
            Register::with_read_semantics(self.creation, false, policy, get_semantics);
        existence.record_write(self.creation, &false, true);
        for reader in std::mem::take(&mut self.early_readers) {
            existence
                .log
                .record_identified_read(reader, FIRST_CREATION_INDEX);
        }
        self.existence = Some(Box::new(existence));
    }

    /// Records that `edit`, whose author read the item as absent, creates it again as `item`.
    pub fn record_recreation(&mut self, edit: EditId, item: &F::Item) {
        let existence = self
            .existence
            .as_mut()
            .expect("only a tracked item is created again");
        existence.record_write(edit, &false, true);
        self.is_recreated = true;
        self.fields.record_recreation(edit, item);
        if let Some(versions) = &mut self.versions {
            versions.record_write(edit, None, Some(self.fields.hash_fields(item)), None);
        }
    }

    /// Records that the author of `edit` read `item`, whose registers may name its creation.
    pub(super) fn record_existence_read(&mut self, edit: EditId, item: &F::Item) {
        let Some(existence) = &mut self.existence else {
            return;
        };
        let creation_index =
            list_ordered_registers(&self.fields, item, existence).find_map(|(register, text)| {
                let writer = register.find_only_writer(text)?;
                (existence.writes.iter()).rposition(|write| write.edit == writer)
            });
        match creation_index.or((!self.is_recreated).then_some(FIRST_CREATION_INDEX)) {
            Some(index) => existence.log.record_identified_read(edit, index),
            None => existence.record_read(edit, &true),
        }
    }

    /// Returns the last lifetime of the item, if it was created again. `item` is its final state.
    pub fn find_lifetime(&self, item: Option<&F::Item>) -> Option<Lifetime<'_>> {
        let existence = self.existence.as_ref().filter(|_| self.is_recreated)?;
        let mut final_readers = BTreeSet::new();
        for (register, text) in item
            .iter()
            .flat_map(|item| list_ordered_registers(&self.fields, item, existence))
        {
            if register.find_only_writer(text).is_some() {
                final_readers.extend(register.list_readers(&text.into()));
            }
        }
        Some(Lifetime::new(existence, final_readers, item.is_some()))
    }

    /// Checks whether a re-created item must exist, and excuses the edits that may have gone with an
    /// earlier creation. `item` is its final state.
    pub(super) fn check_existence(&self, item: Option<&F::Item>, report: &mut Report<'_>) {
        let Some(mut lifetime) = self.find_lifetime(item) else {
            return;
        };
        let exists = item.is_some();
        let policy = self.collection.policy;
        let may_update_win = policy.is_causal() && policy.may_undo_deletion();
        lifetime.are_deletions_final |=
            may_update_win && self.are_updates_ordered(&lifetime, report);
        let order = &lifetime.order;
        let existence = order.get_register();
        // A deletion of a creation that is lost may have no effect on an earlier one.
        let has_all_creations = (existence.get_writes().iter())
            .all(|write| !write.value || report.is_required(write.edit));
        match order.resolve_value(&exists, report) {
            _ if !exists && policy.is_causal() => {
                // A creation may lose to any deletion that its author did not know.
                let mut deletions = existence.list_write_indexes(&false).to_vec();
                deletions.retain(|&index| {
                    index == 0 || !report.is_rejected(existence.get_writes()[index].edit)
                });
                if let Some(creation) = order.list_unseen_writes(&deletions, report).last() {
                    let edit = creation.edit;
                    let writer = existence.get_writes()[deletions[deletions.len() - 1]].edit;
                    report.add(FailureKind::MissingEdit, &[edit, writer], || {
                        format!("it is absent, but {edit} created it after every deletion")
                    });
                }
            }
            _ if exists && may_update_win && has_all_creations => {
                if let Some(deletion) = self.find_last_deletion(&lifetime, report) {
                    self.report_resurrection(deletion, report);
                }
            }
            Resolution::Stale { superseding, .. }
                if exists && policy.is_deletion_final() && has_all_creations =>
            {
                self.report_resurrection(superseding.edit, report);
            }
            Resolution::Rejected(edit) if exists => {
                report.add(FailureKind::RejectedEdit, &[edit], || {
                    format!("it exists, but {edit} was rejected")
                })
            }
            _ => {}
        }
        let edits = (existence.get_writes().iter().map(|write| write.edit))
            .chain(self.updates.iter().map(|update| update.0));
        let old_edits: Vec<EditId> = edits
            .filter(|&edit| !lifetime.contains_edit(edit, report))
            .collect();
        report.excused_edits.extend(old_edits);
    }

    /// Returns true if no update is concurrent with a deletion, so that none may restore the item.
    fn are_updates_ordered(&self, lifetime: &Lifetime<'_>, report: &Report<'_>) -> bool {
        let mut deletions =
            (self.deletions.iter()).filter(|deletion| !report.is_rejected(deletion.edit));
        deletions.all(|deletion| {
            let unknown_edits = self.list_unknown_edits(deletion, lifetime, report);
            self.updates.iter().all(|&(update, _)| {
                !unknown_edits.contains(&update)
                    || lifetime.follows_deletion(update, deletion.edit, report)
            })
        })
    }

    /// Returns a required deletion that no creation or update may undo, under a policy that lets an
    /// update win.
    fn find_last_deletion(&self, lifetime: &Lifetime<'_>, report: &Report<'_>) -> Option<EditId> {
        // Under `LastWriterWins`, one edit must compete with all deletions.
        let is_totally_ordered = self.collection.policy.deletion == DeletionPolicy::LastWriterWins;
        let mut competing_edits: Option<BTreeSet<EditId>> = None;
        let deletions = (self.deletions.iter())
            .filter(|deletion| !deletion.is_redundant && report.is_required(deletion.edit));
        for deletion in deletions {
            let mut edits = self.list_unknown_edits(deletion, lifetime, report);
            if let Some(earlier_edits) = competing_edits.filter(|_| is_totally_ordered) {
                edits = &edits & &earlier_edits;
            }
            if edits.is_empty() {
                return Some(deletion.edit);
            }
            competing_edits = Some(edits);
        }
        None
    }

    /// Returns the creations and updates that are not rejected, and need not happen before `deletion`.
    fn list_unknown_edits(
        &self,
        deletion: &Deletion<F::Item>,
        lifetime: &Lifetime<'_>,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        // A creation may have cleared the fields, so the absence of a value proves nothing.
        let relaxed = report.relax_requirements([self.creation]);
        let mut known_edits = match deletion.is_redundant {
            true => BTreeSet::new(),
            false => self.list_known_edits(deletion, &relaxed),
        };
        // The author of a later creation need not have received the first.
        known_edits.remove(&self.creation);
        let is_known = lifetime.order.select_known_writes(deletion.edit, report);
        let writes = lifetime.order.get_register().get_writes().iter();
        let creations = (writes.enumerate())
            .filter(|&(index, write)| write.value && !is_known(index))
            .map(|(_, write)| write.edit);
        (self.updates.iter().map(|update| update.0))
            .chain(creations)
            .filter(|&edit| {
                !report.is_rejected(edit)
                    && !known_edits.contains(&edit)
                    && !report.precedes_in_program_order(edit, deletion.edit)
            })
            .collect()
    }
}

/// Returns each register of `fields` that is ordered like `existence`, with its value in `item`.
fn list_ordered_registers<'a, F: FieldHistory>(
    fields: &'a F,
    item: &'a F::Item,
    existence: &Register<bool>,
) -> impl Iterator<Item = (&'a Register<String>, &'a str)> + use<'a, F> {
    let policy = existence.policy;
    (fields.list_registers(item)).filter(move |(register, _)| register.policy == policy)
}
