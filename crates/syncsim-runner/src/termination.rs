//! How a task's process or wasm instance ended, and the attempt that follows from it.

use serde::{Deserialize, Serialize};
use syncsim_core::id::{NodeId, TraceHash};
use syncsim_core::result::{
    Coverage, ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_core::trace::HandlerFrame;
use syncsim_core::trace::progress::ProgressSnapshot;
use xxhash_rust::xxh3::xxh3_128;

use super::hang::Hang;
use super::source_path::{is_in_directory, remove_machine_paths, shorten_locations};
use super::watchdog::HandlerLimit;
use super::{Attempt, AttemptFailureCause, ExecutionLimits, ExecutionReport, FailedAttempt};
use crate::encoding::encode_value;
use crate::error_kind::refine_error_kind;
use crate::source_path::SourceFrame;

/// A part of the path of every source file of this crate, also in a vendored copy.
const HARNESS_SOURCE_DIRECTORIES: [&str; 3] = [
    "syncsim-core/src/",
    "syncsim-generator/src/",
    "syncsim-runner/src/",
];
/// The process host gives this explanation of a handler timeout as an unsupported call.
const SPIN_LOOP_DESCRIPTION: &str =
    "a loop that makes no system call while another thread is ready to run";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Termination {
    pub cause: TerminationCause,
    /// Innermost first: addresses in the runner file of the instructions that were executing. For
    /// `HandlerTimeout` it holds several backtraces, each followed by `SAMPLE_END`.
    pub backtrace: Vec<u64>,
    pub progress: ProgressSnapshot,
    pub cpu_micros: u64,
    pub peak_memory_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TerminationCause {
    /// The task wrote its `Finished` message.
    Finished,
    Panic {
        location: String,
        message: String,
    },
    /// The engine ended the process. The text holds no ID, such as `abort` or `exit with status 0`.
    Crash(String),
    StackOverflow,
    /// One handler of a wasm build of version 1 used up its fuel.
    FuelExhausted,
    /// One handler of a runner of version 1 exceeded `TaskSettings::handler_timeout_millis`.
    Hang,
    /// Containment stopped an operation, which the text describes: `spawned a thread`.
    Trap(String),
    /// The SDK of a child process stopped a call. The text has a summary line and the child's stack.
    UnsupportedCall(String),
    MemoryLimit,
    /// The text says which timeout expired.
    Timeout(String),
    /// Something outside the engine ended the task.
    Killed(String),
    /// The simulator, an oracle or the model panicked or crashed, as the text describes.
    HarnessCrash(String),
    /// The name of a cause that only a newer runner knows. Further variants follow this one.
    Unknown(String),
    /// The executor resolves the stack from the backtrace, unless it is that of a child process.
    HandlerTimeout(Box<Hang>),
    /// A task's answer to the server's request for the stack of its child process.
    ChildStack(Vec<SourceFrame>),
    /// A child process used too much memory, as the text describes.
    ChildMemoryLimit(String),
}

impl TerminationCause {
    /// Returns `HarnessCrash` for a crash that was not in the engine's code, and otherwise `self`.
    pub fn attribute_crash(self, is_in_harness: bool) -> Self {
        Self::HarnessCrash(match self {
            Self::Panic { location, message }
                if is_in_harness
                    || HARNESS_SOURCE_DIRECTORIES
                        .iter()
                        .any(|directory| is_in_directory(&location, directory)) =>
            {
                format!("panic at {location}: {message}")
            }
            Self::Crash(name) if is_in_harness => name,
            Self::StackOverflow if is_in_harness => "stack overflow".into(),
            Self::FuelExhausted if is_in_harness => "fuel exhausted".into(),
            cause => return cause,
        })
    }

    /// Returns false if the cause depends on the host, so that it makes a failed attempt.
    pub fn has_result(&self) -> bool {
        !matches!(
            self,
            Self::Timeout(_)
                | Self::Killed(_)
                | Self::Hang
                | Self::HandlerTimeout(_)
                | Self::ChildStack(_)
                | Self::ChildMemoryLimit(_)
        ) && !self.is_spin_loop()
    }

    /// Only a timeout detects such a loop, so a stalled or slow machine reports one too.
    fn is_spin_loop(&self) -> bool {
        matches!(self, Self::UnsupportedCall(text)
            if text.lines().next().is_some_and(|line| line.contains(SPIN_LOOP_DESCRIPTION)))
    }

    /// Returns the timeout of a task that has used `cpu_micros`, if it has expired.
    pub fn check_cpu_timeout(cpu_micros: u64, limits: ExecutionLimits) -> Option<Self> {
        let timeout_millis = limits.cpu_timeout_millis;
        (cpu_micros / 1_000 > timeout_millis).then(|| {
            Self::Timeout(format!(
                "the execution exceeded its CPU timeout of {timeout_millis} ms"
            ))
        })
    }

    pub fn from_panic(panic: &std::panic::PanicHookInfo<'_>) -> Self {
        let location = panic.location();
        Self::Panic {
            location: location.map_or("an unknown location".into(), |location| {
                format!("{}:{}", location.file(), location.line())
            }),
            message: format!("{:.4000}", panic.payload_as_str().unwrap_or("no message")),
        }
    }
}

impl Termination {
    /// A runner of version 1 reports a hang without its limit, and one in the model as a crash.
    pub(super) fn convert_version_1_hang(&mut self, timeout_millis: u64) {
        let is_in_model = match &self.cause {
            TerminationCause::Hang => false,
            TerminationCause::HarnessCrash(description) if description == "hang" => true,
            _ => return,
        };
        self.cause = TerminationCause::HandlerTimeout(Box::new(Hang {
            limit: HandlerLimit::CpuTime(timeout_millis),
            frame: self.progress.frame,
            is_in_model,
            stack: Vec::new(),
        }));
    }

    fn create_hang_attempt(&self, hang: &Hang, frames: &[SourceFrame]) -> FailedAttempt {
        let mut hang = hang.clone();
        hang.stack.extend_from_slice(frames);
        for location in hang.stack.iter_mut().flat_map(|frame| &mut frame.location) {
            *location = shorten_locations(location);
        }
        FailedAttempt {
            cause: AttemptFailureCause::HandlerTimeout,
            message: hang.describe_timeout(&describe_handler(hang.frame)),
            cpu_micros: self.cpu_micros,
            hang: Some(Box::new(hang)),
        }
    }

    fn create_spin_loop_attempt(&self, message: String) -> FailedAttempt {
        let hang = Hang {
            limit: HandlerLimit::CpuTime(self.cpu_micros / 1_000),
            frame: self.progress.frame,
            is_in_model: false,
            stack: Vec::new(),
        };
        FailedAttempt {
            message,
            ..self.create_hang_attempt(&hang, &[])
        }
    }

    /// Returns the attempt of a task that wrote `result` before it ended, or did not.
    pub fn into_attempt(self, result: Option<ExecutionResult>, frames: &[SourceFrame]) -> Attempt {
        let mut result = match (result, self.classify(frames)) {
            (Some(result), _) => result,
            (None, Ok(outcome)) => self.build_result(outcome),
            (None, Err(attempt)) => return Attempt::Failed(attempt),
        };
        remove_machine_paths(&mut result.outcome);
        if let Outcome::Fail(violation) = &mut result.outcome {
            violation.kind = refine_error_kind(violation);
        }
        let coverage = Coverage {
            clock_call_count: result.coverage.clock_call_count + self.progress.clock_call_count,
            entropy_call_count: result.coverage.entropy_call_count
                + self.progress.entropy_call_count,
            ..result.coverage
        };
        Attempt::Completed(Box::new(ExecutionReport {
            result: ExecutionResult { coverage, ..result },
            checkpoints: self.progress.checkpoints,
            cpu_micros: self.cpu_micros,
            peak_memory_bytes: self.peak_memory_bytes,
        }))
    }

    /// Engine crashes and deterministic limits are outcomes. Everything else is a failed attempt.
    fn classify(&self, frames: &[SourceFrame]) -> Result<Outcome, FailedAttempt> {
        let handler = describe_handler(self.progress.frame);
        let source_line = describe_source_line(frames);
        let fail = |kind: String, detail: &str| {
            let message = format!("{kind} {handler}{detail}");
            let mut violation = Violation::new(Oracle::EngineError, kind, message);
            violation.details = frames.iter().map(SourceFrame::to_string).collect();
            if let Some(NodeId::Client(client)) = self.progress.frame.map(|frame| frame.node) {
                violation.witness.clients.push(client);
            }
            Ok(Outcome::Fail(violation))
        };
        let harness_error =
            |reason, message| Ok(Outcome::HarnessError(HarnessError { reason, message }));
        let fail_attempt = |cause, detail: &str| {
            Err(FailedAttempt {
                cause,
                message: format!("{detail} {handler}"),
                cpu_micros: self.cpu_micros,
                hang: None,
            })
        };
        match &self.cause {
            TerminationCause::Panic { location, message } => {
                fail(format!("panic at {location}"), &format!(": {message}"))
            }
            TerminationCause::Crash(name) => fail(format!("{name}{source_line}"), ""),
            TerminationCause::StackOverflow => fail("stack overflow".into(), ""),
            TerminationCause::FuelExhausted => fail("fuel exhausted".into(), ""),
            TerminationCause::HandlerTimeout(hang) => Err(self.create_hang_attempt(hang, frames)),
            TerminationCause::Trap(operation) => {
                let mut message = format!("the engine {operation}{source_line} {handler}");
                message.extend(frames.iter().map(|frame| format!("\n  {frame}")));
                harness_error(HarnessErrorReason::Unsupported, message)
            }
            TerminationCause::UnsupportedCall(text) => {
                let mut lines = text.lines();
                let mut message = format!("{} ({handler})", lines.next().unwrap_or_default());
                message.extend(lines.map(|line| format!("\n  {line}")));
                if self.cause.is_spin_loop() {
                    return Err(self.create_spin_loop_attempt(message));
                }
                harness_error(HarnessErrorReason::Unsupported, message)
            }
            TerminationCause::HarnessCrash(description) => {
                let mut message = format!("the simulator or the model crashed: {description}");
                if let Some(frame) = self.progress.frame {
                    message += &format!(" (after event {} began)", frame.event_index);
                }
                message.extend(frames.iter().map(|frame| format!("\n  {frame}")));
                harness_error(HarnessErrorReason::InternalError, message)
            }
            TerminationCause::Unknown(name) => harness_error(
                HarnessErrorReason::InternalError,
                format!("the execution ended with {name:?} {handler}; a newer syncsim explains it"),
            ),
            TerminationCause::MemoryLimit => harness_error(
                HarnessErrorReason::MemoryLimit,
                format!("the execution exceeded its memory limit {handler}"),
            ),
            TerminationCause::Timeout(detail) => {
                fail_attempt(AttemptFailureCause::CpuTimeout, detail)
            }
            TerminationCause::Killed(detail) => fail_attempt(AttemptFailureCause::Killed, detail),
            TerminationCause::ChildMemoryLimit(detail) => {
                fail_attempt(AttemptFailureCause::MemoryLimit, detail)
            }
            TerminationCause::Finished
            | TerminationCause::Hang
            | TerminationCause::ChildStack(_) => {
                fail_attempt(AttemptFailureCause::Killed, "the result was lost")
            }
        }
    }

    /// Returns the result of an execution that ended inside a handler.
    fn build_result(&self, outcome: Outcome) -> ExecutionResult {
        let frame = self.progress.frame;
        let (kind, reason) = match &outcome {
            Outcome::Fail(violation) => (Some(&violation.kind), None),
            Outcome::HarnessError(error) => (None, Some(error.reason)),
            Outcome::Pass => (None, None),
        };
        let hash_input = encode_value(&(frame.map(|frame| frame.trace_hash), kind, reason));
        ExecutionResult {
            trace_hash: TraceHash(xxh3_128(&hash_input)),
            outcome,
            client_count: self.progress.client_count,
            edit_count: frame.map_or(0, |frame| frame.edit_count),
            event_count: frame.map_or(0, |frame| frame.event_index.saturating_add(1)),
            coverage: Coverage::default(),
        }
    }
}

fn describe_handler(frame: Option<HandlerFrame>) -> String {
    match frame {
        Some(frame) => format!(
            "in the {} handler of {} (event {}, virtual time {})",
            frame.handler, frame.node, frame.event_index, frame.time
        ),
        None => "before the first handler".into(),
    }
}

/// Returns ` at file:line` for the innermost frame of the engine's own code, or nothing.
fn describe_source_line(frames: &[SourceFrame]) -> String {
    match frames.iter().find(|frame| frame.is_engine_code) {
        Some(frame) => format!(" at {}", frame.location.as_ref().unwrap_or(&frame.function)),
        None => String::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use syncsim_core::trace::progress::Progress;

    #[test]
    fn greatest_event_index_does_not_overflow_the_event_count() {
        let mut snapshot = Progress::new().take_snapshot();
        snapshot.frame = Some(HandlerFrame {
            event_index: u64::MAX,
            time: Default::default(),
            node: syncsim_core::id::NodeId::Backend,
            handler: syncsim_core::trace::Handler::Start,
            wall_clock_micros: 0,
            random_key: 0,
            trace_hash: TraceHash(0),
            edit_count: 0,
        });
        let termination = Termination {
            cause: TerminationCause::StackOverflow,
            backtrace: Vec::new(),
            progress: snapshot,
            cpu_micros: 0,
            peak_memory_bytes: 0,
        };
        let Attempt::Completed(report) = termination.into_attempt(None, &[]) else {
            panic!("a stack overflow is a result");
        };
        assert_eq!(report.result.event_count, u64::MAX);
    }

    #[test]
    fn panic_in_the_simulator_is_not_the_engines_even_inside_a_handler() {
        for (location, is_harness_crash) in [
            (file!(), true),
            (
                "vendor/syncsim/crates/syncsim-core/src/simulator/queue.rs:1",
                true,
            ),
            ("src/simulator/client.rs:1", false),
            ("notes-syncsim-runner/src/main.rs:1", false),
            ("/home/notes-syncsim-core/src/lib.rs:1", false),
        ] {
            let panic = TerminationCause::Panic {
                location: location.into(),
                message: String::new(),
            };
            let cause = panic.attribute_crash(false);
            assert_eq!(
                matches!(cause, TerminationCause::HarnessCrash(_)),
                is_harness_crash
            );
        }
    }
}
