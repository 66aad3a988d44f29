//! Drops the memory of a crashed node. A real crash runs no destructor, so a panic in one is no error.
//!
//! A panic that can unwind is caught. After any other, the task asks to be run again, and then leaks
//! that part of each crashed node.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use syncsim_runner::protocol::{TaskMessage, TaskOutput};
use syncsim_runner::termination::TerminationCause;

use crate::{run_on_observer_heap, terminate_task, write_message};

/// What is dropped. Each is a bit of `TaskSettings::leaked_part_mask`.
#[derive(Clone, Copy)]
pub enum NodePart {
    Node = 1,
    /// A task or the client of an async node.
    Task = 2,
    /// A value of `get_node_local`.
    Local = 4,
}

#[derive(Clone, Copy)]
struct RunningDrop {
    part: NodePart,
    has_panicked: bool,
}

thread_local! {
    static RUNNING_DROP: Cell<Option<RunningDrop>> = const { Cell::new(None) };
    /// `None` if the task cannot be run again.
    static LEAKED_PART_MASK: Cell<Option<u8>> = const { Cell::new(None) };
}

/// Call it in a task that the executor can run again, with its `TaskSettings::leaked_part_mask`.
pub fn set_leaked_parts(leaked_part_mask: u8) {
    LEAKED_PART_MASK.set(Some(leaked_part_mask));
}

/// Calls `drop_part`, which drops `part` of a crashed node, or leaks it.
pub fn run_destructors(part: NodePart, drop_part: impl FnOnce()) {
    if LEAKED_PART_MASK.get().unwrap_or(0) & part as u8 != 0 {
        return std::mem::forget(drop_part);
    }
    let outer_drop = RUNNING_DROP.replace(Some(RunningDrop {
        part,
        has_panicked: false,
    }));
    _ = catch_unwind(AssertUnwindSafe(drop_part));
    RUNNING_DROP.set(outer_drop);
}

/// Returns true inside [`run_destructors`].
pub fn is_running_destructors() -> bool {
    RUNNING_DROP.get().is_some()
}

/// Call it in the panic hook. Returns true if the panic is one of [`run_destructors`], and may unwind.
pub(crate) fn handle_destructor_panic() -> bool {
    let Some(running_drop) = RUNNING_DROP.get() else {
        return false;
    };
    RUNNING_DROP.set(Some(RunningDrop {
        has_panicked: true,
        ..running_drop
    }));
    // A second panic may be one of a destructor that the first has caused to run, which aborts.
    let may_abort = running_drop.has_panicked || !cfg!(panic = "unwind");
    if let Some(mask) = LEAKED_PART_MASK.get().filter(|_| may_abort) {
        let output = TaskOutput::DestructorPanicked(mask | running_drop.part as u8);
        run_on_observer_heap(&mut || write_message(&TaskMessage::Finished(Ok(output.clone()))));
        terminate_task(|| TerminationCause::Finished);
    }
    cfg!(panic = "unwind")
}
