//! The `convergence` oracle: all clients of a notebook show the same state, or the part of it that
//! their query selects.

use std::cmp::Reverse;

use super::difference::{attach_difference, describe_clients};
use super::digest::{ClientStates, Variant};
use crate::id::NotebookId;
use crate::ledger::Ledger;
use crate::model::{Model, NotebookState};
use crate::process_table::ProcessTable;
use crate::result::{Oracle, Violation};

pub(crate) fn check_groups<M: Model>(
    model: &M,
    ledger: &Ledger,
    table: &ProcessTable,
    observation: &ClientStates<M>,
) -> Result<(), Box<Violation>> {
    check_complete_replicas(model, ledger, table, observation)?;
    observation
        .list_variants()
        .try_for_each(|(notebook, variant)| {
            let agreed_state = observation.get_agreed_state(notebook);
            check_partial_replica(model, ledger, table, notebook, agreed_state, variant)
        })
}

/// Compares the members that have no query.
fn check_complete_replicas<M: Model>(
    model: &M,
    ledger: &Ledger,
    table: &ProcessTable,
    observation: &ClientStates<M>,
) -> Result<(), Box<Violation>> {
    let is_complete = |variant: &&Variant<M>| variant.query.is_none();
    let Some((&notebook, variants)) = observation
        .variants
        .iter()
        .find(|(_, variants)| variants.iter().filter(is_complete).count() > 1)
    else {
        return Ok(());
    };
    let mut by_size: Vec<_> = variants.iter().filter(is_complete).collect();
    by_size.sort_by_key(|variant| Reverse(variant.clients.len()));
    let first = by_size[0];
    let second = by_size[1];
    let first_clients = describe_replicas(table, first);
    let second_clients = describe_replicas(table, second);
    let message = format!(
        "{notebook} has {} different states after settling: that of {second_clients} differs from that of {first_clients}",
        by_size.len()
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
        [(&first.state, &labels[0]), (&second.state, &labels[1])],
    );
    Err(violation)
}

/// Checks that `variant`, if it has a query, is the part of `agreed_state` that matches it.
fn check_partial_replica<M: Model>(
    model: &M,
    ledger: &Ledger,
    table: &ProcessTable,
    notebook: NotebookId,
    agreed_state: &NotebookState<M>,
    variant: &Variant<M>,
) -> Result<(), Box<Violation>> {
    let Some(query) = &variant.query else {
        return Ok(());
    };
    let expected = variant.derive_expected_state(model, agreed_state);
    if *expected == variant.state {
        return Ok(());
    }
    let clients = describe_replicas(table, variant);
    let message = format!(
        "after settling, {notebook} on {clients} is not the part of the agreed state in which {query}"
    );
    let mut violation = Violation::new(Oracle::Convergence, "different_states", message);
    violation.witness.clients = vec![variant.clients[0]];
    let label = format!("on {clients}");
    let states = [
        (&*expected, "as the query selects it"),
        (&variant.state, &label),
    ];
    attach_difference(&mut violation, model, ledger, notebook, states);
    let item = violation.witness.item.expect("the states differ");
    if !expected.contains_key(&item) {
        violation.kind = "item_outside_subscription".into();
        // The diff alone does not tell a deleted item from one with another value.
        let reason = if agreed_state.contains_key(&item) {
            "does not match the query"
        } else {
            "is absent"
        };
        violation.message += &format!(", which {reason} in the agreed state");
    } else if !variant.state.contains_key(&item) {
        violation.kind = "subscribed_item_missing".into();
    }
    Err(violation)
}

/// Names the process if only one shows `variant`, and otherwise the clients.
fn describe_replicas<M: Model>(table: &ProcessTable, variant: &Variant<M>) -> String {
    match variant.processes[..] {
        [process] => table.describe_process(process),
        _ => describe_clients(&variant.clients),
    }
}
