//! The two keys that each new `RandomState` of a wasm runner copies.
//!
//! The standard library derives them from addresses, increments the first for each `RandomState`, and
//! hides them. They are statics, so they are found by their values.

use std::hash::RandomState;
use std::ptr::with_exposed_provenance_mut;
use std::sync::LazyLock;

use crate::wasm::{list_static_ranges, run_on_observer_heap};

const WORD_BYTES: usize = size_of::<u64>();

static KEY_ADDRESSES: LazyLock<Option<[usize; 2]>> =
    LazyLock::new(|| run_on_observer_heap(&mut find_keys));

#[inline(never)]
fn take_keys() -> [u64; 2] {
    // SAFETY: a `RandomState` consists of two keys.
    unsafe { std::mem::transmute_copy(&RandomState::new()) }
}

fn read_word(address: usize) -> u64 {
    // SAFETY: each caller passes an aligned address among the statics, or next to one.
    unsafe { with_exposed_provenance_mut::<u64>(address).read_volatile() }
}

fn find_keys() -> Option<[usize; 2]> {
    let keys = take_keys();
    let candidates: Vec<(usize, u64)> = (list_static_ranges().into_iter())
        .flat_map(|range| (range.start.next_multiple_of(WORD_BYTES)..range.end).step_by(WORD_BYTES))
        .map(|address| (address, read_word(address)))
        .filter(|&(_, word)| keys.contains(&word.wrapping_sub(1)))
        .collect();
    take_keys();
    let (address, word) = (candidates.into_iter())
        .find(|&(address, word)| read_word(address) == word.wrapping_add(1))?;
    let other_key = keys.into_iter().find(|&key| key != word.wrapping_sub(1))?;
    let other_address = [address + WORD_BYTES, address - WORD_BYTES]
        .into_iter()
        .find(|&address| read_word(address) == other_key)?;
    Some([address, other_address])
}

/// Makes the order of every later `HashMap` depend on `keys` alone.
pub fn set_hash_keys(keys: [u64; 2]) {
    for (address, key) in KEY_ADDRESSES.into_iter().flatten().zip(keys) {
        // SAFETY: the word is a key, which owns no memory and is not borrowed.
        unsafe { with_exposed_provenance_mut::<u64>(address).write_volatile(key) };
    }
}
