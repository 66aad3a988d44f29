//! Removes the processes that no step opens, and moves steps to their client's main process.

use std::collections::BTreeSet;

use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::action::{Tab, TabChange};
use syncsim_core::plan::{Action, Plan, Topology};

use crate::search::{Search, SearchResult};

pub(super) fn remove_tabs(search: &mut Search<'_>) -> SearchResult {
    let Some(topology) = &search.get_plan().topology else {
        return Ok(());
    };
    let processes = (0..).map(ProcessIndex).zip(&topology.processes);
    let tabs: Vec<_> = processes
        .filter_map(|(index, process)| process.starts_closed.then_some(index))
        .collect();
    let unopened_tabs: BTreeSet<_> = tabs
        .iter()
        .copied()
        .filter(|&tab| !is_opened(search.get_plan(), tab))
        .collect();
    if !unopened_tabs.is_empty()
        && search.try_change(|plan| remove_processes(plan, &unopened_tabs))?
    {
        return remove_tabs(search);
    }
    // Descending, so that a removal leaves the indexes of the remaining candidates alone.
    for tab in tabs.into_iter().rev() {
        search.try_change(|plan| remove_processes(plan, &[tab].into()))?;
    }
    Ok(())
}

fn is_opened(plan: &Plan, tab: ProcessIndex) -> bool {
    plan.steps.iter().any(|step| {
        step.process == Some(tab)
            && matches!(
                step.action,
                Action::Tab(Tab {
                    change: TabChange::Open,
                    ..
                })
            )
    })
}

/// Removes the `removed` processes with their `Tab` steps. Main processes get their other steps.
fn remove_processes(plan: &mut Plan, removed: &BTreeSet<ProcessIndex>) {
    let Some(mut topology) = plan.topology.take() else {
        return;
    };
    let is_removed =
        |process: Option<ProcessIndex>| process.is_some_and(|process| removed.contains(&process));
    plan.steps
        .retain(|step| !(matches!(step.action, Action::Tab(_)) && is_removed(step.process)));
    let mut affected_devices = BTreeSet::new();
    for process in removed.iter().rev() {
        affected_devices.insert(topology.processes.remove(process.0 as usize).device);
    }
    let mut sole_processes = BTreeSet::new();
    for device in affected_devices {
        let processes = (0..).map(ProcessIndex).zip(&mut topology.processes);
        let mut remaining: Vec<_> = processes
            .filter(|(_, process)| process.device == device)
            .collect();
        if let [(index, process)] = &mut remaining[..] {
            process.name.clear();
            sole_processes.insert(*index);
        }
    }
    for step in &mut plan.steps {
        step.process = (step.process)
            .filter(|process| !removed.contains(process))
            .map(|process| ProcessIndex(process.0 - removed.range(..process).count() as u32))
            .filter(|process| !sole_processes.contains(process));
    }
    let default_topology = Topology::create_default(plan.clients.iter().map(|client| client.id));
    if topology == default_topology {
        plan.steps.iter_mut().for_each(|step| step.process = None);
    } else {
        plan.topology = Some(topology);
    }
}
