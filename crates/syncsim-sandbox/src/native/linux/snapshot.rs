//! Returns the statics and thread-local variables of a process to an earlier state.

use std::io;
use std::ops::Range;
use std::ptr::with_exposed_provenance_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::compiler_fence;

use crate::native::check_status;

/// Copying more than this for each task would cost as much as a fork.
const MAX_SNAPSHOT_BYTES: usize = 4 << 20;

/// The writable memory that a process has at its start, apart from its stack.
pub struct StaticMemory {
    /// The data of the executable and its libraries, and the control block of the thread.
    ranges: Vec<Range<usize>>,
    /// The start of the system's heap.
    heap_start: usize,
}

/// The content of [`StaticMemory`]. It is on the system's heap, and so outside that memory.
pub struct Snapshot<'a> {
    memory: &'a StaticMemory,
    content: Vec<u8>,
}

impl StaticMemory {
    /// Call it before the process maps any memory. Returns `None` if `/proc` is not mounted.
    pub fn find() -> Option<Self> {
        let mut ranges = Vec::new();
        let mut heap_start = None;
        for line in String::from_utf8_lossy(&std::fs::read("/proc/self/maps").ok()?).lines() {
            let mut fields = line.split_ascii_whitespace();
            let (start, end) = fields.next()?.split_once('-')?;
            let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
            match (fields.next()?.contains('w'), fields.nth(3)) {
                (false, _) | (_, Some("[stack]")) => {}
                (_, Some("[heap]")) => heap_start = heap_start.or(start),
                _ => ranges.push(start?..end?),
            }
        }
        let heap_start = heap_start?;
        let memory = Self { ranges, heap_start };
        // Without randomization, a kernel may put the end of the statics into the heap's mapping.
        let has_all_statics = memory
            .ranges
            .iter()
            .any(|range| range.start < get_end_of_statics() && get_end_of_statics() <= range.end);
        (has_all_statics && memory.get_byte_count() <= MAX_SNAPSHOT_BYTES).then_some(memory)
    }

    /// Allocates the buffer of a snapshot on the current heap.
    pub fn prepare_snapshot(&self) -> Snapshot<'_> {
        let content = Vec::with_capacity(self.get_byte_count());
        Snapshot {
            memory: self,
            content,
        }
    }

    fn get_byte_count(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }
}

fn get_end_of_statics() -> usize {
    unsafe extern "C" {
        /// The linker defines it.
        static _end: u8;
    }
    (&raw const _end).addr()
}

impl Snapshot<'_> {
    /// Copies the static memory, and makes the system's heap read-only instead of copying it.
    ///
    /// # Safety
    ///
    /// Call it once, in a single-threaded process that treats a segmentation fault as its end.
    pub unsafe fn capture(&mut self) -> io::Result<()> {
        // SAFETY: the ranges stay mapped, the buffer has their size, and `sbrk(0)` changes nothing.
        check_status(unsafe {
            for range in &self.memory.ranges {
                let target = self.content.as_mut_ptr().add(self.content.len());
                target.copy_from_nonoverlapping(
                    with_exposed_provenance_mut(range.start),
                    range.len(),
                );
                self.content.set_len(self.content.len() + range.len());
            }
            let start = self.memory.heap_start;
            let byte_count = libc::sbrk(0).addr().saturating_sub(start);
            libc::mprotect(
                with_exposed_provenance_mut(start),
                byte_count,
                libc::PROT_READ,
            )
        })
        .map(drop)
    }

    /// # Safety
    ///
    /// `capture` must have succeeded, or `content` is uninitialized.
    /// No value that was created since `capture` may be used again, and no static may be borrowed.
    #[inline(never)]
    pub unsafe fn restore(&self) {
        // The compiler does not know that the ranges alias statics whose address is never exposed.
        compiler_fence(SeqCst);
        let mut source = self.content.as_ptr();
        for range in &self.memory.ranges {
            // SAFETY: `capture` copied these ranges in this order.
            unsafe {
                source
                    .copy_to_nonoverlapping(with_exposed_provenance_mut(range.start), range.len());
                source = source.add(range.len());
            }
        }
        compiler_fence(SeqCst);
    }
}
