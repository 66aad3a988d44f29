//! The event queue: a two-level timing wheel with a heap for the far future.
//!
//! Items leave in the order of their times, and in insertion order for equal times.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::time::VirtualTime;

/// A tick is 128 microseconds.
const TICK_BITS: u32 = 7;
/// The near wheel spans 0.5 s and the far wheel 36 minutes.
const SLOT_BITS: u32 = 12;
const SLOT_COUNT: usize = 1 << SLOT_BITS;
const NO_ENTRY: u32 = u32::MAX;

struct Entry<T> {
    time: u64,
    sequence: u64,
    /// The next entry of the same slot, or of the free list.
    next: u32,
    item: T,
}

/// The time, sequence and index of an entry.
type SortKey = (u64, u64, u32);

struct Wheel {
    /// Valid only for occupied slots.
    heads: Box<[u32; SLOT_COUNT]>,
    occupied_slots: [u64; SLOT_COUNT / 64],
    /// One bit for each nonzero word of `occupied_slots`.
    occupied_words: u64,
}

impl Wheel {
    fn new() -> Self {
        Self {
            heads: Box::new([NO_ENTRY; SLOT_COUNT]),
            occupied_slots: [0; SLOT_COUNT / 64],
            occupied_words: 0,
        }
    }

    /// Makes `index` the head of its slot and returns the previous head.
    #[inline]
    fn link(&mut self, position: u64, index: u32) -> u32 {
        let slot = position as usize % SLOT_COUNT;
        self.occupied_slots[slot / 64] |= 1 << (slot % 64);
        self.occupied_words |= 1 << (slot / 64);
        std::mem::replace(&mut self.heads[slot], index)
    }

    /// Empties the first occupied slot and returns its head.
    #[inline]
    fn take_first_slot(&mut self) -> Option<u32> {
        let word_index = self.occupied_words.trailing_zeros() as usize;
        let word = self.occupied_slots.get_mut(word_index)?;
        let slot = (word_index * 64 + word.trailing_zeros() as usize) % SLOT_COUNT;
        *word &= *word - 1;
        self.occupied_words &= !(u64::from(*word == 0) << word_index);
        Some(std::mem::replace(&mut self.heads[slot], NO_ENTRY))
    }
}

pub(crate) struct EventQueue<T> {
    entries: Vec<Entry<T>>,
    free_head: u32,
    next_sequence: u64,
    /// The tick of the entries in `due`. Both wheels are aligned to their spans around it.
    tick: u64,
    /// Ascending.
    due: VecDeque<SortKey>,
    near: Wheel,
    far: Wheel,
    overflow: BinaryHeap<Reverse<SortKey>>,
}

impl<T: Copy> EventQueue<T> {
    pub(crate) fn new() -> Self {
        Self {
            entries: Vec::new(),
            free_head: NO_ENTRY,
            next_sequence: 1,
            tick: 0,
            due: VecDeque::new(),
            near: Wheel::new(),
            far: Wheel::new(),
            overflow: BinaryHeap::new(),
        }
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, time: VirtualTime, item: T) {
        self.next_sequence += 1;
        self.insert(time, self.next_sequence, item);
    }

    /// Adds an item that precedes all others of the same time. At most one may be queued.
    pub(super) fn push_with_priority(&mut self, time: VirtualTime, item: T) {
        self.insert(time, 0, item);
    }

    #[inline(always)]
    pub(crate) fn pop(&mut self) -> Option<(VirtualTime, T)> {
        let index = loop {
            if let Some((_, _, index)) = self.due.pop_front() {
                break index;
            }
            let (head, slot_ticks) = if let Some(head) = self.near.take_first_slot() {
                (head, 1)
            } else if let Some(head) = self.far.take_first_slot() {
                (head, SLOT_COUNT as u64)
            } else {
                self.refill_wheels()?;
                continue;
            };
            let entry = &self.entries[head as usize];
            self.tick = entry.time >> TICK_BITS;
            // The only entry of the first slot of either wheel is the earliest of all.
            if entry.next == NO_ENTRY {
                break head;
            }
            self.tick &= !(slot_ticks - 1);
            self.redistribute_slot(head);
        };
        let entry = &mut self.entries[index as usize];
        entry.next = std::mem::replace(&mut self.free_head, index);
        Some((VirtualTime(entry.time), entry.item))
    }

    /// Returns the items in no particular order.
    pub(crate) fn list_items(&self) -> impl Iterator<Item = T> {
        let mut is_free = vec![false; self.entries.len()];
        let mut index = self.free_head as usize;
        while let Some(entry) = self.entries.get(index) {
            is_free[index] = true;
            index = entry.next as usize;
        }
        let entries = self.entries.iter().zip(is_free);
        entries.filter_map(|(entry, is_free)| (!is_free).then_some(entry.item))
    }

    /// Removes all items and returns them in order. Later items may have any time from `now` on.
    pub(crate) fn take_all(&mut self, now: VirtualTime) -> Vec<(VirtualTime, T)> {
        let items = std::iter::from_fn(|| self.pop()).collect();
        self.tick = now.0 >> TICK_BITS;
        items
    }

    #[inline(always)]
    fn insert(&mut self, time: VirtualTime, sequence: u64, item: T) {
        let entry = Entry {
            time: time.0,
            sequence,
            next: NO_ENTRY,
            item,
        };
        let mut index = self.free_head;
        if let Some(free_entry) = self.entries.get_mut(index as usize) {
            self.free_head = std::mem::replace(free_entry, entry).next;
        } else {
            index = self.entries.len() as u32;
            self.entries.push(entry);
        }
        if let Some(key) = self.distribute_entry(index) {
            self.insert_due_key(key);
        }
    }

    /// The key usually belongs at one of the ends, where an insertion shifts nothing.
    #[inline(never)]
    fn insert_due_key(&mut self, key: SortKey) {
        let index = self.due.partition_point(|other| *other < key);
        self.due.insert(index, key);
    }

    /// Links the entry, or returns its key if it belongs in `due`.
    #[inline(always)]
    fn distribute_entry(&mut self, index: u32) -> Option<SortKey> {
        let entry = &mut self.entries[index as usize];
        let tick = entry.time >> TICK_BITS;
        let differing_bits = tick ^ self.tick;
        if tick <= self.tick {
            return Some((entry.time, entry.sequence, index));
        } else if differing_bits >> SLOT_BITS == 0 {
            entry.next = self.near.link(tick, index);
        } else if differing_bits >> (2 * SLOT_BITS) == 0 {
            entry.next = self.far.link(tick >> SLOT_BITS, index);
        } else {
            self.overflow
                .push(Reverse((entry.time, entry.sequence, index)));
        }
        None
    }

    /// Entries of equal times are linked in insertion order or its reverse, which sort in linear time.
    fn redistribute_slot(&mut self, mut index: u32) {
        // `due` is empty. Clearing it moves its start to that of its buffer, so it stays contiguous.
        self.due.clear();
        while let Some(entry) = self.entries.get(index as usize) {
            let next = entry.next;
            if let Some(key) = self.distribute_entry(index) {
                self.due.push_back(key);
            }
            index = next;
        }
        if self.due.len() > 1 {
            self.due.make_contiguous().sort_unstable();
        }
    }

    /// Advances both empty wheels to the next span that has entries. Returns `None` if the queue is
    /// empty.
    #[cold]
    fn refill_wheels(&mut self) -> Option<()> {
        self.tick = self.overflow.peek()?.0.0 >> TICK_BITS;
        while let Some(&Reverse((time, _, index))) = self.overflow.peek()
            && (time >> TICK_BITS ^ self.tick) >> (2 * SLOT_BITS) == 0
        {
            self.overflow.pop();
            if let Some(key) = self.distribute_entry(index) {
                self.due.push_back(key);
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::RandomKey;

    #[test]
    fn order_equals_that_of_a_binary_heap() {
        for seed in 0..50 {
            let mut queue = EventQueue::new();
            let mut expected = BinaryHeap::new();
            let mut now = 0;
            for index in 0..4_000 {
                let key = RandomKey(seed).derive(index);
                if key.draw_below(100) < 52 {
                    let delay = key.derive(0).draw_below(1 << key.derive(1).draw_below(42));
                    queue.push(VirtualTime(now + delay), index);
                    expected.push(Reverse((VirtualTime(now + delay), index)));
                } else if key.draw_below(1000) == 999 {
                    for (time, item) in queue.take_all(VirtualTime(now)) {
                        queue.push(time, item);
                    }
                } else {
                    let popped = queue.pop();
                    assert_eq!(popped, expected.pop().map(|entry| entry.0), "seed {seed}");
                    now = popped.map_or(now, |(time, _)| time.0);
                }
            }
        }
    }

    #[test]
    fn priority_item_precedes_equal_times() {
        let mut queue = EventQueue::new();
        queue.push(VirtualTime(5_000), 'b');
        queue.push_with_priority(VirtualTime(5_000), 'a');
        assert_eq!(queue.pop(), Some((VirtualTime(5_000), 'a')));
    }
}
