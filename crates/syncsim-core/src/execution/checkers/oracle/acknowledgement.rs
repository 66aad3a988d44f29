//! The `acknowledgement` oracle: every edit reaches the declared levels, and no acknowledgement is
//! impossible.

use super::view::Evidence;
use crate::contract::{AcknowledgementLevel, Check, Contract, FaultKind};
use crate::excuse::ExcuseReason;
use crate::execution::checkers::activity::{MissingEvent, SuspectAcknowledgement};
use crate::ledger::{EditRecord, Requirement};
use crate::model::view::{Cell, CellKind, Value};
use crate::result::{Coverage, Oracle, Violation, Witness};
use crate::time::VirtualTime;

/// Checks that every edit since its client's last start has reached the highest declared level.
pub(crate) fn check_edits(evidence: Evidence<'_>) -> Result<(), Box<Violation>> {
    let find_missing_level = |record: &EditRecord| {
        let &level = evidence
            .get_contract(record.client)
            .acknowledgement_levels
            .last()?;
        let process = evidence
            .activity
            .get_start(record.client, record.start_count);
        let is_unanswered = process.stopped_at.is_none()
            && !record.has_excuse(ExcuseReason::Revocation)
            && find_timely_answer(evidence, record, level).is_none();
        is_unanswered.then_some(level)
    };
    let mut records = evidence.ledger.get_records().iter();
    let Some((record, level)) =
        records.find_map(|record| Some((record, find_missing_level(record)?)))
    else {
        return Ok(());
    };
    let message = format!(
        "{} {}, although {} kept running",
        record.id,
        describe_missing_answer(record, level),
        evidence
            .activity
            .get_table()
            .describe_process(record.process)
    );
    Err(create_violation("unacknowledged_edit", message, record))
}

/// Checks that every edit which a restarted client has kept was acknowledged `backend` or rejected.
pub(crate) fn check_resumed_edits(
    evidence: Evidence<'_>,
    coverage: &mut Coverage,
) -> Result<(), Box<Violation>> {
    let level = AcknowledgementLevel::Backend;
    let is_checked = |contract: &Contract| {
        contract.resumes_acknowledgements
            && contract.acknowledgement_levels.contains(&level)
            && contract.is_check_enabled(Check::ResumedAcknowledgement)
    };
    if !evidence.contracts.has_any_client(is_checked) {
        return Ok(());
    }
    let mut resumed_count = 0;
    for record in evidence.ledger.get_records() {
        let process = (evidence.activity).get_start(record.client, record.start_count);
        let Some(stopped_at) = process
            .stopped_at
            .filter(|_| is_checked(evidence.get_contract(record.client)))
        else {
            continue;
        };
        match find_timely_answer(evidence, record, level) {
            Some(time) => resumed_count += u64::from(time > stopped_at),
            None if record.requirement == Requirement::Required => {
                let message = format!(
                    "{} {} after {} restarted with it, although the contract has `resumes_acknowledgements`",
                    record.id,
                    describe_missing_answer(record, level),
                    record.client
                );
                let kind = Check::ResumedAcknowledgement.to_string();
                return Err(create_violation(&kind, message, record));
            }
            None => {}
        }
    }
    coverage.count_check(
        evidence.contracts,
        Check::ResumedAcknowledgement,
        resumed_count,
    );
    Ok(())
}

/// Checks that every edit reached `local` within the persistence delay, online or not. An edit that
/// never does is optional after a crash, so that no other oracle would report its loss.
pub(crate) fn check_local_delays(
    evidence: Evidence<'_>,
    now: VirtualTime,
    coverage: &mut Coverage,
) -> Result<(), Box<Violation>> {
    let Evidence {
        contracts,
        activity,
        ..
    } = evidence;
    let has_local_level = |contract: &Contract| {
        contract
            .acknowledgement_levels
            .contains(&AcknowledgementLevel::Local)
    };
    if !contracts.has_any_client(has_local_level) {
        return Ok(());
    }
    let records = evidence.ledger.get_records();
    let local_count = records
        .iter()
        .filter(|record| record.acknowledged_local_at.is_some())
        .count();
    coverage.count_check(contracts, Check::LateAcknowledgement, local_count as u64);
    let is_late = |&(index, record): &(u32, &EditRecord)| {
        let contract = contracts.get_contract(record.client);
        let stopped_at = activity
            .get_start(record.client, record.start_count)
            .stopped_at;
        let answer_time = find_answer_time(record, AcknowledgementLevel::Local);
        let end = answer_time.unwrap_or(now).min(stopped_at.unwrap_or(now));
        // A revocation may cancel the write, even if the edit is uploaded after a new grant.
        let revocation = evidence.memberships.find_excuse(index, record);
        let end = revocation.map_or(end, |excuse| end.min(excuse.start));
        activity.has_run_for(record.process, record.time, end, contract.persistence_delay)
            && !record.is_queued
            && has_local_level(contract)
            && contract.is_check_enabled(Check::LateAcknowledgement)
    };
    match (0..).zip(records).find(is_late) {
        Some((_, record)) => {
            let delay = contracts.get_contract(record.client).persistence_delay;
            let message = format!(
                "{} was not acknowledged `local` within the contract's `persistence_delay` of {delay}, although {} kept running; that level must be reached while offline too",
                record.id,
                activity.get_table().describe_process(record.process)
            );
            Err(create_violation(
                &Check::LateAcknowledgement.to_string(),
                message,
                record,
            ))
        }
        None => Ok(()),
    }
}

/// Checks that each edit was stored or delivered before the acknowledgement that says so.
/// `has_visible_edit` tells whether any edit has changed what a client shows.
pub(crate) fn check_claims(
    evidence: Evidence<'_>,
    has_visible_edit: bool,
    coverage: &mut Coverage,
) -> Result<(), Box<Violation>> {
    let Evidence {
        contracts,
        ledger,
        activity,
        view_log,
        ..
    } = evidence;
    if !contracts.has_any_client(|contract| !contract.acknowledgement_levels.is_empty()) {
        return Ok(());
    }
    let records = ledger.get_records();
    let is_acknowledged = |record: &&EditRecord| {
        record
            .acknowledged_local_at
            .or(record.acknowledged_backend_at)
            .is_some()
    };
    let acknowledged_count = records.iter().filter(is_acknowledged).count();
    coverage.count_check(
        contracts,
        Check::ImpossibleAcknowledgement,
        acknowledged_count as u64,
    );
    let get_author_contract = |suspect: &SuspectAcknowledgement| {
        contracts.get_contract(records[suspect.index as usize].client)
    };
    let is_checked = |suspect: &&SuspectAcknowledgement| {
        let contract = get_author_contract(suspect);
        !contract.acknowledgement_levels.is_empty()
            && contract.is_check_enabled(Check::ImpossibleAcknowledgement)
    };
    let suspects = &activity.suspect_acknowledgements;
    let is_false = |suspect: &&SuspectAcknowledgement| {
        let contract = get_author_contract(suspect);
        let is_claimed = match suspect.missing_event {
            MissingEvent::AuthorWrite => contract.survived_faults.contains(&FaultKind::ClientCrash),
            MissingEvent::Delivery | MissingEvent::Authorization => true,
            MissingEvent::RemoteWrite => {
                contract.survived_faults.contains(&FaultKind::BackendCrash)
            }
        };
        // A custom model does not say which edits have an effect, but one of them has.
        let is_every_edit_suspect = || {
            suspects
                .iter()
                .filter(|other| other.level == suspect.level)
                .count()
                == records.len()
        };
        is_claimed
            && if view_log.items.is_empty() {
                has_visible_edit && suspects.len() >= records.len() && is_every_edit_suspect()
            } else {
                must_be_stored(evidence, suspect)
            }
    };
    let unauthorized_suspects = list_unauthorized_acknowledgements(records);
    let false_claim = suspects
        .iter()
        .filter(is_checked)
        .find(is_false)
        .or_else(|| {
            unauthorized_suspects
                .iter()
                .filter(is_checked)
                .find(|suspect| !view_log.items.is_empty() && must_be_stored(evidence, suspect))
        });
    let Some(suspect) = false_claim else {
        return Ok(());
    };
    let record = ledger
        .get_record(suspect.edit)
        .expect("an acknowledged edit has a record");
    let reason = match suspect.missing_event {
        MissingEvent::AuthorWrite => {
            format!("{} had written nothing to its storage", record.client)
        }
        MissingEvent::Delivery => format!("no message of {} had been delivered", record.client),
        MissingEvent::RemoteWrite => {
            "neither the backend nor a peer had written to its storage".to_owned()
        }
        MissingEvent::Authorization => {
            format!("{} has had no access to {}", record.client, record.notebook)
        }
    };
    let message = format!(
        "{} was acknowledged `{}`, although {reason} since that edit",
        record.id, suspect.level
    );
    Err(create_violation(
        &Check::ImpossibleAcknowledgement.to_string(),
        message,
        record,
    ))
}

/// Returns the `backend` acknowledgements of the edits that the backend had to refuse.
fn list_unauthorized_acknowledgements(records: &[EditRecord]) -> Vec<SuspectAcknowledgement> {
    ((0..).zip(records))
        .filter(|(_, record)| record.has_unauthorized_acknowledgement())
        .map(|(index, record)| SuspectAcknowledgement {
            edit: record.id,
            index,
            level: AcknowledgementLevel::Backend,
            missing_event: MissingEvent::Authorization,
            edit_count: records
                .partition_point(|other| Some(other.time) <= record.acknowledged_backend_at)
                as u32,
        })
        .collect()
}

/// Checks that a restarted backend read its storage, given that it has served a new client.
pub(crate) fn check_backend_storage(evidence: Evidence<'_>) -> Result<(), Box<Violation>> {
    let mut records = evidence.ledger.get_records().iter();
    match records.find(|record| {
        record.acknowledged_backend_at.is_some() && record.requirement == Requirement::Required
    }) {
        Some(record)
            if evidence.activity.has_backend_ignored_storage()
                && evidence
                    .get_contract(record.client)
                    .is_check_enabled(Check::ImpossibleAcknowledgement) =>
        {
            let message = format!(
                "{} was acknowledged `backend`, but the backend never reads its storage after a restart; it may keep state outside its node, for example in a static",
                record.id
            );
            Err(create_violation("unread_storage", message, record))
        }
        _ => Ok(()),
    }
}

/// Returns the time at which `record` was rejected or reached `level`. `backend` implies `local`.
pub(super) fn find_answer_time(
    record: &EditRecord,
    level: AcknowledgementLevel,
) -> Option<VirtualTime> {
    let local_time = record
        .acknowledged_local_at
        .filter(|_| level == AcknowledgementLevel::Local);
    [
        record.rejected_at,
        record.acknowledged_backend_at,
        local_time,
    ]
    .into_iter()
    .flatten()
    .min()
}

/// Like [`find_answer_time`], but returns `None` for an answer after the deadline of a plan with bandwidth limits.
fn find_timely_answer(
    evidence: Evidence<'_>,
    record: &EditRecord,
    level: AcknowledgementLevel,
) -> Option<VirtualTime> {
    let deadline = (evidence.transfer_allowance).find_answer_deadline(record.time);
    find_answer_time(record, level).filter(|&time| deadline.is_none_or(|deadline| time <= deadline))
}

/// Returns the verb phrase of a message about `record`, for which [`find_timely_answer`] returns `None`.
fn describe_missing_answer(record: &EditRecord, level: AcknowledgementLevel) -> String {
    match find_answer_time(record, level) {
        Some(time) => {
            format!("was acknowledged `{level}` or rejected only in the drain, at {time}")
        }
        None => format!("was never acknowledged `{level}`"),
    }
}

/// Returns false if an engine may have dropped the edit when it acknowledged it: because it has no
/// effect, or because another edit cancels it, as a deletion cancels a creation in an outbox.
fn must_be_stored(evidence: Evidence<'_>, suspect: &SuspectAcknowledgement) -> bool {
    let log = evidence.view_log;
    let item = &log.items[log.edited_items[suspect.index as usize]];
    let is_last_write = |cell: &Cell| {
        let writes = cell.list_writes(suspect.edit_count);
        // An edit of an element may go with the element.
        let is_removed = |&index: &usize| {
            cell.kind != CellKind::Element && item.cells[index].has_write(Value::ABSENT)
        };
        !cell.dependencies.iter().any(is_removed)
            && writes
                .last()
                .is_some_and(|write| write.origin.edit == suspect.edit)
            && match cell.kind {
                CellKind::Presence | CellKind::Increment => true,
                CellKind::Tag | CellKind::Element => {
                    matches!(writes, [write] if !write.is_redundant)
                }
                CellKind::Register => {
                    let last_index = writes.len() - 1;
                    !item.get_policy(cell).uses_wall_clock()
                        && cell
                            .find_unique_write(writes[last_index].value, suspect.edit_count)
                            .is_some()
                        && !cell.list_ancestors(0, last_index).contains(&false)
                }
                CellKind::Parent
                | CellKind::ElementMove
                | CellKind::TextInsertion
                | CellKind::TextDeletion => false,
            }
    };
    let mut cells = item
        .cells
        .iter()
        .take_while(|cell| cell.writes[0].origin.index < suspect.edit_count);
    let mut later_text_cells = (cells.clone().filter(|cell| cell.kind.is_text()))
        .skip_while(|cell| cell.writes[0].origin.edit != suspect.edit)
        .peekable();
    let is_kept_insertion = later_text_cells.peek().is_some()
        && later_text_cells.all(|cell| cell.kind == CellKind::TextInsertion);
    let records = evidence.ledger.get_records();
    let mut earlier_edits = item
        .edits
        .iter()
        .take_while(|origin| origin.index < suspect.index);
    // An edit has no effect if the creation or the text that it refers to is lost.
    let has_dependencies = earlier_edits
        .all(|origin| records[origin.index as usize].requirement == Requirement::Required);
    has_dependencies
        && (suspect.missing_event == MissingEvent::Authorization
            || records[suspect.index as usize].requirement != Requirement::Rejected)
        && !item.has_conflict(suspect.edit_count)
        && (is_kept_insertion || cells.any(is_last_write))
}

pub(super) fn create_violation(kind: &str, message: String, record: &EditRecord) -> Box<Violation> {
    let mut violation = Violation::new(Oracle::Acknowledgement, kind, message);
    violation.witness = Witness {
        edit: Some(record.id),
        notebook: Some(record.notebook),
        item: None,
        clients: vec![record.client],
    };
    violation.details.push(record.describe_history());
    violation
}
