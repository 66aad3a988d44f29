//! A map from the IDs of items. They are the numbers of steps, so an array indexes them.

use std::ops::Index;

use crate::id::ItemId;

pub(crate) struct ItemTable<T> {
    values: Vec<T>,
    /// For each ID, its index in `values` plus 1, or 0.
    positions: Vec<u32>,
}

impl<T> ItemTable<T> {
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn insert(&mut self, id: ItemId, value: T) {
        let id = id.0 as usize;
        self.positions.resize(self.positions.len().max(id + 1), 0);
        self.values.push(value);
        self.positions[id] = self.values.len() as u32;
    }

    pub fn get(&self, id: ItemId) -> Option<&T> {
        self.find_index(id).map(|index| &self.values[index])
    }

    pub fn get_mut(&mut self, id: ItemId) -> Option<&mut T> {
        self.find_index(id).map(|index| &mut self.values[index])
    }

    fn find_index(&self, id: ItemId) -> Option<usize> {
        (*self.positions.get(id.0 as usize)? as usize).checked_sub(1)
    }
}

impl<T> Index<ItemId> for ItemTable<T> {
    type Output = T;

    fn index(&self, id: ItemId) -> &T {
        self.get(id).expect("the item was created")
    }
}

impl<T> Default for ItemTable<T> {
    fn default() -> Self {
        Self {
            values: Vec::new(),
            positions: Vec::new(),
        }
    }
}
