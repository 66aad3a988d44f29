//! Decides for each edit whether the final state must have it, and which fault excuses its absence.
//! Every oracle reads the result from the ledger.

use std::collections::BTreeMap;

use crate::contract::{NodeContracts, RestorePolicy};
use crate::excuse::{Excuse, ExcuseReason};
use crate::execution::checkers::activity::ActivityLog;
use crate::execution::checkers::membership::Memberships;
use crate::execution::checkers::subscriptions::Subscriptions;
use crate::ledger::{EditRecord, Requirement};
use crate::model::view::ViewLog;
use crate::result::Coverage;
use crate::time::VirtualTime;

/// One restore of the backend.
#[derive(Clone, Copy)]
pub(crate) struct BackendRestore {
    pub time: VirtualTime,
    /// `None` if the backend started without any data.
    pub backup_time: Option<VirtualTime>,
    /// The number of edits made before the restore.
    pub edit_count: u32,
}

impl BackendRestore {
    /// Returns true if `record`, with the ledger index `index`, precedes the restore and need not be
    /// in the backup.
    pub fn may_lose_edit(self, index: u32, record: &EditRecord) -> bool {
        let is_backed_up = (record.acknowledged_backend_at.zip(self.backup_time))
            .is_some_and(|(acknowledged_at, backup_time)| acknowledged_at < backup_time);
        index < self.edit_count && !is_backed_up
    }
}

/// The observed faults that can destroy an edit.
#[derive(Clone, Copy)]
pub(crate) struct FaultHistory<'a> {
    pub contracts: &'a NodeContracts,
    pub activity: &'a ActivityLog,
    pub view_log: &'a ViewLog,
    pub memberships: &'a Memberships,
    pub subscriptions: &'a Subscriptions,
    pub restores: &'a [BackendRestore],
}

impl FaultHistory<'_> {
    /// Sets the requirement, the excuse and the replica generation of each of `records`.
    pub fn classify_edits(self, records: &mut [EditRecord]) {
        for (index, record) in (0..).zip(records.iter_mut()) {
            record.requirement = match (record.rejected_at, record.acknowledged_backend_at) {
                (Some(_), None) => Requirement::Rejected,
                _ => Requirement::Required,
            };
            if record.requirement == Requirement::Rejected
                && let Some(excuse) = self
                    .find_undone_rejection(index, record)
                    .or_else(|| self.find_bypassed_rejection(index, record))
            {
                record.requirement = Requirement::Required;
                record.add_excuse(Some(excuse));
            }
            if record.acknowledged_backend_at.is_none() {
                record.add_excuse(self.find_author_loss(record));
                record.add_excuse(self.find_storage_error(record));
                record.add_excuse(self.find_permanent_error(record));
            }
        }
        for &restore in self.restores {
            self.apply_restore(records, restore);
        }
        for (index, record) in (0..).zip(records) {
            let membership = (self.memberships).get_membership(record.client, record.notebook);
            let is_unauthorized =
                membership.is_excluded() && index >= membership.revoked_edit_count;
            if is_unauthorized {
                record.requirement = Requirement::Rejected;
            }
            if is_unauthorized || record.acknowledged_backend_at.is_none() {
                record.add_excuse(self.memberships.find_excuse(index, record));
            }
        }
    }

    /// Returns true if a restore may have undone the `backend` acknowledgement or the rejection of
    /// `record`, with the ledger index `index`, or a clone may have bypassed the latter, so that the engine may give the other answer too.
    pub fn may_revise_answer(self, index: u32, record: &EditRecord) -> bool {
        (self.restores.iter()).any(|&restore| self.may_destroy_edit(restore, index, record))
            || self.find_bypassed_rejection(index, record).is_some()
    }

    /// An author that rejects an edit for a fault, or in a reset, cannot take it back from an earlier copy of its disk.
    /// A rejection by the backend has no such excuse, because the clone must get the same answer.
    fn find_bypassed_rejection(self, index: u32, record: &EditRecord) -> Option<Excuse> {
        let rejected_at = record.rejected_at?;
        let author = self.activity.get_table().get_device(record.process);
        let mut copies = self.activity.disk_copies.list_copies(author, index);
        copies.find(|copy| copy.time <= rejected_at)?;
        let find_reset = || {
            let restore = self
                .restores
                .iter()
                .rfind(|restore| restore.time <= rejected_at)?;
            self.may_author_reset(record).then_some(Excuse {
                reason: ExcuseReason::BackendRestore,
                start: restore.time,
            })
        };
        self.find_storage_error(record)
            .or_else(|| self.find_permanent_error(record))
            .or_else(find_reset)
    }

    /// An edit that one restore has lost may be rejected for that, and then return with a later restore
    /// whose backup is older than that one.
    fn find_undone_rejection(self, index: u32, record: &EditRecord) -> Option<Excuse> {
        let rejected_at = record.rejected_at?;
        let is_undone_loss = |&(position, loss): &(usize, &BackendRestore)| {
            let has_edit = |restore: &BackendRestore| {
                (restore.backup_time).is_some_and(|time| (record.time..=loss.time).contains(&time))
            };
            loss.may_lose_edit(index, record)
                && rejected_at >= loss.time
                && self.restores[position + 1..].iter().any(has_edit)
        };
        let (_, loss) = self.restores.iter().enumerate().find(is_undone_loss)?;
        Some(Excuse {
            reason: ExcuseReason::BackendRestore,
            start: loss.time,
        })
    }

    /// Returns `None` if the edit is still in its author's memory or on its disk.
    fn find_author_loss(self, record: &EditRecord) -> Option<Excuse> {
        let author = self.activity.get_start(record.client, record.start_count);
        let start = author.stopped_at?;
        let replacement_count = self.activity.count_disk_replacements(record.client);
        let reason = match record.acknowledged_local_at {
            None => ExcuseReason::Crash,
            Some(_) if record.disk_replacement_count == replacement_count => return None,
            Some(_) => ExcuseReason::DiskReplacement,
        };
        Some(Excuse { reason, start })
    }

    /// A storage error justifies a rejection, but no loss.
    fn find_storage_error(self, record: &EditRecord) -> Option<Excuse> {
        let start = (self.activity).find_storage_failure(record.client, record.rejected_at?)?;
        let reason = ExcuseReason::StorageError;
        let delay = self.contracts.get_contract(record.client).persistence_delay;
        (record.time <= start + delay).then_some(Excuse { reason, start })
    }

    /// A permanent error justifies a rejection, but no loss.
    fn find_permanent_error(self, record: &EditRecord) -> Option<Excuse> {
        let start = (self.activity).find_refusal(record.client, record.rejected_at?)?;
        let reason = ExcuseReason::PermanentError;
        (record.time <= start).then_some(Excuse { reason, start })
    }

    fn may_author_reset(self, record: &EditRecord) -> bool {
        self.contracts.get_contract(record.client).restore_policy == RestorePolicy::Reset
    }

    /// Returns true if `restore` may lose the edit, and its author need not upload it again.
    fn may_destroy_edit(self, restore: BackendRestore, index: u32, record: &EditRecord) -> bool {
        restore.may_lose_edit(index, record)
            && (self.may_author_reset(record)
                || self.find_author_loss(record).is_some()
                || self.memberships.find_excuse(index, record).is_some()
                || self.may_author_drop_item(index, record))
    }

    /// Returns true if the item of the edit may have left the subset of its author.
    fn may_author_drop_item(self, index: u32, record: &EditRecord) -> bool {
        let queries = self
            .subscriptions
            .get_history(record.client, record.notebook);
        let item = self.view_log.edited_items.get(index as usize);
        item.is_some_and(|&id| queries.may_drop_item(&self.view_log.items[id], |_| true))
    }

    /// Excuses the edits that `restore` may have destroyed.
    ///
    /// A client may discard its replica at any time from the restore until it has synced with the new
    /// backend. Only the acknowledgement of an edit that was made after the restore proves that it has:
    /// that of an earlier edit may come from the old backend.
    fn apply_restore(self, records: &mut [EditRecord], restore: BackendRestore) {
        // A client that is itself restored from a backup must sync again.
        let identify_replica = |record: &EditRecord| {
            (
                record.process,
                record.notebook,
                record.disk_replacement_count,
            )
        };
        let mut sync_times = BTreeMap::new();
        for record in &records[restore.edit_count as usize..] {
            if let Some(time) = record.acknowledged_backend_at {
                let first_time = (sync_times.entry(identify_replica(record))).or_insert(time);
                *first_time = time.min(*first_time);
            }
        }
        let excuse = Excuse {
            reason: ExcuseReason::BackendRestore,
            start: restore.time,
        };
        for (index, record) in (0..).zip(records) {
            let is_covered = if index < restore.edit_count {
                self.may_destroy_edit(restore, index, record)
            } else {
                let sync_time = sync_times.get(&identify_replica(record));
                let has_synced = sync_time.is_some_and(|&time| time < record.time);
                let generation = match has_synced {
                    true => restore.edit_count,
                    false => index + 1,
                };
                record.replica_generation = record.replica_generation.max(generation);
                self.may_author_reset(record)
                    && !has_synced
                    && record.acknowledged_backend_at.is_none()
            };
            record.add_excuse(is_covered.then_some(excuse));
        }
    }
}

/// Adds the classified `records` to the counts of required and excused edits.
pub(crate) fn count_edits(records: &[EditRecord], coverage: &mut Coverage) {
    let mut counts = BTreeMap::<ExcuseReason, u64>::new();
    for record in records {
        if record.requirement == Requirement::Required {
            coverage.required_edit_count += 1;
        } else if let (Requirement::Optional, Some(excuse)) = (record.requirement, record.excuse) {
            *counts.entry(excuse.reason).or_default() += 1;
            coverage.excused_edit_count += u64::from(
                matches!(
                    excuse.reason,
                    ExcuseReason::Revocation | ExcuseReason::BackendRestore
                ) && record.find_highest_acknowledgement().is_some(),
            );
        } else if record.has_unauthorized_acknowledgement() {
            // The execution passes only if the engine may have skipped the edit.
            *counts.entry(ExcuseReason::Revocation).or_default() += 1;
        }
    }
    coverage.excused_edit_counts = Coverage::name_reasons(counts);
}
