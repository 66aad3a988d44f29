//! Whether this process is a task or an embedded runner, and whether a debugger controls it.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use syncsim_runner::protocol::RunnerError;
use syncsim_runner::termination::TerminationCause;

pub(super) static IS_TASK: AtomicBool = AtomicBool::new(false);

/// Returns false in the fork server.
pub fn is_task() -> bool {
    IS_TASK.load(Relaxed)
}

static REGION_ADDRESS: AtomicUsize = AtomicUsize::new(0);

/// Returns what is added to each fixed address. It is 0 unless this is an embedded runner.
pub fn get_region_address() -> usize {
    REGION_ADDRESS.load(Relaxed)
}

#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
pub fn set_region_address(address: usize) {
    REGION_ADDRESS.store(address, Relaxed);
}

pub(super) static IS_DEBUGGING: AtomicBool = AtomicBool::new(false);

/// Whether the debugger is the inspector of a JavaScript child, and not one that controls this process.
pub(super) static USES_INSPECTOR: AtomicBool = AtomicBool::new(false);
static IS_INSPECTOR_STOP_PENDING: AtomicBool = AtomicBool::new(false);

static BREAKPOINT_HANDLER: OnceLock<fn()> = OnceLock::new();

/// Makes [`stop_in_debugger`] call `handler` instead of stopping, for an engine in other processes.
pub fn set_breakpoint_handler(handler: fn()) {
    BREAKPOINT_HANDLER.get_or_init(|| handler);
}

/// Prints `reason` and stops in the attached debugger, which can continue from there.
pub fn stop_in_debugger(reason: std::fmt::Arguments<'_>) {
    eprintln!("syncsim: {reason}");
    if USES_INSPECTOR.load(Relaxed) {
        IS_INSPECTOR_STOP_PENDING.store(true, Relaxed);
        return;
    }
    BREAKPOINT_HANDLER
        .get()
        .map_or_else(raise_debugger_trap, |handler| handler());
}

/// Returns true once after [`stop_in_debugger`], if the caller's child is to stop in its inspector.
#[inline]
pub fn take_inspector_stop() -> bool {
    IS_INSPECTOR_STOP_PENDING.load(Relaxed) && IS_INSPECTOR_STOP_PENDING.swap(false, Relaxed)
}

/// Call it before running code that has no inspector. If the stop was meant for that code, the runner exits,
/// and its parent offers gdb. Continuing could take forever, since this mode has no handler timeout.
#[inline]
pub fn exit_if_inspector_stop_is_pending() {
    if take_inspector_stop() {
        // SAFETY: `_exit` has no precondition. It skips the engine's exit handlers.
        unsafe { libc::_exit(0) }
    }
}

/// Stops in the debugger of this process, if it has one.
pub fn raise_debugger_trap() {
    // SAFETY: both calls are valid for any signal. A debugger sees a signal even if it is ignored.
    unsafe {
        libc::signal(libc::SIGTRAP, libc::SIG_IGN);
        libc::raise(libc::SIGTRAP);
    }
}

/// Prints `error` and exits with status 3 in the mode `debug`, in which no executor reads it.
pub fn exit_if_debugging(error: &RunnerError) {
    if IS_DEBUGGING.load(Relaxed) {
        eprintln!("syncsim runner: {error}");
        // SAFETY: `_exit` has no precondition. It skips the engine's exit handlers.
        unsafe { libc::_exit(3) }
    }
}

pub fn stop_if_debugging(cause: &TerminationCause) {
    if IS_DEBUGGING.load(Relaxed) {
        eprintln!("syncsim: the execution ends here: {cause:?}");
        raise_debugger_trap();
    }
}
