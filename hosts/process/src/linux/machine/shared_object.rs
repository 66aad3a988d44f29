//! Memory that several address spaces map: anonymous, or the pages of a simulated file.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};
use rustix::io::Errno;
use syncsim_core::engine::FileId;

use super::platform::require_success;

const READ_BUFFER_BYTES: usize = 32 << 10;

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

    /// Calls `visit` with the offset and the content of runs of pages. The other pages have never been
    /// accessed, and hold zeros.
    pub fn visit_allocated_pages(&self, mut visit: impl FnMut(u64, &[u8])) {
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        let mut offset = 0;
        loop {
            offset = match seek(&self.pages, SeekFrom::Data(offset)) {
                Err(Errno::NXIO) => return,
                result => require_success("seek in shared memory", result),
            };
            let result = self.pages.read_at(&mut buffer, offset);
            let length = require_success("read shared memory", result);
            visit(offset, &buffer[..length]);
            offset += length as u64;
        }
    }
}
