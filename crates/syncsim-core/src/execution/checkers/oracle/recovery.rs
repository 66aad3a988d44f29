//! The `recovery` oracle: restarted and new clients reach the state that all had agreed on.

use super::difference::attach_difference;
use super::digest::ClientStates;
use crate::ledger::Ledger;
use crate::model::Model;
use crate::result::{Oracle, Violation};

/// How the checked clients have started.
#[derive(Clone, Copy)]
pub(crate) enum StartKind {
    /// From their own disks.
    Restarted,
    /// From empty disks.
    New,
}

/// Checks that every client in `recovered` shows the state on which all agreed in `settled`, or the
/// part of it that its query selects.
pub(crate) fn check_clients<M: Model>(
    model: &M,
    ledger: &Ledger,
    settled: &ClientStates<M>,
    recovered: &ClientStates<M>,
    start_kind: StartKind,
    has_backend_lost_power: bool,
) -> Result<(), Box<Violation>> {
    let differing = recovered.list_variants().filter_map(|(notebook, variant)| {
        let expected = variant.derive_expected_state(model, settled.get_agreed_state(notebook));
        (*expected != variant.state).then_some((notebook, variant, expected))
    });
    let Some((notebook, variant, expected)) =
        differing.min_by_key(|(_, variant, _)| variant.clients[0])
    else {
        return Ok(());
    };
    let client = variant.clients[0];
    let (kind, label) = match start_kind {
        StartKind::Restarted => (
            "restarted_client_differs",
            format!("on the restarted {client}"),
        ),
        StartKind::New => (
            "new_client_differs",
            format!("on {client} with an empty disk"),
        ),
    };
    let message = format!(
        "after recovery, {notebook} {label} differs from the state that all clients had agreed on"
    );
    let mut violation = Violation::new(Oracle::Recovery, kind, message);
    violation.witness.clients.push(client);
    if let Some(query) = &variant.query {
        violation
            .details
            .push(format!("the query of {client}: {query}"));
    }
    attach_difference(
        &mut violation,
        model,
        ledger,
        notebook,
        [(&expected, "as agreed"), (&variant.state, &label)],
    );
    violation.add_hint(&explain_check(start_kind, has_backend_lost_power));
    Err(violation)
}

/// The plan has none of the check's faults, so a shrunk plan alone does not show the cause.
fn explain_check(start_kind: StartKind, has_backend_lost_power: bool) -> String {
    let (client_fault, cause) = match start_kind {
        StartKind::Restarted => (
            "restarted this client",
            "the client loads its storage wrongly",
        ),
        StartKind::New => (
            "wiped this client",
            "a download from the start is incomplete",
        ),
    };
    let (backend_fault, backend_cause) = match has_backend_lost_power {
        true => (
            "cut the backend's power and ",
            ", or the backend does not sync or reload its writes",
        ),
        false => ("", ""),
    };
    format!(
        "after the plan's steps, this check {backend_fault}{client_fault}; usually {cause}{backend_cause}"
    )
}
