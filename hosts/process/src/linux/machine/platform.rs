//! Constants of the real machine, and the handling of its errors and signals.

use std::io;

use syncsim::runner::{abandon_execution, report_child_memory_limit};

/// The size of a page.
pub const PAGE_BYTES: u64 = 4096;
pub static ZERO_PAGE: [u8; PAGE_BYTES as usize] = [0; PAGE_BYTES as usize];
/// A guest's addresses are below this one, and those of the runner are above it. TCMalloc needs addresses
/// that have bit 44 set.
pub const GUEST_ADDRESS_LIMIT: u64 = 0x2000_0000_0000;

/// Returns the value of a call on the real machine. Its failure says nothing about the engine, so it
/// ends the execution as a failed attempt.
pub fn require_success<T>(action: &str, result: Result<T, impl Into<io::Error>>) -> T {
    result.unwrap_or_else(|error| {
        let error = error.into();
        if error.kind() == io::ErrorKind::OutOfMemory {
            report_child_memory_limit(&format!("a process of the engine cannot {action}: {error}"));
        }
        abandon_execution(&format!("the process host cannot {action}: {error}"))
    })
}

/// Converts the return value of a libc function that sets `errno`.
pub(super) fn check_status(status: impl Into<i64>) -> io::Result<i64> {
    match status.into() {
        -1 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}

/// Installs `handler` on the alternate stack, and returns the previous action.
///
/// # Safety
///
/// `handler` must be the address of an async-signal-safe function that fits `flags`.
pub(super) unsafe fn install_handler(
    signal: i32,
    handler: usize,
    flags: i32,
) -> io::Result<libc::sigaction> {
    // SAFETY: all zeros is a valid `sigaction`, and the caller guarantees the handler.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        let mut previous_action = action;
        action.sa_sigaction = handler;
        action.sa_flags = flags | libc::SA_ONSTACK | libc::SA_RESTART;
        check_status(libc::sigaction(signal, &action, &mut previous_action))?;
        Ok(previous_action)
    }
}
