//! Resolves the target of an edit intent against what its author sees.
//!
//! A fallback is chosen by rendezvous hashing, so it changes only if the chosen item disappears.
//! That keeps an edit's meaning while the shrinker deletes unrelated steps.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::{FieldHistory, History};
use crate::contract::schema::Collection;
use crate::contract::{ItemEffect, get_item_effect};
use crate::engine::{EngineResult, InvalidRead};
use crate::id::{EditId, ItemId, NotebookId};
use crate::model::{Model, StateReader};
use crate::plan::{Action, EditIntent, Plan};
use crate::random::RandomKey;

/// A deletion of an absent item chooses among this many most recently deleted ones.
const RECENT_DELETION_COUNT: usize = 4;
/// An edit lists a notebook only while at most this many items were created in it. Beyond that it
/// chooses among a sample, so that its cost does not grow with the notebook.
const MAX_LISTED_ITEM_COUNT: usize = 8_192;
/// The number of draws for one sample.
const SAMPLE_DRAW_COUNT: usize = 32;

fn is_deletion(intent: &EditIntent) -> bool {
    get_item_effect(&intent.kind) == ItemEffect::Delete
}

/// Returns the items that `plan` both creates and deletes.
pub(super) fn find_deletion_targets(plan: &Plan) -> BTreeSet<ItemId> {
    let targets: BTreeSet<ItemId> = (plan.steps.iter())
        .filter_map(|step| match &step.action {
            Action::Edit(intent) if is_deletion(intent) => intent.target,
            _ => None,
        })
        .collect();
    let created_items = plan.steps.iter().map(|step| ItemId(step.id.0));
    created_items.filter(|id| targets.contains(id)).collect()
}

impl<F: FieldHistory> History<F> {
    /// Reads the item `id` for the author of `edit`, and records what that showed.
    pub fn read_item<M: Model<Item = F::Item>>(
        &mut self,
        edit: EditId,
        id: ItemId,
        reader: &mut dyn StateReader<M>,
    ) -> EngineResult<Option<F::Item>> {
        let item = reader.read_item(id)?;
        match (self.items.get_mut(id), &item) {
            (Some(history), Some(item)) => {
                if self.recreates_items && history.existence.is_none() {
                    history.early_readers.push(edit);
                }
                history.record_read(edit, item);
            }
            (Some(history), None) if !self.has_partial_cache && !self.is_author_subscriber => {
                if let Some(existence) = &mut history.existence {
                    existence.record_read(edit, &false);
                }
            }
            _ => {}
        }
        Ok(item)
    }

    /// Returns some items that no edit has deleted, if `notebook` is too large to list. They are
    /// the oldest ones without `key`. The author of an edit need not see them.
    pub fn sample_items(
        &self,
        notebook: NotebookId,
        key: Option<RandomKey>,
    ) -> Option<Vec<ItemId>> {
        let ids =
            (self.notebook_items.get(&notebook)).filter(|ids| ids.len() > MAX_LISTED_ITEM_COUNT)?;
        // One key yields the same items until the notebook doubles, so that a burst keeps its item.
        let bound = 1 << ids.len().ilog2();
        let draw_index = |draw: usize| {
            key.map_or(draw, |key| {
                key.derive(draw as u64).draw_below(bound) as usize
            })
        };
        let sample = (0..SAMPLE_DRAW_COUNT).map(|draw| ids[draw_index(draw)]);
        Some(
            sample
                .filter(|&id| self.items[id].deletions.is_empty())
                .collect(),
        )
    }

    /// Returns an item that an edit has deleted and that the author of `edit` does not see. A
    /// re-creation prefers the intent's target.
    pub fn select_absent_target<M: Model<Item = F::Item>>(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        is_recreation: bool,
        reader: &mut dyn StateReader<M>,
    ) -> EngineResult<Option<ItemId>> {
        // A subscriber may lack an item that exists, even one that it has just created again.
        if self.is_author_subscriber || (is_recreation && !self.recreates_items) {
            return Ok(None);
        }
        let deleted_items = self
            .deleted_items
            .get(&intent.notebook)
            .into_iter()
            .flatten();
        let mut candidates: Vec<ItemId> = deleted_items
            .rev()
            .take(RECENT_DELETION_COUNT)
            .copied()
            .collect();
        candidates.sort_by_key(|id| RandomKey(intent.selector.into()).derive(id.0.into()));
        let is_deleted = |id: &ItemId| {
            (self.get_item(*id))
                .is_some_and(|item| item.notebook == intent.notebook && item.existence.is_some())
        };
        let preferred_id = intent.target.filter(|id| is_recreation && is_deleted(id));
        for id in preferred_id.into_iter().chain(candidates) {
            if self.read_item(edit, id, reader)?.is_none() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns the intent's target, or another visible item, or `None` if there is none. The item is
    /// in `collection`, if that is given.
    ///
    /// A deletion falls back only to an item that the plan deletes anyway, so that the items which
    /// the plan keeps still show every loss.
    pub fn select_target<M: Model<Item = F::Item>>(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        collection: Option<&Rc<Collection>>,
        reader: &mut dyn StateReader<M>,
    ) -> EngineResult<Option<(ItemId, F::Item)>> {
        let is_eligible = |history: &Self, id| {
            history.get_item(id).is_some_and(|item| {
                item.notebook == intent.notebook
                    && collection.is_none_or(|collection| Rc::ptr_eq(collection, &item.collection))
            })
        };
        if let Some(id) = intent.target
            && is_eligible(self, id)
            && let Some(item) = self.read_item(edit, id, reader)?
        {
            return Ok(Some((id, item)));
        }
        let is_restricted = is_deletion(intent)
            && (intent.target).is_some_and(|id| self.deletion_targets.contains(&id));
        let key = RandomKey(intent.target.map_or(u64::MAX, |id| id.0.into()));
        let mut sample = self.sample_items(intent.notebook, Some(key));
        if let Some(sample) = sample.as_mut().filter(|_| is_restricted) {
            let pending = (self.pending_deletions)
                .range((intent.notebook, ItemId(0))..=(intent.notebook, ItemId(u32::MAX)));
            *sample = pending.take(SAMPLE_DRAW_COUNT).map(|&(_, id)| id).collect();
        }
        for &id in sample.iter().flatten() {
            if is_eligible(self, id)
                && let Some(item) = self.read_item(edit, id, reader)?
            {
                return Ok(Some((id, item)));
            }
        }
        if is_restricted && sample.is_some() {
            return Ok(None);
        }
        let mut candidates = reader.list_items()?;
        candidates.retain(|id| !is_restricted || self.deletion_targets.contains(id));
        if self.collections.len() > 1 {
            candidates.retain(|&id| is_eligible(self, id));
        }
        let compute_rank = |id: ItemId| key.derive(id.0.into());
        while let Some(index) = (0..candidates.len()).min_by_key(|&i| compute_rank(candidates[i])) {
            let id = candidates.swap_remove(index);
            if !is_eligible(self, id) {
                continue;
            }
            match self.read_item(edit, id, reader)? {
                Some(item) => return Ok(Some((id, item))),
                None if self.has_partial_cache => {}
                None => return Err(InvalidRead::UnreadableItem(id).into()),
            }
        }
        Ok(None)
    }
}
