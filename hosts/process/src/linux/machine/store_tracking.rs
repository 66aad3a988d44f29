//! Finds the pages of files that a guest changes through shared mappings.
//!
//! Such a mapping is read-only on the real machine. The first store into a page faults, and makes that
//! page writable. So only the recently written pages need to be compared with the simulated disk.

use syncsim_core::engine::FileId;

use super::address_space::AddressSpace;
use super::platform::PAGE_BYTES;
use super::region::Backing;

/// A page is protected again after this many comparisons without a change, which cost about as much as a fault.
const MAX_UNCHANGED_COUNT: u8 = 32;
/// Each writable page can be a mapping of the real kernel, which allows 65,530.
const MAX_WRITABLE_PAGE_COUNT: usize = 16_384;

impl AddressSpace {
    /// Makes the page at `address` writable. Returns false unless tracking was what protected it.
    pub fn allow_store(&self, address: u64) -> bool {
        let page = address - address % PAGE_BYTES;
        let regions = self.get_regions();
        let Some(region) = regions
            .find_region(page)
            .filter(|region| region.tracks_stores())
        else {
            return false;
        };
        let is_new = self
            .stores
            .unchanged_counts
            .borrow_mut()
            .insert(page, 0)
            .is_none();
        if is_new {
            self.process
                .protect_range(&(page..page + PAGE_BYTES), region.protection);
        }
        self.stores.is_stale.set(true);
        is_new
    }

    /// Returns true if `visit_stores` must be called before further pages become writable.
    pub fn has_too_many_stores(&self) -> bool {
        self.stores.unchanged_counts.borrow().len() >= MAX_WRITABLE_PAGE_COUNT
    }

    /// Calls `store_page` with the file, the offset and the content of each page that may have changed since
    /// the previous call. `store_page` returns true if the page did change.
    #[inline]
    pub fn visit_stores(&self, mut store_page: impl FnMut(FileId, u64, &[u8]) -> bool) {
        if !self.stores.is_stale.replace(false) {
            return;
        }
        let max_count = if self.has_too_many_stores() {
            0
        } else {
            MAX_UNCHANGED_COUNT
        };
        let regions = self.get_regions();
        (self.stores.unchanged_counts.borrow_mut()).retain(|&page, unchanged_count| {
            let region = regions
                .find_region(page)
                .expect("an unmapped page is forgotten");
            let offset = region.offset + (page - region.range.start);
            let has_changed = match &region.backing {
                // An access after the end of the file would fault.
                Backing::Shared(object) if offset < object.get_length() => {
                    object.file.is_some_and(|file| {
                        self.process
                            .inspect_page(page, |content| store_page(file, offset, content))
                    })
                }
                _ => false,
            };
            *unchanged_count = if has_changed { 0 } else { *unchanged_count + 1 };
            if *unchanged_count >= max_count {
                self.process
                    .protect_range(&(page..page + PAGE_BYTES), region.get_real_protection());
            }
            *unchanged_count < max_count
        });
    }
}
