//! The engine's stack and heaps at fixed addresses, and the global allocator that selects a heap.
//!
//! The fork server and the observer use the system's heap. So the engine's heaps are empty at the
//! start of each task, and neither earlier tasks nor tracing can move the engine's addresses.

use std::alloc::{GlobalAlloc, Layout, System};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use syncsim_runner::termination::TerminationCause;

use super::{map_memory, platform, terminate_task};
use crate::heap::Heap;

/// The start of the message of [`report_reservation_error`].
pub const RESERVATION_ERROR: &str = "cannot reserve an address space";
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The top of the stack shares a huge page with the start of the heap, so that a small execution
/// takes one page fault for both.
const STACK_BYTES: usize = (8 << 20) + (128 << 10);
const GUARD_BYTES: usize = 1 << 20;
/// These addresses are free even in a 39-bit address space.
const STACK_ADDRESS: usize = 0x20_0000_0000;
/// The C heap starts below a huge page, because most Rust engines allocate only a few bytes there.
const C_HEAP_ADDRESS: usize = 0x30_0000_0000 - (256 << 10);
pub const MAX_HEAP_BYTES: u64 = 60 << 30;
/// The stack and both heaps are within this range.
#[cfg(target_os = "linux")]
pub const ENGINE_ADDRESSES: Range<usize> = STACK_ADDRESS..C_HEAP_ADDRESS + MAX_HEAP_BYTES as usize;
/// A block of this size is often a reservation whose pages the engine never touches.
const MIN_DISCARDED_BYTES: usize = 8 << 20;

/// A reserved address range that one heap grows into.
pub struct Arena {
    start: AtomicUsize,
    used_bytes: AtomicUsize,
    /// The length of the prefix that earlier tasks of this process have used.
    stale_bytes: AtomicUsize,
}

static RUST_ARENA: Arena = Arena::new();
/// `malloc` has a heap of its own, so that the C library's version cannot move Rust's addresses.
pub static C_ARENA: Arena = Arena::new();
// SAFETY: `Arena::grow` hands out each part of its own mapping once.
static mut RUST_HEAP: Heap = unsafe { Heap::new(|byte_count| RUST_ARENA.grow(byte_count)) };
#[cfg(target_env = "gnu")]
// SAFETY: as above.
static mut C_HEAP: Heap = unsafe { Heap::new(|byte_count| C_ARENA.grow(byte_count)) };

/// True only in a contained task, which cannot spawn threads, and outside its observer.
static IS_ENGINE_HEAP_SELECTED: AtomicBool = AtomicBool::new(false);
/// True once every new block, even the observer's, comes from a Rust heap in shared memory.
static IS_HEAP_SHARED: AtomicBool = AtomicBool::new(false);
/// The shared heap maps this many of its first bytes as it grows, which is cheaper than a fault for each page.
#[cfg(target_os = "linux")]
static POPULATED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The limit of both arenas together.
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(0);
static STACK_START: AtomicUsize = AtomicUsize::new(0);

impl Arena {
    const fn new() -> Self {
        Self {
            start: AtomicUsize::new(0),
            used_bytes: AtomicUsize::new(0),
            stale_bytes: AtomicUsize::new(0),
        }
    }

    #[inline]
    pub fn contains(&self, pointer: *mut u8) -> bool {
        pointer.addr().wrapping_sub(self.start.load(Relaxed)) < self.used_bytes.load(Relaxed)
    }

    fn grow(&self, byte_count: usize) -> (*mut u8, usize) {
        let total_bytes = RUST_ARENA.used_bytes.load(Relaxed) + C_ARENA.used_bytes.load(Relaxed);
        if byte_count > LIMIT_BYTES.load(Relaxed) - total_bytes {
            terminate_task(|| TerminationCause::MemoryLimit);
        }
        if self.start.load(Relaxed) == 0 {
            // Only the C arena is mapped on first use.
            map_c_arena();
        }
        let offset = self.used_bytes.fetch_add(byte_count, Relaxed);
        let start: *mut u8 =
            std::ptr::with_exposed_provenance_mut(self.start.load(Relaxed) + offset);
        let stale_bytes = self.stale_bytes.load(Relaxed).saturating_sub(offset);
        // SAFETY: the range is within the mapping, and no one has received it yet.
        unsafe { clear_memory(start, stale_bytes.min(byte_count)) };
        #[cfg(target_os = "linux")]
        if offset + byte_count <= POPULATED_BYTES.load(Relaxed) {
            // SAFETY: the populated part of the heap consists of whole huge pages.
            unsafe { super::huge_pages::collapse_heap(start.sub(offset), offset + byte_count) };
            // SAFETY: the advice changes no content. Linux before 5.14 refuses it.
            unsafe { libc::madvise(start.cast(), byte_count, libc::MADV_POPULATE_READ) };
        }
        (start, byte_count)
    }
}

/// Fills a range with zeros. The huge pages of a large one are returned to the kernel instead.
///
/// # Safety
///
/// The range must be unused and within a private anonymous mapping. Only Linux may pass a large one.
#[inline(never)]
unsafe fn clear_memory(start: *mut u8, byte_count: usize) {
    let head_bytes = start.addr().wrapping_neg() % HUGE_PAGE_BYTES;
    let tail_bytes = (start.addr() + byte_count) % HUGE_PAGE_BYTES;
    // SAFETY: the head, the huge pages and the tail of a large range are its three parts.
    unsafe {
        if byte_count >= MIN_DISCARDED_BYTES {
            let pages = start.add(head_bytes);
            let page_bytes = byte_count - head_bytes - tail_bytes;
            if libc::madvise(pages.cast(), page_bytes, libc::MADV_DONTNEED) == 0 {
                start.write_bytes(0, head_bytes);
                return pages.add(page_bytes).write_bytes(0, tail_bytes);
            }
        }
        start.write_bytes(0, byte_count);
    }
}

pub fn map_c_arena() {
    match map_arena(C_HEAP_ADDRESS, 0) {
        Ok(start) => C_ARENA.start.store(start, Relaxed),
        Err(error) => report_reservation_error(&error),
    }
}

/// Ends the task as a failed attempt that names the host's limit.
pub fn report_reservation_error(error: &io::Error) -> ! {
    terminate_task(|| {
        let mebibytes = LIMIT_BYTES.load(Relaxed) >> 20;
        let mut message = format!(
            "{RESERVATION_ERROR} of {mebibytes} MiB for each of the engine's two heaps: {error}"
        );
        for (resource, name) in [
            (libc::RLIMIT_AS, "address space (`ulimit -v`)"),
            (libc::RLIMIT_DATA, "data segments (`ulimit -d`)"),
        ] {
            let mut limit = libc::rlimit {
                rlim_cur: libc::RLIM_INFINITY,
                rlim_max: libc::RLIM_INFINITY,
            };
            // SAFETY: the pointer is to a valid `rlimit`.
            unsafe { libc::getrlimit(resource, &mut limit) };
            let limit_mebibytes = limit.rlim_cur >> 20;
            let required_mebibytes = 2 * mebibytes as u64 + (DATA_LIMIT_MARGIN_BYTES >> 20);
            if limit_mebibytes < required_mebibytes {
                message += &format!(
                    "; the limit on {name} is {limit_mebibytes} MiB, but must be at least \
                     {required_mebibytes} MiB"
                );
            }
        }
        TerminationCause::Killed(message)
    })
}

/// Returns the size of the Rust heap and of the C heap.
#[cfg(target_os = "linux")]
pub fn get_heap_bytes() -> [usize; 2] {
    [&RUST_ARENA, &C_ARENA].map(|arena| arena.used_bytes.load(Relaxed))
}

/// Has both heaps clear this many of their first bytes as they grow into them.
#[cfg(target_os = "linux")]
pub fn set_stale_heap_bytes(byte_counts: [usize; 2]) {
    for (arena, byte_count) in std::iter::zip([&RUST_ARENA, &C_ARENA], byte_counts) {
        arena.stale_bytes.store(byte_count, Relaxed);
    }
}

/// Fills the engine's stack with zeros.
///
/// # Safety
///
/// `stack` must come from [`map_engine_memory`], and must not be in use.
#[cfg(target_os = "linux")]
pub unsafe fn clear_engine_stack(stack: &Range<usize>) -> io::Result<()> {
    // The part that shares a huge page with the heap stays mapped. Most tasks use no other.
    let boundary = stack.end - stack.end % HUGE_PAGE_BYTES;
    let get_pointer = std::ptr::with_exposed_provenance_mut::<u8>;
    // SAFETY: both ranges are within the stack, which is a private anonymous mapping.
    super::check_status(unsafe {
        get_pointer(boundary).write_bytes(0, stack.end - boundary);
        let start = get_pointer(stack.start).cast();
        libc::madvise(start, boundary - stack.start, libc::MADV_DONTNEED)
    })
    .map(drop)
}

/// Reserves `prefix_bytes` and the memory limit at `address`, and returns the actual address.
fn map_arena(address: usize, prefix_bytes: usize) -> io::Result<usize> {
    let byte_count = (prefix_bytes + LIMIT_BYTES.load(Relaxed)).next_multiple_of(HUGE_PAGE_BYTES);
    let start = map_memory(
        super::role::get_region_address() + address,
        byte_count,
        libc::MAP_PRIVATE | libc::MAP_NORESERVE,
    )?;
    platform::advise_huge_pages(start, byte_count);
    Ok(start.expose_provenance())
}

/// Maps the stack and the heap at their fixed addresses and returns the stack.
///
/// A `hash_seed` other than 0 shifts both, as a rebuild would.
pub fn map_engine_memory(limit_bytes: u64, hash_seed: u32) -> io::Result<Range<usize>> {
    LIMIT_BYTES.store(limit_bytes.min(MAX_HEAP_BYTES) as usize, Relaxed);
    let stack_bytes = STACK_BYTES + 16 * (hash_seed as usize * 37 % 4096);
    let stack_start = map_arena(STACK_ADDRESS, stack_bytes)?;
    STACK_START.store(stack_start, Relaxed);
    RUST_ARENA.start.store(stack_start + stack_bytes, Relaxed);
    Ok(stack_start..stack_start + stack_bytes)
}

/// Maps only a stack, at any address, for a task that keeps the system's heap.
pub fn map_uncontained_stack() -> io::Result<Range<usize>> {
    let guard = map_memory(0, GUARD_BYTES + STACK_BYTES, libc::MAP_PRIVATE)?;
    // SAFETY: the range is the start of a mapping that nothing uses yet.
    super::check_status(unsafe { libc::mprotect(guard.cast(), GUARD_BYTES, libc::PROT_NONE) })?;
    let stack_start = guard.expose_provenance() + GUARD_BYTES;
    STACK_START.store(stack_start, Relaxed);
    Ok(stack_start..stack_start + STACK_BYTES)
}

pub fn is_stack_overflow(fault_address: usize) -> bool {
    (1..=GUARD_BYTES).contains(&STACK_START.load(Relaxed).wrapping_sub(fault_address))
}

/// Returns true if a new block is on the engine's heap, at the fixed address.
pub fn has_fixed_addresses() -> bool {
    let block = std::hint::black_box(Box::into_raw(Box::new(0_u8)));
    STACK_START.load(Relaxed) == STACK_ADDRESS && RUST_ARENA.contains(block)
}

/// # Safety
///
/// [`map_engine_memory`] must have succeeded, and the process must remain single-threaded.
pub unsafe fn select_engine_heap() {
    IS_ENGINE_HEAP_SELECTED.store(true, Relaxed);
}

/// Gives an uncontained task the engine's heaps, which are faster than the system's.
///
/// # Safety
///
/// The process must remain single-threaded.
#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
pub unsafe fn select_simulator_heap(limit_bytes: u64) -> io::Result<()> {
    LIMIT_BYTES.store(limit_bytes.min(MAX_HEAP_BYTES) as usize, Relaxed);
    RUST_ARENA
        .start
        .store(map_arena(STACK_ADDRESS, 0)?, Relaxed);
    IS_ENGINE_HEAP_SELECTED.store(true, Relaxed);
    Ok(())
}

/// # Safety
///
/// The task must be uncontained, and only one thread of it and its forks may allocate at a time.
/// `start` must be that of an unused shared mapping of `limit_bytes`.
#[cfg(target_os = "linux")]
pub unsafe fn select_shared_heap(start: *mut u8, limit_bytes: usize, populated_bytes: usize) {
    POPULATED_BYTES.store(populated_bytes, Relaxed);
    LIMIT_BYTES.store(limit_bytes, Relaxed);
    RUST_ARENA.start.store(start.expose_provenance(), Relaxed);
    IS_HEAP_SHARED.store(true, Relaxed);
}

#[inline]
pub fn is_engine_heap_selected() -> bool {
    IS_ENGINE_HEAP_SELECTED.load(Relaxed)
}

/// Runs `function` with new allocations going to the system's heap instead of the engine's.
#[inline(never)]
pub fn run_on_observer_heap<T>(function: &mut dyn FnMut() -> T) -> T {
    let was_selected = IS_ENGINE_HEAP_SELECTED.swap(false, Relaxed);
    let output = std::hint::black_box(function)();
    IS_ENGINE_HEAP_SELECTED.store(was_selected, Relaxed);
    output
}

/// # Safety
///
/// The engine's heap must be or have been selected. The reference must not outlive one heap call.
#[inline]
unsafe fn get_rust_heap() -> &'static mut Heap {
    // SAFETY: a process that selected the engine's heap has one thread, and heap calls do not nest.
    unsafe { (&raw mut RUST_HEAP).as_mut().unwrap_unchecked() }
}

/// # Safety
///
/// As for `get_rust_heap`.
#[inline]
#[cfg(target_env = "gnu")]
pub unsafe fn get_c_heap() -> &'static mut Heap {
    // SAFETY: as in `get_rust_heap`.
    unsafe { (&raw mut C_HEAP).as_mut().unwrap_unchecked() }
}

/// The global allocator of a runner.
pub struct Allocator;

/// Reports the failure of the system's heap, which `RLIMIT_DATA` limits in an uncontained task.
fn check_system_block(block: *mut u8) -> *mut u8 {
    if block.is_null() && super::role::is_task() {
        terminate_task(|| TerminationCause::MemoryLimit);
    }
    block
}

// SAFETY: a block returns to the heap that it came from, which its address identifies.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those of both heaps.
        unsafe {
            if is_engine_heap_selected() || IS_HEAP_SHARED.load(Relaxed) {
                get_rust_heap().allocate(layout)
            } else {
                check_system_block(System.alloc(layout))
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as in `alloc`.
        unsafe {
            if RUST_ARENA.contains(block) {
                get_rust_heap().deallocate(block, layout);
            } else if !IS_HEAP_SHARED.load(Relaxed) {
                System.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe {
            if RUST_ARENA.contains(block) {
                get_rust_heap().reallocate(block, layout, new_bytes)
            } else if IS_HEAP_SHARED.load(Relaxed) {
                let new_layout = Layout::from_size_align_unchecked(new_bytes, layout.align());
                let new_block = get_rust_heap().allocate(new_layout);
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_bytes));
                new_block
            } else {
                check_system_block(System.realloc(block, layout, new_bytes))
            }
        }
    }
}

/// What `RLIMIT_DATA` allows beyond the memory limit, for stacks, the observer and a runtime.
pub const DATA_LIMIT_MARGIN_BYTES: u64 = 256 << 20;
