//! Lowers the count of each bulk step. The lowest count that fails often is the engine's limit plus 1.

use syncsim_core::id::StepId;
use syncsim_core::plan::{Action, Step};
use syncsim_core::time::VirtualDuration;

use crate::search::{Search, SearchResult};

/// Brings each count within a factor of 2 of the lowest, in few candidates. All later ones cost that much less.
pub(super) fn reduce_bulk_counts(search: &mut Search<'_>) -> SearchResult {
    for id in search.list_step_ids(is_bulk_step) {
        bisect_count(search, id, |passing_count| passing_count * 2)?;
    }
    Ok(())
}

/// Finds the lowest count of each bulk step, and makes its edits simultaneous if it can.
pub(super) fn minimize_bulk_steps(search: &mut Search<'_>) -> SearchResult {
    for id in search.list_step_ids(is_bulk_step) {
        search.try_step_change(id, |step| {
            if let Action::BulkEdit(bulk) = &mut step.action {
                bulk.duration = VirtualDuration::ZERO;
            }
        })?;
        // This pass runs repeatedly, and one candidate shows that a count still is the lowest.
        let count = get_count(search, id);
        if try_count(search, id, count.saturating_sub(1))? {
            bisect_count(search, id, |passing_count| passing_count + 1)?;
        }
    }
    Ok(())
}

fn is_bulk_step(step: &Step) -> bool {
    matches!(step.action, Action::BulkEdit(_))
}

fn get_count(search: &Search<'_>, id: StepId) -> u32 {
    search.get_plan().find_step(id).map_or(1, Step::count_ids)
}

/// Ends once the failing count is at most `compute_bound` of a count that does not fail.
fn bisect_count(
    search: &mut Search<'_>,
    id: StepId,
    compute_bound: fn(u32) -> u32,
) -> SearchResult {
    let mut passing_count = 1;
    if try_count(search, id, 1)? {
        return Ok(());
    }
    let mut failing_count = get_count(search, id);
    while failing_count > compute_bound(passing_count) {
        // The geometric mean, because the cost of a candidate grows with its count.
        let mean = (u64::from(passing_count) * u64::from(failing_count)).isqrt() as u32;
        let count = mean.max(passing_count + 1);
        if try_count(search, id, count)? {
            failing_count = count;
        } else {
            passing_count = count;
        }
    }
    Ok(())
}

/// A count below 2 makes the step an ordinary edit.
fn try_count(search: &mut Search<'_>, id: StepId, count: u32) -> SearchResult<bool> {
    search.try_step_change(id, |step| match &mut step.action {
        Action::BulkEdit(bulk) if count > 1 => bulk.count = count,
        Action::BulkEdit(bulk) => step.action = bulk.edit.clone().into(),
        _ => {}
    })
}
