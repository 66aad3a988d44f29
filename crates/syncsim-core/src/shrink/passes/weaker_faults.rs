//! Replaces a fault with one that has only part of its effects, so that failures of one bug end with
//! the same step kinds and fall into one group.

use crate::contract::FaultKind;
use crate::id::NodeId;
use crate::plan::{Action, Plan, Step, UnsyncedWrites, is_fault_allowed};
use crate::shrink::candidate::{is_edit, map_times};
use crate::shrink::search::{Search, SearchResult};
use crate::time::{VirtualDuration, VirtualTime};

pub(super) fn weaken_faults(search: &mut Search<'_, '_>) -> SearchResult {
    let faults: Vec<_> = search
        .get_plan()
        .steps
        .iter()
        .filter(|step| !is_edit(step))
        .cloned()
        .collect();
    for step in faults {
        if search.try_change(|plan| replace_with_simultaneity(plan, &step))? {
            continue;
        }
        for (kind, at, action) in list_weaker_faults(&step) {
            if is_fault_allowed(&search.contract, kind)
                && search.try_step_change(step.id, |step| {
                    *step = Step {
                        at,
                        action,
                        ..*step
                    }
                })?
            {
                break;
            }
        }
    }
    Ok(())
}

/// Removes `fault` and the time that it lasts. Edits at the same time are concurrent without it.
fn replace_with_simultaneity(plan: &mut Plan, fault: &Step) {
    let Some(fault) = plan.find_step(fault.id).cloned() else {
        return;
    };
    let duration = fault
        .action
        .list_durations()
        .next()
        .unwrap_or(plan.barrier - fault.at);
    let previous_edit = plan
        .steps
        .iter()
        .rfind(|step| is_edit(step) && step.at <= fault.at);
    let is_message_fault = matches!(fault.action, Action::MessageFault(_));
    let start = previous_edit
        .filter(|_| is_message_fault)
        .map_or(fault.at, |step| step.at);
    let end = fault.at + duration;
    plan.steps.retain(|step| step.id != fault.id);
    map_times(plan, |time| {
        if (start..end).contains(&time) {
            start
        } else {
            time
        }
    });
}

/// Returns the replacements of `step`, the weakest first.
fn list_weaker_faults(step: &Step) -> Vec<(FaultKind, VirtualTime, Action)> {
    let (client, at, duration, weaker_count) = match step.action {
        Action::Offline {
            client, duration, ..
        } => (client, step.at, duration, 1),
        Action::HalfOpenConnections { client, .. } => (client, step.at, VirtualDuration::ZERO, 1),
        Action::Suspend { client, duration }
        | Action::Crash {
            node: NodeId::Client(client),
            downtime: duration,
            ..
        } => (client, step.at, duration, 2),
        Action::JoinLate { client } => (client, VirtualTime::default(), step.at.into(), 2),
        Action::Wipe { client, downtime } => (client, step.at, downtime, 3),
        Action::Restore {
            client,
            backup_age,
            downtime,
        } => (client, step.at + backup_age, downtime, 4),
        _ => return Vec::new(),
    };
    let crash = Action::Crash {
        node: client.into(),
        trigger: None,
        unsynced_writes: UnsyncedWrites::Lose,
        downtime: duration,
    };
    let faults = [
        (
            FaultKind::ConnectionReset,
            at,
            Action::ResetConnections { client },
        ),
        (
            FaultKind::Offline,
            at,
            Action::Offline {
                client,
                duration,
                silent: false,
            },
        ),
        (FaultKind::ClientCrash, at, crash),
        (
            FaultKind::Wipe,
            at,
            Action::Wipe {
                client,
                downtime: duration,
            },
        ),
    ];
    faults.into_iter().take(weaker_count).collect()
}
