//! Explains how two states of a notebook differ.

use crate::id::{ClientId, NotebookId};
use crate::ledger::Ledger;
use crate::model::{Model, NotebookState};
use crate::result::Violation;

const MAX_LISTED_CLIENT_COUNT: usize = 5;

/// Returns, for example, `client 3` or `clients 1, 2, 4, 5, 7 and 12 more`.
pub(super) fn describe_clients(clients: &[ClientId]) -> String {
    let ids: Vec<_> = clients
        .iter()
        .take(MAX_LISTED_CLIENT_COUNT)
        .map(|client| client.0.to_string())
        .collect();
    match clients.len() {
        1 => clients[0].to_string(),
        ..=MAX_LISTED_CLIENT_COUNT => format!("clients {}", ids.join(", ")),
        count => format!(
            "clients {} and {} more",
            ids.join(", "),
            count - MAX_LISTED_CLIENT_COUNT
        ),
    }
}

/// Names the first item that differs in the message, and adds its witness and diff. Each state has a label.
pub(super) fn attach_difference<M: Model>(
    violation: &mut Violation,
    model: &M,
    ledger: &Ledger,
    notebook: NotebookId,
    [(first, first_label), (second, second_label)]: [(&NotebookState<M>, &str); 2],
) {
    violation.witness.notebook = Some(notebook);
    let only_in_second = second.keys().filter(|item| !first.contains_key(item));
    let changed = first
        .iter()
        .filter(|(item, value)| second.get(item) != Some(value));
    let differing_items: Vec<_> = changed
        .map(|(item, _)| item)
        .chain(only_in_second)
        .copied()
        .collect();
    let Some(&item) = differing_items.iter().min() else {
        return;
    };
    violation.message += &format!("; the first difference is in {item}");
    let difference = model.describe_difference(item, first.get(&item), second.get(&item));
    (violation.witness.item, violation.witness.edit) = (Some(item), difference.edit);
    let record = difference.edit.and_then(|edit| ledger.get_record(edit));
    violation
        .details
        .extend(record.map(|record| record.describe_history()));
    violation.details.push(format!("--- {item} {first_label}"));
    violation.details.push(format!("+++ {item} {second_label}"));
    violation.details.extend(difference.lines);
    if differing_items.len() > 1 {
        violation.details.push(format!(
            "items that differ in all: {}",
            differing_items.len()
        ));
    }
}
