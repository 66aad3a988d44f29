//! The clocks of a node. All values are in nanoseconds.

use std::time::Duration;

use syncsim_core::engine::Context;
use syncsim_core::index::DeviceIndex;
use syncsim_core::random::RandomKey;

use super::error::{CallResult, fail_with};

/// The uptime of the first device at the start of an execution.
const INITIAL_UPTIME: Duration = Duration::from_secs(100_000);
/// Each further device has run for this much longer, so that no two have the same monotonic clock.
const UPTIME_DIFFERENCE: Duration = Duration::from_secs(10_007);
/// The uptime at which a program starts after a power loss.
const BOOT_DURATION: Duration = Duration::from_secs(60);

/// The origin of a device's monotonic clocks.
#[derive(Clone, Copy)]
pub struct Boot {
    /// Differs between devices and between boots.
    pub id: u128,
    /// The device's uptime when the simulator's monotonic clock of it was 0.
    uptime: Duration,
}

impl Boot {
    pub fn read_latest(context: &mut Context<'_>, device: DeviceIndex) -> Self {
        let (time, _) = context.get_boot_times();
        let key = RandomKey(time.as_micros() as u64).derive(device.0.into());
        Self {
            id: u128::from(key.derive(0).0) << 64 | u128::from(key.derive(1).0),
            uptime: match time.is_zero() {
                true => INITIAL_UPTIME + UPTIME_DIFFERENCE * device.0,
                false => BOOT_DURATION,
            },
        }
    }

    /// Returns the simulator's time on the scale of `Kernel::now`.
    pub fn get_simulator_time(&self, context: &Context<'_>) -> u64 {
        (context.get_monotonic_time() + self.uptime).as_nanos() as u64
    }

    /// Returns for how long the device has been suspended since this boot.
    pub fn get_suspended_time(&self, context: &Context<'_>) -> u64 {
        context.get_suspended_time().as_nanos() as u64
    }
}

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
