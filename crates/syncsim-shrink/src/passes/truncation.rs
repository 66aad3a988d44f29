//! Moves the barrier earlier.

use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::candidate::truncate_plan;
use crate::search::{Search, SearchResult};

/// The time that is left after the last retained step, for what that step causes.
const MARGINS: [VirtualDuration; 2] = [
    VirtualDuration::from_secs(1),
    VirtualDuration::from_secs(120),
];

/// Tries to end the plan right after the witness edit, and then after longer and longer prefixes.
pub(super) fn truncate_end(search: &mut Search<'_>) -> SearchResult {
    let witness_time = search.get_witness_step().map(|step| step.at);
    let steps = &search.get_plan().steps;
    let start = steps.partition_point(|step| step.at <= witness_time.unwrap_or_default());
    let get_prefix_end = |divisor: usize| steps.get(start + (steps.len() - start) / divisor);
    let witness_ends = witness_time
        .into_iter()
        .flat_map(|time| MARGINS.map(|margin| time + margin));
    let prefix_ends = [64, 16, 4, 2]
        .into_iter()
        .filter_map(get_prefix_end)
        .chain(steps.last());
    let barriers: Vec<VirtualTime> = witness_ends
        .chain(prefix_ends.map(|step| step.at + MARGINS[1]))
        .collect();
    for barrier in barriers {
        if barrier < search.get_plan().barrier
            && search.try_change(|plan| truncate_plan(plan, barrier))?
        {
            break;
        }
    }
    Ok(())
}
