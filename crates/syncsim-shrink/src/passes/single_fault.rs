//! Replaces several message faults with one, which is tried at each message of the plan.
//!
//! Removal alone cannot find this when the seed's faults reach the bug only by a longer path.

use syncsim_core::contract::FaultKind;
use syncsim_core::contract::is_fault_allowed;
use syncsim_core::distribution::Distribution;
use syncsim_core::plan::{Action, MessageFault, NetworkCondition, Plan, Step, action};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::FiredFault;

use super::explicit_faults::create_fault_step;
use crate::search::{Search, SearchResult};
use crate::sizes::MAX_SMALL_STEP_COUNT;

const MAX_MESSAGE_COUNT: usize = 48;
/// Longer than a gap between rounded steps, and longer than a typical retry interval.
const DELAYS: [VirtualDuration; 2] = [
    VirtualDuration::from_millis(1_500),
    VirtualDuration::from_secs(20),
];

fn is_network_fault(step: &Step) -> bool {
    matches!(step.action, Action::Network(_) | Action::MessageFault(_))
}

pub(super) fn replace_with_single_fault(search: &mut Search<'_>) -> SearchResult {
    let mut base_plan = search.get_plan().clone();
    base_plan.steps.retain(|step| !is_network_fault(step));
    let fault_count = search.get_plan().steps.len() - base_plan.steps.len();
    if fault_count < 2 || base_plan.steps.len() > MAX_SMALL_STEP_COUNT {
        return Ok(());
    }
    try_single_faults(search, base_plan).map(drop)
}

/// Tries `base_plan`, which has no network fault, with each fault at each of its last messages.
pub(super) fn try_single_faults(search: &mut Search<'_>, base_plan: Plan) -> SearchResult<bool> {
    let mut observed_plan = base_plan.clone();
    // A latency condition makes the simulator report every message.
    let condition = NetworkCondition::Latency(Distribution::Constant(
        syncsim_core::simulator::PROMPT_LATENCY,
    ));
    let action = Action::Network(action::Network {
        from: None,
        to: None,
        duration: None,
        condition,
    });
    observed_plan.steps.insert(
        0,
        Step {
            id: search.allocate_step_id(),
            at: VirtualTime::default(),
            action,
            process: None,
        },
    );
    let messages = search.list_fired_faults(observed_plan)?;
    let faults = [
        (FaultKind::MessageLoss, MessageFault::Drop),
        (FaultKind::MessageReordering, MessageFault::Delay(DELAYS[0])),
        (FaultKind::MessageReordering, MessageFault::Delay(DELAYS[1])),
        (
            FaultKind::MessageDuplication,
            MessageFault::Duplicate(DELAYS[0]),
        ),
    ];
    for (kind, fault) in faults {
        if !is_fault_allowed(search.contract, kind) {
            continue;
        }
        for message in messages.iter().rev().take(MAX_MESSAGE_COUNT) {
            let step = create_fault_step(search, &FiredFault { fault, ..*message });
            let is_accepted = search.try_change(|plan| {
                plan.clone_from(&base_plan);
                plan.steps.push(Step {
                    at: step.at.min(plan.barrier),
                    ..step
                });
            })?;
            if is_accepted {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
