//! The `convergence` oracle: all clients of a notebook show the same state.

use std::cmp::Reverse;

use super::difference::{attach_difference, describe_clients};
use super::digest::{ClientStates, Variant};
use crate::ledger::Ledger;
use crate::model::Model;
use crate::process_table::ProcessTable;
use crate::result::{Oracle, Violation};

pub(crate) fn check_groups<M: Model>(
    model: &M,
    ledger: &Ledger,
    table: &ProcessTable,
    observation: &ClientStates<M>,
) -> Result<(), Box<Violation>> {
    let Some((&notebook, variants)) = observation
        .variants
        .iter()
        .find(|(_, variants)| variants.len() > 1)
    else {
        return Ok(());
    };
    let mut by_size: Vec<_> = variants.iter().collect();
    by_size.sort_by_key(|variant| Reverse(variant.clients.len()));
    let first = by_size[0];
    let second = by_size[1];
    let first_clients = describe_replicas(table, first);
    let second_clients = describe_replicas(table, second);
    let message = format!(
        "{notebook} has {} different states after settling: that of {second_clients} differs from that of {first_clients}",
        variants.len()
    );
    let mut violation = Violation::new(Oracle::Convergence, "different_states", message);
    violation.witness.clients = vec![first.clients[0], second.clients[0]];
    violation.witness.clients.dedup();
    let labels = [
        format!("on {first_clients}"),
        format!("on {second_clients}"),
    ];
    attach_difference(
        &mut violation,
        model,
        ledger,
        notebook,
        [(first, &labels[0]), (second, &labels[1])],
    );
    Err(violation)
}

/// Names the process if only one shows `variant`, and otherwise the clients.
fn describe_replicas<M: Model>(table: &ProcessTable, variant: &Variant<M>) -> String {
    match variant.processes[..] {
        [process] => table.describe_process(process),
        _ => describe_clients(&variant.clients),
    }
}
