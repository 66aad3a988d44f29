//! Changes that keep a plan valid. The passes build their candidates from these.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::Contract;
use syncsim_core::id::{ClientId, NotebookId, StepId};
use syncsim_core::plan::action::ReadOnlyMember;
use syncsim_core::plan::{Action, ClientPlan, MessageFaultPlan, MessageSelector, Plan, Step};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_runner::plan_contract::check_plan_contract;

pub(super) fn is_edit(step: &Step) -> bool {
    step.action.get_edit().is_some()
}

/// Returns true if the author of some edit has write access to its notebook at that time.
pub(super) fn has_permitted_edit(plan: &Plan) -> bool {
    plan.steps.iter().enumerate().any(|(index, step)| {
        let Some(edit) = step.action.get_edit() else {
            return false;
        };
        let restriction = Action::from(ReadOnlyMember {
            client: edit.client,
            notebook: edit.notebook,
        });
        if plan.steps.iter().any(|other| other.action == restriction) {
            return false;
        }
        let find_new_access = |other: &Step| {
            let is_member = match other.action {
                Action::Grant(_) => true,
                Action::Revoke(_) => false,
                _ => return None,
            };
            let membership = other.action.as_kind().find_membership();
            (membership == Some((edit.client, edit.notebook))).then_some(is_member)
        };
        let (earlier, later) = plan.steps.split_at(index);
        // A client whose first change of access is a grant starts without access.
        (earlier.iter().rev().find_map(find_new_access))
            .unwrap_or_else(|| later.iter().find_map(find_new_access) != Some(true))
    })
}

/// Returns false if `plan` gives a kind of client a step or more clients than it declares. Passes that
/// move steps between clients, or add steps, know nothing of kinds.
pub(super) fn respects_client_kinds(plan: &Plan, contract: &Contract) -> bool {
    let is_within_count = |index: usize| {
        let share = &contract.client_kinds[index].share;
        let clients = plan.list_client_kinds();
        let client_count = clients.filter(|(_, name)| *name == share.name).count();
        share
            .max_count
            .is_none_or(|max_count| client_count <= max_count as usize)
    };
    contract.client_kinds.is_empty()
        || check_plan_contract(plan, contract).is_ok()
            && (0..contract.client_kinds.len()).all(is_within_count)
}

pub(super) fn is_keyed_fault(step: &Step) -> bool {
    matches!(
        step.action,
        Action::MessageFault(MessageFaultPlan {
            message: MessageSelector::Key(_),
            ..
        })
    )
}

/// Makes the IDs of each client's edits ascend, as an engine may expect. The steps must be in order.
pub(super) fn sort_edit_ids(plan: &mut Plan) {
    let mut ids_by_client = BTreeMap::<ClientId, Vec<StepId>>::new();
    for step in &plan.steps {
        if let Some(edit) = step.action.get_edit() {
            ids_by_client.entry(edit.client).or_default().push(step.id);
        }
    }
    let mut new_ids = BTreeMap::new();
    for ids in ids_by_client.into_values().filter(|ids| !ids.is_sorted()) {
        let ascending_ids = BTreeSet::from_iter(ids.iter().copied());
        new_ids.extend(ids.into_iter().zip(ascending_ids));
    }
    plan.replace_step_ids(&new_ids);
}

pub(super) fn remove_steps(plan: &mut Plan, ids: &BTreeSet<StepId>) {
    plan.steps.retain(|step| !ids.contains(&step.id));
}

/// Removes the other clients and every step that names one.
pub(super) fn retain_clients(plan: &mut Plan, is_retained: impl Fn(&ClientPlan) -> bool) {
    plan.clients.retain(is_retained);
    let clients: BTreeSet<ClientId> = plan.clients.iter().map(|client| client.id).collect();
    plan.steps.retain(|step| {
        step.action
            .list_clients()
            .all(|client| clients.contains(&client))
    });
    plan.remove_unused_devices();
}

/// Removes the other notebooks, their steps, and the clients that have no notebook left.
pub(super) fn retain_notebooks(plan: &mut Plan, is_retained: impl Fn(NotebookId) -> bool) {
    plan.steps.retain(|step| {
        let membership = step.action.as_kind().find_membership();
        membership.is_none_or(|(_, notebook)| is_retained(notebook))
    });
    for client in &mut plan.clients {
        client.notebooks.retain(|&notebook| is_retained(notebook));
    }
    retain_clients(plan, |client| !client.notebooks.is_empty());
}

/// Moves the barrier to `barrier`, if that is earlier, and removes what would follow it.
pub(super) fn truncate_plan(plan: &mut Plan, barrier: VirtualTime) {
    plan.barrier = plan.barrier.min(barrier);
    plan.steps.retain(|step| step.at <= barrier);
    map_times(plan, |time| time);
}

/// Returns 0, the barrier and each time between them at which a step begins or ends, ascending.
pub(super) fn list_times(plan: &Plan) -> Vec<VirtualTime> {
    let mut times = vec![VirtualTime::default(), plan.barrier];
    for step in &plan.steps {
        let mut time = step.at;
        times.push(time);
        for duration in step.action.list_durations() {
            time = time + duration;
            times.push(time.min(plan.barrier));
        }
    }
    times.sort_unstable();
    times.dedup();
    times
}

/// Replaces each of the times of [`list_times`]. `map_time` must be monotonic.
pub(super) fn map_times(plan: &mut Plan, map_time: impl Fn(VirtualTime) -> VirtualTime) {
    for step in &mut plan.steps {
        let mut start = step.at;
        step.at = map_time(start);
        for duration in step.action.list_durations_mut() {
            let end = (start + *duration).min(plan.barrier);
            (*duration, start) = (map_time(end) - map_time(start), end);
        }
    }
    plan.barrier = map_time(plan.barrier);
}

/// Replaces each gap between two consecutive times of [`list_times`], given its index and length.
pub(super) fn map_gaps(
    plan: &mut Plan,
    map_gap: impl Fn(usize, VirtualDuration) -> VirtualDuration,
) {
    let times = list_times(plan);
    let mut new_times = vec![VirtualTime::default()];
    for (index, pair) in times.windows(2).enumerate() {
        new_times.push(new_times[index] + map_gap(index, pair[1] - pair[0]));
    }
    map_times(plan, |time| {
        new_times[times.partition_point(|&other| other < time)]
    });
}
