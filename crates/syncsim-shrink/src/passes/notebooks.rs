//! Removes notebooks, with their edits.

use std::collections::BTreeSet;

use crate::candidate::retain_notebooks;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

pub(super) fn remove_notebooks(search: &mut Search<'_>, chunk_counts: ChunkCounts) -> SearchResult {
    let clients = search.get_plan().clients.iter();
    let mut notebooks: BTreeSet<_> = clients
        .flat_map(|client| client.notebooks.iter().copied())
        .collect();
    notebooks.retain(|&notebook| Some(notebook) != search.get_witness().notebook);
    search.remove_elements(Vec::from_iter(notebooks), chunk_counts, |plan, removed| {
        retain_notebooks(plan, |notebook| !removed.contains(&notebook));
    })
}
