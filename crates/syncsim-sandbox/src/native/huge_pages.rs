//! Backs the reused part of the shared heap with huge pages.
//!
//! The simulator continues in another process at most events, and so keeps missing the TLB.
//! `MADV_HUGEPAGE` has no effect on shared memory unless the administrator allows it, but
//! `MADV_COLLAPSE` needs no setting. journal/process-host-huge-pages.md has the measurements.

use std::ffi::c_int;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use super::map_memory;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The crate `libc` defines it only for glibc.
const MADV_COLLAPSE: c_int = 25;

/// How much of the heap the fork server's tasks have collapsed. The pages outlive a task, and the
/// advice waits for every core of the machine, so each page gets it once.
static COLLAPSED_BYTES: AtomicPtr<AtomicUsize> = AtomicPtr::new(std::ptr::null_mut());

/// Call it in the fork server.
pub(super) fn reserve_counter() -> io::Result<()> {
    let counter = map_memory(0, size_of::<AtomicUsize>(), libc::MAP_SHARED)?;
    COLLAPSED_BYTES.store(counter.cast(), Relaxed);
    Ok(())
}

/// Collapses the huge pages that have the first `used_bytes` of the heap at `heap_start`.
///
/// # Safety
///
/// Those pages must be mapped.
pub(super) unsafe fn collapse_heap(heap_start: *mut u8, used_bytes: usize) {
    debug_assert!(heap_start.addr().is_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: the counter's page is never unmapped, and zeros are a valid value.
    let Some(collapsed_bytes) = (unsafe { COLLAPSED_BYTES.load(Relaxed).as_ref() }) else {
        return;
    };
    let end = used_bytes.next_multiple_of(HUGE_PAGE_BYTES);
    let start = collapsed_bytes.fetch_max(end, Relaxed);
    for offset in (start..end).step_by(HUGE_PAGE_BYTES) {
        // SAFETY: the caller guarantees the page, and the advice keeps its content. It fails before
        // Linux 6.1 or without a free huge page, which leaves the small ones.
        unsafe {
            let page = heap_start.add(offset);
            // The kernel does not collapse a range that has no page at all.
            page.read_volatile();
            libc::madvise(page.cast(), HUGE_PAGE_BYTES, MADV_COLLAPSE);
        }
    }
}
