//! Watches the process tree of each native runner from outside, where confinement does not hide it.
//!
//! One thread samples all runners of this process. It records stalls, so that they are not taken
//! for hangs, and moves a tree that is pinned to a contended core to an idle one. It kills a fork server
//! that stays stopped, because that server enforces every other timeout. Only Linux has it.

#[cfg(target_os = "linux")]
mod balancer;
#[cfg(target_os = "linux")]
mod process_table;
#[cfg(target_os = "linux")]
mod sampler;
mod stall_history;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use syncsim_runner::ExecutionLimits;
use syncsim_runner::watchdog::WALL_TIME_FACTOR;

#[cfg(target_os = "linux")]
pub use self::process_table::ProcessTable;
#[cfg(target_os = "linux")]
pub use self::sampler::unpin_thread;
use self::stall_history::StallHistory;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A stopped server is killed after the wall time of one handler, within these bounds.
const MIN_SERVER_STALL_MILLIS: u64 = 6_000;
const MAX_SERVER_STALL_MILLIS: u64 = 60_000;

/// Only Linux pins threads.
#[cfg(not(target_os = "linux"))]
pub fn unpin_thread() {}

/// The monitoring of one runner process. It ends when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct RunnerMonitor(Arc<Mutex<RunnerState>>);

#[derive(Default)]
struct RunnerState {
    /// Whether the runner has had a task since the latest sample.
    was_busy: bool,
    is_busy: bool,
    /// Covers only the current task.
    stalls: StallHistory,
    /// For how long the server may be stopped or in uninterruptible sleep during the current task.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "no sampler"))]
    server_stall_timeout: Duration,
}

impl RunnerMonitor {
    /// The runner may use the cores of the calling thread.
    pub fn start(process_id: u32, abort_handle: syncsim_sandbox::AbortHandle) -> Self {
        let monitor = Self(Arc::default());
        #[cfg(target_os = "linux")]
        sampler::add_runner(process_id, abort_handle, &monitor);
        #[cfg(not(target_os = "linux"))]
        let _ = (process_id, abort_handle);
        monitor
    }

    /// Returns the value of `run_task`, and the stalls that were sampled while it ran.
    pub fn observe_task<T>(
        &self,
        limits: ExecutionLimits,
        run_task: impl FnOnce() -> T,
    ) -> (T, StallHistory) {
        let timeout_millis = (limits
            .handler_timeout_millis
            .saturating_mul(WALL_TIME_FACTOR))
        .clamp(MIN_SERVER_STALL_MILLIS, MAX_SERVER_STALL_MILLIS);
        *self.lock_state() = RunnerState {
            was_busy: true,
            is_busy: true,
            stalls: StallHistory::default(),
            server_stall_timeout: Duration::from_millis(timeout_millis),
        };
        let value = run_task();
        let mut state = self.lock_state();
        state.is_busy = false;
        (value, std::mem::take(&mut state.stalls))
    }

    fn lock_state(&self) -> MutexGuard<'_, RunnerState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
