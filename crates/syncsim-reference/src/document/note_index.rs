//! The IDs of a document's notes, and the lookup of their indexes.

use serde::{Deserialize, Serialize};
use syncsim::ItemId;

const HINT_COUNT: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NoteIndex {
    /// Ascending.
    ids: Vec<ItemId>,
    /// A direct-mapped cache of the results of `search_cached`. An entry may be stale.
    #[serde(skip)]
    hints: Vec<u16>,
}

impl NoteIndex {
    pub fn get_ids(&self) -> &[ItemId] {
        &self.ids
    }

    /// Returns the index of `id`, or as an error the index at which it belongs.
    #[inline]
    pub fn search(&self, id: ItemId) -> Result<usize, usize> {
        self.ids.binary_search(&id)
    }

    /// Like `search`, but faster for a note that was searched recently.
    #[inline(always)]
    pub fn search_cached(&mut self, id: ItemId) -> Result<usize, usize> {
        match self.hints.get(id.0 as usize % HINT_COUNT) {
            Some(&hint) if self.ids.get(usize::from(hint)) == Some(&id) => Ok(hint.into()),
            _ => self.search_and_cache(id),
        }
    }

    #[inline(never)]
    fn search_and_cache(&mut self, id: ItemId) -> Result<usize, usize> {
        self.hints.resize(HINT_COUNT, 0);
        (self.search(id)).inspect(|&index| self.hints[id.0 as usize % HINT_COUNT] = index as u16)
    }

    /// `index` must be the error of a search for `id`.
    pub fn insert(&mut self, index: usize, id: ItemId) {
        self.ids.insert(index, id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_and_colliding_hints_do_not_change_a_result() {
        let mut index = NoteIndex::default();
        for step in 0..5_000 {
            let id = ItemId(step * 7_919 % 1_009);
            let expected = index.search(id);
            assert_eq!(index.search_cached(id), expected);
            if let Err(position) = expected {
                index.insert(position, id);
            }
            assert_eq!(index.search_cached(id), index.search(id));
        }
    }
}
