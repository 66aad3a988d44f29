//! The edits of a reference to a parent.

use super::{EditBuilder, Slot};
use crate::contract::schema::FieldType;
use crate::engine::EngineResult;
use crate::id::ItemId;
use crate::model::Model;
use crate::model::record::Record;
use crate::model::schema::edit::Change;
use crate::random::RandomKey;

/// Half of the moves choose among this many oldest items, so that concurrent moves form cycles.
const POPULAR_PARENT_COUNT: usize = 4;
/// The number of parents that a move considers before it gives up.
const MAX_PARENT_ATTEMPT_COUNT: usize = 4;

/// Keeps the `count` IDs of the lowest rank, in ascending order of rank.
fn keep_lowest(ids: &mut Vec<ItemId>, count: usize, compute_rank: impl Fn(&ItemId) -> u64) {
    if ids.len() > count {
        ids.select_nth_unstable_by_key(count, &compute_rank);
        ids.truncate(count);
    }
    ids.sort_unstable_by_key(compute_rank);
}

impl<I: Record, M: Model<Item = I>> EditBuilder<'_, I, M> {
    pub(super) fn write_parent(&mut self, slot: &Slot<'_, I>, parent: Option<ItemId>) -> Change {
        let edit = self.edit;
        let register = &mut self.get_fields(slot).get_parent_mut(slot.index).register;
        register.record_write(edit, &slot.seen.read_parent(slot.field), parent);
        Change::SetParent { parent }
    }

    /// Returns a parent other than the current one that forms no cycle on the author, if any.
    pub(super) fn select_parent(
        &mut self,
        slot: &Slot<'_, I>,
    ) -> EngineResult<Option<Option<ItemId>>> {
        let selector = slot.selector;
        let current_parent = slot.seen.read_parent(slot.field);
        if selector % 8 == 7 && current_parent.is_some() {
            return Ok(Some(None));
        }
        let is_popular = selector.is_multiple_of(2);
        let key = RandomKey(selector.into());
        let sample =
            (self.history).sample_items(self.intent.notebook, (!is_popular).then_some(key));
        let mut candidates = sample.map_or_else(|| self.reader.list_items(), Ok)?;
        candidates.retain(|&id| id != slot.id && Some(id) != current_parent);
        if let (FieldType::Reference(name), 2..) =
            (&slot.field.field_type, self.kinds.collections.len())
        {
            candidates.retain(|&id| {
                (self.history.get_item(id)).is_some_and(|item| item.collection.name == *name)
            });
        }
        if is_popular {
            keep_lowest(&mut candidates, POPULAR_PARENT_COUNT, |id| id.0.into());
        }
        keep_lowest(&mut candidates, MAX_PARENT_ATTEMPT_COUNT, |id| {
            key.derive(id.0.into()).0
        });
        for parent in candidates {
            if self.history.is_item_of(self.intent.notebook, parent)
                && self.is_valid_parent(slot.id, parent)?
            {
                return Ok(Some(Some(parent)));
            }
        }
        Ok(current_parent.map(|_| None))
    }

    /// Returns true if `parent` is visible and its ancestors include neither `child` nor a cycle.
    pub(super) fn is_valid_parent(&mut self, child: ItemId, parent: ItemId) -> EngineResult<bool> {
        let mut path = vec![child];
        let mut ancestor = Some(parent);
        while let Some(id) = ancestor {
            if path.contains(&id) {
                return Ok(false);
            }
            let Some(item) = self.history.read_item(self.edit, id, self.reader)? else {
                return Ok(id != parent);
            };
            path.push(id);
            ancestor = item.find_parent(&self.kinds.collections);
        }
        Ok(true)
    }
}
