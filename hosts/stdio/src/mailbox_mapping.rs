//! Creates the shared memory of the mailboxes between the runner and a fork.

use std::io;
use std::os::fd::OwnedFd;
use std::ptr::{self, NonNull};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::mailbox::{Endpoint, SharedMemory, Side};

const MAPPING_BYTES: usize = size_of::<SharedMemory>();

pub struct MailboxMapping {
    pub endpoint: Endpoint,
    memory: NonNull<SharedMemory>,
}

#[allow(unsafe_code)]
impl MailboxMapping {
    /// Also returns the file that the fork must map.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let file = create_memory_file()?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED;
        // SAFETY: a new mapping replaces no other.
        let start = unsafe { mmap(ptr::null_mut(), MAPPING_BYTES, protection, flags, &file, 0)? };
        let memory = NonNull::new(start.cast()).ok_or(io::ErrorKind::OutOfMemory)?;
        // SAFETY: the mapping lasts until the endpoint is dropped.
        let endpoint = unsafe { Endpoint::new(memory, Side::Runner) };
        Ok((Self { endpoint, memory }, file))
    }
}

#[allow(unsafe_code)]
impl Drop for MailboxMapping {
    fn drop(&mut self) {
        // SAFETY: only `endpoint` uses the mapping.
        let _ = unsafe { munmap(self.memory.as_ptr().cast(), MAPPING_BYTES) };
    }
}

#[cfg(target_os = "linux")]
fn create_memory_file() -> io::Result<OwnedFd> {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};

    let file = memfd_create("mailboxes", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    ftruncate(&file, MAPPING_BYTES as u64)?;
    // A shorter file would end the runner with `SIGBUS`.
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
    Ok(file)
}

/// Only Linux has fork servers.
#[cfg(not(target_os = "linux"))]
fn create_memory_file() -> io::Result<OwnedFd> {
    Err(io::ErrorKind::Unsupported.into())
}
