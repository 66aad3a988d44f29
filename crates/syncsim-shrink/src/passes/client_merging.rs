//! Gives one client's steps to another, for failures that need the edits but not their authors.

use std::collections::BTreeSet;

use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::{Action, Plan};

use super::clients::list_other_clients;
use crate::candidate::retain_clients;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

/// With at most this many clients, every ordered pair is tried.
const MAX_PAIRWISE_CLIENT_COUNT: usize = 5;

pub(super) fn merge_clients(search: &mut Search<'_>) -> SearchResult {
    let mut others = list_other_clients(search);
    if others.len() > 1 {
        let recipient = others.remove(0);
        search.remove_elements(others, ChunkCounts::ALL, |plan, removed| {
            transfer_steps(plan, removed, recipient, |action| {
                action.get_edit().is_some()
            });
        })?;
    }
    let clients: Vec<_> = search
        .get_plan()
        .clients
        .iter()
        .map(|client| client.id)
        .collect();
    if clients.len() > MAX_PAIRWISE_CLIENT_COUNT {
        return Ok(());
    }
    for &removed in clients.iter().rev() {
        for &recipient in clients.iter().filter(|&&recipient| recipient != removed) {
            if search
                .try_change(|plan| transfer_steps(plan, &[removed].into(), recipient, |_| true))?
            {
                break;
            }
        }
    }
    Ok(())
}

/// Gives the memberships and the matching steps of the `removed` clients to `recipient`.
pub(super) fn transfer_steps(
    plan: &mut Plan,
    removed: &BTreeSet<ClientId>,
    recipient: ClientId,
    is_transferred: fn(&Action) -> bool,
) {
    let merged_clients = plan
        .clients
        .iter()
        .filter(|client| client.id == recipient || removed.contains(&client.id));
    let notebooks: BTreeSet<_> = merged_clients
        .flat_map(|client| client.notebooks.iter().copied())
        .collect();
    let Some(recipient_plan) = plan
        .clients
        .iter_mut()
        .find(|client| client.id == recipient)
    else {
        return;
    };
    recipient_plan.notebooks = Vec::from_iter(notebooks);
    for step in plan
        .steps
        .iter_mut()
        .filter(|step| is_transferred(&step.action))
    {
        let node = step.action.find_node();
        if matches!(node, Some(NodeId::Client(client)) if removed.contains(&client)) {
            step.process = None;
        }
        for client in step
            .action
            .list_clients_mut()
            .filter(|client| removed.contains(client))
        {
            *client = recipient;
        }
    }
    retain_clients(plan, |client| !removed.contains(&client.id));
}
