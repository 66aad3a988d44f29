//! Items that were created again under the ID of a deleted one.
//!
//! The existence of such an item is a register, so of a concurrent creation and deletion the engine
//! may keep either. A creation may clear the fields or keep them, so an update is required only if
//! it certainly belongs to the last creation.

use super::{
    FailureKind, FieldHistory, ItemHistory, ReadSemantics, Register, Report, Resolution, WriteOrder,
};
use crate::contract::{ConflictScope, DeletionPolicy};
use crate::id::EditId;

/// The index of the first creation among the writes of an item's existence.
const FIRST_CREATION_INDEX: usize = 1;

impl<F: FieldHistory> ItemHistory<F> {
    /// Starts the register of the item's existence, before its first deletion is recorded.
    pub(super) fn track_existence(&mut self, deletion: EditId) {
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
        for reader in self.updates.iter().map(|update| update.0).chain([deletion]) {
            existence.record_read(reader, &true);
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
            versions.record_write(edit, &None, Some(self.fields.hash_version(item)));
        }
    }

    /// Checks whether a re-created item must exist, and excuses the edits that may have gone with an
    /// earlier creation.
    pub(super) fn check_existence(&self, exists: bool, report: &mut Report<'_>) {
        let Some(existence) = &self.existence else {
            return;
        };
        let policy = self.collection.policy;
        // A clock or a backend may order a creation before the deletion that its author saw.
        let is_causal = !policy.uses_wall_clock() && policy.scope != ConflictScope::ServerWins;
        let is_deletion_final = is_causal && policy.deletion == DeletionPolicy::DeleteWins;
        let order = WriteOrder::new(existence);
        // A deletion of a creation that is lost may have no effect on an earlier one.
        let has_all_creations = (existence.get_writes().iter())
            .all(|write| !write.value || report.is_required(write.edit));
        match order.resolve_value(&exists, report) {
            Resolution::Stale { writer, .. } if !exists && is_causal => {
                // A creation may lose to any deletion that its author did not know.
                let mut deletions = existence.list_write_indexes(&false).to_vec();
                deletions.retain(|&index| {
                    index == 0 || !report.is_rejected(existence.get_writes()[index].edit)
                });
                if let Some(creation) = order.list_unseen_writes(&deletions, report).last() {
                    let edit = creation.edit;
                    report.add(FailureKind::MissingEdit, &[edit, writer], || {
                        format!("it is absent, but {edit} created it after every deletion")
                    });
                }
            }
            Resolution::Stale { superseding, .. }
                if exists && is_deletion_final && has_all_creations =>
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
        let writes = existence.get_writes();
        let last_index = writes.len() - 1;
        let last_edit = writes[last_index].edit;
        let has_last_creation = is_deletion_final
            && writes[last_index].value
            && report.is_required(last_edit)
            && (FIRST_CREATION_INDEX..last_index)
                .all(|index| order.precedes(index, last_index, report));
        let is_current = |edit: EditId| {
            has_last_creation
                && (edit == last_edit || order.select_known_writes(edit, report)(last_index))
        };
        let edits = (writes.iter().map(|write| write.edit))
            .chain(self.updates.iter().map(|update| update.0));
        let old_edits: Vec<EditId> = edits.filter(|&edit| !is_current(edit)).collect();
        report.excused_edits.extend(old_edits);
    }
}
