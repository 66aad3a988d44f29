//! Makes the steps of one sample stronger and more frequent, so that a few reach what took hundreds.
//!
//! Besides the amplifications of a whole plan, it adds only faults like those that the plan has, so
//! that it does not reach bugs which the seed could not.

use std::collections::BTreeSet;

use syncsim_core::contract::is_fault_allowed;
use syncsim_core::contract::{EditKind, FaultKind};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, NetworkCondition, Plan, Step, action};
use syncsim_core::random::Probability;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::selection::is_permanent;
use crate::candidate::{is_edit, is_keyed_fault};
use crate::passes::amplification::{create_backend_restart, enable_fault_point, get_absence};
use crate::passes::choices::Choices;
use crate::passes::edit_values::change_edit;
use crate::search::Search;

const SYNC_LATENCY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(100),
    VirtualDuration::from_secs(10),
);
const LONGEST_DELAY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_secs(1),
    VirtualDuration::from_secs(40),
);
const TIME_AFTER_FAULT: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_millis(10),
    VirtualDuration::from_secs(10),
);
const LARGE_EDIT_BYTES: Distribution<u32> = Distribution::LogUniform(256, 16_384);
const MEAN_LARGE_EDIT_COUNT: u64 = 4;
const MAX_RESTART_COUNT: usize = 2;
/// The copies of faults number at most this multiple of the faults.
const MAX_COPY_FACTOR: u32 = 4;

type ApplyStress = fn(&mut Sample<'_, '_>);

struct Sample<'s, 'a> {
    search: &'s Search<'a>,
    plan: &'s mut Plan,
    choices: &'s mut Choices,
    /// When the selected faults start and end.
    fault_times: Vec<VirtualTime>,
    next_step_id: StepId,
}

pub(super) fn add_stress(search: &Search<'_>, plan: &mut Plan, choices: &mut Choices) {
    // Each kind of stress can also prevent the failure, so none is in every sample.
    let kinds: [(u32, ApplyStress); 7] = [
        (100, enable_fault_points),
        (50, lengthen_syncs),
        (50, add_network_conditions),
        (50, enlarge_edits),
        (50, repeat_faults),
        (50, restart_backend),
        (75, repeat_witness_edit),
    ];
    apply_stresses(search, plan, choices, &kinds);
}

/// A dense plan has its own copies of edits and faults.
pub(super) fn add_dense_stress(search: &Search<'_>, plan: &mut Plan, choices: &mut Choices) {
    let kinds: [(u32, ApplyStress); 5] = [
        (67, enable_fault_points),
        (67, lengthen_syncs),
        (25, add_network_conditions),
        (50, enlarge_edits),
        (25, restart_backend),
    ];
    apply_stresses(search, plan, choices, &kinds);
}

/// Adds only what the pass `amplification` would add to the whole plan.
pub(crate) fn add_amplifications(search: &Search<'_>, plan: &mut Plan, choices: &mut Choices) {
    let kinds: [(u32, ApplyStress); 3] = [
        (100, enable_fault_points),
        (50, enlarge_edits),
        (50, restart_backend),
    ];
    apply_stresses(search, plan, choices, &kinds);
}

/// Applies each of `kinds` with its percentage.
fn apply_stresses(
    search: &Search<'_>,
    plan: &mut Plan,
    choices: &mut Choices,
    kinds: &[(u32, ApplyStress)],
) {
    let faults = plan
        .steps
        .iter()
        .filter(|step| !is_edit(step) && !is_permanent(step));
    let fault_times = faults.flat_map(|step| {
        [
            step.at,
            get_absence(step).map_or(step.at, |absence| absence.1),
        ]
    });
    let fault_times = fault_times.map(|time| time.min(plan.barrier)).collect();
    let unused_ids = plan.steps.iter().map(|step| StepId(step.id.0 + 1));
    let next_step_id = unused_ids.fold(search.get_next_step_id(), StepId::max);
    let mut sample = Sample {
        search,
        plan,
        choices,
        fault_times,
        next_step_id,
    };
    for &(percent, apply_stress) in kinds {
        if sample.choices.draw_bool(percent) {
            apply_stress(&mut sample);
        }
    }
}

impl Sample<'_, '_> {
    /// Thousands of samples would exhaust the IDs of the search.
    fn allocate_step_id(&mut self) -> StepId {
        self.next_step_id.0 += 1;
        StepId(self.next_step_id.0 - 1)
    }

    /// The step precedes the other steps of its time.
    fn insert_step(&mut self, at: VirtualTime, action: Action) {
        let id = self.allocate_step_id();
        self.plan.steps.insert(
            0,
            Step {
                id,
                at,
                action,
                process: None,
            },
        );
    }

    /// Half of the times follow the start or the end of a fault closely, where races are.
    fn insert_at_random_time(&mut self, action: Action) {
        let at = if !self.fault_times.is_empty() && self.choices.draw_bool(50) {
            self.choices.draw_element(&self.fault_times)
                + self.choices.draw_value(&TIME_AFTER_FAULT)
        } else {
            VirtualTime(self.choices.draw_key().draw_below(self.plan.barrier.0 + 1))
        };
        self.plan.barrier = self.plan.barrier.max(at);
        self.insert_step(at, action);
    }
}

fn enable_fault_points(sample: &mut Sample<'_, '_>) {
    for name in sample.search.contract.fault_points.clone() {
        if sample.choices.draw_bool(33) {
            let probability = Probability::from_percent(sample.choices.draw_element(&[50, 100]));
            let id = sample.allocate_step_id();
            enable_fault_point(sample.plan, id, name, probability);
        }
    }
}

/// Widens the window of a race with a sync, from the start or from the witness edit on.
fn lengthen_syncs(sample: &mut Sample<'_, '_>) {
    let witness = sample
        .search
        .get_witness_step()
        .filter(|_| sample.choices.draw_bool(50));
    let witness = witness.and_then(|step| sample.plan.find_step(step.id));
    let at = witness.map_or(VirtualTime::default(), |step| step.at);
    let latency = Distribution::Constant(sample.choices.draw_value(&SYNC_LATENCY));
    (sample.plan.steps)
        .retain(|step| step.at < at || !matches!(step.action, Action::SyncLatency(_)));
    sample.insert_step(at, Action::SyncLatency(action::SyncLatency { latency }));
}

/// Makes the kinds of message fault that the best plan has random and frequent.
fn add_network_conditions(sample: &mut Sample<'_, '_>) {
    let steps = sample.search.get_plan().steps.iter();
    let kinds: BTreeSet<_> = steps
        .filter_map(|step| step.action.as_kind().find_message_fault_kind())
        .collect();
    for kind in kinds {
        if !is_fault_allowed(sample.search.contract, kind) {
            continue;
        }
        let mut draw_probability =
            |percents| Probability::from_percent(sample.choices.draw_element(percents));
        let condition = if kind == FaultKind::MessageLoss {
            NetworkCondition::Loss(draw_probability(&[5, 25]))
        } else if kind == FaultKind::MessageDuplication {
            NetworkCondition::Duplication(draw_probability(&[25, 75]))
        } else {
            assert_eq!(
                kind,
                FaultKind::MessageReordering,
                "a network condition causes it"
            );
            NetworkCondition::Reordering {
                probability: draw_probability(&[25, 50, 75]),
                delay: Distribution::Uniform(
                    VirtualDuration::ZERO,
                    sample.choices.draw_value(&LONGEST_DELAY),
                ),
            }
        };
        let action = Action::Network(action::Network {
            from: None,
            to: None,
            duration: None,
            condition,
        });
        (sample.plan.steps).retain(|step| step.action.get_kind_name() != action.get_kind_name());
        sample.insert_step(VirtualTime::default(), action);
    }
}

/// Gives a few updates the volume of those that the sample lacks.
fn enlarge_edits(
    Sample {
        search,
        plan,
        choices,
        ..
    }: &mut Sample<'_, '_>,
) {
    let has_text = search.contract.edit_kinds.contains(&EditKind::InsertText);
    let witness = search.get_witness_step().map(|step| step.id);
    let edit_count = plan.steps.iter().filter(|step| is_edit(step)).count() as u64;
    for step in plan
        .steps
        .iter_mut()
        .filter(|step| Some(step.id) != witness)
    {
        change_edit(step, |edit| {
            if edit.target.is_some()
                && choices.draw_key().draw_below(edit_count) < MEAN_LARGE_EDIT_COUNT
            {
                edit.size_bytes = edit.size_bytes.max(choices.draw_value(&LARGE_EDIT_BYTES));
                if has_text {
                    edit.kind = EditKind::InsertText;
                }
            }
        });
    }
}

fn repeat_faults(sample: &mut Sample<'_, '_>) {
    // A client joins once, and repeated shifts of a clock would add up to more than the seed had.
    let is_repeatable = |step: &&Step| {
        let is_single = step.action.as_kind().delays_first_start()
            || matches!(step.action, Action::ShiftClock(_));
        !(is_single || is_edit(step) || is_permanent(step) || is_keyed_fault(step))
    };
    let faults: Vec<_> = sample
        .plan
        .steps
        .iter()
        .filter(is_repeatable)
        .cloned()
        .collect();
    let max_count = (sample.plan.steps.len() as u32)
        .div_ceil(4)
        .min(MAX_COPY_FACTOR * faults.len() as u32);
    if max_count == 0 {
        return;
    }
    for _ in 0..sample
        .choices
        .draw_value(&Distribution::LogUniform(1, max_count))
    {
        let fault = sample.choices.draw_element(&faults);
        sample.insert_at_random_time(fault.action);
    }
}

/// Empties the backend's caches when a client returns, or has lost its data.
fn restart_backend(sample: &mut Sample<'_, '_>) {
    if !is_fault_allowed(sample.search.contract, FaultKind::BackendCrash) {
        return;
    }
    let steps = sample.plan.steps.iter();
    let ends = Vec::from_iter(steps.filter_map(find_fault_end));
    for _ in 0..ends.len().min(MAX_RESTART_COUNT) {
        let end = sample.choices.draw_element(&ends);
        sample.insert_step(end.min(sample.plan.barrier), create_backend_restart());
    }
}

/// A fault without a duration, such as an eviction, ends when it begins.
fn find_fault_end(step: &Step) -> Option<VirtualTime> {
    let is_fault = !is_edit(step) && !is_permanent(step);
    is_fault.then(|| get_absence(step).map_or(step.at, |(_, end)| end))
}

/// Wherever a race recurs in the sample, an edit of the right kind and author is then near it.
fn repeat_witness_edit(sample: &mut Sample<'_, '_>) {
    let Some(witness) = sample.search.get_witness_step().cloned() else {
        return;
    };
    let step_count = sample.plan.steps.len() as u32;
    let copy_count = Distribution::LogUniform(step_count.div_ceil(16), step_count.div_ceil(2));
    for _ in 0..sample.choices.draw_value(&copy_count) {
        sample.insert_at_random_time(witness.action.clone());
    }
}
