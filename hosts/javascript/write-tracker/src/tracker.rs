//! Compares the words of a set of objects with a snapshot.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::layout::{KnownMaps, ObjectKind, Tagged, WordCollector, read_word};
use crate::pages::PageTable;

#[derive(Clone, Copy)]
struct Word {
    address: usize,
    value: usize,
}

static ZERO: usize = 0;

impl Word {
    /// Returns a word that never differs, for the gaps of `Tracker::writable_words`.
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

enum Snapshot {
    /// A part of `Tracker::writable_words`.
    Writable(Range<usize>),
    /// All of these words are in protected pages, so they cannot have changed.
    Protected(Box<[Word]>),
}

struct TrackedObject {
    kind: ObjectKind,
    snapshot: Snapshot,
    is_dirty: bool,
}

/// Each method that takes `array` needs the JavaScript array of the objects, in the order of `add_object`.
pub struct Tracker {
    known_maps: KnownMaps,
    objects: Vec<TrackedObject>,
    /// The words that a scan compares, and the objects that they belong to.
    writable_words: Vec<Word>,
    writable_indexes: Vec<usize>,
    /// By the address of a protected page, the objects that have had a word in it.
    indexes_by_page: BTreeMap<usize, Vec<usize>>,
    /// The number of entries of `PageTable::get_unprotected_pages` that have been applied.
    unprotected_page_count: usize,
    dirty_indexes: Vec<usize>,
    /// The result of `collect_addresses`.
    addresses: Vec<usize>,
}

impl Tracker {
    pub fn new(known_maps: KnownMaps) -> Self {
        Self {
            known_maps,
            objects: Vec::new(),
            writable_words: Vec::new(),
            writable_indexes: Vec::new(),
            indexes_by_page: BTreeMap::new(),
            unprotected_page_count: 0,
            dirty_indexes: Vec::new(),
            addresses: Vec::new(),
        }
    }

    pub fn add_object(&mut self, array: Tagged, kind: ObjectKind) {
        self.objects.push(TrackedObject {
            kind,
            snapshot: Snapshot::Protected(Box::default()),
            is_dirty: false,
        });
        self.take_snapshot(array, self.objects.len() - 1);
    }

    /// Makes scans include the object at `index`, and returns its part of `writable_words`.
    fn make_writable(&mut self, index: usize) -> Range<usize> {
        let object = &mut self.objects[index];
        let range = match &object.snapshot {
            Snapshot::Writable(range) => return range.clone(),
            Snapshot::Protected(words) => {
                let start = self.writable_words.len();
                self.writable_words.extend_from_slice(words);
                start..self.writable_words.len()
            }
        };
        object.snapshot = Snapshot::Writable(range.clone());
        self.writable_indexes.push(index);
        range
    }

    fn collect_addresses(&mut self, array: Tagged, index: usize) {
        self.addresses.clear();
        let mut collector = WordCollector {
            known_maps: self.known_maps,
            addresses: &mut self.addresses,
        };
        collector.add_object(array.get_element(index), self.objects[index].kind);
    }

    /// Makes the current words of the object at `index` the expected ones.
    pub fn take_snapshot(&mut self, array: Tagged, index: usize) {
        let mut range = self.make_writable(index);
        self.collect_addresses(array, index);
        if self.addresses.len() > range.len() {
            self.writable_words[range].fill(Word::create_filler());
            let start = self.writable_words.len();
            range = start..start + self.addresses.len();
            self.writable_words.resize(range.end, Word::create_filler());
            self.objects[index].snapshot = Snapshot::Writable(range.clone());
        }
        let (words, gap) = self.writable_words[range].split_at_mut(self.addresses.len());
        for (word, &address) in words.iter_mut().zip(&self.addresses) {
            // SAFETY: the collector has just found it in a live object.
            let value = unsafe { read_word(address) };
            *word = Word { address, value };
        }
        gap.fill(Word::create_filler());
    }

    fn apply_unprotected_pages(&mut self, pages: &PageTable) {
        let page_addresses = pages.get_unprotected_pages();
        for address in &page_addresses[self.unprotected_page_count..] {
            for index in self.indexes_by_page.remove(address).unwrap_or_default() {
                self.make_writable(index);
            }
        }
        self.unprotected_page_count = page_addresses.len();
    }

    /// Marks each object that differs from its snapshot as dirty.
    pub fn scan_objects(&mut self, pages: &PageTable) {
        self.apply_unprotected_pages(pages);
        if !has_changed(&self.writable_words) {
            return;
        }
        for &index in &self.writable_indexes {
            let object = &mut self.objects[index];
            if let Snapshot::Writable(range) = &object.snapshot
                && !object.is_dirty
                && has_changed(&self.writable_words[range.clone()])
            {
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
        let mut old_words = Vec::new();
        for position in 0..self.writable_indexes.len() {
            let index = self.writable_indexes[position];
            let range = self.make_writable(index);
            old_words.clear();
            old_words.extend_from_slice(&self.writable_words[range]);
            self.take_snapshot(array, index);
            let pairs = old_words.iter().zip(&self.addresses);
            let unmoved = pairs.filter(|&(old, &address)| old.address == address);
            unmoved_addresses.extend(unmoved.map(|(old, _)| old.address));
        }
    }

    /// Excludes the objects in protected pages from scans, and closes the gaps. Call it after
    /// `PageTable::protect_pages`, while each object is dirty or equals its snapshot.
    pub fn exclude_protected_objects(&mut self, pages: &PageTable) {
        debug_assert!(pages.get_unprotected_pages().is_empty());
        self.unprotected_page_count = 0;
        let old_words = std::mem::take(&mut self.writable_words);
        let filler_address = Word::create_filler().address;
        let mut page_addresses = Vec::new();
        for index in std::mem::take(&mut self.writable_indexes) {
            let words = &old_words[self.make_writable(index)];
            let words = &words[..words.partition_point(|word| word.address != filler_address)];
            page_addresses.clear();
            page_addresses.extend(
                words
                    .iter()
                    .map(|word| pages.get_page_address(word.address)),
            );
            page_addresses.dedup();
            if !page_addresses
                .iter()
                .all(|&address| pages.is_protected(address))
            {
                let start = self.writable_words.len();
                self.writable_words.extend_from_slice(words);
                self.objects[index].snapshot = Snapshot::Writable(start..start + words.len());
                self.writable_indexes.push(index);
                continue;
            }
            self.objects[index].snapshot = Snapshot::Protected(words.into());
            for &address in &page_addresses {
                let indexes = self.indexes_by_page.entry(address).or_default();
                if !indexes.contains(&index) {
                    indexes.push(index);
                }
            }
        }
    }
}
