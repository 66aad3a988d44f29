//! Removes from a seed's plan the steps that resemble those of a shrunk failure.
//!
//! The shrinker renumbers, weakens and adds steps, so they are matched by kind and not by ID.

use std::sync::Arc;

use syncsim_core::id::EditId;
use syncsim_core::plan::{Action, EditIntent, Plan, Step};
use syncsim_runner::failure::ShrunkFailure;

/// The actions of shrunk plans, and the edit that the violation of the plan before shrinking named.
#[derive(Clone, Debug)]
pub struct Trigger {
    actions: Arc<[Action]>,
    witness: Option<EditId>,
}

impl Trigger {
    pub fn new<'a>(failures: impl IntoIterator<Item = &'a ShrunkFailure>) -> Self {
        let steps = failures.into_iter().flat_map(|failure| &failure.plan.steps);
        Self {
            actions: steps.map(|step| step.action.clone()).collect(),
            witness: None,
        }
    }

    pub fn with_witness(&self, witness: Option<EditId>) -> Self {
        Self {
            actions: self.actions.clone(),
            witness,
        }
    }
}

/// Removes at least one step for each of `triggers`, unless `plan` runs out of edits.
///
/// Faults go first, because the edits of such a failure are only its victims. A trigger of creations alone removes its
/// witness, and each further one twice as many edits.
pub fn remove_triggers(plan: &mut Plan, triggers: &[Trigger]) {
    let mut edit_count = 1_usize;
    for trigger in triggers {
        let step_count = plan.steps.len();
        let faults = || {
            trigger
                .actions
                .iter()
                .filter(|action| action.get_edit().is_none())
        };
        (plan.steps).retain(|step| !faults().any(|fault| can_cause_fault(step, fault)));
        if plan.steps.len() == step_count {
            let edits = || trigger.actions.iter().filter_map(Action::get_edit);
            (plan.steps).retain(|step| !edits().any(|edit| resembles_edit(step, edit)));
        }
        if plan.steps.len() == step_count {
            remove_edits(plan, trigger.witness, edit_count);
            edit_count = edit_count.saturating_mul(2);
        }
    }
}

/// Returns true if `step` is a fault of the same kind, or one that the shrinker weakens to it.
fn can_cause_fault(step: &Step, fault: &Action) -> bool {
    let message_fault_kind = fault.as_kind().find_message_fault_kind();
    let find_weaker = |action: &Action| Some(action.as_kind().find_weaker_fault(step.at)?.action);
    std::iter::successors(Some(step.action.clone()), find_weaker).any(|action| {
        action.get_kind_name() == fault.get_kind_name()
            || message_fault_kind.is_some()
                && action.as_kind().find_message_fault_kind() == message_fault_kind
    })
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

/// Removes `count` edits from `witness` on, or from the first edit if the plan lacks it.
fn remove_edits(plan: &mut Plan, witness: Option<EditId>, mut count: usize) {
    let is_witness = |step: &Step| witness.is_some_and(|edit| edit.0 == step.id.0);
    let mut has_started = !plan.steps.iter().any(is_witness);
    plan.steps.retain(|step| {
        has_started |= is_witness(step);
        let is_removed = has_started && count > 0 && step.action.get_edit().is_some();
        count -= usize::from(is_removed);
        !is_removed
    });
}
