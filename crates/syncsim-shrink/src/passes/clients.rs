//! Removes clients, with their edits and faults.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::ClientId;

use super::witness::list_witness_clients;
use crate::candidate::retain_clients;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

/// With at most this many clients, those that the violation names are tried too.
const MAX_EXHAUSTIVE_CLIENT_COUNT: usize = 8;

pub(super) fn remove_clients(search: &mut Search<'_>, chunk_counts: ChunkCounts) -> SearchResult {
    let remove_from_plan = |plan: &mut _, removed: &BTreeSet<ClientId>| {
        retain_clients(plan, |client| !removed.contains(&client.id));
    };
    search.remove_elements(list_other_clients(search), chunk_counts, remove_from_plan)?;
    if search.get_plan().clients.len() <= MAX_EXHAUSTIVE_CLIENT_COUNT {
        for client in list_witness_clients(search) {
            search.try_change(|plan| remove_from_plan(plan, &[client].into()))?;
        }
    }
    Ok(())
}

/// Returns the clients that the violation does not name. The authors of the fewest edits come last,
/// where removal begins.
pub(super) fn list_other_clients(search: &Search<'_>) -> Vec<ClientId> {
    let plan = search.get_plan();
    let witness_clients = list_witness_clients(search);
    let mut edit_counts = BTreeMap::<ClientId, u32>::new();
    for edit in plan.steps.iter().filter_map(|step| step.action.get_edit()) {
        *edit_counts.entry(edit.client).or_default() += 1;
    }
    let mut clients: Vec<_> = plan.clients.iter().map(|client| client.id).collect();
    clients.retain(|client| !witness_clients.contains(client));
    clients.sort_by_key(|client| Reverse(edit_counts.get(client).copied()));
    clients
}
