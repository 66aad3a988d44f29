//! The connection to a child process that has become a fork server, such as a warm Node.
//!
//! A request is the index of a core as a `u32`, with descriptors of which the last is for the reply.
//! It ends the previous fork. With further descriptors it starts one on that core: they are its three
//! standard streams and, optionally, its pipe for stack requests. The reply is the words of [`Reply`].

use std::io::{self, IoSlice, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::{mem, ptr};

use super::polling::{poll_descriptors, retry_interrupted};
use super::shared::get_shared_state;

/// Freeing the memory of a large fork takes seconds on an overloaded machine.
const REPLY_TIMEOUT_MILLIS: u64 = 60_000;
/// Has room for a control message with five descriptors.
type ControlBuffer = [u64; 8];

pub(super) struct Reply {
    /// The ID of the new fork, or 0.
    process_id: u64,
    /// Of the fork that ended last.
    wait_status: u64,
    pub peak_memory_bytes: u64,
    /// Of the server and of all forks that have ended.
    pub total_cpu_micros: u64,
}

/// A child process whose forks each serve one task.
pub struct ChildServer(pub(super) UnixStream);

impl ChildServer {
    /// Returns the ID of a new fork. It ends with the task, and its CPU time counts towards the task's.
    pub fn start_fork(&self, streams: &[BorrowedFd<'_>], core_index: u32) -> io::Result<u32> {
        let process_id = self.send_request(core_index, streams)?.process_id;
        get_shared_state().add_child_process(process_id as libc::pid_t);
        Ok(process_id as u32)
    }

    /// Kills the fork unless it has begun to exit, and returns how it ended.
    pub fn end_fork(&self) -> io::Result<ExitStatus> {
        Ok(ExitStatus::from_raw(self.request_end()?.wait_status as i32))
    }

    pub(super) fn request_end(&self) -> io::Result<Reply> {
        self.send_request(0, &[])
    }

    /// Each request has its own pipe for the reply, which a killed task then cannot leave to another.
    fn send_request(&self, core_index: u32, streams: &[BorrowedFd<'_>]) -> io::Result<Reply> {
        let (mut reader, writer) = io::pipe()?;
        let reply_stream = writer.as_fd();
        let descriptors = streams.iter().chain([&reply_stream]);
        let descriptors = Vec::from_iter(descriptors.map(AsRawFd::as_raw_fd));
        send_descriptors(&self.0, &core_index.to_ne_bytes(), &descriptors)?;
        drop(writer);
        if poll_descriptors([reader.as_raw_fd()], REPLY_TIMEOUT_MILLIS)? == [false] {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut words = [[0; size_of::<u64>()]; 4];
        reader.read_exact(words.as_flattened_mut())?;
        let [process_id, wait_status, peak_memory_bytes, total_cpu_micros] =
            words.map(u64::from_ne_bytes);
        Ok(Reply {
            process_id,
            wait_status,
            peak_memory_bytes,
            total_cpu_micros,
        })
    }
}

fn send_descriptors(socket: &UnixStream, data: &[u8], descriptors: &[RawFd]) -> io::Result<()> {
    let mut control = ControlBuffer::default();
    let mut vector = IoSlice::new(data);
    let byte_count = size_of_val(descriptors) as u32;
    // SAFETY: all zeros is a valid header. It describes `data` and `control`, which outlive the call,
    // and the assertion shows that the control message fits.
    unsafe {
        assert!(libc::CMSG_SPACE(byte_count) as usize <= size_of_val(&control));
        let mut header: libc::msghdr = mem::zeroed();
        header.msg_iov = (&raw mut vector).cast();
        header.msg_iovlen = 1;
        header.msg_control = control.as_mut_ptr().cast();
        header.msg_controllen = libc::CMSG_SPACE(byte_count) as _;
        let message = libc::CMSG_FIRSTHDR(&header);
        (*message).cmsg_level = libc::SOL_SOCKET;
        (*message).cmsg_type = libc::SCM_RIGHTS;
        (*message).cmsg_len = libc::CMSG_LEN(byte_count) as _;
        let target = libc::CMSG_DATA(message).cast();
        ptr::copy_nonoverlapping(descriptors.as_ptr(), target, descriptors.len());
        retry_interrupted(|| libc::sendmsg(socket.as_raw_fd(), &header, 0) as libc::c_int)?;
    }
    Ok(())
}
