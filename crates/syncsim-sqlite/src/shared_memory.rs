//! The WAL index. It lives in memory, so SQLite rebuilds it from the WAL after a crash.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::lock::SlotLocks;

#[derive(Default)]
pub struct SharedMemory {
    /// SQLite writes through raw pointers into these cells. `u64` gives the alignment it needs.
    regions: RefCell<Vec<Rc<[Cell<u64>]>>>,
    pub locks: SlotLocks,
}

/// The two copies of the index's header take 96 bytes.
const HEADER_WORD_COUNT: usize = 12;

impl SharedMemory {
    /// Makes the connections of the other processes rebuild the index from the WAL.
    pub fn invalidate_header(&self) {
        if let Some(region) = self.regions.borrow().first() {
            region[..HEADER_WORD_COUNT]
                .iter()
                .for_each(|word| word.set(0));
        }
    }

    /// Returns the address of a region, which is valid until `self` is dropped. A missing region is
    /// created with zeros if `should_extend` is set, and is null otherwise.
    pub fn map_region(&self, index: usize, size_bytes: usize, should_extend: bool) -> *mut u8 {
        let mut regions = self.regions.borrow_mut();
        while should_extend && regions.len() <= index {
            regions.push(std::iter::repeat_n(Cell::new(0), size_bytes.div_ceil(8)).collect());
        }
        (regions.get(index)).map_or(std::ptr::null_mut(), |region| region.as_ptr() as *mut u8)
    }
}
