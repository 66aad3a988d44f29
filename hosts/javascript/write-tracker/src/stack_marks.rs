//! Tells whether the main thread's stack has ever reached a certain depth.

use std::ptr;

const MARK: usize = 0x5eed_5eed_5eed_5eed;
/// A frame may leave a part of itself unwritten, so several marks lie at an odd distance.
const MARK_COUNT: usize = 8;
const MARK_DISTANCE_BYTES: usize = 1032;

/// Words in the unused part of the stack.
#[derive(Clone, Copy)]
pub struct StackMarks {
    first_address: usize,
}

impl StackMarks {
    /// Writes the marks `depth_bytes` below the caller's frame.
    ///
    /// # Safety
    ///
    /// The stack must be able to grow that far, and `depth_bytes` must exceed the frame of this function.
    pub unsafe fn write(depth_bytes: usize) -> Self {
        let local = 0_usize;
        let marks = Self {
            first_address: (&raw const local).addr() - depth_bytes.next_multiple_of(8),
        };
        // SAFETY: guaranteed by the caller.
        marks
            .list_pointers()
            .for_each(|pointer| unsafe { pointer.write_volatile(MARK) });
        marks
    }

    fn list_pointers(self) -> impl Iterator<Item = *mut usize> {
        let addresses =
            (0..MARK_COUNT).map(move |index| self.first_address - index * MARK_DISTANCE_BYTES);
        addresses.map(ptr::with_exposed_provenance_mut)
    }

    pub fn are_intact(self) -> bool {
        // SAFETY: `write` has made the stack grow that far, and it never shrinks.
        self.list_pointers()
            .all(|pointer| unsafe { pointer.read_volatile() } == MARK)
    }
}
