//! Makes the remaining steps stronger, so that fewer of them suffice.
//!
//! A failure that needs a threshold, such as the log size that starts a compaction or the capacity of
//! a cache, keeps many edits that only add volume. One of the engine's fault points, a restart or one
//! large edit can replace them.

use syncsim_core::contract::is_fault_allowed;
use syncsim_core::contract::{EditKind, FaultKind};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{NodeId, StepId};
use syncsim_core::plan::{Action, Plan, Step, UnsyncedWrites, action};
use syncsim_core::random::Probability;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::edit_values::change_edit;
use super::steps::{remove_edit_chunks, remove_step_chunks};
use crate::candidate::is_edit;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};
use crate::sizes::{MAX_READABLE_STEP_COUNT, MAX_SMALL_STEP_COUNT};

/// The most often sufficient size is first (journal/shrinker.md).
const LARGE_EDIT_BYTES: [u32; 3] = [2_048, 256, 32_768];
/// Each of this many first and last edits is also enlarged on its own.
const MAX_SINGLE_EDIT_COUNT: usize = 4;
/// The backend restarts at the end of this many longest faults.
const MAX_RESTART_COUNT: usize = 4;
const LONG_SYNC_LATENCIES: [VirtualDuration; 5] = [
    VirtualDuration::from_secs(20),
    VirtualDuration::from_secs(8),
    VirtualDuration::from_secs(3),
    VirtualDuration::from_secs(1),
    VirtualDuration::from_millis(300),
];

pub(super) fn amplify_steps(search: &mut Search<'_>) -> SearchResult {
    lengthen_syncs(search)?;
    restart_backend(search)?;
    enlarge_edits(search)?;
    enable_fault_points(search)
}

fn try_amplification(
    search: &mut Search<'_>,
    amplify_plan: impl FnOnce(&mut Plan),
) -> SearchResult<bool> {
    search.try_exploration(|search| {
        if !search.try_change(amplify_plan)? {
            return Ok(());
        }
        let step_count = search.get_plan().steps.len();
        // An amplification that helps a long plan makes a quarter of its edits unnecessary.
        if step_count > MAX_READABLE_STEP_COUNT {
            remove_edit_chunks(search, ChunkCounts::new(2, 4))?;
            if search.get_plan().steps.len() == step_count {
                return Ok(());
            }
        }
        let is_large = search.get_plan().steps.len() > MAX_SMALL_STEP_COUNT;
        remove_step_chunks(
            search,
            if is_large {
                ChunkCounts::new(1, 8)
            } else {
                ChunkCounts::FINE
            },
        )
    })
}

/// Widens the window of a race with a sync, so that the failure survives more changes of timing.
fn lengthen_syncs(search: &mut Search<'_>) -> SearchResult {
    for id in search.list_step_ids(|step| matches!(step.action, Action::SyncLatency(_))) {
        for latency in LONG_SYNC_LATENCIES.map(Distribution::Constant) {
            if search.try_step_change(id, |step| {
                step.action = Action::SyncLatency(action::SyncLatency { latency })
            })? {
                break;
            }
        }
    }
    Ok(())
}

/// Empties the backend's caches whenever a client returns from a long fault.
fn restart_backend(search: &mut Search<'_>) -> SearchResult {
    if !is_fault_allowed(search.contract, FaultKind::BackendCrash) {
        return Ok(());
    }
    let mut periods: Vec<_> = search
        .get_plan()
        .steps
        .iter()
        .filter_map(get_absence)
        .collect();
    periods.sort_unstable();
    let barrier = search.get_plan().barrier;
    let create_restart = |&(_, end): &(VirtualDuration, VirtualTime)| Step {
        id: search.allocate_step_id(),
        at: end.min(barrier),
        action: create_backend_restart(),
        process: None,
    };
    let restarts: Vec<_> = periods
        .iter()
        .rev()
        .take(MAX_RESTART_COUNT)
        .map(create_restart)
        .collect();
    try_amplification(search, |plan| plan.steps.extend(restarts)).map(drop)
}

/// Returns the length and the end of the period in which `step` keeps a node away.
pub(super) fn get_absence(step: &Step) -> Option<(VirtualDuration, VirtualTime)> {
    if step.action.as_kind().delays_first_start() {
        return Some((step.at.into(), step.at));
    }
    (step.action.list_durations().next()).map(|duration| (duration, step.at + duration))
}

pub(super) fn create_backend_restart() -> Action {
    Action::Crash(action::Crash {
        node: NodeId::Backend,
        trigger: None,
        unsynced_writes: UnsyncedWrites::Keep,
        downtime: VirtualDuration::ZERO,
    })
}

fn enable_fault_points(search: &mut Search<'_>) -> SearchResult {
    for name in search.contract.fault_points.clone() {
        let id = search.allocate_step_id();
        try_amplification(search, |plan| {
            enable_fault_point(plan, id, name, Probability::ONE)
        })?;
    }
    Ok(())
}

/// Replaces the steps of the fault point `name` with the step `id` at time 0.
pub(super) fn enable_fault_point(
    plan: &mut Plan,
    id: StepId,
    name: String,
    probability: Probability,
) {
    let is_replaced = |step: &Step| matches!(&step.action, Action::FaultPoint(action::FaultPoint { name: other, .. }) if *other == name);
    plan.steps.retain(|step| !is_replaced(step));
    let at = VirtualTime::default();
    let action = Action::FaultPoint(action::FaultPoint { name, probability });
    plan.steps.insert(
        0,
        Step {
            id,
            at,
            action,
            process: None,
        },
    );
}

fn enlarge_edits(search: &mut Search<'_>) -> SearchResult {
    let ids = search.list_step_ids(is_edit);
    let has_text = search.contract.edit_kinds.contains(&EditKind::InsertText);
    let enlarge_selection = |plan: &mut Plan, selection: &[StepId], size_bytes: u32| {
        for step in plan
            .steps
            .iter_mut()
            .filter(|step| selection.contains(&step.id))
        {
            change_edit(step, |edit| {
                edit.size_bytes = edit.size_bytes.max(size_bytes);
                if has_text && selection.len() <= MAX_SINGLE_EDIT_COUNT {
                    edit.kind = EditKind::InsertText;
                }
            });
        }
    };
    // Enlarging every edit of a large plan would cost far more than the original execution.
    let all_edits = Some(&ids[..]).filter(|ids| ids.len() <= MAX_SMALL_STEP_COUNT);
    let last_edits = &ids[ids.len().saturating_sub(MAX_SINGLE_EDIT_COUNT)..];
    for size_bytes in LARGE_EDIT_BYTES {
        let single_edits = ids
            .chunks(1)
            .take(MAX_SINGLE_EDIT_COUNT)
            .chain(last_edits.chunks(1));
        for selection in single_edits.chain([last_edits]).chain(all_edits) {
            if try_amplification(search, |plan| {
                enlarge_selection(plan, selection, size_bytes)
            })? {
                return Ok(());
            }
        }
    }
    Ok(())
}
