//! Moves a task's statics, heap and stack into shared memory, so that its forks can continue it.

use std::ffi::{c_int, c_void};
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use crate::native::huge_pages::{self, HUGE_PAGE_BYTES};
use crate::native::shared::get_shared_state;
use crate::native::{allocator, check_status, interception, map_memory};

const PAGE_BYTES: usize = 4096;
const STACK_BYTES: usize = 8 << 20;
/// This much of the shared heap stays allocated between tasks, because a new page of shared memory costs
/// eight times as much as mapping an existing one.
const REUSED_HEAP_BYTES: usize = 64 << 20;

static REUSED_HEAP: AtomicPtr<u8> = AtomicPtr::new(std::ptr::null_mut());

/// Call it in the fork server, so that the shared heaps of all its tasks begin with the same pages.
pub fn reserve_reused_heap() -> io::Result<()> {
    REUSED_HEAP.store(map_shared_heap(REUSED_HEAP_BYTES)?, Relaxed);
    huge_pages::reserve_counter()
}

/// Maps shared memory at the start of a huge page, without which none could back it.
fn map_shared_heap(byte_count: usize) -> io::Result<*mut u8> {
    let flags = libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    let map_range = |address: *mut u8, byte_count, protection, sharing| {
        // SAFETY: the only fixed address is within the reservation, which nothing else uses.
        let start = unsafe {
            libc::mmap(
                address.cast(),
                byte_count,
                protection,
                flags | sharing,
                -1,
                0,
            )
        };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(start.cast::<u8>())
    };
    let reserved_bytes = byte_count + HUGE_PAGE_BYTES;
    let reservation = map_range(
        std::ptr::null_mut(),
        reserved_bytes,
        libc::PROT_NONE,
        libc::MAP_PRIVATE,
    )?;
    let start = reservation.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    map_range(
        start,
        byte_count,
        protection,
        libc::MAP_SHARED | libc::MAP_FIXED,
    )
}

/// Runs `body` so that the runner's statics, its stack and all that it allocates are shared with the
/// processes that are forked from now on. Older allocations and thread-local variables stay private.
///
/// It fails unless the task is uncontained and single-threaded. Afterwards libc traps the creation of a
/// thread or a process, so a fork takes a raw system call, whose caller must let only one process run.
pub fn run_in_shared_memory<T>(limit_bytes: u64, body: impl FnOnce() -> T) -> io::Result<T> {
    interception::require_single_thread()?;
    let flags = libc::MAP_SHARED | libc::MAP_NORESERVE;
    let stack = map_memory(0, STACK_BYTES, flags)?;
    // SAFETY: nothing uses the stack yet, and there is no other thread.
    unsafe {
        check_status(libc::mprotect(stack.cast(), PAGE_BYTES, libc::PROT_NONE))?;
        for range in list_static_ranges() {
            share_range(range)?;
        }
        let heap_bytes = limit_bytes.min(allocator::MAX_HEAP_BYTES) as usize;
        let heap = map_shared_heap(heap_bytes.max(REUSED_HEAP_BYTES))?;
        let reused_heap = REUSED_HEAP.swap(std::ptr::null_mut(), Relaxed);
        if !reused_heap.is_null() {
            move_mapping(reused_heap, heap, REUSED_HEAP_BYTES)?;
        }
        allocator::select_shared_heap(heap, heap_bytes, REUSED_HEAP_BYTES);
        Ok(psm::on_stack(stack, STACK_BYTES, body))
    }
}

/// Tells the server how much CPU time the forks of the task have used. It is async-signal-safe.
pub fn report_guest_cpu_micros(cpu_micros: u64) {
    (get_shared_state().guest_cpu_micros).store(cpu_micros.max(1), Relaxed);
}

/// Tells the server how much private memory the forks of the task have. It is async-signal-safe.
pub fn report_guest_memory_bytes(byte_count: u64) {
    (get_shared_state().guest_memory_bytes).fetch_max(byte_count, Relaxed);
}

/// Returns the pages of the runner's `.data` and `.bss`.
fn list_static_ranges() -> Vec<Range<usize>> {
    unsafe extern "C" fn visit_image(
        image: *mut libc::dl_phdr_info,
        _: usize,
        ranges: *mut c_void,
    ) -> c_int {
        // SAFETY: libc passes a valid description, and the vector of `list_static_ranges`.
        let (image, ranges) = unsafe { (&*image, &mut *ranges.cast::<Vec<Range<usize>>>()) };
        // SAFETY: the description has this many program headers.
        let headers =
            unsafe { std::slice::from_raw_parts(image.dlpi_phdr, image.dlpi_phnum.into()) };
        for header in headers {
            if header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W != 0 {
                let start = (image.dlpi_addr + header.p_vaddr) as usize;
                let end = start + header.p_memsz as usize;
                ranges.push(start - start % PAGE_BYTES..end.next_multiple_of(PAGE_BYTES));
            }
        }
        // The first image is the executable.
        1
    }
    let mut ranges = Vec::new();
    // SAFETY: the callback expects this vector.
    unsafe { libc::dl_iterate_phdr(Some(visit_image), (&raw mut ranges).cast()) };
    ranges
}

/// Replaces the readable pages of `range`, which no other thread may use, by a shared copy.
unsafe fn share_range(range: Range<usize>) -> io::Result<()> {
    let copy = map_memory(0, range.len(), libc::MAP_SHARED)?;
    let original = std::ptr::with_exposed_provenance_mut::<u8>(range.start);
    // SAFETY: both ranges have this length, and the content stays the same.
    unsafe {
        copy.copy_from_nonoverlapping(original, range.len());
        move_mapping(copy, original, range.len())
    }
}

/// Replaces the pages at `target` by those at `source`, which nothing may use.
unsafe fn move_mapping(source: *mut u8, target: *mut u8, byte_count: usize) -> io::Result<()> {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    // SAFETY: the caller guarantees both ranges.
    let address = unsafe { libc::mremap(source.cast(), byte_count, byte_count, flags, target) };
    if address == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
