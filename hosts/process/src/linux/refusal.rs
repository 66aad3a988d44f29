//! Collects the calls of an execution that are not simulated, so that one run lists all of them.
//!
//! After the first, the execution can only end as the harness error `unsupported`.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};

use syncsim::runner::{SourceFrame, report_unsupported_call};
use syncsim_core::engine::EngineError;

/// The execution ends after this many refused calls, as a program may retry one forever.
const MAX_REFUSAL_COUNT: usize = 100;
/// How runtimes print `ENOSYS`, in lowercase.
const ENOSYS_TEXTS: [&str; 2] = ["enosys", "function not implemented"];

struct Refusals {
    /// The distinct operations, in the order of their first calls.
    operations: Vec<String>,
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
    if !refusals.operations.contains(&operation) {
        refusals.operations.push(operation);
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
    let operations = refusals.operations.join(", nor ");
    let mut text = format!("the process host does not simulate {operations}");
    for frame in refusals.first_backtrace {
        text += &format!("\n{:.200}", frame.to_string());
    }
    report_unsupported_call(&text)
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
