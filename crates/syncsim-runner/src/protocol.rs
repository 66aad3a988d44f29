//! The wire format between an executor and a runner.
//!
//! Every message is a 4-byte little-endian length followed by its postcard encoding. The executor
//! sends [`Request`]s and receives [`Response`]s. Each forked child or wasm instance writes a
//! stream of [`TaskMessage`]s, which the runner forwards without decoding it. All of them are
//! in the runner's [layout](super::layout), which the executor requests first.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::Contract;
use syncsim_core::engine::{EngineError, EngineOptions};
use syncsim_core::id::Seed;
use syncsim_core::result::ExecutionResult;
use syncsim_core::stage::{PassedProbes, Stage};
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_core::trace::{FiredFault, HandlerFrame, TraceRecord};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use super::profile::{ProfileSample, ScriptProfile};
use super::termination::Termination;
use super::{ContainmentLevel, ExecutionLimits, MechanismStatus};
pub use crate::encoding::encode_value;

/// Incremented when the framing, the encoding of a layout or the progress image changes. New fields
/// and variants need no new version. An executor starts the runners of every earlier version.
pub const PROTOCOL_VERSION: u32 = 2;
/// The message to which a runner of version 2 or later replies with its encoded
/// [`Layout`](super::layout::Layout). No [`Request`] is empty.
pub const LAYOUT_REQUEST: &[u8] = &[];
/// The section that marks a file as a runner. It holds [`PROTOCOL_VERSION`], little-endian.
pub const MARKER_SECTION_NAME: &str = ".syncsim";
pub const LENGTH_PREFIX_BYTES: usize = 4;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// The first request. `None` selects the best level that the self-test proves.
    Start(Option<ContainmentLevel>),
    GeneratePlan(PlanRequest<'a>),
    /// Runs a task in a new process. `Output` responses and one `Terminated` follow.
    RunTask(#[serde(borrow)] TaskRequest<'a>),
    /// Ends the running task. It is ignored if the task has already ended.
    Cancel,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PlanRequest<'a> {
    pub scenario: Cow<'a, Scenario>,
    pub contract: Cow<'a, Contract>,
    pub seed: Seed,
}

impl PlanRequest<'_> {
    /// Returns the postcard encoding of the seed's plan.
    pub fn generate_plan_bytes(&self) -> Result<Vec<u8>, RunnerError> {
        let plan = generate_plan(&self.scenario, &self.contract, self.seed).map_err(|error| {
            RunnerError::InvalidInput(format!("no plan for seed {}: {error}", self.seed))
        })?;
        Ok(encode_value(&plan))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TaskRequest<'a> {
    /// An encoded [`EngineConfiguration`], which the task decodes on the engine's heap.
    pub configuration: &'a [u8],
    pub input: TaskInput<'a>,
    pub settings: TaskSettings,
    /// Ascending addresses of instructions in the runner file. The task reports those that it executes.
    #[serde(default)]
    pub breakpoints: Cow<'a, [u64]>,
}

#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "one value exists at a time")]
pub enum TaskInput<'a> {
    /// Asks for a [`TaskOutput::Description`] instead of an execution.
    Describe,
    Seed(PlanRequest<'a>),
    /// An encoded plan.
    Plan(Cow<'a, [u8]>),
}

impl TaskInput<'_> {
    /// Returns the encoded plan, which is the same for a seed and for that seed's plan.
    pub fn get_plan_bytes(&self) -> Result<Option<Cow<'_, [u8]>>, RunnerError> {
        Ok(match self {
            Self::Describe => None,
            Self::Seed(request) => Some(request.generate_plan_bytes()?.into()),
            Self::Plan(bytes) => Some(Cow::Borrowed(bytes)),
        })
    }
}

/// The parts of a build that its engine can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineConfiguration {
    pub options: EngineOptions,
    pub metadata: BTreeMap<String, String>,
}

/// How to run a task. Observing a task does not change its trace.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TaskSettings {
    pub limits: ExecutionLimits,
    /// Values other than 0 change the keys of hash maps and the addresses of heap and stack.
    pub hash_seed: u32,
    /// Where a runner of version 1 expects `limits.handler_timeout_millis`. The session sets it.
    pub handler_timeout_millis: Option<u64>,
    /// Whether the engine's stdout and stderr go to the runner's stderr instead of being discarded.
    pub shows_output: bool,
    pub streams_trace: bool,
    pub streams_frames: bool,
    pub streams_fired_faults: bool,
    /// The event at whose entry a task stops in the attached debugger.
    pub breakpoint_event_index: Option<u64>,
    /// Whether a child process is to be ready for a request for its stack, which may cost it time.
    pub locates_hang: bool,
    /// Whether a JavaScript child reports the lines that it executes, as [`TaskMessage::Breakpoint`].
    #[serde(default)]
    pub measures_script_coverage: bool,
    /// Ends the execution after this stage. A pass is then no verdict. Older runners run every stage.
    #[serde(default)]
    pub last_stage: Option<Stage>,
    /// The session sets it.
    #[serde(default)]
    pub passed_probes: PassedProbes,
    /// Has a bit for each part of a crashed node that is leaked instead of dropped. The session sets it.
    #[serde(default)]
    pub leaked_part_mask: u8,
    /// Whether the nodes of a JavaScript child share their functions and classes, if its build can.
    #[serde(default)]
    pub shares_code: bool,
    /// Stops the execution, and streams its state. The result is then no verdict.
    #[serde(default)]
    pub inspection: Option<InspectionRequest>,
    /// Whether the fork server sends a [`TaskMessage::ProfileSample`] each millisecond. Nothing else may be streamed.
    #[serde(default)]
    pub streams_samples: bool,
    /// Whether those samples have backtraces. Every part of the build must be a Rust engine.
    #[serde(default)]
    pub samples_stacks: bool,
    /// Whether each JavaScript child runs Node's profiler, and ends with a [`TaskMessage::ScriptProfile`].
    #[serde(default)]
    pub profiles_scripts: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response<'a> {
    Started(ContainmentReport),
    /// An encoded plan.
    Plan(&'a [u8]),
    /// The next bytes of the task's message stream.
    Output(&'a [u8]),
    Terminated(Termination),
    Error(RunnerError),
}

/// The outcome of a runner's start-up self-test.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContainmentReport {
    pub level: ContainmentLevel,
    pub mechanisms: Vec<MechanismStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "a message is encoded at once, never stored"
)]
pub enum TaskMessage<'a> {
    Frame(HandlerFrame),
    Trace(TraceRecord<'a>),
    FiredFault(FiredFault),
    /// The last message of a task that ran to its end.
    Finished(Result<TaskOutput, RunnerError>),
    /// The first execution of the address at this index of [`TaskRequest::breakpoints`].
    Breakpoint {
        index: u32,
        time: VirtualTime,
    },
    /// The following observations are void if the output is [`TaskOutput::ProbePassed`].
    ProbeStarted,
    /// The path of a program that an engine's command has started. An execution reports only those that started after `configure`.
    ChildProgram(String),
    Inspection(Cow<'a, InspectionRecord>),
    ProfileSample(ProfileSample),
    ScriptProfile(ScriptProfile),
}

/// What a task yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TaskOutput {
    Description {
        engine_name: String,
        model_name: String,
        checks_convergence_only: bool,
        contract: Contract,
    },
    Result(ExecutionResult),
    /// The plan must be executed again with these [`TaskSettings::passed_probes`].
    ProbePassed(PassedProbes),
    /// The plan must be executed again with this [`TaskSettings::leaked_part_mask`].
    DestructorPanicked(u8),
}

/// Why a runner could not do what was asked. It says nothing about the seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RunnerError {
    /// Not a build or runner, an invalid engine option, or a scenario that the engine cannot run.
    #[error("{0}")]
    InvalidInput(String),
    /// The host cannot run this platform or containment level.
    #[error("{0}")]
    IncompatibleHost(String),
    /// A fault of the host, such as a killed runner.
    #[error("{0}")]
    Host(String),
}

impl From<EngineError> for RunnerError {
    fn from(error: EngineError) -> Self {
        Self::InvalidInput(format!("the engine rejected its configuration: {error}"))
    }
}

pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, RunnerError> {
    postcard::from_bytes(bytes).map_err(|error| {
        RunnerError::IncompatibleHost(format!(
            "cannot decode a {} ({error}); rebuild the engine with this version of syncsim",
            std::any::type_name::<T>()
        ))
    })
}

/// Appends `message` and its length prefix to `buffer`.
pub fn append_message(buffer: &mut Vec<u8>, message: &impl Serialize) {
    let start = buffer.len();
    buffer.extend([0; LENGTH_PREFIX_BYTES]);
    postcard::to_io(message, &mut *buffer).expect("protocol types have a postcard encoding");
    let length = u32::try_from(buffer.len() - start - LENGTH_PREFIX_BYTES)
        .expect("a message is shorter than 4 GiB");
    buffer[start..start + LENGTH_PREFIX_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Writes the same bytes as `append_message`, without holding them in memory.
pub fn stream_message(mut writer: impl std::io::Write, message: &impl Serialize) {
    let length = postcard::experimental::serialized_size(message)
        .expect("protocol types have a postcard encoding");
    let length = u32::try_from(length).expect("a message is shorter than 4 GiB");
    (writer.write_all(&length.to_le_bytes()).ok())
        .and_then(|()| postcard::to_io(message, writer).ok())
        .expect("the writer does not fail");
}

/// Reads the encoding of one message into `message`.
pub fn read_message(reader: &mut impl std::io::Read, message: &mut Vec<u8>) -> std::io::Result<()> {
    let mut prefix = [0; LENGTH_PREFIX_BYTES];
    reader.read_exact(&mut prefix)?;
    message.resize(u32::from_le_bytes(prefix) as usize, 0);
    reader.read_exact(message)
}

/// Returns the encoding of the first message of `bytes` and the rest, if they hold all of it.
#[inline]
pub fn split_message(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (prefix, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*prefix) as usize)
}

/// Splits a byte stream that arrives in arbitrary chunks into messages.
#[derive(Debug, Default)]
pub struct MessageBuffer {
    bytes: Vec<u8>,
    consumed_bytes: usize,
}

impl MessageBuffer {
    pub fn push_chunk(&mut self, chunk: &[u8]) {
        self.bytes.drain(..std::mem::take(&mut self.consumed_bytes));
        self.bytes.extend_from_slice(chunk);
    }

    /// Returns the encoding of the next message, if it has arrived in full.
    pub fn pop_message(&mut self) -> Option<&[u8]> {
        let (message, _) = split_message(&self.bytes[self.consumed_bytes..])?;
        self.consumed_bytes += LENGTH_PREFIX_BYTES + message.len();
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn messages_survive_any_chunk_size(messages: Vec<String>, chunk_bytes in 1_usize..64) {
            let mut stream = Vec::new();
            for message in &messages {
                append_message(&mut stream, message);
            }
            let mut buffer = MessageBuffer::default();
            let mut decoded = Vec::<String>::new();
            for chunk in stream.chunks(chunk_bytes) {
                buffer.push_chunk(chunk);
                while let Some(bytes) = buffer.pop_message() {
                    decoded.push(decode_value(bytes).unwrap());
                }
            }
            prop_assert_eq!(decoded, messages);
        }
    }
}
