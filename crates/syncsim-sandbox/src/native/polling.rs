//! Polls descriptors and processes, across interruptions by signals.

use std::io::ErrorKind;
use std::os::fd::RawFd;
use std::{io, mem};

use super::check_status;

/// Returns which descriptors are readable or closed. Negative ones are ignored.
pub fn poll_descriptors<const N: usize>(
    descriptors: [RawFd; N],
    timeout_millis: u64,
) -> io::Result<[bool; N]> {
    let mut entries = descriptors.map(|fd| libc::pollfd {
        fd,
        events: libc::POLLIN,
        revents: 0,
    });
    // SAFETY: the pointer and the count describe `entries`.
    retry_interrupted(|| unsafe { libc::poll(entries.as_mut_ptr(), N as _, timeout_millis as _) })?;
    Ok(entries.map(|entry| entry.revents != 0))
}

/// Returns true if the process has ended. It does not reap it.
pub fn has_exited(process_id: libc::pid_t) -> io::Result<bool> {
    // SAFETY: all zeros is a valid `siginfo_t`, and `waitid` leaves it so if nothing has ended.
    unsafe {
        let mut details: libc::siginfo_t = mem::zeroed();
        let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        retry_interrupted(|| libc::waitid(libc::P_PID, process_id as _, &mut details, options))?;
        Ok(details.si_pid() != 0)
    }
}

pub(super) fn retry_interrupted(mut call: impl FnMut() -> libc::c_int) -> io::Result<libc::c_int> {
    loop {
        match check_status(call()) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}
