//! The pages of shared file mappings that are writable on the real machine. `store_tracking` maintains them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use libc::{PROT_READ, PROT_WRITE};

use super::platform::PAGE_BYTES;
use super::process::RealProcess;
use super::region::{Backing, Region, RegionTable};

#[derive(Default)]
pub(super) struct StoreTracker {
    /// The writable pages by address, each with its number of comparisons since its last change.
    pub(super) unchanged_counts: RefCell<BTreeMap<u64, u8>>,
    /// Whether the memory may have been written since the last comparison.
    pub(super) is_stale: Cell<bool>,
}

impl StoreTracker {
    pub(super) fn list_writable_pages(&self, range: Range<u64>) -> Vec<u64> {
        Vec::from_iter(
            self.unchanged_counts
                .borrow()
                .range(range)
                .map(|(&page, _)| page),
        )
    }

    /// Makes the writable pages read-only in `process`, which has the mappings of `regions`.
    pub(super) fn protect_pages(&self, process: &RealProcess, regions: &RegionTable) {
        for &page in self.unchanged_counts.borrow().keys() {
            let region = regions
                .find_region(page)
                .expect("an unmapped page is forgotten");
            process.protect_range(&(page..page + PAGE_BYTES), region.get_real_protection());
        }
    }

    /// Call it when the real protection of `range` is reset. Its stores must have been visited.
    pub(super) fn forget_range(&self, range: Range<u64>) {
        let mut counts = self.unchanged_counts.borrow_mut();
        counts.extract_if(range, |_, _| true).for_each(drop);
    }
}

impl Region {
    /// Returns true for a writable shared mapping of a file.
    #[inline]
    pub(super) fn tracks_stores(&self) -> bool {
        matches!(&self.backing, Backing::Shared(object) if object.file.is_some())
            && self.protection & PROT_WRITE != 0
    }

    /// Returns the protection that the region's pages have on the real machine until a store.
    pub(super) fn get_real_protection(&self) -> i32 {
        match self.tracks_stores() {
            true => self.protection & !PROT_WRITE | PROT_READ,
            false => self.protection,
        }
    }
}
