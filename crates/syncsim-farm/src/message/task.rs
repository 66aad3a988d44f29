//! Task queues: plans that a client has workers execute, outside any campaign.
//!
//! A queue exists only in the leader's memory, because its outputs can be computed again. The store
//! never decodes an input or output.
//!
//! A worker may open a *speculative* queue for the search of a lease that it holds. It executes each
//! task itself if the output is late, so such a queue gets only idle job slots.

use std::io::Read;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BuildKey, FarmError, SchedulingStatus};
use crate::encoding::since_version_5;
use crate::id::{LeaseId, MachineId, WorkerId};
use crate::limits::{
    MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_CONTENT_BYTES, MAX_SPECULATIVE_JOB_COUNT,
    MAX_SPECULATIVE_PAYLOAD_BYTES,
};

const COMPRESSION_LEVEL: i32 = 1;
const TOO_LARGE_PREFIX: &str = "a task's input or output has";

/// The position of a task in its queue. A client never reuses one.
pub type TaskIndex = u32;

/// The input or output of a task: one zstd frame of JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Payload(pub Bytes);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error(
        "{TOO_LARGE_PREFIX} {content_bytes} bytes, and {compressed_bytes} after compression; \
         the limits are {MAX_PAYLOAD_CONTENT_BYTES} and {MAX_PAYLOAD_BYTES}"
    )]
    TooLarge {
        content_bytes: usize,
        compressed_bytes: usize,
    },
    #[error(
        "cannot decode a task's input or output, which another version of syncsim may have written: {0}"
    )]
    Invalid(String),
}

/// The entry of a shrink in `task_inputs`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShrinkInput {
    /// The `ResultRecord` behind the seed's current verdict.
    pub failure: Payload,
    /// That of an interrupted search, or empty. It may start from a verdict that a discard has replaced.
    pub state: Payload,
}

impl ShrinkInput {
    /// Returns the length of `failure` in four bytes, `failure` and `state`.
    pub fn to_payload(&self) -> Payload {
        let length = (self.failure.count_bytes() as u32).to_le_bytes();
        Payload(
            [&length[..], &self.failure.0, &self.state.0]
                .concat()
                .into(),
        )
    }

    /// Returns `None` if `payload` is shorter than its length field says.
    pub fn from_payload(payload: &Payload) -> Option<Self> {
        let (length, rest) = payload.0.split_first_chunk()?;
        let (failure, state) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(Self {
            failure: Payload(payload.0.slice_ref(failure)),
            state: Payload(payload.0.slice_ref(state)),
        })
    }
}

impl Payload {
    /// Returns whether a worker's `message` is that of [`PayloadError::TooLarge`].
    pub fn is_size_error(message: &str) -> bool {
        message.starts_with(TOO_LARGE_PREFIX)
    }

    pub fn encode(value: &impl Serialize) -> Result<Self, PayloadError> {
        let content = serde_json::to_vec(value).expect("payloads have string keys only");
        let frame = zstd::bulk::compress(&content, COMPRESSION_LEVEL);
        let frame = frame.expect("zstd compresses any input");
        if content.len() > MAX_PAYLOAD_CONTENT_BYTES || frame.len() > MAX_PAYLOAD_BYTES {
            return Err(PayloadError::TooLarge {
                content_bytes: content.len(),
                compressed_bytes: frame.len(),
            });
        }
        Ok(Self(frame.into()))
    }

    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, PayloadError> {
        let mut content = Vec::new();
        zstd::Decoder::with_buffer(&self.0[..])
            .and_then(|decoder| {
                (decoder.take(MAX_PAYLOAD_CONTENT_BYTES as u64)).read_to_end(&mut content)
            })
            .map_err(|error| PayloadError::Invalid(error.to_string()))?;
        serde_json::from_slice(&content).map_err(|error| PayloadError::Invalid(error.to_string()))
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len()
    }
}

/// The lease for whose search a speculative queue exists. Its campaign decides the queue's team.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueOwner {
    pub worker: WorkerId,
    pub lease: LeaseId,
}

/// Changes one queue of the client's team, which it creates if the leader lacks it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskRequest {
    /// Random. With the team and `build`, it identifies the queue.
    pub queue_key: u64,
    pub build: BuildKey,
    /// An index that the queue has is ignored.
    pub new_tasks: Vec<(TaskIndex, Payload)>,
    /// Tasks to cancel, or whose outputs have arrived.
    pub released_tasks: Vec<TaskIndex>,
    /// How long to wait for an output. With 0, the reply has none.
    pub wait_millis: u32,
    /// Removes the queue.
    pub is_closing: bool,
    /// A worker must set it, and a client must not.
    #[serde(default, with = "since_version_5")]
    pub owner: Option<QueueOwner>,
}

impl TaskRequest {
    pub fn validate(&self) -> Result<(), FarmError> {
        let sizes = self.new_tasks.iter().map(|(_, input)| input.count_bytes());
        let (max_bytes, max_task_count) = match self.owner {
            Some(_) => (MAX_SPECULATIVE_PAYLOAD_BYTES, MAX_SPECULATIVE_JOB_COUNT),
            None => (MAX_PAYLOAD_BYTES, usize::MAX),
        };
        let task_count = self.new_tasks.len();
        let message = if let Some(size) = sizes.max().filter(|&size| size > max_bytes) {
            format!("a task's input has {size} bytes; the limit is {max_bytes}")
        } else if task_count > max_task_count {
            format!("new_tasks has {task_count} entries; the limit is {max_task_count}")
        } else if self.build.environment.platform.len() > MAX_NAME_BYTES {
            format!("platform is longer than {MAX_NAME_BYTES} bytes")
        } else {
            return Ok(());
        };
        Err(FarmError::InvalidRequest(message))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskResponse {
    /// Random for each creation of the queue. Tasks that another generation has confirmed are lost.
    pub generation: u64,
    /// Outputs that are not released. An error is the message of the last of several failed attempts.
    pub outputs: Vec<(TaskIndex, Result<Payload, String>)>,
    /// Only a request that waits gets one, and not each of a quick succession.
    pub status: Option<QueueStatus>,
    /// The machines that have computed the successful `outputs`.
    #[serde(default, with = "since_version_5")]
    pub output_machines: Vec<(TaskIndex, MachineId)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueStatus {
    pub scheduling: SchedulingStatus,
    /// The job slots of the farm, and those without a lease. For a speculative queue, `job_count` is
    /// how many tasks it may have pending, and the other fields are not set.
    pub job_count: u64,
    pub idle_job_count: u64,
}
