//! Task queues: plans that a client has workers execute, outside any campaign.
//!
//! A queue exists only in the leader's memory, because its outputs can be computed again. The store
//! never decodes an input or output.

use std::io::Read;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{BuildKey, FarmError, SchedulingStatus};
use crate::limits::{MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_PAYLOAD_CONTENT_BYTES};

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
}

impl TaskRequest {
    pub fn validate(&self) -> Result<(), FarmError> {
        let sizes = self.new_tasks.iter().map(|(_, input)| input.count_bytes());
        let message = if let Some(size) = sizes.max().filter(|&size| size > MAX_PAYLOAD_BYTES) {
            format!("a task's input has {size} bytes; the limit is {MAX_PAYLOAD_BYTES}")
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
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueStatus {
    pub scheduling: SchedulingStatus,
    /// The job slots of the farm, and those without a lease.
    pub job_count: u64,
    pub idle_job_count: u64,
}
