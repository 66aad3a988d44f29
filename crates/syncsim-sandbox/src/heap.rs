//! A single-threaded heap whose addresses depend only on the sequence of calls.
//!
//! Small blocks have no header and come from one free list for each size class. Larger ones come
//! from dlmalloc, which coalesces them and grows them in place, so that few pages are touched.

use std::alloc::Layout;
use std::ptr::{self, null_mut};

use dlmalloc::Dlmalloc;

const CLASS_STEP_BYTES: usize = 16;
const MAX_SMALL_BYTES: usize = 512;
const CLASS_COUNT: usize = MAX_SMALL_BYTES / CLASS_STEP_BYTES + 1;
/// The size of the chunks from which small blocks of all classes are cut.
const CHUNK_BYTES: usize = 32 << 10;

/// Extends a heap by at least the given byte count. Returns the new range, or null and 0.
///
/// The range must be valid for reads and writes and belong to the heap alone from then on.
pub type GrowFunction = fn(usize) -> (*mut u8, usize);

struct PageSource(GrowFunction);

// SAFETY: `GrowFunction` yields exclusive, writable memory, and nothing is ever released.
unsafe impl dlmalloc::Allocator for PageSource {
    fn alloc(&self, byte_count: usize) -> (*mut u8, usize, u32) {
        let (start, length) = self.0(byte_count);
        (start, length, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        false
    }

    fn page_size(&self) -> usize {
        4096
    }
}

pub struct Heap {
    /// The first word of a free block points to the next one of its class.
    free_lists: [*mut u8; CLASS_COUNT],
    chunk_cursor: *mut u8,
    chunk_remaining_bytes: usize,
    large_blocks: Dlmalloc<PageSource>,
}

/// Returns the size class of a small block.
#[inline]
fn get_class(layout: Layout) -> Option<usize> {
    (layout.size() <= MAX_SMALL_BYTES && layout.align() <= CLASS_STEP_BYTES)
        .then(|| layout.size().div_ceil(CLASS_STEP_BYTES))
}

impl Heap {
    /// # Safety
    ///
    /// `grow` must uphold the contract of [`GrowFunction`].
    pub const unsafe fn new(grow: GrowFunction) -> Self {
        Self {
            free_lists: [null_mut(); CLASS_COUNT],
            chunk_cursor: null_mut(),
            chunk_remaining_bytes: 0,
            large_blocks: Dlmalloc::new_with_allocator(PageSource(grow)),
        }
    }

    /// Returns null if the heap cannot grow.
    ///
    /// # Safety
    ///
    /// The size of `layout` must not be 0.
    #[inline]
    pub unsafe fn allocate(&mut self, layout: Layout) -> *mut u8 {
        let Some(class) = get_class(layout) else {
            return self.allocate_large(layout.size(), layout.align());
        };
        let block = self.free_lists[class];
        if block.is_null() {
            return self.cut_block(class * CLASS_STEP_BYTES);
        }
        // SAFETY: `deallocate` wrote a link into the first word of every block on a free list.
        self.free_lists[class] = unsafe { block.cast::<*mut u8>().read() };
        block
    }

    /// # Safety
    ///
    /// `block` must be a live allocation of this heap with `layout`.
    #[inline]
    pub unsafe fn deallocate(&mut self, block: *mut u8, layout: Layout) {
        // SAFETY: `layout` selects the same source as when `block` was allocated, and a small block
        // is aligned and large enough for a link.
        unsafe {
            match get_class(layout) {
                Some(class) => {
                    block.cast::<*mut u8>().write(self.free_lists[class]);
                    self.free_lists[class] = block;
                }
                None => self.large_blocks.c_free(block),
            }
        }
    }

    /// # Safety
    ///
    /// As for `GlobalAlloc::realloc`, with `block` from this heap.
    pub unsafe fn reallocate(&mut self, block: *mut u8, old: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_bytes` is a valid, non-zero size for the
        // alignment, and that `block` is live. The copy is within both blocks.
        unsafe {
            let new = Layout::from_size_align_unchecked(new_bytes, old.align());
            match (get_class(old), get_class(new)) {
                (Some(old_class), Some(new_class)) if old_class == new_class => block,
                (None, None) => {
                    self.large_blocks
                        .realloc(block, old.size(), old.align(), new_bytes)
                }
                _ => {
                    let moved = self.allocate(new);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, old.size().min(new_bytes));
                        self.deallocate(block, old);
                    }
                    moved
                }
            }
        }
    }

    #[inline(never)]
    fn allocate_large(&mut self, byte_count: usize, alignment: usize) -> *mut u8 {
        // SAFETY: callers pass a non-zero size and an alignment that is a power of 2.
        unsafe { self.large_blocks.malloc(byte_count, alignment) }
    }

    #[inline]
    fn cut_block(&mut self, byte_count: usize) -> *mut u8 {
        if self.chunk_remaining_bytes < byte_count {
            let chunk = self.allocate_large(CHUNK_BYTES, CLASS_STEP_BYTES);
            if chunk.is_null() {
                return chunk;
            }
            (self.chunk_cursor, self.chunk_remaining_bytes) = (chunk, CHUNK_BYTES);
        }
        let block = self.chunk_cursor;
        self.chunk_cursor = block.wrapping_add(byte_count);
        self.chunk_remaining_bytes -= byte_count;
        block
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::random::RandomKey;

    use super::*;

    fn leak_pages(byte_count: usize) -> (*mut u8, usize) {
        let pages = vec![0_u128; byte_count / size_of::<u128>()].leak();
        (pages.as_mut_ptr().cast(), byte_count)
    }

    #[test]
    fn blocks_are_aligned_disjoint_and_keep_their_content() {
        // SAFETY: the test passes each block back with its layout and accesses only its bytes.
        unsafe {
            let mut heap = Heap::new(leak_pages);
            let mut slots: [Option<(*mut u8, Layout)>; 200] = [None; 200];
            for step in 0..100_000 {
                let key = RandomKey(1).derive(step);
                let index = key.draw_below(200) as usize;
                let max_bytes = 1 << key.derive(0).draw_below(14);
                let size = 1 + key.derive(1).draw_below(max_bytes) as usize;
                let has_pattern = |block: *mut u8, length| {
                    let bytes = std::slice::from_raw_parts(block, length);
                    bytes.iter().all(|&byte| byte == index as u8)
                };
                let (block, alignment) = match slots[index].take() {
                    Some((block, layout)) if step % 2 == 0 => {
                        assert!(has_pattern(block, layout.size()));
                        heap.deallocate(block, layout);
                        continue;
                    }
                    Some((block, layout)) => {
                        let block = heap.reallocate(block, layout, size);
                        assert!(has_pattern(block, size.min(layout.size())));
                        (block, layout.align())
                    }
                    None => {
                        let alignment = 1 << key.derive(2).draw_below(8);
                        let layout = Layout::from_size_align(size, alignment).unwrap();
                        (heap.allocate(layout), alignment)
                    }
                };
                assert!(!block.is_null() && block.addr() % alignment == 0);
                block.write_bytes(index as u8, size);
                slots[index] = Some((block, Layout::from_size_align(size, alignment).unwrap()));
            }
        }
    }

    #[test]
    fn allocation_returns_null_when_the_heap_cannot_grow() {
        // SAFETY: the heap gets no memory, and the sizes are not 0.
        unsafe {
            let mut heap = Heap::new(|_| (null_mut(), 0));
            assert!(heap.allocate(Layout::new::<u8>()).is_null());
            assert!(heap.allocate(Layout::new::<[u8; 9_000]>()).is_null());
        }
    }
}
