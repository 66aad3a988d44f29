//! Slices the plan to the notebook, clients and item that the oracle names.
//!
//! The smallest slices come first: they cost almost nothing, even when they do not fail.

use std::collections::BTreeSet;

use syncsim_core::id::{ClientId, ItemId, NotebookId, StepId};
use syncsim_core::plan::Plan;

use crate::candidate::{retain_clients, retain_notebooks};
use crate::search::{Search, SearchResult};

pub(super) fn slice_to_witness(search: &mut Search<'_>) -> SearchResult {
    let notebook = search.get_witness().notebook;
    let item = search.get_witness().item;
    let clients = list_witness_clients(search);
    let clients_and_peer = add_peer(search.get_plan(), &clients, notebook);
    let item_authors = item.map(|item| &clients_and_peer | &list_authors(search.get_plan(), item));
    let slices = [
        (notebook, Some(&clients_and_peer), item),
        (notebook, Some(&clients_and_peer), None),
        (notebook, item_authors.as_ref(), item),
        (None, Some(&clients_and_peer), None),
        (notebook, None, item),
        (notebook, None, None),
    ];
    for (notebook, clients, item) in slices {
        if search.try_change(|plan| slice_plan(plan, notebook, clients, item))? {
            break;
        }
    }
    Ok(())
}

/// Returns the clients that the violation names, and the author of its edit.
pub(super) fn list_witness_clients(search: &Search<'_>) -> BTreeSet<ClientId> {
    let authors = search
        .get_witness_step()
        .into_iter()
        .flat_map(|step| step.action.list_clients());
    search
        .get_witness()
        .clients
        .iter()
        .copied()
        .chain(authors)
        .collect()
}

/// Adds members of `notebook` until there are two clients, because most failures need an observer.
fn add_peer(
    plan: &Plan,
    clients: &BTreeSet<ClientId>,
    notebook: Option<NotebookId>,
) -> BTreeSet<ClientId> {
    let mut clients = clients.clone();
    let edits = plan.steps.iter().filter_map(|step| step.action.get_edit());
    for edit in edits.filter(|edit| notebook.is_none_or(|notebook| notebook == edit.notebook)) {
        if clients.len() < 2 {
            clients.insert(edit.client);
        }
    }
    clients
}

fn list_authors(plan: &Plan, item: ItemId) -> BTreeSet<ClientId> {
    let edits = plan
        .steps
        .iter()
        .filter_map(|step| Some((step, step.action.get_edit()?)));
    let edits =
        edits.filter(|(step, edit)| step.has_id(StepId(item.0)) || edit.target == Some(item));
    edits.map(|(_, edit)| edit.client).collect()
}

fn slice_plan(
    plan: &mut Plan,
    notebook: Option<NotebookId>,
    clients: Option<&BTreeSet<ClientId>>,
    item: Option<ItemId>,
) {
    if let Some(notebook) = notebook {
        retain_notebooks(plan, |other| other == notebook);
    }
    if let Some(item) = item {
        plan.steps.retain(|step| {
            step.has_id(StepId(item.0))
                || step
                    .action
                    .get_edit()
                    .is_none_or(|edit| edit.target == Some(item))
        });
    }
    if let Some(clients) = clients {
        retain_clients(plan, |client| clients.contains(&client.id));
    }
}
