//! An append-only vector that never moves its items.
//!
//! With hundreds of replicas in one process, a `Vec` that doubles copies memory that has left the
//! cache, and leaves a third of its capacity unused (journal/execution-speed.md).

use std::ops::{Index, IndexMut};

const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Debug)]
pub struct PagedVector<T, const PAGE_LENGTH: usize> {
    /// All but the last one have `PAGE_LENGTH` items.
    pages: Vec<Vec<T>>,
    length: usize,
}

impl<T, const PAGE_LENGTH: usize> Default for PagedVector<T, PAGE_LENGTH> {
    fn default() -> Self {
        let (pages, length) = (Vec::new(), 0);
        Self { pages, length }
    }
}

impl<T: Clone, const PAGE_LENGTH: usize> PagedVector<T, PAGE_LENGTH> {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&T> {
        (self.pages.get(index / PAGE_LENGTH)?).get(index % PAGE_LENGTH)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten()
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) {
        self.get_open_page().push(item);
        self.length += 1;
    }

    #[inline(always)]
    pub fn extend_from_slice(&mut self, mut items: &[T]) {
        while !items.is_empty() {
            let count = items.len().min(PAGE_LENGTH - self.length % PAGE_LENGTH);
            self.get_open_page().extend_from_slice(&items[..count]);
            self.length += count;
            items = &items[count..];
        }
    }

    /// Appends the `count` items from the index `start` on to `target`.
    #[inline(always)]
    pub fn copy_range(&self, mut start: usize, mut count: usize, target: &mut Vec<T>) {
        while count > 0 {
            let offset = start % PAGE_LENGTH;
            let items = &self.pages[start / PAGE_LENGTH][offset..PAGE_LENGTH.min(offset + count)];
            target.extend_from_slice(items);
            (start, count) = (start + items.len(), count - items.len());
        }
    }

    /// Loads the items into the cache in address order, which is several times faster than the
    /// misses of a random order. `read_item` reads any field.
    pub fn prefetch(&self, read_item: impl Fn(&T) -> u32) {
        let step = (CACHE_LINE_BYTES / size_of::<T>()).max(1);
        let samples = self.pages.iter().flat_map(|page| page.chunks(step));
        std::hint::black_box(samples.fold(0, |sum, items| sum ^ read_item(&items[0])));
    }

    #[inline(always)]
    fn get_open_page(&mut self) -> &mut Vec<T> {
        let page_index = self.length / PAGE_LENGTH;
        if page_index == self.pages.len() {
            self.add_page();
        }
        &mut self.pages[page_index]
    }

    #[cold]
    fn add_page(&mut self) {
        self.pages.push(Vec::with_capacity(PAGE_LENGTH));
    }
}

impl<T, const PAGE_LENGTH: usize> Index<usize> for PagedVector<T, PAGE_LENGTH> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }
}

impl<T, const PAGE_LENGTH: usize> IndexMut<usize> for PagedVector<T, PAGE_LENGTH> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_equals_that_of_a_vector() {
        let (mut paged, mut expected) = (PagedVector::<usize, 4>::default(), Vec::new());
        for count in 0..10 {
            let items = Vec::from_iter(expected.len()..expected.len() + count);
            paged.extend_from_slice(&items);
            paged.push(count);
            expected.extend(items.into_iter().chain([count]));
        }
        assert!(paged.iter().eq(&expected) && paged.len() == expected.len());
        for end in 0..=expected.len() {
            assert_eq!(paged.get(end), expected.get(end));
            for start in 0..=end {
                let mut copy = Vec::new();
                paged.copy_range(start, end - start, &mut copy);
                assert_eq!(copy, expected[start..end]);
            }
        }
    }
}
