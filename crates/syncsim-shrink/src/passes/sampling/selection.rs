//! Selects the clients, edits and faults of one sample.

use std::collections::BTreeSet;

use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, StepId};
use syncsim_core::plan::{Action, Plan, Step, action};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::candidate::{is_edit, map_gaps, retain_clients};
use crate::passes::choices::Choices;
use crate::passes::client_merging::transfer_steps;
use crate::passes::clients::list_other_clients;
use crate::passes::witness::list_witness_clients;
use crate::search::Search;

/// The steps fall into four classes. Each class gets a share of the sample by one of its weights.
const CLASS_WEIGHTS: [&[usize]; 4] = [
    &[0, 1],       // Faults of other clients
    &[1, 2, 4],    // Faults of the witness clients and the backend
    &[1, 2, 4, 8], // Edits of other clients
    &[1, 2, 4, 8], // Edits of the witness clients
];

/// Returns a copy of the best plan with about `step_count` steps, which include the witness edit.
pub(super) fn select_steps(search: &Search<'_>, step_count: usize, choices: &mut Choices) -> Plan {
    let mut plan = search.get_plan().clone();
    select_clients(search, &mut plan, choices);
    let witness = search.get_witness_step();
    let witness_time = witness.map_or(plan.barrier, |step| step.at);
    let witness_clients = list_witness_clients(search);
    let witness_item = search.get_witness().item.map(|item| StepId(item.0));
    let mut retained: BTreeSet<_> = witness
        .map(|step| step.id)
        .into_iter()
        .chain(witness_item)
        .collect();

    let mut classes: [Vec<&Step>; 4] = Default::default();
    for step in &plan.steps {
        if is_permanent(step) {
            retained.insert(step.id);
        } else {
            let is_of_witness = step
                .action
                .list_clients()
                .all(|client| witness_clients.contains(&client));
            classes[2 * usize::from(is_edit(step)) + usize::from(is_of_witness)].push(step);
        }
    }
    let weights = CLASS_WEIGHTS.map(|weights| choices.draw_element(weights));
    let mut classes: Vec<_> = classes
        .into_iter()
        .zip(weights)
        .filter(|class| class.1 > 0)
        .collect();
    // What a small class leaves of its share goes to the larger ones.
    classes.sort_by_key(|(steps, weight)| steps.len() / weight);
    let mut remaining_weight: usize = weights.iter().sum();
    for (mut steps, weight) in classes {
        let share = (step_count.saturating_sub(retained.len()) * weight).div_ceil(remaining_weight);
        remaining_weight -= weight;
        sort_by_preference(&mut steps, witness_time, choices);
        retained.extend(steps.iter().take(share).map(|step| step.id));
    }
    plan.steps.retain(|step| retained.contains(&step.id));
    shorten_gaps(search, &mut plan, choices);
    plan
}

/// Returns true for a step that sets a condition for the rest of the plan.
pub(crate) fn is_permanent(step: &Step) -> bool {
    matches!(
        step.action,
        Action::Network(action::Network { duration: None, .. })
            | Action::LimitBandwidth(_)
            | Action::SyncLatency(_)
            | Action::FaultPoint(_)
    )
}

/// Keeps the witness clients and some others, which may take over the edits of the rest.
fn select_clients(search: &Search<'_>, plan: &mut Plan, choices: &mut Choices) {
    let mut others = list_other_clients(search);
    if others.len() < 2 {
        return;
    }
    if choices.draw_bool(50) {
        let key = choices.draw_key();
        others.sort_by_key(|client| key.derive(client.0.into()));
    }
    let retained_count =
        choices.draw_value(&Distribution::LogUniform(1, others.len() as u32)) as usize;
    let removed: BTreeSet<ClientId> = others.iter().skip(retained_count).copied().collect();
    if choices.draw_bool(50) {
        transfer_steps(plan, &removed, others[0], |action| {
            action.get_edit().is_some()
        });
    } else {
        retain_clients(plan, |client| !removed.contains(&client.id));
    }
}

/// Orders `steps` at random, by their distance from the witness edit, or as they are in the plan.
fn sort_by_preference(steps: &mut [&Step], witness_time: VirtualTime, choices: &mut Choices) {
    let key = choices.draw_key();
    match key.draw_below(6) {
        0..2 => steps.sort_by_cached_key(|step| key.derive(step.id.0.into())),
        2..5 => steps.sort_by_cached_key(|step| compute_distance(step, witness_time)),
        _ => {}
    }
    // In a plan that has been simplified, the edits that only add to a count are creations.
    if choices.draw_bool(50) {
        steps.sort_by_key(|step| {
            step.action
                .get_edit()
                .is_some_and(|edit| edit.target.is_none())
        });
    }
}

/// Returns the microseconds between `time` and the period of `step`.
fn compute_distance(step: &Step, time: VirtualTime) -> u64 {
    let end = (step.action.list_durations()).fold(step.at, |end, duration| end + duration);
    step.at.0.saturating_sub(time.0) + time.0.saturating_sub(end.0)
}

/// Caps the gaps that the other steps have left, which makes the sample denser and cheaper.
fn shorten_gaps(search: &Search<'_>, plan: &mut Plan, choices: &mut Choices) {
    let [second, ten_seconds, day] = [1, 10, 86_400].map(VirtualDuration::from_secs);
    let above_timeout = search.contract.transport_timeout + search.contract.transport_timeout;
    let cap = choices.draw_element(&[second, ten_seconds, above_timeout, above_timeout, day]);
    map_gaps(plan, |_, gap| gap.min(cap));
}
