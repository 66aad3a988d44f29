//! Finds the processes that answer the requests behind a launcher, and how they ended.
//!
//! A launcher's status and stderr say that some process was killed, but not which one, or say nothing.

use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::process::ExitStatus;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::exit_signal::is_kill_status;

/// After this many requests, the remaining candidates are taken to be the stages of a pipeline.
const MAX_COMPARISON_COUNT: u32 = 16;

struct Candidate {
    process_id: i32,
    descriptor: OwnedFd,
    read_byte_count: u64,
}

/// The processes that have read at least as many bytes as each request had.
#[derive(Default)]
pub struct Responders {
    candidates: Vec<Candidate>,
    comparison_count: u32,
}

impl Responders {
    /// `process_ids` are the child and its descendants, after the response to `configure`.
    pub fn new(process_ids: &[i32]) -> Self {
        let create_candidate = |&process_id: &i32| {
            Some(Candidate {
                process_id,
                descriptor: pidfd::open_process(process_id)?,
                read_byte_count: count_read_bytes(process_id)?,
            })
        };
        let candidates: Option<_> = (process_ids.iter())
            .filter_map(|id| match has_readable_pipe(*id) {
                Some(true) => Some(create_candidate(id)),
                Some(false) => None,
                None => Some(None),
            })
            .collect();
        Self {
            candidates: candidates.unwrap_or_default(),
            comparison_count: 0,
        }
    }

    /// Call it after the response to a request of `request_length` bytes.
    pub fn retain_readers(&mut self, request_length: usize) {
        if self.candidates.len() < 2 || self.comparison_count == MAX_COMPARISON_COUNT {
            return;
        }
        self.comparison_count += 1;
        self.candidates.retain_mut(|candidate| {
            // A process that has just ended may have answered before.
            let Some(count) = count_read_bytes(candidate.process_id) else {
                return true;
            };
            count
                >= std::mem::replace(&mut candidate.read_byte_count, count) + request_length as u64
        });
    }

    /// Returns false if they are unknown.
    pub fn have_exited(&self) -> bool {
        let descriptors = self
            .candidates
            .iter()
            .map(|candidate| &candidate.descriptor);
        let mut entries =
            Vec::from_iter(descriptors.map(|descriptor| PollFd::new(descriptor, PollFlags::IN)));
        !entries.is_empty() && poll(&mut entries, Some(&Timespec::default())) == Ok(entries.len())
    }

    /// Returns whether they were killed, or `None` if they differ or a status is unknown, as before Linux 6.15.
    pub fn are_killed(&self, has_descendants: bool) -> Option<bool> {
        let statuses = (self.candidates.iter())
            .map(|candidate| pidfd::read_exit_status(&candidate.descriptor));
        let statuses: Vec<ExitStatus> = statuses.collect::<Option<_>>()?;
        let mut answers = statuses
            .into_iter()
            .map(|status| is_kill_status(status, has_descendants));
        let first_answer = answers.next()?;
        answers
            .all(|answer| answer == first_answer)
            .then_some(first_answer)
    }
}

fn count_read_bytes(process_id: i32) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/io")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("rchar: "));
    value?.parse().ok()
}

/// A shell gives a background process `/dev/null` as its stdin. Returns `None` if the process cannot be inspected.
fn has_readable_pipe(process_id: i32) -> Option<bool> {
    let is_readable_pipe = |entry: std::fs::DirEntry| {
        // The mode of the link is the access mode of the descriptor.
        (entry.metadata()).is_ok_and(|link| link.permissions().mode() & 0o400 != 0)
            && std::fs::read_link(entry.path()).is_ok_and(|target| {
                // Node's pipes to its children are socket pairs.
                matches!(
                    target.to_string_lossy().split_once(':'),
                    Some(("pipe" | "socket", _))
                )
            })
    };
    let entries = std::fs::read_dir(format!("/proc/{process_id}/fd")).ok()?;
    Some(entries.flatten().any(is_readable_pipe))
}

#[cfg(target_os = "linux")]
mod pidfd {
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::os::unix::process::ExitStatusExt;
    use std::process::ExitStatus;

    use rustix::process::{Pid, PidfdFlags, pidfd_open};

    pub fn open_process(process_id: i32) -> Option<OwnedFd> {
        pidfd_open(Pid::from_raw(process_id)?, PidfdFlags::empty()).ok()
    }

    /// Returns `None` until the process has been reaped.
    #[allow(unsafe_code)]
    pub fn read_exit_status(descriptor: &OwnedFd) -> Option<ExitStatus> {
        let exit_mask = u64::from(libc::PIDFD_INFO_EXIT);
        // SAFETY: all zeros is a valid `pidfd_info`, and the request writes only that type.
        let (status, info) = unsafe {
            let mut info: libc::pidfd_info = std::mem::zeroed();
            info.mask = exit_mask;
            let status = libc::ioctl(descriptor.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info);
            (status, info)
        };
        (status == 0 && info.mask & exit_mask != 0).then(|| ExitStatus::from_raw(info.exit_code))
    }
}

#[cfg(not(target_os = "linux"))]
mod pidfd {
    use std::os::fd::OwnedFd;

    pub fn open_process(_: i32) -> Option<OwnedFd> {
        None
    }

    pub fn read_exit_status(_: &OwnedFd) -> Option<std::process::ExitStatus> {
        None
    }
}
