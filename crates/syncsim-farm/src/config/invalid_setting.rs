//! The invalid values of a configuration file.

use std::time::Duration;

use super::CONFIG_VERSION;
use crate::id::StoreId;
use crate::limits::{MAX_JOB_COUNT, MIN_WORKER_MEMORY_BYTES};

/// The first invalid value of a configuration.
#[derive(Debug, thiserror::Error)]
pub enum InvalidSetting {
    #[error("version is {version}, but this program reads {CONFIG_VERSION}")]
    Version { version: u32 },
    #[error("there are {store_count} store addresses, but must be 1, 3 or 5")]
    StoreCount { store_count: usize },
    #[error("store address {address:?} is not of the form host:port")]
    MalformedAddress { address: String },
    #[error("store address {address:?} is listed twice")]
    RepeatedAddress { address: String },
    #[error("node_id is {node_id}, but must be 1 to {store_count}")]
    NodeId { node_id: StoreId, store_count: u64 },
    #[error("lease_timeout is {lease_timeout:?}, but must be 3s to 1h")]
    LeaseTimeout { lease_timeout: Duration },
    #[error("election_timeout is {election_timeout:?}, but must be 400ms to 4s")]
    ElectionTimeout { election_timeout: Duration },
    #[error("retention.min_idle_time is {min_idle_time:?}, but must be 1s to 1d")]
    MinIdleTime { min_idle_time: Duration },
    #[error(
        "summary_night_count is {summary_count}, but must be at least full_night_count, {full_count}"
    )]
    SummaryNightCount { summary_count: u32, full_count: u32 },
    #[error("retention rule {number} has neither a team nor labels")]
    UnconditionalRule { number: usize },
    #[error("a retention rule has invalid labels: {0}")]
    RuleLabels(#[from] crate::message::LabelError),
    #[error("job_count is {count}, but must be 1 to {MAX_JOB_COUNT}")]
    JobCount { count: u32 },
    #[error("memory_bytes is {memory_bytes}, but must be at least {MIN_WORKER_MEMORY_BYTES}")]
    MemoryBytes { memory_bytes: u64 },
}
