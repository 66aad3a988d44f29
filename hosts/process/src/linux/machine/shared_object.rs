//! Memory that several address spaces map: anonymous, or the pages of a simulated file.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{MemfdFlags, memfd_create};
use syncsim_core::engine::FileId;

use super::platform::require_success;

static OBJECT_COUNT: AtomicU64 = AtomicU64::new(0);

pub struct SharedObject {
    /// Unique within the execution.
    pub id: u64,
    /// The simulated file whose content this is.
    pub file: Option<FileId>,
    /// Whether it has had a mapping that may be written.
    pub may_be_dirty: Cell<bool>,
    pub(super) pages: File,
}

impl SharedObject {
    pub fn new(file: Option<FileId>, length: u64) -> Self {
        let pages = memfd_create("syncsim-guest", MemfdFlags::CLOEXEC);
        let object = Self {
            id: OBJECT_COUNT.fetch_add(1, Relaxed),
            file,
            may_be_dirty: Cell::new(false),
            pages: require_success("create shared memory", pages).into(),
        };
        object.set_length(length);
        object
    }

    pub fn set_length(&self, length: u64) {
        require_success("resize shared memory", self.pages.set_len(length));
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) {
        require_success(
            "write shared memory",
            self.pages.write_all_at(bytes, offset),
        );
    }

    /// The range must be within the object's length.
    pub fn read_bytes(&self, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        let result = self.pages.read_exact_at(&mut bytes, offset);
        require_success("read shared memory", result);
        bytes
    }
}
