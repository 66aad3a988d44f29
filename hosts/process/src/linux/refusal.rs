//! Collects the calls of an execution that are not simulated, so that one run lists all of them.
//!
//! After the first, the execution can only end as the harness error `unsupported`.

use std::sync::{Mutex, MutexGuard};

use syncsim::runner::{SourceFrame, report_unsupported_call};

/// The execution ends after this many refused calls, as a program may retry one forever.
const MAX_REFUSAL_COUNT: usize = 100;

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
