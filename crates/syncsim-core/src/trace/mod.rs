//! The trace is hashed, not stored. An [`Observer`] sees as much of it as it asks for.
//!
//! The simulator allocates the same whatever the observer asks for, so tracing cannot move an
//! engine's addresses. An observer that allocates must do so on a heap of its own.

mod checkpoints;
pub(crate) mod hasher;
pub mod inspection;
pub mod progress;
mod record;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::checkpoints::{Checkpoints, DivergenceWindow};
use self::inspection::InspectionRecord;
pub use self::record::{DropCause, TraceEvent, TraceRecord};
use crate::id::{MessageKey, NodeId, TraceHash};
use crate::plan::MessageFault;
use crate::time::VirtualTime;
use crate::trace::progress::Progress;

/// The entry points of engine code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Handler {
    Start,
    /// The node's destructor, after a crash.
    Stop,
    Edit,
    Read,
    ConnectionOpened,
    ConnectionClosed,
    Message,
    Timer,
    SyncCompleted,
    ConnectivityChanged,
    AccessChanged,
    ErrorResponse,
    DeviceEvent,
}

impl fmt::Display for Handler {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The state of the execution at the entry of a handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandlerFrame {
    /// Handlers are numbered from 0.
    pub event_index: u64,
    pub time: VirtualTime,
    pub node: NodeId,
    pub handler: Handler,
    /// The node's wall clock, in microseconds since the Unix epoch. Its monotonic clock is `time`.
    pub wall_clock_micros: u64,
    /// The keyed random value of this handler, from which ambient entropy can be derived.
    pub random_key: u64,
    /// The hash of everything up to and including this handler's input.
    pub trace_hash: TraceHash,
    /// The number of edits handed to the engine so far.
    pub edit_count: u32,
}

/// A random fault or latency that applied to one message, in the form of an explicit step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FiredFault {
    pub time: VirtualTime,
    pub from: NodeId,
    pub to: NodeId,
    pub key: MessageKey,
    /// The number of messages sent earlier on this link at the same time.
    pub skip_count: u32,
    pub fault: MessageFault,
    /// True for a `Delay` that is only the latency of a `Latency` condition.
    pub is_latency: bool,
}

/// What an observer asks for. It is read once, before the execution starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interest {
    pub trace: bool,
    /// Faults of `Network` steps and of `MessageFault` steps alike.
    pub fired_faults: bool,
}

pub trait Observer {
    fn get_interest(&self) -> Interest {
        Interest::default()
    }

    /// Returns where the simulator may store a frame instead of calling `enter_handler`, and the
    /// time before which it may do so. It is read again after each call of `enter_handler`.
    fn get_frame_target(&self) -> Option<(&'static Progress, VirtualTime)> {
        None
    }

    /// Called before every entry into engine code.
    fn enter_handler(&mut self, _frame: &HandlerFrame) {}

    /// Called when the model or an oracle takes over from engine code, until the next handler.
    fn enter_model(&mut self) {}

    /// Calls `drop_node`, which drops the memory of a stopped process. It may leak that memory instead.
    fn drop_stopped_node(&mut self, drop_node: &mut dyn FnMut()) {
        drop_node();
    }

    /// Called when an idle probe ends the plan early, and before the control run of `isolation`.
    fn begin_probe(&mut self) {}

    /// Called by `execute_plan` before it executes the plan again. All observations so far are void.
    fn restart_execution(&mut self) {}

    fn record_trace(&mut self, _record: &TraceRecord<'_>) {}

    /// Receives the engine's log, which is not part of the trace hash, if `Interest::trace` is set. It
    /// must format `message` exactly once.
    fn record_log(
        &mut self,
        _event_index: u64,
        _time: VirtualTime,
        _node: NodeId,
        _process: Option<&str>,
        message: fmt::Arguments<'_>,
    ) {
        discard_log_message(message);
    }

    fn record_fired_fault(&mut self, _fault: &FiredFault) {}

    /// Receives the state of an execution that has stopped for an inspection.
    fn record_inspection(&mut self, _record: &InspectionRecord) {}
}

/// Formats `message` for the side effects of the engine's formatting code, which a trace has too.
pub fn discard_log_message(message: fmt::Arguments<'_>) {
    struct NullWriter;

    impl fmt::Write for NullWriter {
        fn write_str(&mut self, _: &str) -> fmt::Result {
            Ok(())
        }
    }

    // An error of the engine's formatting code only cuts the line.
    _ = fmt::write(&mut NullWriter, message);
}

/// The observer that asks for nothing.
pub struct NullObserver;

impl Observer for NullObserver {}
