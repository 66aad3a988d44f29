//! Bounds that every node enforces.

use std::time::Duration;

pub use syncsim_blob::MAX_BUILD_BYTES;

/// The largest encoded request or response.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The largest build that is one blob, as those of format version 1 are.
pub const MAX_SINGLE_BLOB_BUILD_BYTES: u64 = 256 << 20;
/// The uncompressed size of every chunk of a blob but the last.
pub const BUILD_CHUNK_BYTES: usize = 512 << 10;
pub const MAX_SEED_COUNT: u64 = 10_000_000;
/// The largest scenario or engine description, as JSON, which is longer than a scenario's TOML.
pub const MAX_DOCUMENT_BYTES: usize = 4 << 20;
/// The largest conclusion in a log entry of a version 4 leader.
pub const MAX_CONCLUSION_BYTES: usize = 1 << 20;
/// The longest campaign name, idempotency key, platform name or address.
pub const MAX_NAME_BYTES: usize = 256;
/// The most labels of one campaign.
pub const MAX_LABEL_COUNT: usize = 16;
pub const MAX_LABEL_KEY_BYTES: usize = 64;
pub const MAX_LABEL_VALUE_BYTES: usize = 256;
/// The most seeds in one lease.
pub const MAX_LEASE_SEED_COUNT: u64 = 1024;
/// The most leases that one worker holds.
pub const MAX_HELD_LEASE_COUNT: usize = 2048;
pub const MAX_JOB_COUNT: u32 = 1024;
/// The most verdicts in one page.
pub const MAX_PAGE_SEED_COUNT: u32 = 100_000;
/// The longest time that a long poll is held open.
pub const MAX_WAIT: Duration = Duration::from_secs(30);
/// The number of counted failed attempts that ends a seed or a shrink task.
pub const MAX_ATTEMPT_COUNT: usize = 3;
/// The largest input or output of a queue's task, compressed and uncompressed.
pub const MAX_PAYLOAD_BYTES: usize = 6 << 20;
pub const MAX_PAYLOAD_CONTENT_BYTES: usize = 128 << 20;
/// The largest compressed result of a precomputation.
pub const MAX_PRECOMPUTED_RESULT_BYTES: usize = 64 << 10;
/// The largest compressed input or output of a speculative queue's task.
pub const MAX_SPECULATIVE_PAYLOAD_BYTES: usize = 128 << 10;
/// The most job slots that one speculative queue gets.
pub const MAX_SPECULATIVE_JOB_COUNT: usize = 64;
/// The least memory that a worker may be configured with.
pub const MIN_WORKER_MEMORY_BYTES: u64 = 64 << 20;
/// The most gates of one campaign.
pub const MAX_GATE_COUNT: usize = 64;
/// The most seeds of one sample key that get a thorough judgement.
pub const MAX_SAMPLE_COUNT: u32 = 256;
/// The most sample keys of one judgement.
pub const MAX_SAMPLE_KEY_COUNT: usize = 4;
/// The largest conclusion of a judgement. The seed of a larger one is unjudged.
pub const MAX_JUDGEMENT_BYTES: usize = 8 << 20;
/// The most other machines that take part in one shrink, file check or judgement.
pub const MAX_HELPER_MACHINE_COUNT: usize = 1024;
