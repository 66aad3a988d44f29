//! The check `sync_status` of the `acknowledgement` oracle: the status that a client shows is true.

use super::acknowledgement::{create_violation, find_answer_time};
use super::view::Evidence;
use crate::contract::{AcknowledgementLevel, Check};
use crate::engine::SyncStatus;
use crate::id::{ClientId, NodeId};
use crate::index::{IndexedVec, ProcessIndex};
use crate::ledger::{EditRecord, Requirement};
use crate::process_table::ProcessTable;
use crate::result::{Oracle, Violation};
use crate::time::{VirtualDuration, VirtualTime};

/// The running time by which a report may lag behind an edit, or precede an acknowledgement.
const MAX_REPORT_DELAY: VirtualDuration = VirtualDuration::from_secs(1);
/// A client that has converged may still be `syncing` for this long, as during a poll.
const MAX_IDLE_SYNC_DURATION: VirtualDuration = VirtualDuration::from_secs(60);

/// `None` is the status of a process that has stopped, until its next report.
type StatusChange = (VirtualTime, Option<SyncStatus>);

pub(crate) struct SyncStatusLog {
    changes: IndexedVec<ProcessIndex, Vec<StatusChange>>,
}

impl SyncStatusLog {
    pub fn new(table: &ProcessTable) -> Self {
        Self {
            changes: table.rows.map(|_| Vec::new()),
        }
    }

    pub fn record_status(
        &mut self,
        process: ProcessIndex,
        status: Option<SyncStatus>,
        time: VirtualTime,
    ) {
        let changes = &mut self.changes[process];
        if changes.last().and_then(|change| change.1) != status {
            changes.push((time, status));
        }
    }

    pub fn count_reports(&self) -> u64 {
        let changes = self.changes.iter().flatten();
        changes.filter(|change| change.1.is_some()).count() as u64
    }

    /// Checks that no process was `synced` while one of its edits was unconfirmed.
    pub fn check_unconfirmed_edits(
        &self,
        evidence: Evidence<'_>,
        now: VirtualTime,
    ) -> Result<(), Box<Violation>> {
        for (index, record) in (0..).zip(evidence.ledger.get_records()) {
            let contract = evidence.get_contract(record.client);
            if !contract
                .acknowledgement_levels
                .contains(&AcknowledgementLevel::Backend)
                || !contract.is_check_enabled(Check::SyncStatus)
            {
                continue;
            }
            let Some((start, end)) = find_unconfirmed_period(evidence, index, record, now) else {
                continue;
            };
            let is_too_long = |&(start, end): &(VirtualTime, VirtualTime)| {
                start < end
                    && (evidence.activity).has_run_for(record.process, start, end, MAX_REPORT_DELAY)
            };
            if let Some((start, end)) = self
                .list_synced_periods(record.process, start, end)
                .find(is_too_long)
            {
                let name = evidence
                    .activity
                    .get_table()
                    .describe_process(record.process);
                let message = format!(
                    "{name} had the sync status `synced` from {start} to {end}, although {} was neither acknowledged `backend` nor rejected",
                    record.id
                );
                return Err(create_violation(
                    "synced_with_unconfirmed_edit",
                    message,
                    record,
                ));
            }
        }
        Ok(())
    }

    /// Checks that no process of a member has stayed `syncing` until `now`, the end of settlement.
    pub fn check_settled_statuses(
        &self,
        evidence: Evidence<'_>,
        is_member: impl Fn(ClientId) -> bool,
        now: VirtualTime,
    ) -> Result<(), Box<Violation>> {
        let table = evidence.activity.get_table();
        for process in self.changes.list_indexes() {
            if let Some(&(start, Some(SyncStatus::Syncing))) = self.changes[process].last()
                && now - start >= MAX_IDLE_SYNC_DURATION
                && let NodeId::Client(client) = table.rows[process].node
                && is_member(client)
                && evidence
                    .get_contract(client)
                    .is_check_enabled(Check::SyncStatus)
            {
                let message = format!(
                    "{} has had the sync status `syncing` since {start}, although all clients had converged by {now}",
                    table.describe_process(process)
                );
                let mut violation =
                    Violation::new(Oracle::Acknowledgement, "syncing_after_settlement", message);
                violation.witness.clients.push(client);
                return Err(violation);
            }
        }
        Ok(())
    }

    /// Returns the parts of the period from `start` to `end` in which `process` was `synced`.
    fn list_synced_periods(
        &self,
        process: ProcessIndex,
        start: VirtualTime,
        end: VirtualTime,
    ) -> impl Iterator<Item = (VirtualTime, VirtualTime)> {
        let changes = &self.changes[process];
        let first_index = (changes.partition_point(|change| change.0 <= start)).saturating_sub(1);
        (first_index..changes.len())
            .take_while(move |&index| changes[index].0 < end)
            .filter(|&index| changes[index].1 == Some(SyncStatus::Synced))
            .map(move |index| {
                let next_time = changes.get(index + 1).map_or(end, |next| next.0);
                (changes[index].0.max(start), next_time.min(end))
            })
    }
}

/// Returns the period in which the author of `record`, with the ledger index `index`, must know that
/// the edit is unconfirmed.
fn find_unconfirmed_period(
    evidence: Evidence<'_>,
    index: u32,
    record: &EditRecord,
    now: VirtualTime,
) -> Option<(VirtualTime, VirtualTime)> {
    let contract = evidence.get_contract(record.client);
    // The part of an engine that uploads may learn of an edit only once it is stored.
    let start = match (contract.acknowledgement_levels).contains(&AcknowledgementLevel::Local) {
        true => record.acknowledged_local_at?,
        false if record.is_queued || record.waiting_wall_clock_micros.is_some() => return None,
        false => record.time,
    };
    // Any other restarted client may have confirmed the edit without an acknowledgement, or lost it.
    let is_resumed = contract.resumes_acknowledgements
        && record.requirement == Requirement::Required
        && record.disk_replacement_count
            == (evidence.activity).count_disk_replacements(record.client);
    let author = (evidence.activity).get_start(record.client, record.start_count);
    let is_stored_before =
        |stop_time| (record.acknowledged_local_at).is_some_and(|time| time < stop_time);
    let ends = [
        find_answer_time(record, AcknowledgementLevel::Backend),
        (author.stopped_at).filter(|&time| !(is_resumed && is_stored_before(time))),
        record.excuse.map(|excuse| excuse.start),
        (evidence.memberships.find_excuse(index, record)).map(|excuse| excuse.start),
    ];
    Some((start, ends.into_iter().flatten().fold(now, Ord::min)))
}
