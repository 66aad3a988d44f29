//! The mappings of a real process. Each function migrates to it, and each range consists of whole pages.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use super::address_space::{READ_WRITE, get_length, get_pointer};
use super::platform::{PAGE_BYTES, check_status, require_success};
use super::process::RealProcess;
use super::region::{Backing, Region};

/// The bits of an entry of `/proc/self/pagemap` for a page in memory or in swap space.
const PRESENT_BITS: u64 = 3 << 62;
/// The bit for a page of a file or of shared memory.
const FILE_BIT: u64 = 1 << 61;

impl RealProcess {
    /// Replaces whatever overlaps `region`.
    pub(super) fn map_region(&self, region: &Region) {
        let (flags, descriptor) = match &region.backing {
            Backing::Anonymous => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1),
            Backing::Image(file) => (libc::MAP_PRIVATE, file.get_file().as_raw_fd()),
            Backing::Private(object) => (libc::MAP_PRIVATE, object.pages.as_raw_fd()),
            Backing::Shared(object) => (libc::MAP_SHARED, object.pages.as_raw_fd()),
        };
        self.activate();
        // SAFETY: `get_length` checks that the range is a guest's, where the simulator has no data.
        let address = unsafe {
            libc::mmap(
                get_pointer(region.range.start),
                get_length(&region.range),
                region.get_real_protection(),
                flags | libc::MAP_FIXED | libc::MAP_NORESERVE,
                descriptor,
                region.offset as i64,
            )
        };
        require_success("map memory", check_status(address.addr() as i64));
    }

    pub(super) fn unmap_range(&self, range: &Range<u64>) {
        self.activate();
        // SAFETY: as in `map_region`.
        let status = unsafe { libc::munmap(get_pointer(range.start), get_length(range)) };
        require_success("unmap memory", check_status(status));
    }

    pub(super) fn protect_range(&self, range: &Range<u64>, protection: i32) {
        self.activate();
        let pointer = get_pointer(range.start);
        // SAFETY: as in `map_region`.
        let status = unsafe { libc::mprotect(pointer, get_length(range), protection) };
        require_success("protect memory", check_status(status));
    }

    /// Returns private pages to the content of their backing.
    pub(super) fn discard_range(&self, range: &Range<u64>) {
        self.activate();
        let pointer = get_pointer(range.start);
        // SAFETY: as in `map_region`.
        let status = unsafe { libc::madvise(pointer, get_length(range), libc::MADV_DONTNEED) };
        require_success("discard memory", check_status(status));
    }

    /// Passes the page at `address`, which must be readable, to `inspect`, which must not migrate.
    #[inline]
    pub(super) fn inspect_page<T>(&self, address: u64, inspect: impl FnOnce(&[u8]) -> T) -> T {
        self.activate();
        // SAFETY: the page is readable, and no guest runs while the slice exists.
        inspect(unsafe {
            std::slice::from_raw_parts(get_pointer(address).cast(), PAGE_BYTES as usize)
        })
    }

    /// # Safety
    ///
    /// The target must be a guest's memory that is writable in this process.
    #[inline]
    pub(super) unsafe fn write_bytes(&self, address: u64, bytes: &[u8]) {
        self.activate();
        let target = get_pointer(address).cast::<u8>();
        // SAFETY: the caller guarantees the target, and `bytes` is in the simulator's memory.
        unsafe { target.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    }

    /// Writes to `region` whatever its protection. `parts` has each address with its bytes, in ascending order.
    pub(super) fn write_protected_bytes(&self, region: &Region, parts: &[(u64, impl AsRef<[u8]>)]) {
        let (Some((start, _)), Some((last_address, last_bytes))) = (parts.first(), parts.last())
        else {
            return;
        };
        let end = (last_address + last_bytes.as_ref().len() as u64).next_multiple_of(PAGE_BYTES);
        let pages = start - start % PAGE_BYTES..end;
        self.protect_range(&pages, region.protection | READ_WRITE);
        for (address, bytes) in parts {
            // SAFETY: `pages` is now writable.
            unsafe { self.write_bytes(*address, bytes.as_ref()) };
        }
        self.protect_range(&pages, region.protection);
    }

    /// Returns the addresses of the allocated pages in `range` that no file backs, or `None` without `/proc`.
    pub(super) fn list_private_pages(&self, range: Range<u64>) -> Option<Vec<u64>> {
        self.activate();
        let file = (self.page_map).get_or_init(|| File::open("/proc/self/pagemap").ok());
        let mut entries = vec![0_u64; get_length(&range) / PAGE_BYTES as usize];
        let offset = range.start / PAGE_BYTES * size_of::<u64>() as u64;
        let bytes = bytemuck::cast_slice_mut(&mut entries);
        file.as_ref()?.read_exact_at(bytes, offset).ok()?;
        let pages = range.step_by(PAGE_BYTES as usize).zip(entries);
        let pages = pages.filter(|(_, entry)| entry & PRESENT_BITS != 0 && entry & FILE_BIT == 0);
        Some(pages.map(|(address, _)| address).collect())
    }
}
