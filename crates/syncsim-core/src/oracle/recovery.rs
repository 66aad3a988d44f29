//! The `recovery` oracle: restarted and new clients reach the state that all had agreed on.

use super::difference::attach_difference;
use super::digest::Observation;
use crate::id::ClientId;
use crate::ledger::Ledger;
use crate::model::Model;
use crate::result::{Oracle, Violation};

pub(crate) fn check_clients<M: Model>(
    model: &M,
    ledger: &Ledger,
    settled: &Observation<M>,
    recovered: &Observation<M>,
    new_client: ClientId,
) -> Result<(), Box<Violation>> {
    let differing = recovered
        .list_variants()
        .filter(|(notebook, variant)| settled.variants[notebook][0].digest != variant.digest);
    // The new client has the highest ID, so a restarted client is reported before it.
    let Some((notebook, variant)) = differing.min_by_key(|(_, variant)| variant.clients[0]) else {
        return Ok(());
    };
    let client = variant.clients[0];
    let (kind, label) = if client == new_client {
        ("new_client_differs", format!("on the new {client}"))
    } else {
        (
            "restarted_client_differs",
            format!("on the restarted {client}"),
        )
    };
    let message = format!(
        "after recovery, {notebook} {label} differs from the state that all clients had agreed on"
    );
    let mut violation = Violation::new(Oracle::Recovery, kind, message);
    violation
        .witness
        .clients
        .extend((client != new_client).then_some(client));
    let agreed = &settled.variants[&notebook][0];
    attach_difference(
        &mut violation,
        model,
        ledger,
        notebook,
        [(agreed, "as agreed"), (variant, &label)],
    );
    Err(violation)
}
