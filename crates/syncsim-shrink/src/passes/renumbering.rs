//! Numbers the clients and notebooks from 0 and the steps from 1, for the reader.
//!
//! IDs key the random choices, so each renumbering is a candidate like any other.

use std::collections::BTreeMap;

use syncsim_core::id::{ClientId, ItemId, NotebookId, StepId};
use syncsim_core::plan::Plan;

use super::edit_values::change_edit;
use crate::search::{Search, SearchResult};

pub(super) fn renumber_ids(search: &mut Search<'_>) -> SearchResult {
    for renumber in [renumber_clients, renumber_notebooks, renumber_steps] {
        search.try_plan(|search| {
            let mut plan = search.get_plan().clone();
            renumber(&mut plan);
            Some(plan)
        })?;
    }
    Ok(())
}

fn renumber_clients(plan: &mut Plan) {
    let ids: Vec<_> = plan.clients.iter().map(|client| client.id).collect();
    let step_clients = plan
        .steps
        .iter_mut()
        .flat_map(|step| step.action.list_clients_mut());
    let devices = plan
        .topology
        .iter_mut()
        .flat_map(|topology| &mut topology.devices);
    let device_clients = devices.filter_map(|device| device.node.get_client_mut());
    for client in step_clients
        .chain(device_clients)
        .chain(plan.clients.iter_mut().map(|client| &mut client.id))
    {
        *client = ClientId(ids.partition_point(|other| other < client) as u32);
    }
}

fn renumber_notebooks(plan: &mut Plan) {
    let mut ids: Vec<_> = plan
        .clients
        .iter()
        .flat_map(|client| client.notebooks.clone())
        .collect();
    ids.sort_unstable();
    ids.dedup();
    let renumber = |notebook: &mut NotebookId| {
        *notebook = NotebookId(ids.partition_point(|other| other < notebook) as u32);
    };
    plan.clients
        .iter_mut()
        .flat_map(|client| &mut client.notebooks)
        .for_each(renumber);
    for step in &mut plan.steps {
        let action = step.action.as_kind_mut();
        if let Some((_, mut notebook)) = action.find_membership() {
            renumber(&mut notebook);
            action.set_notebook(notebook);
        }
    }
}

fn renumber_steps(plan: &mut Plan) {
    let mut new_ids = BTreeMap::new();
    let mut next_id = 1;
    for step in &plan.steps {
        new_ids.insert(step.id, StepId(next_id));
        next_id += step.count_ids();
    }
    // The old number of an item that no step creates might become that of another.
    let ends: BTreeMap<_, _> = plan
        .steps
        .iter()
        .map(|step| (step.id.0, step.id.0 + step.count_ids()))
        .collect();
    let is_planned = |item: &ItemId| {
        let previous = ends.range(..=item.0).next_back();
        previous.is_some_and(|(_, &end)| item.0 < end)
    };
    for step in &mut plan.steps {
        change_edit(step, |edit| edit.target = edit.target.filter(is_planned));
    }
    plan.replace_step_ids(&new_ids);
}
