//! Whether an item must be present or absent, given its deletions, its updates and the policy.

use std::collections::BTreeSet;

use super::item::Deletion;
use super::{Applicability, FailureKind, FieldHistory, ItemHistory, Report};
use crate::contract::{ConflictScope, DeletionPolicy};
use crate::id::EditId;

/// [`FieldHistory::list_unseen_relation_edits`] for one history and final state.
pub(super) type RelationQuery<'a, I> = &'a dyn Fn(EditId, &I, &Report<'_>) -> Vec<EditId>;

impl<F: FieldHistory> ItemHistory<F> {
    /// An absent item takes its updates with it, so only those that must keep it are checked.
    pub(super) fn check_absent(
        &self,
        list_unseen_relation_edits: RelationQuery<'_, F::Item>,
        report: &mut Report<'_>,
    ) {
        let deletions: Vec<_> = (self.deletions.iter())
            .filter(|deletion| !report.is_rejected(deletion.edit))
            .collect();
        if let [deletion] = deletions[..] {
            report.count_checked(deletion.edit);
        }
        let creation = self.creation;
        if !report.is_required(creation) {
            return;
        }
        if deletions.is_empty() {
            let cause = match self.deletions.first() {
                Some(deletion) => format!("its deletion by {} was rejected", deletion.edit),
                None => "no edit deleted it".into(),
            };
            return report.add(FailureKind::MissingEdit, &[creation], || {
                format!("it is absent, but {creation} created it and {cause}")
            });
        }
        let winning_updates = (deletions.iter())
            .map(|deletion| self.list_winning_updates(deletion, list_unseen_relation_edits, report))
            .reduce(|first, second| &first & &second);
        if let Some(&update) = winning_updates.iter().flatten().next() {
            let deletion = deletions[0].edit;
            let conflict = if self.collection.policy.deletion == DeletionPolicy::UpdateWins
                && !report.precedes_in_program_order(deletion, update)
            {
                format!(
                    "concurrently with its deletion by {deletion}, and the conflict policy is `update_wins`"
                )
            } else {
                format!(
                    "{} than {deletion} deleted it",
                    self.collection.policy.describe_order()
                )
            };
            report.add(FailureKind::MissingEdit, &[update, deletion], || {
                format!("it is absent, but {update} updated it {conflict}")
            });
        }
    }

    /// Returns the updates that must keep the item in spite of `deletion`.
    fn list_winning_updates(
        &self,
        deletion: &Deletion<F::Item>,
        list_unseen_relation_edits: RelationQuery<'_, F::Item>,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        let policy = self.collection.policy;
        let Some(item) = deletion
            .seen_item
            .as_ref()
            .filter(|_| !policy.drops_stale_edits())
        else {
            return BTreeSet::new();
        };
        let deletion = deletion.edit;
        let mut updates = match self.create_version_order() {
            Some(order) => {
                let edits = order.list_unseen_edits(&self.hash_version(item), report);
                let is_update =
                    |edit: &EditId| self.deletions.iter().all(|other| other.edit != *edit);
                edits.into_iter().filter(is_update).collect()
            }
            None => self.fields.list_unseen_edits(deletion, item, report),
        };
        updates.extend(list_unseen_relation_edits(deletion, item, report));
        if policy.deletion == DeletionPolicy::LastWriterWins {
            let unconditional_updates = (self.updates.iter()).filter(|&&(edit, applicability)| {
                applicability == Applicability::Always && report.is_required(edit)
            });
            updates.extend(unconditional_updates.map(|update| update.0));
            updates.insert(self.creation);
        }
        updates.retain(|&update| {
            let happens_after = || report.precedes_in_program_order(deletion, update);
            policy.must_keep_item(
                happens_after,
                || report.has_later_wall_clock(update, deletion),
                // One client's edits may be ordered by an outbox that its reads do not show.
                || !report.has_same_author(update, deletion) || happens_after(),
            )
        });
        updates
    }

    /// Returns a deletion by which the item must be absent, whichever version is the final one.
    pub(super) fn find_winning_deletion(&self, report: &Report<'_>) -> Option<EditId> {
        let mut deletions = (self.deletions.iter())
            .filter(|deletion| !deletion.is_redundant && report.is_required(deletion.edit));
        let deletion = match (
            self.collection.policy.scope,
            self.collection.policy.deletion,
        ) {
            // The check of the final version decides.
            (ConflictScope::ServerWins, _)
            | (ConflictScope::PerRow, DeletionPolicy::LastWriterWins) => None,
            (_, DeletionPolicy::DeleteWins) => deletions.next(),
            (_, DeletionPolicy::UpdateWins) => {
                deletions.find(|deletion| self.list_competing_updates(deletion, report).is_empty())
            }
            // Timestamps are totally ordered, so one update must compete with all deletions.
            (ConflictScope::PerField, DeletionPolicy::LastWriterWins) => {
                let last_deletion = deletions.clone().next_back();
                let competing_updates = deletions
                    .map(|deletion| self.list_competing_updates(deletion, report))
                    .reduce(|first, second| &first & &second);
                last_deletion
                    .filter(|_| competing_updates.is_some_and(|updates| updates.is_empty()))
            }
        };
        deletion.map(|deletion| deletion.edit)
    }

    /// Returns the edits of the item's fields that the author of `deletion` had certainly received.
    pub(super) fn list_known_edits(
        &self,
        deletion: &Deletion<F::Item>,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        match (self.create_version_order(), &deletion.seen_item) {
            (Some(order), _) => order
                .list_known_edits(deletion.edit, report)
                .into_iter()
                .chain(self.fields.list_known_relation_edits(deletion.edit, report))
                .collect(),
            (None, Some(item)) => self.fields.list_known_edits(deletion.edit, item, report),
            (None, None) => BTreeSet::new(),
        }
    }

    /// Returns the edits that may keep the item in spite of `deletion`.
    fn list_competing_updates(
        &self,
        deletion: &Deletion<F::Item>,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        let known_edits = self.list_known_edits(deletion, report);
        let is_known = |edit: EditId| {
            edit == self.creation
                || known_edits.contains(&edit)
                || report.precedes_in_program_order(edit, deletion.edit)
        };
        let may_win = |edit: EditId| {
            !(self.collection.policy).must_delete_item(
                || is_known(edit),
                || report.has_later_wall_clock(deletion.edit, edit),
            )
        };
        let edits = (self.updates.iter().map(|update| update.0)).chain([self.creation]);
        edits
            .filter(|&edit| !report.is_rejected(edit) && may_win(edit))
            .collect()
    }
}
