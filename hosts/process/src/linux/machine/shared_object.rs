//! Memory that several address spaces map: anonymous, or the pages of a simulated file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::rc::Weak;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{MemfdFlags, memfd_create};
use syncsim_core::engine::FileId;

use super::monitor::{record_release, set_descriptor_counted};
use super::platform::require_success;

static OBJECT_COUNT: AtomicU64 = AtomicU64::new(0);

pub struct SharedObject {
    /// Unique within the execution.
    pub id: u64,
    /// The simulated file whose content this is.
    pub file: Option<FileId>,
    /// Whether the disk may have undone changes of `file` that these pages still have.
    pub is_stale: Cell<bool>,
    /// The offset of each robust futex in `file` with each thread that has held it, and that thread's node.
    pub robust_owners: RefCell<BTreeMap<(u64, u32), Weak<()>>>,
    length: Cell<u64>,
    pub(super) pages: File,
}

impl SharedObject {
    pub fn new(file: Option<FileId>, length: u64) -> Self {
        let pages = memfd_create("syncsim-guest", MemfdFlags::CLOEXEC);
        let object = Self {
            id: OBJECT_COUNT.fetch_add(1, Relaxed),
            file,
            is_stale: Cell::new(false),
            robust_owners: RefCell::default(),
            length: Cell::new(0),
            pages: require_success("create shared memory", pages).into(),
        };
        object.set_length(length);
        // The pages of a file count as part of the simulated disk.
        if file.is_none() {
            set_descriptor_counted(object.pages.as_raw_fd(), true);
        }
        object
    }

    pub fn get_length(&self) -> u64 {
        self.length.get()
    }

    pub fn set_length(&self, length: u64) {
        self.length.set(length);
        require_success("resize shared memory", self.pages.set_len(length));
    }

    /// The range must be within the length.
    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) {
        require_success(
            "read shared memory",
            self.pages.read_exact_at(buffer, offset),
        );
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

impl Drop for SharedObject {
    fn drop(&mut self) {
        if self.file.is_none() {
            record_release(self.get_length());
            set_descriptor_counted(self.pages.as_raw_fd(), false);
            // An idle process may still map the pages.
            self.set_length(0);
        }
    }
}
