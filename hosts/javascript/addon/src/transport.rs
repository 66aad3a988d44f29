//! The host's end of the messages: its standard streams, and in a fork also the mailboxes of its task.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, OwnedFd, RawFd};

use crate::mailbox::{Endpoint, MAX_MESSAGE_BYTES, SharedMemory, Side};
use crate::system;

const STDIN: RawFd = 0;
const STDOUT: RawFd = 1;

thread_local! {
    static ENDPOINT: RefCell<Option<Endpoint>> = const { RefCell::new(None) };
}

pub fn map_mailboxes(file: &OwnedFd) -> io::Result<()> {
    let memory = system::map_shared_file(file, size_of::<SharedMemory>())?;
    // SAFETY: the mapping is never removed, and the task has the other endpoint.
    ENDPOINT.set(Some(unsafe { Endpoint::new(memory.cast(), Side::Child) }));
    Ok(())
}

/// The streams of `std::io` have buffers.
fn borrow_stream(descriptor: RawFd) -> ManuallyDrop<File> {
    // SAFETY: a standard stream is always open, and the result does not close it.
    ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) })
}

pub fn write_message(message: &[u8]) -> io::Result<()> {
    let is_sent = ENDPOINT.with_borrow_mut(|endpoint| {
        endpoint
            .as_mut()
            .is_some_and(|endpoint| endpoint.send_message(message))
    });
    if is_sent {
        return Ok(());
    }
    borrow_stream(STDOUT).write_all(message)
}

/// Reads a message or a part of one. `buffer` must have at least `MAX_MESSAGE_BYTES`. Returns 0 at the end of stdin.
pub fn read_input(buffer: &mut [u8]) -> io::Result<usize> {
    let chunk = buffer.first_chunk_mut::<MAX_MESSAGE_BYTES>();
    let chunk = chunk.ok_or(io::ErrorKind::InvalidInput)?;
    let length = ENDPOINT.with_borrow_mut(|endpoint| endpoint.as_mut()?.receive_message(chunk));
    if let Some(length) = length {
        return Ok(length);
    }
    loop {
        match borrow_stream(STDIN).read(buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}
