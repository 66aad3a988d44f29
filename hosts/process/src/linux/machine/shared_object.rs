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
    length: Cell<u64>,
    pub(super) pages: File,
}

impl SharedObject {
    pub fn new(file: Option<FileId>, length: u64) -> Self {
        let pages = memfd_create("syncsim-guest", MemfdFlags::CLOEXEC);
        let object = Self {
            id: OBJECT_COUNT.fetch_add(1, Relaxed),
            file,
            length: Cell::new(0),
            pages: require_success("create shared memory", pages).into(),
        };
        object.set_length(length);
        object
    }

    pub fn get_length(&self) -> u64 {
        self.length.get()
    }

    pub fn set_length(&self, length: u64) {
        self.length.set(length);
        require_success("resize shared memory", self.pages.set_len(length));
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) {
        if !bytes.is_empty() {
            (self.length).update(|length| length.max(offset + bytes.len() as u64));
        }
        require_success(
            "write shared memory",
            self.pages.write_all_at(bytes, offset),
        );
    }
}
