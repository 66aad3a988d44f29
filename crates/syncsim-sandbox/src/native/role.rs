//! Whether this process is a task, and whether a debugger controls it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use syncsim_runner::termination::TerminationCause;

pub(super) static IS_TASK: AtomicBool = AtomicBool::new(false);

/// Returns false in the fork server.
pub fn is_task() -> bool {
    IS_TASK.load(Relaxed)
}

pub(super) static IS_DEBUGGING: AtomicBool = AtomicBool::new(false);

/// Prints `reason` and stops in the attached debugger, which can continue from there.
pub fn stop_in_debugger(reason: std::fmt::Arguments<'_>) {
    eprintln!("syncsim: {reason}");
    // SAFETY: both calls are valid for any signal. A debugger sees a signal even if it is ignored.
    unsafe {
        libc::signal(libc::SIGTRAP, libc::SIG_IGN);
        libc::raise(libc::SIGTRAP);
    }
}

pub fn stop_if_debugging(cause: &TerminationCause) {
    if IS_DEBUGGING.load(Relaxed) {
        stop_in_debugger(format_args!("the execution ends here: {cause:?}"));
    }
}
