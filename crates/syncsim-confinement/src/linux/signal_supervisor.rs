//! Keeps signals among a runner's processes on kernels whose Landlock cannot.
//!
//! A runner must be able to kill its tasks, whose IDs no seccomp filter knows in advance. So the
//! runner starts a session that none of its descendants can leave, and a thread of the parent
//! allows each signal whose target is in that session.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};

use super::filter::{FILTERS, install_listener};

/// The child's end of a supervising thread, which ends with this value and the child's processes.
pub(super) struct SignalSupervisor(UnixStream);

impl SignalSupervisor {
    pub(super) fn start() -> io::Result<Self> {
        // The child must not be the one that initializes this.
        std::sync::LazyLock::force(&FILTERS);
        let (parent_socket, child_socket) = UnixStream::pair()?;
        let thread = std::thread::Builder::new().name("signal-supervisor".into());
        thread.spawn(move || {
            // A command is spawned again if its `exec` has failed.
            while let Some((session_id, listener)) = receive_listener(&parent_socket) {
                while answer_notification(&listener, session_id).is_some() {}
            }
        })?;
        Ok(Self(child_socket))
    }

    /// Puts the calling process into a new, supervised session. It does not allocate.
    pub(super) fn enter_session(&self) -> io::Result<()> {
        let session_id = rustix::process::setsid()?.as_raw_pid().to_ne_bytes();
        let listener = install_listener(&FILTERS.signals)?;
        let descriptors = [listener.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let data = [IoSlice::new(&session_id)];
        retry_on_intr(|| sendmsg(&self.0, &data, &mut control, SendFlags::NOSIGNAL))?;
        Ok(())
    }
}

fn receive_listener(socket: &UnixStream) -> Option<(libc::pid_t, OwnedFd)> {
    let mut session_id = [0; size_of::<libc::pid_t>()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut data = [IoSliceMut::new(&mut session_id)];
    retry_on_intr(|| recvmsg(socket, &mut data, &mut control, RecvFlags::CMSG_CLOEXEC)).ok()?;
    let RecvAncillaryMessage::ScmRights(mut descriptors) = control.drain().next()? else {
        return None;
    };
    Some((libc::pid_t::from_ne_bytes(session_id), descriptors.next()?))
}

/// Returns `None` once no process has the filter.
fn answer_notification(listener: &OwnedFd, session_id: libc::pid_t) -> Option<()> {
    let mut events = [PollFd::new(listener, PollFlags::IN)];
    retry_on_intr(|| poll(&mut events, None)).ok()?;
    if !events[0].revents().contains(PollFlags::IN) {
        return None;
    }
    let listener = listener.as_raw_fd();
    // SAFETY: all zeros is valid for both structs, and each request takes a pointer to its struct.
    // A request fails if the caller has died, and then needs no answer.
    unsafe {
        let mut request: libc::seccomp_notif = std::mem::zeroed();
        if libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut request) == 0 {
            let mut response: libc::seccomp_notif_resp = std::mem::zeroed();
            response.id = request.id;
            match check_target(request.data.args[0] as libc::pid_t, session_id) {
                Ok(()) => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
                Err(error_number) => response.error = -error_number,
            }
            libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response);
        }
    }
    Some(())
}

/// `target` is a process or thread, a negated process group, 0 for the caller's group, or -1 for
/// every process. A group is judged by its leader, because a group is within one session.
fn check_target(target: libc::pid_t, session_id: libc::pid_t) -> Result<(), i32> {
    match target {
        0 => Ok(()),
        -1 => Err(libc::EPERM),
        // SAFETY: the call takes an integer.
        _ => match unsafe { libc::getsid(target.wrapping_abs()) } {
            ..0 => Err(libc::ESRCH),
            target_session_id if target_session_id == session_id => Ok(()),
            _ => Err(libc::EPERM),
        },
    }
}
