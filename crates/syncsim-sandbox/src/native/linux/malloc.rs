//! glibc's allocation functions on the engine's C heap, so that C code such as SQLite gets fixed
//! addresses, huge pages and the memory limit too.
//!
//! # Safety
//!
//! Every public function has the contract of the libc function of the same name.
#![allow(clippy::missing_safety_doc)]

use std::alloc::Layout;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use crate::native::allocator::{C_ARENA, get_c_heap, is_engine_heap_selected};
use crate::native::interception::find_original;

/// Each block is preceded by the layout of its allocation, which starts one alignment earlier.
const MIN_ALIGNMENT: usize = size_of::<Layout>();

unsafe extern "C" {
    fn __libc_malloc(size: usize) -> *mut c_void;
    fn __libc_calloc(count: usize, size: usize) -> *mut c_void;
    fn __libc_realloc(block: *mut c_void, size: usize) -> *mut c_void;
    fn __libc_memalign(alignment: usize, size: usize) -> *mut c_void;
    fn __libc_free(block: *mut c_void);
}

/// The extra byte keeps an empty block inside the arena.
fn get_layout(alignment: usize, size: usize) -> Option<Layout> {
    Layout::from_size_align(size.checked_add(alignment)?.checked_add(1)?, alignment).ok()
}

/// Writes the header into `allocation`, which is null or has `layout`, and returns the block.
///
/// # Safety
///
/// `layout` must come from `get_layout`, with an alignment of at least `MIN_ALIGNMENT`.
unsafe fn write_header(allocation: *mut u8, layout: Layout) -> *mut c_void {
    if allocation.is_null() {
        return null_mut();
    }
    // SAFETY: the allocation is longer than its alignment, which is at least a header's size.
    unsafe {
        let block = allocation.add(layout.align());
        block.cast::<Layout>().sub(1).write(layout);
        block.cast()
    }
}

/// Returns the allocation and the layout of a live block of the C heap.
///
/// # Safety
///
/// `block` must come from `write_header`, and must not have been freed.
unsafe fn read_header(block: *mut c_void) -> (*mut u8, Layout) {
    // SAFETY: `write_header` produced the block.
    unsafe {
        let layout = block.cast::<Layout>().sub(1).read();
        (block.cast::<u8>().sub(layout.align()), layout)
    }
}

pub unsafe fn malloc(size: usize) -> *mut c_void {
    // SAFETY: both functions accept any size.
    unsafe {
        match is_engine_heap_selected() {
            true => memalign(MIN_ALIGNMENT, size),
            false => __libc_malloc(size),
        }
    }
}

pub use self::memalign as aligned_alloc;

pub unsafe fn memalign(alignment: usize, size: usize) -> *mut c_void {
    // SAFETY: the heap is selected when it is used, and the layout's size is not 0.
    unsafe {
        if !is_engine_heap_selected() {
            return __libc_memalign(alignment, size);
        }
        get_layout(alignment.max(MIN_ALIGNMENT), size).map_or(null_mut(), |layout| {
            write_header(get_c_heap().allocate(layout), layout)
        })
    }
}

pub unsafe fn posix_memalign(output: *mut *mut c_void, alignment: usize, size: usize) -> c_int {
    // SAFETY: the caller passes a writable `output`.
    unsafe {
        let block = memalign(alignment, size);
        if block.is_null() {
            return libc::ENOMEM;
        }
        output.write(block);
    }
    0
}

pub unsafe fn calloc(count: usize, size: usize) -> *mut c_void {
    let byte_count = count.saturating_mul(size);
    // SAFETY: a block that is not null has `byte_count` writable bytes.
    unsafe {
        if !is_engine_heap_selected() {
            return __libc_calloc(count, size);
        }
        let block = memalign(MIN_ALIGNMENT, byte_count);
        if !block.is_null() {
            block.cast::<u8>().write_bytes(0, byte_count);
        }
        block
    }
}

pub unsafe fn realloc(block: *mut c_void, size: usize) -> *mut c_void {
    // SAFETY: the block's address identifies the heap that it came from.
    unsafe {
        if block.is_null() {
            return malloc(size);
        }
        if !C_ARENA.contains(block.cast()) {
            return __libc_realloc(block, size);
        }
        let (allocation, old) = read_header(block);
        get_layout(old.align(), size).map_or(null_mut(), |new| {
            write_header(get_c_heap().reallocate(allocation, old, new.size()), new)
        })
    }
}

pub unsafe fn free(block: *mut c_void) {
    // SAFETY: as in `realloc`.
    unsafe {
        if !C_ARENA.contains(block.cast()) {
            return __libc_free(block);
        }
        let (allocation, layout) = read_header(block);
        get_c_heap().deallocate(allocation, layout);
    }
}

pub unsafe fn malloc_usable_size(block: *mut c_void) -> usize {
    type UsableSize = unsafe extern "C" fn(*mut c_void) -> usize;
    // SAFETY: as in `realloc`, and libc's function has this signature.
    unsafe {
        if !C_ARENA.contains(block.cast()) {
            let original = find_original(c"malloc_usable_size");
            return std::mem::transmute::<*mut c_void, UsableSize>(original)(block);
        }
        let (_, layout) = read_header(block);
        layout.size() - layout.align() - 1
    }
}
