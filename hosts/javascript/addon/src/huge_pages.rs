//! Places V8's heap in huge pages, when this library is preloaded. That saves a tenth of an execution.
//!
//! V8 maps each 256 KiB page of its heap by itself at a random address, so the kernel never uses a huge
//! page. To align one, it maps almost twice that size and unmaps the excess. Such mappings are taken
//! from one region here, and the next one reuses the excess. Any other use of them still works, and
//! another version of V8 may only lose the gain.

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;
use std::ptr;
use std::sync::{Mutex, MutexGuard, PoisonError};

const V8_PAGE_BYTES: usize = 256 << 10;
const EXCESS_BYTES: usize = V8_PAGE_BYTES - (4 << 10);
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Addresses are not reused. After this many, V8 gets ordinary mappings.
const REGION_BYTES: usize = 1 << 39;
/// Most of a larger heap of the fork server is code that a fork only reads.
const MAX_COPIED_BYTES: usize = 256 << 20;

const PROT_NONE: c_int = 0;
const PROT_READ_WRITE: c_int = 3;
/// `MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE`.
const RESERVATION_FLAGS: c_int = 0x4022;
/// `MREMAP_MAYMOVE | MREMAP_FIXED`.
const MOVE_FLAGS: c_long = 3;
const MADV_DONTFORK: c_int = 10;
const MADV_HUGEPAGE: c_int = 14;

/// The numbers of `mmap`, `munmap`, `madvise` and `mremap`.
#[cfg(target_arch = "x86_64")]
const CALL_NUMBERS: [c_long; 4] = [9, 11, 28, 25];
#[cfg(target_arch = "aarch64")]
const CALL_NUMBERS: [c_long; 4] = [222, 215, 233, 216];
const MAP_CALL: c_long = CALL_NUMBERS[0];
const UNMAP_CALL: c_long = CALL_NUMBERS[1];
const ADVISE_CALL: c_long = CALL_NUMBERS[2];
const REMAP_CALL: c_long = CALL_NUMBERS[3];

unsafe extern "C" {
    fn mprotect(start: *mut c_void, length: usize, protection: c_int) -> c_int;
    fn syscall(number: c_long, ...) -> c_long;
}

struct Region {
    /// The start of the part that nobody has got.
    next_address: usize,
    /// The end of the huge page that is being handed out.
    writable_end: usize,
    /// 0 before the first use.
    end: usize,
}

static REGION: Mutex<Region> = Mutex::new(Region {
    next_address: 0,
    writable_end: 0,
    end: 0,
});

fn lock_region() -> MutexGuard<'static, Region> {
    REGION.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Region {
    fn reserve_addresses(&mut self) -> Option<()> {
        let [protection, flags] = [PROT_NONE, RESERVATION_FLAGS].map(c_long::from);
        // SAFETY: a new anonymous mapping replaces no other, and the advice changes no content.
        let start = unsafe {
            let start = syscall(
                MAP_CALL,
                0_usize,
                REGION_BYTES,
                protection,
                flags,
                -1_isize,
                0_usize,
            );
            let start = usize::try_from(start).ok()?;
            syscall(
                ADVISE_CALL,
                start,
                REGION_BYTES,
                c_long::from(MADV_HUGEPAGE),
            );
            start
        };
        self.next_address = start;
        self.end = start + REGION_BYTES;
        Some(())
    }

    /// Returns the address of `V8_PAGE_BYTES + EXCESS_BYTES` unused bytes.
    fn allocate_page(&mut self) -> Option<usize> {
        if self.end == 0 {
            self.reserve_addresses()?;
        }
        if self.next_address >= self.writable_end {
            let start = self.next_address.next_multiple_of(HUGE_PAGE_BYTES);
            let pointer = ptr::with_exposed_provenance_mut(start);
            if start + 2 * HUGE_PAGE_BYTES > self.end {
                return None;
            }
            // The first write gets a huge page only if all of it is writable.
            // SAFETY: the range is in the unused part of the region.
            if unsafe { mprotect(pointer, HUGE_PAGE_BYTES, PROT_READ_WRITE) } != 0 {
                return None;
            }
            self.next_address = start;
            self.writable_end = start + HUGE_PAGE_BYTES;
        }
        let address = self.next_address;
        self.next_address += 2 * V8_PAGE_BYTES;
        Some(address)
    }

    /// Returns false unless the range is the excess of the latest page.
    fn reclaim_excess(&mut self, address: usize, length: usize) -> bool {
        let is_excess = length == EXCESS_BYTES && address + V8_PAGE_BYTES == self.next_address;
        if is_excess {
            self.next_address = address;
        }
        is_excess
    }
}

/// Replaces the heap that a fork shares with its server by a copy in new huge pages. A fork writes to
/// most of it, and a fault for each small page costs several times as much. A failure costs only speed.
///
/// # Safety
///
/// The process must have one thread, and `mappings` must be private and writable.
pub unsafe fn copy_shared_heap(mappings: &[Range<usize>]) {
    let mut region = lock_region();
    let start = region.end.saturating_sub(REGION_BYTES);
    let start = start.next_multiple_of(HUGE_PAGE_BYTES);
    let end = region.writable_end.max(start);
    let heap_bytes = end - start;
    // A write to the rest of the current huge page would copy it in small pages.
    region.next_address = end + heap_bytes;
    if heap_bytes > MAX_COPIED_BYTES {
        return;
    }
    let get_pointer = ptr::with_exposed_provenance_mut::<u8>;
    // SAFETY: the copy is made in the unused part of the region, and replaces equal content.
    unsafe {
        if mprotect(get_pointer(end).cast(), heap_bytes, PROT_READ_WRITE) != 0 {
            return;
        }
        for mapping in mappings {
            if start <= mapping.start && mapping.end <= end {
                let (original, length) = (mapping.start, mapping.len());
                let copy = original + heap_bytes;
                ptr::copy_nonoverlapping(get_pointer(original), get_pointer(copy), length);
                syscall(REMAP_CALL, copy, length, length, MOVE_FLAGS, original);
            }
        }
        syscall(UNMAP_CALL, end, heap_bytes);
    }
}

/// # Safety
///
/// As for the function of libc that it replaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn mmap64(
    hint: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: i64,
) -> *mut c_void {
    let is_page = length == V8_PAGE_BYTES + EXCESS_BYTES
        && (protection, flags) == (PROT_NONE, RESERVATION_FLAGS);
    let address = is_page.then(|| lock_region().allocate_page()).flatten();
    let [protection, flags, descriptor] = [protection, flags, descriptor].map(c_long::from);
    // SAFETY: guaranteed by the caller.
    let map = || unsafe {
        syscall(
            MAP_CALL, hint, length, protection, flags, descriptor, offset,
        )
    };
    ptr::with_exposed_provenance_mut(address.unwrap_or_else(|| map() as usize))
}

/// # Safety
///
/// As for the function of libc that it replaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn munmap(start: *mut c_void, length: usize) -> c_int {
    if length == EXCESS_BYTES && lock_region().reclaim_excess(start.addr(), length) {
        return 0;
    }
    // SAFETY: guaranteed by the caller.
    unsafe { syscall(UNMAP_CALL, start, length) as c_int }
}

/// Ignores `MADV_DONTFORK`, which would split a huge page.
///
/// # Safety
///
/// As for the function of libc that it replaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn madvise(start: *mut c_void, length: usize, advice: c_int) -> c_int {
    if advice == MADV_DONTFORK {
        return 0;
    }
    // SAFETY: guaranteed by the caller.
    unsafe { syscall(ADVISE_CALL, start, length, c_long::from(advice)) as c_int }
}
