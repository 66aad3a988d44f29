//! Compares the words of a set of objects with a snapshot.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::layout::{KnownMaps, OBJECT_HEADER_WORDS, ObjectKind, Tagged, WordCollector, read_word};
use crate::pages::PageTable;

#[derive(Clone, Copy)]
struct Word {
    address: usize,
    value: usize,
}

static ZERO: usize = 0;

impl Word {
    /// Returns a word that never differs, for the gaps of `Tracker::scanned_words`.
    fn create_filler() -> Self {
        let address = (&raw const ZERO).expose_provenance();
        Self { address, value: 0 }
    }
}

fn has_changed(words: &[Word]) -> bool {
    // Without a branch, the processor overlaps the cache misses, which are most of the cost.
    let compare_word = |difference, word: &Word| {
        // SAFETY: only a collection frees memory, and each is followed by new snapshots.
        difference | (unsafe { read_word(word.address) } ^ word.value)
    };
    words.iter().fold(0, compare_word) != 0
}

struct TrackedObject {
    kind: ObjectKind,
    /// The snapshot.
    words: Vec<Word>,
    /// Its part of `Tracker::scanned_words`, which has a copy of each of `words` that is in a writable page.
    scanned_range: Range<usize>,
    is_dirty: bool,
}

/// Each method that takes `array` needs the JavaScript array of the objects, in the order of `add_object`.
pub struct Tracker {
    known_maps: KnownMaps,
    objects: Vec<TrackedObject>,
    /// The words that a scan compares, and the objects that they belong to.
    scanned_words: Vec<Word>,
    scanned_indexes: Vec<usize>,
    /// By the address of a protected page, the objects that have had a word in it.
    indexes_by_page: BTreeMap<usize, Vec<usize>>,
    /// The number of entries of `PageTable::get_unprotected_pages` that have been applied.
    unprotected_page_count: usize,
    dirty_indexes: Vec<usize>,
    /// Those of the latest snapshot.
    addresses: Vec<usize>,
}

impl Tracker {
    pub fn new(known_maps: KnownMaps) -> Self {
        Self {
            known_maps,
            objects: Vec::new(),
            scanned_words: Vec::new(),
            scanned_indexes: Vec::new(),
            indexes_by_page: BTreeMap::new(),
            unprotected_page_count: 0,
            dirty_indexes: Vec::new(),
            addresses: Vec::new(),
        }
    }

    pub fn add_object(&mut self, array: Tagged, kind: ObjectKind) {
        self.objects.push(TrackedObject {
            kind,
            words: Vec::new(),
            scanned_range: 0..0,
            is_dirty: false,
        });
        self.take_snapshot(array, self.objects.len() - 1);
    }

    /// Makes scans include all words of the object at `index`.
    fn include_object(&mut self, index: usize) {
        let object = &mut self.objects[index];
        if object.scanned_range.is_empty() {
            self.scanned_indexes.push(index);
        }
        if object.words.len() > object.scanned_range.len() {
            self.scanned_words[object.scanned_range.clone()].fill(Word::create_filler());
            let start = self.scanned_words.len();
            object.scanned_range = start..start + object.words.len();
            self.scanned_words.extend_from_slice(&object.words);
        } else {
            let range = object.scanned_range.clone();
            let (words, gap) = self.scanned_words[range].split_at_mut(object.words.len());
            words.copy_from_slice(&object.words);
            gap.fill(Word::create_filler());
        }
    }

    /// Makes the current words of the object at `index` the expected ones.
    pub fn take_snapshot(&mut self, array: Tagged, index: usize) {
        let object = &mut self.objects[index];
        self.addresses.clear();
        let mut collector = WordCollector {
            known_maps: self.known_maps,
            addresses: &mut self.addresses,
        };
        collector.add_object(array.get_element(index), object.kind);
        object.words.clear();
        object.words.extend(self.addresses.iter().map(|&address| {
            // SAFETY: the collector has just found it in a live object.
            let value = unsafe { read_word(address) };
            Word { address, value }
        }));
        self.include_object(index);
    }

    /// Like `take_snapshot`, but faster. Since the last snapshot, only objects may have been assigned to
    /// properties, so that no new box of a number needs tracking.
    pub fn update_snapshot(&mut self, array: Tagged, index: usize) {
        let words = &mut self.objects[index].words;
        if has_changed(&words[..OBJECT_HEADER_WORDS]) {
            return self.take_snapshot(array, index);
        }
        for word in words {
            // SAFETY: as in `has_changed`.
            word.value = unsafe { read_word(word.address) };
        }
        self.include_object(index);
    }

    fn apply_unprotected_pages(&mut self, pages: &PageTable) {
        let page_addresses = pages.get_unprotected_pages();
        for address in &page_addresses[self.unprotected_page_count..] {
            for index in self.indexes_by_page.remove(address).unwrap_or_default() {
                self.include_object(index);
            }
        }
        self.unprotected_page_count = page_addresses.len();
    }

    /// Marks each object that differs from its snapshot as dirty.
    pub fn scan_objects(&mut self, pages: &PageTable) {
        self.apply_unprotected_pages(pages);
        if !has_changed(&self.scanned_words) {
            return;
        }
        for &index in &self.scanned_indexes {
            let object = &mut self.objects[index];
            if !object.is_dirty && has_changed(&self.scanned_words[object.scanned_range.clone()]) {
                object.is_dirty = true;
                self.dirty_indexes.push(index);
            }
        }
    }

    /// Returns one dirty object, which is clean afterwards.
    pub fn take_dirty_index(&mut self) -> Option<usize> {
        let index = self.dirty_indexes.pop()?;
        self.objects[index].is_dirty = false;
        Some(index)
    }

    /// Call it after a collection that `scan_objects` has preceded. Adds the addresses of the words that
    /// have not moved to `unmoved_addresses`.
    pub fn follow_moved_objects(
        &mut self,
        array: Tagged,
        pages: &PageTable,
        unmoved_addresses: &mut Vec<usize>,
    ) {
        // An object in protected pages is old, and the collector has not updated a pointer in it.
        self.apply_unprotected_pages(pages);
        let mut old_words: Vec<Word> = Vec::new();
        for position in 0..self.scanned_indexes.len() {
            let index = self.scanned_indexes[position];
            old_words.clone_from(&self.objects[index].words);
            self.take_snapshot(array, index);
            let pairs = old_words.iter().zip(&self.addresses);
            let unmoved = pairs.filter(|&(old, &address)| old.address == address);
            unmoved_addresses.extend(unmoved.map(|(old, _)| old.address));
        }
    }

    /// Excludes the words in protected pages from scans, and closes the gaps. Call it after
    /// `PageTable::protect_pages`, while each object is dirty or equals its snapshot.
    pub fn exclude_protected_words(&mut self, pages: &PageTable) {
        debug_assert!(pages.get_unprotected_pages().is_empty());
        self.unprotected_page_count = 0;
        self.scanned_words.clear();
        for index in std::mem::take(&mut self.scanned_indexes) {
            let object = &mut self.objects[index];
            let start = self.scanned_words.len();
            let get_page = |word: &Word| pages.get_page_address(word.address);
            for words in object
                .words
                .chunk_by(|left, right| get_page(left) == get_page(right))
            {
                if !pages.is_protected(words[0].address) {
                    self.scanned_words.extend_from_slice(words);
                    continue;
                }
                let indexes = self.indexes_by_page.entry(get_page(&words[0])).or_default();
                if !indexes.contains(&index) {
                    indexes.push(index);
                }
            }
            object.scanned_range = start..self.scanned_words.len();
            if object.scanned_range.is_empty() {
                object.scanned_range = 0..0;
            } else {
                self.scanned_indexes.push(index);
            }
        }
    }
}
