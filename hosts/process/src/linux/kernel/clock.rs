//! The clocks of a node. All values are in nanoseconds.

use super::error::{CallResult, fail_with};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Clock {
    /// The device's wall clock, which may jump.
    Realtime,
    /// It stops while the device is suspended. Relative timeouts use it.
    #[default]
    Monotonic,
    /// It includes suspensions.
    Boot,
    /// The CPU time of the node, which only its system calls advance.
    Cpu,
}

/// A value that a clock will reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline {
    pub clock: Clock,
    pub time: u64,
}

impl Clock {
    /// Converts a `clockid_t`.
    pub fn from_id(id: i32) -> CallResult<Self> {
        Ok(match id {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => Self::Realtime,
            libc::CLOCK_MONOTONIC | libc::CLOCK_MONOTONIC_RAW | libc::CLOCK_MONOTONIC_COARSE => {
                Self::Monotonic
            }
            libc::CLOCK_BOOTTIME => Self::Boot,
            ..0 | libc::CLOCK_PROCESS_CPUTIME_ID | libc::CLOCK_THREAD_CPUTIME_ID => Self::Cpu,
            _ => return fail_with(libc::EINVAL),
        })
    }
}
