//! The table of a kernel's threads, processes or descriptions, which each system call searches many times.

use std::cell::Cell;
use std::ops::Index;

const HINT_COUNT: usize = 64;

/// A map in ascending order of its keys. A repeated lookup takes one comparison.
pub struct IdMap<K, V> {
    entries: Vec<(K, Box<V>)>,
    /// By a key modulo `HINT_COUNT`, the index in `entries` at which such a key was last found.
    index_hints: [Cell<u16>; HINT_COUNT],
}

impl<K: Copy + Ord + Into<u32>, V> IdMap<K, V> {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            index_hints: [const { Cell::new(0) }; HINT_COUNT],
        }
    }

    /// Returns the index of `key`, or as the error the index at which to insert it.
    #[inline]
    fn find_index(&self, key: K) -> Result<usize, usize> {
        let hint = &self.index_hints[key.into() as usize % HINT_COUNT];
        let index = hint.get().into();
        match self.entries.get::<usize>(index) {
            Some(entry) if entry.0 == key => Ok(index),
            _ => self.search_entries(key, hint),
        }
    }

    #[cold]
    fn search_entries(&self, key: K, hint: &Cell<u16>) -> Result<usize, usize> {
        let result = self.entries.binary_search_by_key(&key, |entry| entry.0);
        result.inspect(|&index| hint.set(index as u16))
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries[self.find_index(*key).ok()?].1)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let index = self.find_index(*key).ok()?;
        Some(&mut self.entries[index].1)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.find_index(*key).is_ok()
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.find_index(key) {
            Ok(index) => *self.entries[index].1 = value,
            Err(index) => self.entries.insert(index, (key, Box::new(value))),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        Some(*self.entries.remove(self.find_index(*key).ok()?).1)
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(key, value)| (key, &**value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.iter().map(|(_, value)| &**value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, value)| &mut **value)
    }
}

impl<K: Copy + Ord + Into<u32>, V> Index<&K> for IdMap<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the key")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use syncsim_core::random::RandomKey;

    use super::*;

    #[test]
    fn agrees_with_a_b_tree_when_keys_share_hints() {
        let (mut map, mut expected) = (IdMap::new(), BTreeMap::new());
        for value in 0..5_000 {
            let random_key = RandomKey(0).derive(value);
            let key = random_key.draw_below(3 * HINT_COUNT as u64) as u32;
            assert_eq!(map.get(&key), expected.get(&key));
            if random_key.derive(0).draw_below(3) == 0 {
                assert_eq!(map.remove(&key), expected.remove(&key));
            } else {
                map.insert(key, value);
                expected.insert(key, value);
            }
            assert!(map.iter().eq(&expected));
        }
    }
}
