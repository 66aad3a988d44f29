//! The state of a read or an edit that waits.

use std::any::Any;
use std::collections::VecDeque;

use crate::time::VirtualTime;
use crate::world::scheduler::pending::{Cause, Input};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// The engine has deferred a call.
    Waiting,
    /// The engine has completed it, and an `OperationEvent::Completed` is queued.
    Completed,
    /// The simulator may call the engine.
    Resumed,
}

/// What follows an attempt that has returned a state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptOutcome {
    /// The state is the current one.
    Accepted,
    /// Two attempts have returned the state, but a timer or sync during the last may have changed it.
    Unverified,
    /// The state may be stale, and the next attempt has begun.
    Repeated,
    /// The state may be stale, and no attempt remains.
    Abandoned,
}

/// One attempt to read a notebook.
pub(crate) struct Attempt {
    pub(crate) index: u32,
    /// See `Cause::get_read_tag`.
    pub(crate) tag: u16,
    pub(crate) started_at: VirtualTime,
    pub(super) is_disturbed: bool,
    /// Whether something other than the process has changed its disk. No isolation prevents that.
    pub(super) has_foreign_write: bool,
    /// Whether timers and syncs that would disturb it are held too.
    pub(crate) is_isolated: bool,
    /// The encoded result of the previous attempt.
    pub(super) previous_result: Vec<u8>,
}

/// It lasts from the first deferred call until nothing continues it.
pub(crate) struct Operation {
    pub(crate) id: u32,
    pub(crate) progress: Progress,
    /// The input that the next start handles again if the process stops before the operation resumes.
    pub(crate) unfinished_input: Option<(Input, Cause)>,
    /// The engine's description of the latest deferred call.
    pub(crate) description: String,
    /// The time from which it holds inputs.
    pub(crate) held_since: VirtualTime,
    /// The time from which its timeout counts.
    pub(crate) started_at: VirtualTime,
    pub(crate) attempt: Attempt,
    pub(crate) held_inputs: VecDeque<(Input, Cause)>,
    /// The `LoadedItems` of a notebook that is read item by item.
    pub(crate) loaded_items: Option<Box<dyn Any>>,
}

impl Attempt {
    pub(crate) fn new(tag: u16, started_at: VirtualTime) -> Self {
        Self {
            index: 0,
            tag,
            started_at,
            is_disturbed: false,
            has_foreign_write: false,
            is_isolated: false,
            previous_result: Vec::new(),
        }
    }
}
