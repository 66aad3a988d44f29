//! The `acknowledgement` oracle: every edit since its client's last start has been answered.

use crate::contract::{AcknowledgementLevel, Contract};
use crate::id::ClientId;
use crate::ledger::{EditRecord, Ledger};
use crate::result::{Oracle, Violation, Witness};

pub(crate) fn check_edits(
    ledger: &Ledger,
    contract: &Contract,
    get_start_count: impl Fn(ClientId) -> u32,
) -> Result<(), Box<Violation>> {
    // `backend` implies `local`, so only the highest declared level needs checking.
    let Some(&level) = contract.acknowledgement_levels.last() else {
        return Ok(());
    };
    let is_answered = |record: &EditRecord| {
        record.rejected_at.is_some()
            || record.acknowledged_backend_at.is_some()
            || level == AcknowledgementLevel::Local && record.acknowledged_local_at.is_some()
    };
    let mut recent_records = ledger
        .get_records()
        .iter()
        .filter(|record| record.start_count == get_start_count(record.client));
    let Some(record) = recent_records.find(|record| !is_answered(record)) else {
        return Ok(());
    };
    let level = match level {
        AcknowledgementLevel::Local => "local",
        AcknowledgementLevel::Backend => "backend",
    };
    let message = format!(
        "{} was never acknowledged `{level}`, although {} kept running",
        record.id, record.client
    );
    let mut violation = Violation::new(Oracle::Acknowledgement, "unacknowledged_edit", message);
    violation.witness = Witness {
        edit: Some(record.id),
        notebook: Some(record.notebook),
        item: None,
        clients: vec![record.client],
    };
    violation.details.push(record.describe_history());
    Err(violation)
}
