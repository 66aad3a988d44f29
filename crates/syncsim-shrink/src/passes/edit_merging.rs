//! Replaces a run of one client's edits with one insertion of about the same volume, for failures
//! that need a number of bytes in a log, a page or a message.

use std::collections::BTreeSet;

use syncsim_core::contract::EditKind;
use syncsim_core::id::StepId;
use syncsim_core::plan::{MAX_EDIT_BYTES, Plan};

use super::edit_values::change_edit;
use crate::reduction::ChunkCounts;
use crate::search::{Search, SearchResult};

/// Guesses at the bytes that an engine stores for an edit besides its content.
const OVERHEAD_BYTES: [u32; 3] = [32, 96, 384];
/// The edits of a client are merged only if they are at least this part of the steps. Fewer would
/// save little, and each client costs dozens of candidates.
const MIN_STEP_SHARE_DIVISOR: usize = 8;
const CHUNK_COUNTS: ChunkCounts = ChunkCounts::new(1, 8);

pub(super) fn merge_edits(search: &mut Search<'_>) -> SearchResult {
    if !search.contract.edit_kinds.contains(&EditKind::InsertText) {
        return Ok(());
    }
    let clients: Vec<_> = search
        .get_plan()
        .clients
        .iter()
        .map(|client| client.id)
        .collect();
    for overhead_bytes in OVERHEAD_BYTES {
        for &client in &clients {
            let witness = search.get_witness_step().map(|step| step.id);
            let ids = search.list_step_ids(|step| {
                Some(step.id) != witness
                    && step
                        .action
                        .get_edit()
                        .is_some_and(|edit| edit.client == client)
            });
            if ids.len() * MIN_STEP_SHARE_DIVISOR < search.get_plan().steps.len() {
                continue;
            }
            search.remove_elements(ids, CHUNK_COUNTS, |plan, ids| {
                merge_run(plan, ids, overhead_bytes)
            })?;
        }
    }
    Ok(())
}

/// Keeps the first and the last edit of `ids`: one may create the item, and the other gets the volume.
fn merge_run(plan: &mut Plan, ids: &BTreeSet<StepId>, overhead_bytes: u32) {
    let run: Vec<_> = plan
        .steps
        .iter()
        .filter(|step| ids.contains(&step.id))
        .collect();
    let [first, _, .., last] = run[..] else {
        return;
    };
    let first = first.id;
    let last = last.id;
    let sizes = run
        .iter()
        .filter_map(|step| step.action.get_edit())
        .map(|edit| edit.size_bytes + overhead_bytes);
    let size_bytes = sizes.fold(0, u32::saturating_add).min(MAX_EDIT_BYTES);
    plan.steps
        .retain(|step| step.id == first || step.id == last || !ids.contains(&step.id));
    for step in plan.steps.iter_mut().filter(|step| step.id == last) {
        change_edit(step, |edit| {
            (edit.kind, edit.size_bytes) = (EditKind::InsertText, size_bytes)
        });
    }
}
