//! Removes steps in chunks.

use std::collections::BTreeSet;

use syncsim_core::plan::Step;

use crate::candidate::{is_edit, remove_steps};
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

/// Removes faults and edits separately, because a fault that matters is rarely adjacent to all the
/// edits that matter.
pub(super) fn remove_step_chunks(
    search: &mut Search<'_>,
    chunk_counts: ChunkCounts,
) -> SearchResult {
    remove_edit_chunks(search, chunk_counts)?;
    let ids = search.list_step_ids(|step| !is_edit(step));
    search.remove_elements(ids, chunk_counts, remove_steps)
}

pub(super) fn remove_edit_chunks(
    search: &mut Search<'_>,
    chunk_counts: ChunkCounts,
) -> SearchResult {
    let witness = search.get_witness_step().map(|step| step.id);
    let ids = search.list_step_ids(|step| is_edit(step) && Some(step.id) != witness);
    search.remove_elements(ids, chunk_counts, remove_steps)
}

/// Removes all edits of an item together, its creation included.
pub(super) fn remove_edits_by_target(
    search: &mut Search<'_>,
    chunk_counts: ChunkCounts,
) -> SearchResult {
    let get_item = |step: &Step| {
        Some(
            step.action
                .get_edit()?
                .target
                .map_or(step.id.0, |item| item.0),
        )
    };
    let mut items: BTreeSet<_> = search
        .get_plan()
        .steps
        .iter()
        .filter_map(get_item)
        .collect();
    let witness_items = [
        search.get_witness().item.map(|item| item.0),
        search.get_witness_step().and_then(get_item),
    ];
    items.retain(|&item| !witness_items.contains(&Some(item)));
    search.remove_elements(Vec::from_iter(items), chunk_counts, |plan, removed| {
        plan.steps
            .retain(|step| get_item(step).is_none_or(|item| !removed.contains(&item)));
    })
}
