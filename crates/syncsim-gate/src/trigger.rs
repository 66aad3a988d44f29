//! Removes from a seed's plan the steps that resemble those of a shrunk failure.
//!
//! The shrinker renumbers, weakens and adds steps, so they are matched by kind and not by ID.

use std::collections::BTreeSet;

use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
use syncsim_core::result::Witness;
use syncsim_runner::failure::get_step_kind_name;

/// Ten minutes, in which heartbeat timeouts and retries still happen.
const MAX_GAP_MICROS: u64 = 600_000_000;
/// A plan that passes with less than this share of its edits has shown too little.
const MIN_REMAINING_EDIT_PERCENT: usize = 25;

/// Returns true if `plan` has kept enough edits of `whole_plan` for a pass to count.
pub(crate) fn has_enough_edits(plan: &Plan, whole_plan: &Plan) -> bool {
    let count_edits = |plan: &Plan| {
        let steps = plan.steps.iter();
        steps.filter_map(|step| step.action.get_edit()).count()
    };
    count_edits(plan) * 100 >= count_edits(whole_plan) * MIN_REMAINING_EDIT_PERCENT
}

/// Removes the edits and faults whose kind is in `kind_names`, and the faults that the shrinker weakens to one.
pub(crate) fn remove_named_kinds(plan: &mut Plan, kind_names: &BTreeSet<String>) {
    plan.steps.retain(|step| {
        !kind_names.contains(&get_step_kind_name(step))
            && !list_weakened_faults(step).any(|action| kind_names.contains(action.get_kind_name()))
    });
}

/// Removes the edit that `witness` names, and for each action of `trigger` the similar step that is closest to the
/// witness. Other steps of those kinds stay, because another bug may need them.
pub(crate) fn remove_single_steps(plan: &mut Plan, trigger: &[Action], witness: &Witness) {
    let Some(index) = find_witness_index(plan, witness) else {
        return;
    };
    let edit = plan.steps.remove(index);
    let is_involved = |client| {
        witness.clients.contains(&client)
            || edit.action.list_clients().any(|author| author == client)
    };
    for fault in trigger.iter().filter(|action| action.get_edit().is_none()) {
        let closest = (plan.steps.iter().enumerate())
            .filter(|(_, step)| can_cause_fault(step, fault))
            .min_by_key(|(_, step)| {
                let is_unrelated = !step.action.list_clients().all(is_involved);
                (is_unrelated, step.at.0.abs_diff(edit.at.0))
            });
        if let Some((index, _)) = closest {
            plan.steps.remove(index);
        }
    }
}

/// Removes all steps of the kinds of `trigger`. Faults go first, because the edits of such a failure are
/// interchangeable. With `witness`, only the steps of its clients go.
pub(crate) fn remove_step_kinds(plan: &mut Plan, trigger: &[Action], witness: Option<&Witness>) {
    let is_selected = |step: &Step| {
        witness.is_none_or(|witness| {
            (step.action.list_clients()).any(|client| witness.clients.contains(&client))
        })
    };
    let step_count = plan.steps.len();
    let faults = || trigger.iter().filter(|action| action.get_edit().is_none());
    (plan.steps)
        .retain(|step| !(is_selected(step) && faults().any(|fault| can_cause_fault(step, fault))));
    if plan.steps.len() == step_count && (witness.is_none() || faults().next().is_none()) {
        let edits = || trigger.iter().filter_map(Action::get_edit);
        (plan.steps)
            .retain(|step| !(is_selected(step) && edits().any(|edit| resembles_edit(step, edit))));
    }
}

/// Removes `count` edits from the witness on, or from the first edit if the plan lacks it.
pub(crate) fn remove_edits(plan: &mut Plan, witness: &Witness, mut count: usize) {
    let first_index = find_witness_index(plan, witness).unwrap_or(0);
    let mut indexes = 0..;
    plan.steps.retain(|step| {
        let is_removed =
            indexes.next() >= Some(first_index) && count > 0 && step.action.get_edit().is_some();
        count -= usize::from(is_removed);
        !is_removed
    });
}

/// Returns `plan` with shortened gaps, if it lacks a long step of `whole_plan`. Without its suspensions, a pause between two
/// sessions has months of heartbeats.
pub(crate) fn shorten_exposed_gaps(plan: &Plan, whole_plan: &Plan) -> Option<Plan> {
    let count_long_steps = |plan: &Plan| {
        let is_long = |step: &&Step| {
            let mut durations = step.action.list_durations();
            durations.any(|duration| duration.0 > MAX_GAP_MICROS)
        };
        plan.steps.iter().filter(is_long).count()
    };
    shorten_gaps(plan).filter(|_| count_long_steps(plan) < count_long_steps(whole_plan))
}

/// Returns `plan` with at most `MAX_GAP_MICROS` before each step and before the barrier, or `None` if no gap is longer.
pub(crate) fn shorten_gaps(plan: &Plan) -> Option<Plan> {
    let mut shortened = plan.clone();
    let (mut previous_time, mut new_time) = (0, 0);
    let step_times = shortened.steps.iter_mut().map(|step| &mut step.at);
    for time in step_times.chain([&mut shortened.barrier]) {
        new_time += MAX_GAP_MICROS.min(time.0 - previous_time);
        previous_time = std::mem::replace(&mut time.0, new_time);
    }
    (shortened.barrier != plan.barrier && shortened.validate().is_ok()).then_some(shortened)
}

fn find_witness_index(plan: &Plan, witness: &Witness) -> Option<usize> {
    let edit = witness.edit?;
    plan.steps
        .iter()
        .position(|step| step.has_id(StepId(edit.0)))
}

/// Returns true if `step` is a fault of the same kind, or one that the shrinker weakens to it.
fn can_cause_fault(step: &Step, fault: &Action) -> bool {
    let message_fault_kind = fault.as_kind().find_message_fault_kind();
    list_weakened_faults(step).any(|action| {
        action.get_kind_name() == fault.get_kind_name()
            || message_fault_kind.is_some()
                && action.as_kind().find_message_fault_kind() == message_fault_kind
    })
}

/// Returns the action of `step`, and then its ever weaker forms.
fn list_weakened_faults(step: &Step) -> impl Iterator<Item = Action> {
    let find_weaker = |action: &Action| Some(action.as_kind().find_weaker_fault(step.at)?.action);
    std::iter::successors(Some(step.action.clone()), find_weaker)
}

fn resembles_edit(step: &Step, trigger: &EditIntent) -> bool {
    let is_plain_creation =
        trigger.target.is_none() && trigger.size_bytes <= 1 && !trigger.non_ascii;
    step.action.get_edit().is_some_and(|edit| {
        !is_plain_creation
            && edit.kind == trigger.kind
            && edit.size_bytes >= trigger.size_bytes / 2
            && edit.non_ascii >= trigger.non_ascii
    })
}
