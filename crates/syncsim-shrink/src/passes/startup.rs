//! Keeps one crash, removes the other faults and moves the plan to time 0, when no client is
//! connected yet.
//!
//! Any of a dozen faults can keep an edit off the network until a crash, and each would make a
//! failure group of its own. The start of the clients does that without a step.

use syncsim_core::contract::{ItemEffect, get_item_effect};
use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, EffectKind, Plan, action};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::candidate::{is_edit, map_times};
use crate::search::{Search, SearchResult};
use crate::sizes::MAX_READABLE_STEP_COUNT;

/// After the start of the nodes, and before a prompt sync or connection attempt completes.
const CRASH_TIME: VirtualDuration = VirtualDuration::from_millis(1);

pub(super) fn replace_faults_with_startup(search: &mut Search<'_>) -> SearchResult {
    let faults = search.list_step_ids(|step| !is_edit(step));
    // An edit that could not become a creation is part of the cause, and at time 0 the plan could
    // fail for a simpler one.
    let mut edits = search
        .get_plan()
        .steps
        .iter()
        .filter_map(|step| step.action.get_edit());
    let has_only_creations = edits.all(|edit| get_item_effect(&edit.kind) == ItemEffect::Create);
    if faults.len() < 2
        || !has_only_creations
        || search.get_plan().steps.len() > MAX_READABLE_STEP_COUNT
    {
        return Ok(());
    }
    for id in search.list_step_ids(|step| matches!(step.action, Action::Crash(_))) {
        if search.try_change(|plan| move_to_startup(plan, id))? {
            break;
        }
    }
    Ok(())
}

fn move_to_startup(plan: &mut Plan, crash: StepId) {
    plan.steps.retain(|step| is_edit(step) || step.id == crash);
    plan.steps.sort_by_key(is_edit);
    map_times(plan, |_| VirtualTime::default());
    plan.barrier = CRASH_TIME.into();
    if let [step, ..] = &mut plan.steps[..]
        && let Action::Crash(action::Crash { trigger, .. }) = &mut step.action
    {
        // Any trigger but one on the network remains, because another may reach another bug.
        trigger.take_if(|trigger| {
            matches!(trigger.after_effect, EffectKind::Send | EffectKind::Connect)
        });
        if trigger.is_none() {
            step.at = plan.barrier;
        }
    }
}
