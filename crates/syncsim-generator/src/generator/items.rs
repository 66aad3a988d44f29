//! The generator's estimate of the items of one collection of a notebook, from which it picks edit targets.

use syncsim_core::id::ItemId;
use syncsim_core::random::RandomKey;

use super::weighted_index::WeightedIndex;

/// The number of edits of a notebook for which a deleted item remains a target. Authors who have not
/// seen the deletion then edit the item concurrently.
const DELETED_TARGET_EDIT_COUNT: u32 = 8;
/// The number of newest items among which a recent target is drawn.
const RECENT_ITEM_COUNT: usize = 4;

#[derive(Clone, Default)]
pub(super) struct NotebookItems {
    /// In order of creation. Older items are more popular, and more authors have received them.
    items: Vec<ItemId>,
    /// The subset of `items` that may be deleted. Deleting every item would hide lost edits.
    deletable_items: Vec<ItemId>,
    /// Deleted items that are still in `items`, with the edit count at which they leave.
    deleted_items: Vec<(ItemId, u32)>,
    /// The deleted items that were not created again, in the order of their deletion.
    absent_items: Vec<ItemId>,
    created_count: u32,
    edit_count: u32,
}

impl NotebookItems {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn record_creation(&mut self, item: ItemId) {
        self.items.push(item);
        if self.created_count % 2 == 1 {
            self.deletable_items.push(item);
        }
        self.created_count += 1;
    }

    /// Returns the target of an update: usually a popular item, and sometimes a recent one.
    pub fn draw_target(&mut self, popularity: &WeightedIndex, key: RandomKey) -> Option<ItemId> {
        self.edit_count += 1;
        if let Some(&(item, expiry)) = self.deleted_items.first()
            && expiry <= self.edit_count
        {
            self.deleted_items.remove(0);
            if let Ok(index) = self.items.binary_search(&item) {
                self.items.remove(index);
            }
        }
        let index = if key.derive(0).draw_below(5) == 0 {
            draw_recent_index(self.items.len(), key)?
        } else {
            popularity.draw_index_below(key, self.items.len())
        };
        self.items.get(index).copied()
    }

    pub fn has_deleted_item(&self) -> bool {
        !self.absent_items.is_empty()
    }

    /// Returns the target of a re-creation, which is the latest deleted item.
    pub fn restore_item(&mut self) -> Option<ItemId> {
        let item = self.absent_items.pop()?;
        self.deleted_items.retain(|entry| entry.0 != item);
        for items in [&mut self.items, &mut self.deletable_items] {
            if let Err(index) = items.binary_search(&item) {
                items.insert(index, item);
            }
        }
        Some(item)
    }

    /// Returns the target of a deletion: `preferred_item` if it may be deleted.
    pub fn draw_deletion(
        &mut self,
        preferred_item: Option<ItemId>,
        key: RandomKey,
    ) -> Option<ItemId> {
        let candidates = &mut self.deletable_items;
        let index = match preferred_item.map(|item| candidates.binary_search(&item)) {
            Some(Ok(index)) => index,
            _ if key.derive(0).draw_below(2) == 0 => draw_recent_index(candidates.len(), key)?,
            _ if candidates.is_empty() => return None,
            _ => key.draw_below(candidates.len() as u64) as usize,
        };
        let item = candidates.remove(index);
        self.absent_items.push(item);
        self.deleted_items
            .push((item, self.edit_count + DELETED_TARGET_EDIT_COUNT));
        Some(item)
    }
}

fn draw_recent_index(length: usize, key: RandomKey) -> Option<usize> {
    length.checked_sub(1 + key.draw_below(length.min(RECENT_ITEM_COUNT) as u64) as usize)
}
