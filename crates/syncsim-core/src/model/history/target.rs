//! Resolves the target of an edit intent against what its author sees.
//!
//! A fallback is chosen by rendezvous hashing, so it changes only if the chosen item disappears.
//! That keeps an edit's meaning while the shrinker deletes unrelated steps.

use std::collections::BTreeSet;

use super::{FieldHistory, History};
use crate::contract::{ItemEffect, get_item_effect};
use crate::engine::{EngineResult, InvalidRead};
use crate::id::{EditId, ItemId};
use crate::model::{Model, StateReader};
use crate::plan::{Action, EditIntent, Plan};
use crate::random::RandomKey;

/// A deletion of an absent item chooses among this many most recently deleted ones.
const RECENT_DELETION_COUNT: usize = 4;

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
        if let (Some(history), Some(item)) = (self.items.get_mut(&id), &item) {
            history.record_read(edit, item);
        }
        Ok(item)
    }

    /// Returns an item that an edit has deleted and that the author of `edit` does not see.
    pub fn select_absent_target<M: Model<Item = F::Item>>(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<M>,
    ) -> EngineResult<Option<ItemId>> {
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
        for id in candidates {
            if self.read_item(edit, id, reader)?.is_none() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns the intent's target, or another visible item, or `None` if there is none.
    ///
    /// A deletion falls back only to an item that the plan deletes anyway, so that the items which
    /// the plan keeps still show every loss.
    pub fn select_target<M: Model<Item = F::Item>>(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<M>,
    ) -> EngineResult<Option<(ItemId, F::Item)>> {
        if let Some(id) = intent.target
            && self.is_item_of(intent.notebook, id)
            && let Some(item) = self.read_item(edit, id, reader)?
        {
            return Ok(Some((id, item)));
        }
        let is_restricted = is_deletion(intent)
            && (intent.target).is_some_and(|id| self.deletion_targets.contains(&id));
        let key = RandomKey(intent.target.map_or(u64::MAX, |id| id.0.into()));
        let mut candidates = reader.list_items()?;
        candidates.retain(|id| !is_restricted || self.deletion_targets.contains(id));
        let compute_rank = |id: ItemId| key.derive(id.0.into());
        while let Some(index) = (0..candidates.len()).min_by_key(|&i| compute_rank(candidates[i])) {
            let id = candidates.swap_remove(index);
            if !self.is_item_of(intent.notebook, id) {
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
