//! Changes the kinds of clients, so that a plan keeps only those that its failure needs.

use std::collections::BTreeSet;

use syncsim_core::contract::Contract;
use syncsim_core::plan::{Plan, Topology};

use crate::candidate::respects_client_kinds;
use crate::search::{Search, SearchResult};

/// Gives the clients of each kind another kind of the plan, or else one that is declared earlier.
/// Failures with one cause thus end with the same kinds.
pub(super) fn merge_client_kinds(search: &mut Search<'_>) -> SearchResult {
    for removed in list_used_kinds(search).into_iter().rev() {
        let mut recipients = list_used_kinds(search);
        recipients.retain(|&index| index != removed);
        // `generalize_client_kind` handles the last kind.
        if recipients.is_empty() {
            break;
        }
        let earlier_kinds =
            Vec::from_iter((0..removed).filter(|index| !recipients.contains(index)));
        for recipient in recipients.into_iter().chain(earlier_kinds) {
            if try_replacement(search, removed, Some(recipient))? {
                break;
            }
        }
    }
    Ok(())
}

/// For a plan with one kind, selects the earliest kind with which it fails. If it fails with every
/// kind that can execute it, and that is more than one, the plan then names none.
pub(super) fn generalize_client_kind(search: &mut Search<'_>) -> SearchResult {
    let [original] = list_used_kinds(search)[..] else {
        return Ok(());
    };
    let mut current = original;
    let mut outcomes = BTreeSet::new();
    for other in (0..search.contract.client_kinds.len()).filter(|&index| index != original) {
        let mut candidate = search.get_plan().clone();
        replace_kind(&mut candidate, search.contract, current, Some(other));
        if !respects_client_kinds(&candidate, search.contract) {
            continue;
        }
        let mut has_failed = false;
        if other < current {
            has_failed = try_replacement(search, current, Some(other))?;
            current = if has_failed { other } else { current };
        } else if current == 0 && !outcomes.contains(&false) {
            // The exploration removes no step, so it only learns the outcome.
            search.try_exploration(|search| {
                has_failed = try_replacement(search, current, Some(other))?;
                Ok(())
            })?;
        }
        outcomes.insert(has_failed);
    }
    // A client without a kind runs the first one.
    if current == 0 && outcomes == BTreeSet::from([true]) {
        try_replacement(search, current, None)?;
    }
    Ok(())
}

/// Returns the indexes of the kinds that the best plan names, ascending.
fn list_used_kinds(search: &Search<'_>) -> Vec<usize> {
    let names = search.get_plan().list_kind_names().into_iter();
    let indexes = names.filter_map(|name| search.contract.find_client_kind(name));
    Vec::from_iter(BTreeSet::from_iter(indexes))
}

fn try_replacement(
    search: &mut Search<'_>,
    removed: usize,
    recipient: Option<usize>,
) -> SearchResult<bool> {
    let contract = search.contract;
    search.try_change(|plan| replace_kind(plan, contract, removed, recipient))
}

fn replace_kind(plan: &mut Plan, contract: &Contract, removed: usize, recipient: Option<usize>) {
    let get_name = |index: usize| &contract.client_kinds[index].share.name;
    for device in plan
        .topology
        .iter_mut()
        .flat_map(|topology| &mut topology.devices)
    {
        if device.client_kind.as_ref() == Some(get_name(removed)) {
            device.client_kind = recipient.map(get_name).cloned();
        }
    }
    let default_topology = Topology::create_default(plan.clients.iter().map(|client| client.id));
    if plan.steps.iter().all(|step| step.process.is_none()) {
        plan.topology
            .take_if(|topology| *topology == default_topology);
    }
}
