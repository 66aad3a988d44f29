//! Collects the calls of an execution that are not simulated, so that one run lists all of them.
//!
//! After the first, the execution can only end as the harness error `unsupported`.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use syncsim::runner::{SourceFrame, report_unsupported_call};
use syncsim_core::engine::EngineError;
use syncsim_core::trace::HandlerFrame;
use syncsim_sandbox::get_progress;

use crate::linux::kernel::missing_file::MissingFiles;

/// The execution ends after this many refused calls, as a program may retry one forever.
const MAX_REFUSAL_COUNT: usize = 100;
/// The part of the message for the first handler and its backtrace, so that the later ones fit.
const MAX_FIRST_CHARS: usize = 3000;
/// How runtimes print `ENOSYS`, in lowercase.
const ENOSYS_TEXTS: [&str; 2] = ["enosys", "function not implemented"];

struct Refusals {
    /// The distinct operations in the order of their first calls, each with the handler of that call.
    operations: Vec<(String, Option<HandlerFrame>)>,
    call_count: usize,
    first_backtrace: Vec<SourceFrame>,
}

static REFUSALS: Mutex<Option<Refusals>> = Mutex::new(None);

fn lock_refusals() -> MutexGuard<'static, Option<Refusals>> {
    REFUSALS.lock().expect("no holder panicked")
}

pub fn record_refusal(operation: String, capture_backtrace: impl FnOnce() -> Vec<SourceFrame>) {
    // `capture_backtrace` may migrate to another process, so it runs without the lock.
    let previous = lock_refusals().take();
    let mut refusals = previous.unwrap_or_else(|| Refusals {
        operations: Vec::new(),
        call_count: 0,
        first_backtrace: capture_backtrace(),
    });
    let operations = &mut refusals.operations;
    if operations.iter().all(|(other, _)| *other != operation) {
        operations.push((operation, get_progress().take_snapshot().frame));
    }
    refusals.call_count += 1;
    let is_last = refusals.call_count == MAX_REFUSAL_COUNT;
    *lock_refusals() = Some(refusals);
    if is_last {
        report_refusals();
    }
}

/// Ends the execution if a call has been refused.
pub fn report_refusals() {
    let Some(refusals) = lock_refusals().take() else {
        return;
    };
    let first_frame = refusals.operations[0].1;
    let mut first_operations = Vec::new();
    let mut later_lines = String::new();
    for (operation, frame) in refusals.operations {
        match frame.filter(|_| frame != first_frame) {
            None => first_operations.push(operation),
            Some(frame) => {
                later_lines += &format!(
                    "\nnor {operation} (in the {} handler of {}, event {})",
                    frame.handler, frame.node, frame.event_index
                );
            }
        }
    }
    let first_operations = first_operations.join(", nor ");
    let mut text = format!("the process host does not simulate {first_operations}");
    for frame in refusals.first_backtrace {
        text += &format!("\n{:.200}", frame.to_string());
    }
    // The result names the handler of the published frame, and the execution has gone on since the
    // first refusal.
    if let Some(frame) = first_frame {
        get_progress().set_frame(&frame);
    }
    report_unsupported_call(&format!("{text:.MAX_FIRST_CHARS$}{later_lines}"))
}

/// Ends the execution if `error` names `ENOSYS`, which the `absent_calls` of its handler have
/// returned. The program then has no fallback for a call that Linux has.
pub fn report_required_calls(absent_calls: &BTreeSet<&str>, error: &EngineError) {
    let message = error.to_string();
    let lowercase_message = format!("{} {message}", error.get_kind()).to_lowercase();
    let names_enosys = (ENOSYS_TEXTS.iter()).any(|text| lowercase_message.contains(text));
    if names_enosys && !absent_calls.is_empty() {
        let names = Vec::from_iter(absent_calls.iter().map(|name| format!("`{name}`")));
        report_unsupported_call(&format!(
            "the process host does not simulate {}, and the program failed with ENOSYS: {message}",
            names.join(", nor ")
        ));
    }
}

/// Ends the execution if one of `files` has caused `error`. `thread_id` is the thread that ran last.
pub fn report_required_file(files: &MissingFiles, thread_id: u32, error: &EngineError) {
    let message = error.to_string();
    if let Some(path) = files.find_cause(&message, thread_id) {
        // An earlier refusal may be why the program has looked for the file.
        report_refusals();
        report_unsupported_call(&format!(
            "the process host does not simulate the file {path}, and the program failed without it\n{message}"
        ));
    }
}
