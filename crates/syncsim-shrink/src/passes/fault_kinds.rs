//! Removes all steps of a fault kind at once.

use std::collections::BTreeSet;

use crate::candidate::is_edit;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

pub(super) fn remove_fault_kinds(
    search: &mut Search<'_>,
    chunk_counts: ChunkCounts,
) -> SearchResult {
    let faults = search.get_plan().steps.iter().filter(|step| !is_edit(step));
    let kinds: BTreeSet<_> = faults.map(|step| step.action.get_kind_name()).collect();
    search.remove_elements(Vec::from_iter(kinds), chunk_counts, |plan, removed| {
        plan.steps
            .retain(|step| !removed.contains(step.action.get_kind_name()));
    })
}
