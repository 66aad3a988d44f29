//! Removes steps in chunks.

use std::collections::BTreeSet;

use syncsim_core::plan::Step;

use crate::candidate::{is_edit, remove_steps};
use crate::search::{Search, SearchResult};

/// Removes faults and edits separately, because a fault that matters is rarely adjacent to all the
/// edits that matter.
pub(super) fn remove_step_chunks(
    search: &mut Search<'_, '_>,
    max_chunk_count: usize,
) -> SearchResult {
    remove_edit_chunks(search, max_chunk_count)?;
    let ids = search.list_step_ids(|step| !is_edit(step));
    search.remove_elements(ids, max_chunk_count, remove_steps)
}

pub(super) fn remove_edit_chunks(
    search: &mut Search<'_, '_>,
    max_chunk_count: usize,
) -> SearchResult {
    let witness = search.get_witness_step().map(|step| step.id);
    let ids = search.list_step_ids(|step| is_edit(step) && Some(step.id) != witness);
    search.remove_elements(ids, max_chunk_count, remove_steps)
}

/// Removes all edits of an item together, its creation included.
pub(super) fn remove_edits_by_target(
    search: &mut Search<'_, '_>,
    max_chunk_count: usize,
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
    search.remove_elements(Vec::from_iter(items), max_chunk_count, |plan, removed| {
        plan.steps
            .retain(|step| get_item(step).is_none_or(|item| !removed.contains(&item)));
    })
}
