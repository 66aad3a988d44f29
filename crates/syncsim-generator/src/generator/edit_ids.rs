//! Edit IDs that do not tell which of two clients' edits came first.
//!
//! IDs that ascend with time are a perfect clock, which no real device has. An engine that orders
//! writes or breaks ties by them would pass. The IDs of one client still ascend, so an engine may key
//! its outbox by them.

use std::collections::BTreeMap;

use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;

/// One swarm seed in this many numbers its edits client by client.
const SEEDS_PER_GROUPED_PLAN: u64 = 4;

/// In some seeds, gives each client a consecutive range of the edit IDs, in a random order of clients.
pub(super) fn group_edit_ids_by_client(plan: &mut Plan, key: RandomKey) {
    let key = key.derive_named("edit_ids");
    if key.draw_below(SEEDS_PER_GROUPED_PLAN) != 0 {
        return;
    }
    let mut edits: Vec<_> = (plan.steps.iter())
        .filter_map(|step| {
            Some((
                key.derive(step.action.get_edit()?.client.0.into()).0,
                step.id,
            ))
        })
        .collect();
    let mut ascending_ids: Vec<_> = edits.iter().map(|&(_, id)| id).collect();
    ascending_ids.sort_unstable();
    edits.sort_unstable();
    let new_ids: BTreeMap<_, _> = edits.iter().map(|&(_, id)| id).zip(ascending_ids).collect();
    plan.replace_step_ids(&new_ids);
}
