//! Simplifies the values of faults, and replaces what is still random with constants.

use syncsim_core::distribution::Distribution;
use syncsim_core::plan::{
    Action, CrashTrigger, EffectKind, MessageFault, MessageFaultPlan, MessageSelector,
    NetworkCondition, UnsyncedWrites,
};
use syncsim_core::random::Probability;
use syncsim_core::time::{ClockOffset, VirtualDuration};

use super::time_gaps::list_round_durations;
use crate::candidate::is_edit;
use crate::search::{Search, SearchResult};

pub(super) fn simplify_faults(search: &mut Search<'_, '_>) -> SearchResult {
    for id in search.list_step_ids(|step| !is_edit(step)) {
        // Each accepted variant is simpler, and may itself have simpler variants.
        'variants: while let Some(step) = search.get_plan().find_step(id) {
            for action in list_simpler_actions(&step.action) {
                if search.try_step_change(id, |step| step.action = action)? {
                    continue 'variants;
                }
            }
            break;
        }
    }
    Ok(())
}

/// Returns a copy of `$action` for each `$value` in `$values`, with `$field` set to it. `$pattern`
/// binds `$field`.
macro_rules! list_variants {
    ($action:expr, $pattern:pat => $field:ident, $values:expr) => {{
        let create_variant = |value| {
            let mut variant = $action.clone();
            if let $pattern = &mut variant {
                *$field = value;
            }
            variant
        };
        $values.into_iter().map(create_variant).collect::<Vec<_>>()
    }};
}

fn list_simpler_actions(action: &Action) -> Vec<Action> {
    match action {
        Action::Offline { silent: true, .. } => {
            list_variants!(action, Action::Offline { silent, .. } => silent, [false])
        }
        Action::Crash {
            trigger,
            unsynced_writes,
            ..
        } => {
            let order = [
                UnsyncedWrites::Keep,
                UnsyncedWrites::Lose,
                UnsyncedWrites::KeepPrefix,
            ];
            let simpler_writes = order
                .into_iter()
                .take_while(|writes| writes != unsynced_writes);
            [
                list_variants!(action, Action::Crash { trigger, .. } => trigger, list_simpler_triggers(*trigger)),
                list_variants!(action, Action::Crash { unsynced_writes, .. } => unsynced_writes, simpler_writes),
            ]
            .concat()
        }
        Action::Read { message_count, .. } => {
            list_variants!(action, Action::Read { message_count, .. } => message_count, 0..(*message_count).min(8))
        }
        Action::ShiftClock { offset, .. } => {
            let sizes = list_round_durations(
                VirtualDuration::from_secs(1),
                VirtualDuration(offset.0.unsigned_abs()),
            );
            let offsets = sizes.map(|size| ClockOffset(size.0 as i64 * offset.0.signum()));
            list_variants!(action, Action::ShiftClock { offset, .. } => offset, offsets)
        }
        Action::MessageFault(plan) => {
            let selectors = match plan.message {
                MessageSelector::Next { skip_count } => 0..skip_count.min(4),
                MessageSelector::Key(_) => 0..0,
            };
            let selectors = selectors.map(|skip_count| MessageSelector::Next { skip_count });
            let with_selector = selectors.map(|message| MessageFaultPlan { message, ..*plan });
            let with_fault = list_simpler_faults(plan.fault)
                .into_iter()
                .map(|fault| MessageFaultPlan { fault, ..*plan });
            with_selector
                .chain(with_fault)
                .map(Action::MessageFault)
                .collect()
        }
        Action::Network {
            condition: NetworkCondition::Latency(latency),
            ..
        } => {
            let conditions = list_constant_latencies(latency).map(NetworkCondition::Latency);
            list_variants!(action, Action::Network { condition, .. } => condition, conditions)
        }
        Action::SyncLatency { latency } => list_constant_latencies(latency)
            .map(|latency| Action::SyncLatency { latency })
            .collect(),
        Action::FaultPoint { .. } => {
            list_variants!(action, Action::FaultPoint { probability, .. } => probability, [Probability::ONE])
        }
        _ => Vec::new(),
    }
}

/// Prefers no trigger, then a specific kind of effect, then a lower count.
fn list_simpler_triggers(trigger: Option<CrashTrigger>) -> Vec<Option<CrashTrigger>> {
    use EffectKind::{
        Acknowledgement, Any, Delete, Send, Storage, SyncCompletion, SyncStart, Write,
    };
    let Some(trigger) = trigger else {
        return Vec::new();
    };
    let specific_kinds: &[_] = match trigger.after_effect {
        Any | Storage => &[
            Acknowledgement,
            Send,
            Delete,
            Write,
            SyncStart,
            SyncCompletion,
        ],
        _ => &[],
    };
    let specific = specific_kinds.iter().map(|&after_effect| CrashTrigger {
        after_effect,
        count: 1,
    });
    let earlier = (1..trigger.count.min(12)).map(|count| CrashTrigger { count, ..trigger });
    [None]
        .into_iter()
        .chain(specific.chain(earlier).map(Some))
        .collect()
}

fn list_simpler_faults(fault: MessageFault) -> Vec<MessageFault> {
    let min_delay = VirtualDuration::from_millis(20);
    match fault {
        MessageFault::Drop => Vec::new(),
        MessageFault::Delay(delay) => list_round_durations(min_delay, delay)
            .map(MessageFault::Delay)
            .collect(),
        MessageFault::Duplicate(delay) => list_round_durations(min_delay, delay)
            .map(MessageFault::Duplicate)
            .collect(),
    }
}

fn list_constant_latencies(
    latency: &Distribution<VirtualDuration>,
) -> impl Iterator<Item = Distribution<VirtualDuration>> {
    let highest = latency.get_parameter_range().1;
    list_round_durations(VirtualDuration::from_millis(1), highest)
        .chain([highest])
        .map(Distribution::Constant)
}
