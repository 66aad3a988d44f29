//! Finds where a hung task is: the server signals it, and it records its own backtrace.

use std::ffi::c_int;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use syncsim_runner::hang::{Hang, SAMPLE_END};
use syncsim_runner::termination::{SourceFrame, TerminationCause};
use syncsim_runner::watchdog::{Activity, HandlerLimit};

use super::crash::record_backtrace;
use super::running_task::{has_exited, poll_descriptors};
use super::shared::get_shared_state;

/// A process ignores it by default, and the filter lets the server send it.
pub const SAMPLE_SIGNAL: c_int = libc::SIGURG;
/// With this many, a callee that takes 80% of a loop's time is mistaken for the loop in 1 case of 200.
pub const SAMPLE_COUNT: usize = 24;
/// How often the server waits 1 ms for the samples, and for the stack of a child process.
const MAX_SAMPLE_WAIT_COUNT: u32 = 1_000;
const MAX_CHILD_WAIT_COUNT: u32 = 10_000;

/// Returns true in a task whose server is waiting for its stack, or for that of its child process.
pub fn is_stack_requested() -> bool {
    get_shared_state().is_stack_requested.load(Acquire)
}

/// The task's handler of [`SAMPLE_SIGNAL`].
pub extern "C" fn record_sample(_: c_int) {
    let shared = get_shared_state();
    if is_stack_requested() && shared.child_process_id.load(Relaxed) == 0 {
        record_backtrace();
        shared.push_backtrace_address(SAMPLE_END);
        shared.is_stack_requested.store(false, Release);
    }
}

/// Describes the running task, which has exceeded `limit`. It must be killed afterwards.
pub fn locate_hang(process_id: libc::pid_t, limit: HandlerLimit) -> io::Result<Hang> {
    let shared = get_shared_state();
    let mut hang = Hang {
        limit,
        frame: shared.progress.take_snapshot().frame,
        is_in_model: shared.progress.is_in_model(),
        stack: Vec::new(),
    };
    match shared.child_process_id.load(Relaxed) {
        0 => sample_task(process_id)?,
        _ => hang.stack = request_child_stack(process_id)?,
    }
    Ok(hang)
}

fn send_request(process_id: libc::pid_t) {
    get_shared_state().is_stack_requested.store(true, Release);
    // SAFETY: the process has not been reaped, so the ID is still its own.
    unsafe { libc::kill(process_id, SAMPLE_SIGNAL) };
}

/// Fills the shared backtrace with samples, until the handler returns.
fn sample_task(process_id: libc::pid_t) -> io::Result<()> {
    let progress = &get_shared_state().progress;
    let activity = Activity::from(progress);
    let mut request_count = 0;
    for _ in 0..MAX_SAMPLE_WAIT_COUNT {
        if Activity::from(progress) != activity || has_exited(process_id)? {
            break;
        }
        if !is_stack_requested() {
            if request_count == SAMPLE_COUNT {
                break;
            }
            request_count += 1;
            send_request(process_id);
        }
        poll_descriptors([], 1)?;
    }
    Ok(())
}

fn request_child_stack(process_id: libc::pid_t) -> io::Result<Vec<SourceFrame>> {
    send_request(process_id);
    for _ in 0..MAX_CHILD_WAIT_COUNT {
        if get_shared_state().get_cause().is_some() || has_exited(process_id)? {
            break;
        }
        poll_descriptors([], 1)?;
    }
    Ok(match get_shared_state().get_cause() {
        Some(TerminationCause::ChildStack(stack)) => stack,
        _ => Vec::new(),
    })
}
