//! Imports: one client adds many large notes or rows while it is offline.
//!
//! Its outbox, and then what its peers download, exceeds the usual limit of 1 MiB for a request. An
//! import ends its plan and has few readers, so that its size costs little.

use syncsim_core::contract::{FaultKind, ItemEffect};
use syncsim_core::id::{ClientId, ItemId};
use syncsim_core::plan::{Action, EditIntent, MAX_EDIT_BYTES, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualTime;

use super::Generator;
use super::faults::is_fault_stated;
use super::features::FeatureSelection;
use super::notebooks::Notebooks;
use super::workload::find_content_kind;
use crate::scenario::Workload;

/// One swarm seed in this many has an import, if it has a notebook for it.
const SEEDS_PER_IMPORT: u64 = 24;
/// An import has one note for this many edits of the plan.
const EDITS_PER_NOTE: usize = 400;
const MAX_NOTE_COUNT: usize = 12;
const MAX_MEMBER_COUNT: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct BulkImport {
    client: ClientId,
    start: VirtualTime,
}

/// In a few seeds, turns the last of `edits` into the creations and the texts of an import.
pub(super) fn insert_bulk_import(
    workload: &Workload,
    features: &FeatureSelection<'_>,
    notebooks: &Notebooks,
    edits: &mut [Step],
    key: RandomKey,
) -> Option<BulkImport> {
    let note_count = (edits.len() / EDITS_PER_NOTE).min(MAX_NOTE_COUNT);
    if !features.is_swarm()
        || workload.large_insert_count.is_zero()
        || key.derive_named("bulk_import").draw_below(SEEDS_PER_IMPORT) != 0
    {
        return None;
    }
    let contract = features.contract;
    let content_kind = find_content_kind(contract)?;
    let collection = content_kind.get_properties().collection;
    let creation = contract.edit_kinds.iter().find(|kind| {
        let properties = kind.get_properties();
        properties.effect == ItemEffect::Create
            && (collection.is_none() || properties.collection == collection)
    })?;
    let insertion = (edits.iter().filter_map(|step| step.action.get_edit()))
        .rfind(|edit| {
            edit.kind == content_kind
                && notebooks.get_members(edit.notebook).len() <= MAX_MEMBER_COUNT
        })?
        .clone();
    let size_bytes = (workload.large_insert_bytes.get_bounds().1).min(MAX_EDIT_BYTES.into()) as u32;
    let first_index = edits.len() - 2 * note_count;
    let start = edits.get(first_index)?.at;
    for steps in edits[first_index..].chunks_exact_mut(2) {
        steps[0].action = Action::Edit(EditIntent {
            kind: creation.clone(),
            target: None,
            ..insertion.clone()
        });
        steps[1].action = Action::Edit(EditIntent {
            target: Some(ItemId(steps[0].id.0)),
            size_bytes,
            ..insertion.clone()
        });
    }
    Some(BulkImport {
        client: insertion.client,
        start,
    })
}

impl Generator<'_> {
    /// Keeps the author of `import` offline until the barrier.
    pub(super) fn add_import_outage(&mut self, import: BulkImport) {
        if is_fault_stated(self.scenario, FaultKind::Offline)
            && self.features.is_fault_allowed(FaultKind::Offline)
        {
            let key = self.key.derive_named("import_outage");
            self.add_offline_period(import.start, import.client, self.end - import.start, key);
        }
    }
}
