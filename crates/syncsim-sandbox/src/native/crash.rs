//! Ends a task, and records the cause and a backtrace for a panic, signal, trap or `exit`.

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::Ordering::Release;
use std::{io, mem, ptr};

use syncsim_runner::hang::SAMPLE_END;
use syncsim_runner::termination::TerminationCause;

use super::allocator::is_stack_overflow;
use super::breakpoints::handle_breakpoint;
use super::remote_channel::report_remote_termination;
use super::role::is_task;
use super::shared::is_stack_requested;
use super::shared::{MAX_BACKTRACE_LENGTH, get_shared_state};
use super::{check_status, map_memory, platform, role, run_on_observer_heap};
use crate::panic_hook::install_panic_hook;

const SIGNAL_STACK_BYTES: usize = 256 << 10;
const CRASH_SIGNALS: [(c_int, &str); 7] = [
    (libc::SIGSEGV, "segmentation fault"),
    (libc::SIGBUS, "bus error"),
    (libc::SIGILL, "illegal instruction"),
    (libc::SIGFPE, "arithmetic exception"),
    (libc::SIGABRT, "abort"),
    (libc::SIGTRAP, "breakpoint trap"),
    (libc::SIGSYS, "bad system call"),
];

static IS_TERMINATING: AtomicBool = AtomicBool::new(false);

/// Installs the handlers in the fork server, from which every task inherits them.
pub fn install_crash_handlers() -> io::Result<()> {
    install_panic_hook(|information| {
        if is_task() {
            terminate_task(|| TerminationCause::from_panic(information));
        }
    });
    let signal_stack = libc::stack_t {
        ss_sp: map_memory(0, SIGNAL_STACK_BYTES, libc::MAP_PRIVATE)?.cast(),
        ss_flags: 0,
        ss_size: SIGNAL_STACK_BYTES,
    };
    // SAFETY: the stack is never unmapped, and the handler takes three arguments.
    unsafe {
        check_status(libc::sigaltstack(&signal_stack, ptr::null_mut()))?;
        check_status(libc::atexit(handle_exit))?;
        install_signal_handler(handle_signal as *const () as usize)
    }
}

/// Makes `handler` that of every crash signal and of [`SAMPLE_SIGNAL`].
///
/// # Safety
///
/// It must be the address of a handler for `SA_SIGINFO`.
pub unsafe fn install_signal_handler(handler: usize) -> io::Result<()> {
    let crash_signals = CRASH_SIGNALS.map(|(signal, _)| (signal, libc::SA_NODEFER));
    for (signal, flag) in crash_signals
        .into_iter()
        .chain([(SAMPLE_SIGNAL, libc::SA_RESTART)])
    {
        // SAFETY: a zeroed `sigaction` has an empty mask, and the caller guarantees the handler.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = handler;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | flag;
            check_status(libc::sigaction(signal, &action, ptr::null_mut()))?;
        }
    }
    Ok(())
}

/// Ends the running task. `get_cause` runs on the observer's heap, as the engine's may be corrupt.
pub fn terminate_task(mut get_cause: impl FnMut() -> TerminationCause) -> ! {
    // A second call comes from a fault inside the first, such as in unwinding a corrupt stack.
    if !IS_TERMINATING.swap(true, Relaxed) {
        run_on_observer_heap(&mut || {
            let cause = get_cause();
            get_shared_state().set_cause(&cause);
            role::stop_if_debugging(&cause);
            record_backtrace();
            report_remote_termination(&cause, || get_shared_state().get_backtrace());
        });
    }
    // SAFETY: `_exit` has no precondition. It skips the engine's exit handlers and destructors.
    unsafe { libc::_exit(0) }
}

/// Ends the running task for a cause in another process, whose backtrace is `addresses`.
pub fn terminate_task_with_backtrace(cause: TerminationCause, addresses: &[u64]) -> ! {
    let shared = get_shared_state();
    (addresses.iter()).for_each(|&address| shared.push_backtrace_address(address));
    shared.set_cause(&cause);
    role::stop_if_debugging(&cause);
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(0) }
}

/// Ends a task that ran to its end. It avoids the observer's heap, whose pages it would copy.
pub fn finish_task() -> ! {
    get_shared_state().set_cause(&TerminationCause::Finished);
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(0) }
}

/// Returns the cause for a signal that the task brought upon itself.
pub fn describe_signal(signal: c_int) -> TerminationCause {
    match CRASH_SIGNALS.iter().find(|(number, _)| *number == signal) {
        Some((_, name)) => TerminationCause::Crash((*name).into()),
        None => TerminationCause::Killed(format!("the execution was killed by signal {signal}")),
    }
}

extern "C" fn handle_exit() {
    if is_task() && !IS_TERMINATING.swap(true, Relaxed) {
        run_on_observer_heap(&mut record_backtrace);
    }
}

pub extern "C" fn handle_signal(
    signal: c_int,
    details: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    if signal == SAMPLE_SIGNAL {
        return record_sample();
    }
    // SAFETY: the kernel passes a valid `siginfo_t` and `ucontext_t` to an `SA_SIGINFO` handler.
    let (details, context) = unsafe { (&*details, &mut *context.cast::<libc::ucontext_t>()) };
    if handle_breakpoint(details, context) || platform::handle_containment_signal(details, context)
    {
        return;
    }
    if !is_task() {
        // This may be a fork that has not entered its task yet. An exit status would be blamed on
        // the engine, whereas a kill is a failed attempt.
        // SAFETY: the ID is this process's own.
        unsafe { libc::kill(platform::get_process_id(), libc::SIGKILL) };
    }
    // SAFETY: both fields are plain integers of a union; `si_code` says which one is meaningful.
    let (fault_address, sender_id) = unsafe { (details.si_addr().addr(), details.si_pid()) };
    let is_sent = details.si_code <= 0;
    terminate_task(|| {
        if is_sent && sender_id != platform::get_process_id() {
            TerminationCause::Killed(format!("another process sent signal {signal}"))
        } else if !is_sent && is_stack_overflow(fault_address) {
            TerminationCause::StackOverflow
        } else {
            describe_signal(signal)
        }
    })
}

type UnwindCallback = extern "C" fn(*mut c_void, *mut c_void) -> c_int;

unsafe extern "C" {
    fn _Unwind_Backtrace(callback: UnwindCallback, argument: *mut c_void) -> c_int;
    fn _Unwind_GetIPInfo(context: *mut c_void, is_before_instruction: *mut c_int) -> usize;
}

pub fn record_backtrace() {
    visit_backtrace(&mut |address| get_shared_state().push_backtrace_address(address));
}

/// Passes at most `MAX_BACKTRACE_LENGTH` frames in the runner file to `visit`. Those of shared libraries
/// would differ between hosts.
pub fn visit_backtrace(visit: &mut dyn FnMut(u64)) {
    struct Visitor<'a> {
        visit: &'a mut dyn FnMut(u64),
        frame_count: usize,
    }
    extern "C" fn visit_frame(context: *mut c_void, visitor: *mut c_void) -> c_int {
        const URC_END_OF_STACK: c_int = 5;
        let mut is_before_instruction = 0;
        // SAFETY: the unwinder passes a valid context.
        let address = unsafe { _Unwind_GetIPInfo(context, &mut is_before_instruction) };
        // A return address is one past the call, which may belong to the next source line.
        let address = address.wrapping_sub(usize::from(is_before_instruction == 0));
        // SAFETY: the argument is the visitor of `visit_backtrace`.
        let visitor = unsafe { &mut *visitor.cast::<Visitor<'_>>() };
        if let Some(address) = platform::find_file_address(address) {
            (visitor.visit)(address);
            visitor.frame_count += 1;
        }
        match visitor.frame_count {
            MAX_BACKTRACE_LENGTH => URC_END_OF_STACK,
            _ => 0,
        }
    }
    let mut visitor = Visitor {
        visit,
        frame_count: 0,
    };
    // SAFETY: the callback expects a pointer to a `Visitor`. A fault on a corrupt stack ends the task.
    unsafe { _Unwind_Backtrace(visit_frame, (&raw mut visitor).cast()) };
}

/// A process ignores it by default, and the filter lets the server send it.
pub const SAMPLE_SIGNAL: c_int = libc::SIGURG;

/// The task's handler of [`SAMPLE_SIGNAL`].
fn record_sample() {
    let shared = get_shared_state();
    // A sample must not interleave with the backtrace of a crash.
    if is_stack_requested() && !shared.has_children() && !IS_TERMINATING.load(Relaxed) {
        record_backtrace();
        shared.push_backtrace_address(SAMPLE_END);
        shared.is_stack_requested.store(false, Release);
    }
}
