//! The edits of a plan: bursts by one author, some of which conflict with the previous burst.

use std::collections::BTreeSet;

use syncsim_core::contract::schema::SchemaEditKind;
use syncsim_core::contract::{Contract, EditKind, OptionalEditKind};
use syncsim_core::contract::{ItemEffect, SizeMeaning, get_item_effect};
use syncsim_core::distribution::{Distribution, Sampler};
use syncsim_core::id::{ClientId, ItemId, NotebookId, StepId};
use syncsim_core::plan::{Action, EditIntent, MAX_EDIT_BYTES, Step};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::edit_kinds::EditKinds;
use super::features::FeatureSelection;
use super::items::NotebookItems;
use super::notebooks::Notebooks;
use super::weighted_index::WeightedIndex;

use crate::scenario::{MAX_EDIT_COUNT, MAX_ENTRY_COUNT, Scenario, Workload};

/// Only this many of a notebook's oldest items are drawn by popularity.
const MAX_POPULAR_ITEM_COUNT: usize = 512;
/// The time from a burst's start to the start of a conflicting one: around a round trip.
const CONFLICT_DELAY: Distribution<VirtualDuration> =
    Distribution::LogUniform(VirtualDuration(100), VirtualDuration::from_secs(2));

/// An edit whose kind and target are not chosen yet.
struct ScheduledEdit {
    at: VirtualTime,
    client: ClientId,
    notebook: NotebookId,
    /// Bursts that conflict share one group, and the edits of a group mostly share one target.
    group_index: u32,
}

/// Returns the edits in order of time, with the IDs 1, 2, 3 and so on.
pub(super) fn generate_edits(
    scenario: &Scenario,
    features: &FeatureSelection<'_>,
    kinds: &EditKinds<'_>,
    notebooks: &Notebooks,
    duration: VirtualDuration,
    key: RandomKey,
) -> Vec<Step> {
    let workload = &scenario.workload;
    let edit_count = draw_edit_count(scenario, key);
    let key = key.derive_named("workload");
    let schedule = schedule_edits(
        workload,
        notebooks,
        edit_count,
        duration,
        key.derive_named("bursts"),
    );
    let exponent = workload
        .note_zipf_exponent
        .sample(key.derive_named("note_zipf_exponent"));
    let mut chooser = EditChooser {
        kinds,
        popularity: WeightedIndex::from_zipf(exponent, edit_count.min(MAX_POPULAR_ITEM_COUNT)),
        insert_bytes: Sampler::new(&workload.insert_bytes),
        delete_bytes: Sampler::new(&workload.delete_bytes),
        non_ascii_probability: workload
            .non_ascii_probability
            .sample(key.derive_named("non_ascii")),
        items: vec![Vec::new(); notebooks.get_notebook_count()],
        group_targets: vec![None; edit_count],
    };
    let key = key.derive_named("edits");
    let create_step = |(id, edit): (u32, &ScheduledEdit)| Step {
        id: StepId(id),
        at: edit.at,
        action: Action::Edit(chooser.choose_intent(ItemId(id), edit, key.derive(id.into()))),
        process: None,
    };
    let mut steps: Vec<_> = (1..).zip(&schedule).map(create_step).collect();
    if features.is_selected("large_inserts") {
        let key = key.derive_named("large_inserts");
        enlarge_insertions(workload, features.contract, &mut steps, key);
    }
    steps
}

/// Gives a few edits a size at which engines split messages, pages and storage blocks.
fn enlarge_insertions(
    workload: &Workload,
    contract: &Contract,
    steps: &mut [Step],
    key: RandomKey,
) {
    let content_kind = find_content_kind(contract);
    let is_candidate = |step: &Step| {
        (step.action.get_edit())
            .is_some_and(|edit| is_sized_insertion(content_kind.as_ref(), &edit.kind))
    };
    let mut candidates = None;
    for index in 0..workload.large_insert_count.sample(key).min(MAX_ENTRY_COUNT) {
        let key = key.derive(index.into());
        let start = key.draw_below(steps.len() as u64) as usize;
        let candidates = candidates.get_or_insert_with(|| {
            BTreeSet::from_iter((0..steps.len()).filter(|&index| is_candidate(&steps[index])))
        });
        let Some(&step_index) = candidates.range(start..).next().or(candidates.first()) else {
            return;
        };
        candidates.remove(&step_index);
        if let Action::Edit(edit) = &mut steps[step_index].action {
            edit.size_bytes = workload
                .large_insert_bytes
                .sample(key.derive(0))
                .clamp(1, MAX_EDIT_BYTES);
        }
    }
}

/// Returns the kind of `contract` whose size the model uses. Without text edits, a title or a
/// column gets the large content.
pub(super) fn find_content_kind(contract: &Contract) -> Option<EditKind> {
    let is_text_insertion = |kind: &&EditKind| {
        SchemaEditKind::from_edit_kind(kind).is_some()
            && kind.get_properties().size == SizeMeaning::InsertedBytes
    };
    (contract.edit_kinds.get(&EditKind::InsertText))
        .or_else(|| contract.edit_kinds.iter().find(is_text_insertion))
        .or_else(|| {
            contract
                .edit_kinds
                .get(&OptionalEditKind::WriteEdgeCase.into())
        })
        .cloned()
}

fn is_sized_insertion(content_kind: Option<&EditKind>, kind: &EditKind) -> bool {
    match content_kind {
        None | Some(EditKind::InsertText) => {
            kind.get_properties().size == SizeMeaning::InsertedBytes
        }
        Some(content_kind) => kind == content_kind,
    }
}

pub(super) fn draw_edit_count(scenario: &Scenario, key: RandomKey) -> usize {
    let edit_count = scenario.edit_count.sample(key.derive_named("workload"));
    edit_count.clamp(1, MAX_EDIT_COUNT) as usize
}

fn schedule_edits(
    workload: &Workload,
    notebooks: &Notebooks,
    edit_count: usize,
    duration: VirtualDuration,
    key: RandomKey,
) -> Vec<ScheduledEdit> {
    let lengths = Sampler::new(&workload.burst_length);
    let gaps = Sampler::new(&workload.burst_gap);
    let conflict_delays = Sampler::new(&CONFLICT_DELAY);
    let conflict_probability = workload.conflict_probability.sample(key);
    let mut edits: Vec<ScheduledEdit> = Vec::with_capacity(edit_count);
    let mut previous_burst_start = 0;
    while edits.len() < edit_count {
        let key = key.derive(edits.len() as u64);
        let previous_burst = edits.get(previous_burst_start);
        let mut edit = match previous_burst.filter(|_| key.draw_bool(conflict_probability)) {
            Some(previous) => ScheduledEdit {
                at: previous.at + conflict_delays.sample(key.derive_named("time")),
                client: notebooks.draw_peer(
                    previous.notebook,
                    previous.client,
                    key.derive_named("author"),
                ),
                ..*previous
            },
            None => {
                let notebook = notebooks.draw_notebook(key.derive_named("notebook"));
                ScheduledEdit {
                    at: VirtualTime(key.derive_named("time").draw_below(duration.0)),
                    client: notebooks.draw_author(notebook, key.derive_named("author")),
                    notebook,
                    group_index: edits.len() as u32,
                }
            }
        };
        previous_burst_start = edits.len();
        let length = lengths.sample(key.derive_named("length")) as usize;
        for index in 0..length.clamp(1, edit_count - edits.len()) {
            // A burst that would pass the barrier continues at the start of the plan.
            edit.at.0 %= duration.0.max(1);
            edits.push(ScheduledEdit { ..edit });
            edit.at = edit.at + gaps.sample(key.derive(index as u64));
        }
    }
    edits.sort_by_key(|edit| edit.at);
    edits
}

struct EditChooser<'a> {
    kinds: &'a EditKinds<'a>,
    popularity: WeightedIndex,
    insert_bytes: Sampler<u32>,
    delete_bytes: Sampler<u32>,
    non_ascii_probability: Probability,
    /// For each notebook, the items of each collection.
    items: Vec<Vec<NotebookItems>>,
    /// The latest target of each group of bursts, with the index of its collection.
    group_targets: Vec<Option<(usize, ItemId)>>,
}

impl EditChooser<'_> {
    fn choose_intent(
        &mut self,
        new_item: ItemId,
        edit: &ScheduledEdit,
        key: RandomKey,
    ) -> EditIntent {
        let mut kind = self.kinds.draw_kind(edit.client, key.derive_named("kind"));
        let target_key = key.derive_named("target");
        let (creation, index) = self.kinds.select_collection(kind, target_key.derive(1));
        let collections = &mut self.items[edit.notebook.0 as usize];
        collections.resize_with(collections.len().max(index + 1), NotebookItems::default);
        let items = &mut collections[index];
        let group_entry = &mut self.group_targets[edit.group_index as usize];
        let group_target = group_entry.and_then(|entry| (entry.0 == index).then_some(entry.1));
        let is_recreation =
            OptionalEditKind::from_edit_kind(kind) == Some(OptionalEditKind::RecreateItem);
        let mut target = match get_item_effect(kind) {
            ItemEffect::Create => None,
            ItemEffect::Delete => items.draw_deletion(group_target, target_key),
            ItemEffect::Update if is_recreation && items.has_deleted_item() => items.restore_item(),
            ItemEffect::Update => {
                let drawn_target = items.draw_target(&self.popularity, target_key);
                let is_continued = key.derive_named("continuation").draw_below(5) > 0;
                group_target.filter(|_| is_continued).or(drawn_target)
            }
        };
        if let Some(creation) = creation.filter(|_| target.is_none() || items.is_empty()) {
            kind = creation;
            target = None;
            items.record_creation(new_item);
            *group_entry = Some((index, new_item));
        } else {
            let next_target = target.filter(|_| get_item_effect(kind) != ItemEffect::Delete);
            *group_entry = next_target.map(|item| (index, item));
        }
        let sizes = if kind.get_properties().size == SizeMeaning::DeletedBytes {
            &self.delete_bytes
        } else {
            &self.insert_bytes
        };
        EditIntent {
            client: edit.client,
            notebook: edit.notebook,
            kind: kind.clone(),
            target,
            selector: draw_selector(key.derive_named("selector")),
            size_bytes: sizes
                .sample(key.derive_named("size"))
                .clamp(1, MAX_EDIT_BYTES),
            non_ascii: key
                .derive_named("non_ascii")
                .draw_bool(self.non_ascii_probability),
        }
    }
}

/// A quarter of the selectors are below 4, so that concurrent edits often meet at one position.
fn draw_selector(key: RandomKey) -> u32 {
    let bound = if key.derive(0).draw_below(4) == 0 {
        4
    } else {
        1 << 32
    };
    key.draw_below(bound) as u32
}
