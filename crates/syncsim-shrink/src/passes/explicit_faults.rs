//! Replaces random network conditions with one step for each fault that fired.
//!
//! The steps select messages by key, which stays the same while other steps are removed.

use syncsim_core::distribution::Distribution;
use syncsim_core::plan::{
    Action, MessageFaultPlan, MessageSelector, NetworkCondition, Step, action,
};
use syncsim_core::trace::FiredFault;

use crate::candidate::{is_keyed_fault, remove_steps};
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};
use crate::sizes::{MAX_ACCEPTABLE_STEP_COUNT, MIN_WINDOWED_STEP_COUNT};

/// With more fired faults than this, the other passes must shrink the plan first.
const MAX_FIRED_FAULT_COUNT: usize = 200_000;

/// A constant latency is not random, and is the same as a delay of every message.
fn is_random_condition(step: &Step) -> bool {
    matches!(&step.action, Action::Network(action::Network { condition, .. })
        if !matches!(condition, NetworkCondition::Latency(Distribution::Constant(_))))
}

fn is_random_latency(step: &Step) -> bool {
    is_random_condition(step)
        && matches!(
            step.action,
            Action::Network(action::Network {
                condition: NetworkCondition::Latency(_),
                ..
            })
        )
}

pub(super) fn create_fault_step(search: &mut Search<'_>, fired: &FiredFault) -> Step {
    Step {
        id: search.allocate_step_id(),
        at: fired.time.min(search.get_plan().barrier),
        action: Action::MessageFault(MessageFaultPlan {
            from: fired.from,
            to: fired.to,
            message: MessageSelector::Key(fired.key),
            fault: fired.fault,
        }),
        process: None,
    }
}

pub(super) fn make_faults_explicit(search: &mut Search<'_>) -> SearchResult {
    let plan = search.get_plan().clone();
    // A large plan would gain tens of thousands of steps, and each removal of them follows the last.
    if plan.steps.len() >= MIN_WINDOWED_STEP_COUNT || !plan.steps.iter().any(is_random_condition) {
        return Ok(());
    }
    let has_random_latency = plan.steps.iter().any(is_random_latency);
    let fired_faults = search.list_fired_faults(plan)?;
    if fired_faults.len() > MAX_FIRED_FAULT_COUNT {
        return Ok(());
    }
    if search.get_plan().steps.len() > MAX_ACCEPTABLE_STEP_COUNT {
        return replace_conditions(search, &fired_faults, has_random_latency);
    }
    // A failure that needs dozens of the fired faults rests on their timing. Removing them singly
    // would take thousands of candidates, so a small plan keeps its random conditions instead. That
    // is tried again only once the other passes have halved the faults.
    let fault_count = fired_faults.len();
    if search
        .rejected_fault_count
        .is_some_and(|count| fault_count > count / 2)
    {
        return Ok(());
    }
    let replace =
        |search: &mut Search<'_>| replace_conditions(search, &fired_faults, has_random_latency);
    if !search.try_exploration_below(MAX_ACCEPTABLE_STEP_COUNT + 1, replace)? {
        search.rejected_fault_count = Some(fault_count);
    }
    Ok(())
}

fn replace_conditions(
    search: &mut Search<'_>,
    fired_faults: &[FiredFault],
    has_random_latency: bool,
) -> SearchResult {
    for includes_latency in [false, has_random_latency] {
        let included = fired_faults
            .iter()
            .filter(|fired| includes_latency || !fired.is_latency);
        let steps: Vec<_> = included
            .map(|fired| create_fault_step(search, fired))
            .collect();
        let is_accepted = search.try_change(|plan| {
            plan.steps.retain(|step| {
                !is_random_condition(step) && !matches!(step.action, Action::MessageFault(_))
            });
            plan.steps.extend(steps);
        })?;
        if is_accepted {
            return search.remove_elements(
                search.list_step_ids(is_keyed_fault),
                ChunkCounts::new(1, 16),
                remove_steps,
            );
        }
        if !has_random_latency {
            break;
        }
    }
    Ok(())
}
