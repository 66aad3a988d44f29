//! Finds where a hung task is: the server signals it, and it records its own backtrace.

use std::io;
use std::sync::atomic::Ordering::Release;

use syncsim_runner::hang::Hang;
use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::termination::TerminationCause;
use syncsim_runner::watchdog::{Activity, HandlerLimit};

use super::crash::SAMPLE_SIGNAL;
use super::polling::{has_exited, poll_descriptors};
use super::shared::SAMPLE_COUNT;
use super::shared::get_shared_state;
use super::shared::is_stack_requested;

/// How often the server waits 1 ms for the samples, and for the stack of a child process.
const MAX_SAMPLE_WAIT_COUNT: u32 = 1_000;
const MAX_CHILD_WAIT_COUNT: u32 = 10_000;

/// Describes the running task, which has exceeded `limit`. It must be killed afterwards.
pub fn locate_hang(process_id: libc::pid_t, limit: HandlerLimit) -> io::Result<Hang> {
    let shared = get_shared_state();
    let mut hang = Hang {
        limit,
        frame: shared.progress.take_snapshot().frame,
        is_in_model: shared.progress.is_in_model(),
        stack: Vec::new(),
    };
    match shared.has_children() {
        false => sample_task(process_id)?,
        true => hang.stack = request_child_stack(process_id)?,
    }
    Ok(hang)
}

pub fn send_request(process_id: libc::pid_t) {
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
