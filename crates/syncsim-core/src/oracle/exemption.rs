//! What revocations and restores of the backend change about the edits that the final state must have.

use std::collections::BTreeMap;

use crate::contract::RestorePolicy;
use crate::ledger::{EditRecord, Exemption, Requirement};
use crate::membership::Memberships;
use crate::time::VirtualTime;

/// One restore of the backend.
#[derive(Clone, Copy)]
pub(crate) struct BackendRestore {
    /// `None` if the backend started without any data.
    pub backup_time: Option<VirtualTime>,
    /// The number of edits made before the restore.
    pub edit_count: u32,
}

impl BackendRestore {
    pub fn has_backed_up(self, record: &EditRecord) -> bool {
        (record.acknowledged_backend_at.zip(self.backup_time))
            .is_some_and(|(acknowledged_at, backup_time)| acknowledged_at < backup_time)
    }
}

/// Makes `record` optional for `exemption`, unless it must be absent.
fn exempt_edit(record: &mut EditRecord, exemption: Exemption) {
    if record.requirement != Requirement::Rejected {
        record.requirement = Requirement::Optional;
        record.exemption = Some(exemption);
    }
}

/// Reclassifies the edits of clients that lost their access.
pub(crate) fn apply_revocations(records: &mut [EditRecord], memberships: &Memberships) {
    for (index, record) in (0..).zip(records) {
        let membership = memberships.get_membership(record.client, record.notebook);
        if membership.is_excluded() && index >= membership.revoked_edit_count {
            record.requirement = Requirement::Rejected;
            record.exemption = Some(Exemption::Unauthorized);
        } else if index < membership.discarded_edit_count
            && record.acknowledged_backend_at.is_none()
        {
            exempt_edit(record, Exemption::Revoked);
        }
    }
}

/// Reclassifies the edits that `restore` may have destroyed. `is_kept` tells whether the author of an
/// edit, which has the given ledger index, still has it and may upload it.
///
/// A client may discard its replica at any time from the restore until it has synced with the new
/// backend. Only the acknowledgement of an edit that was made after the restore proves that it has:
/// that of an earlier edit may come from the old backend.
pub(crate) fn apply_restore(
    records: &mut [EditRecord],
    restore: BackendRestore,
    policy: RestorePolicy,
    is_kept: impl Fn(u32, &EditRecord) -> bool,
) {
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
    for (index, record) in (0..).zip(records) {
        let is_excused = if index < restore.edit_count {
            !restore.has_backed_up(record)
                && (policy == RestorePolicy::Reset || !is_kept(index, record))
        } else {
            let sync_time = sync_times.get(&identify_replica(record));
            let has_synced = sync_time.is_some_and(|&time| time < record.time);
            let generation = match has_synced {
                true => restore.edit_count,
                false => index + 1,
            };
            record.replica_generation = record.replica_generation.max(generation);
            policy == RestorePolicy::Reset
                && !has_synced
                && record.acknowledged_backend_at.is_none()
        };
        if is_excused {
            exempt_edit(record, Exemption::BackendRestored);
        }
    }
}

/// Returns the number of acknowledged edits whose loss a restore or a revocation excuses.
pub(crate) fn count_excused_edits(records: &[EditRecord]) -> u64 {
    let is_excused = |record: &&EditRecord| {
        record.exemption.is_some()
            && record.requirement == Requirement::Optional
            && (record
                .acknowledged_local_at
                .or(record.acknowledged_backend_at))
            .is_some()
    };
    records.iter().filter(is_excused).count() as u64
}
