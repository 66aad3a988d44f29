//! Messages between store nodes.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, StreamAppendResult, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};
use syncsim_farm::id::{self, ClusterId};
use syncsim_farm::message::{BuildChunk, BuildManifest};
use syncsim_runner::BuildDigest;

use super::boot::{BootId, BootVector};
use crate::raft::log_memory::estimate_entry_bytes;
use crate::raft::{Entry, LogId, SnapshotMeta, TypeConfig, Vote};
use crate::state::checkpoint::SnapshotChunk;

/// On a slower link or disk, a large request would time out again and again.
const MIN_BYTES_PER_SECOND: u64 = 128 << 10;

/// The layout of the envelope and of the existing variants. New variants go last.
pub(super) const FORMAT_VERSION: u32 = 1;

/// It is followed by the sender's highest protocol version, which a node of version 1 omits.
/// Log entries and rows travel in their stored encoding, and each tells its own version.
#[derive(Serialize, Deserialize)]
pub(super) struct Envelope<T> {
    pub format_version: u32,
    pub cluster_id: ClusterId,
    pub sender_boot_id: BootId,
    pub boot_vector: BootVector,
    pub body: T,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    AppendEntries(AppendEntriesRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>),
    /// Asks a follower to download and install the checkpoint that the leader holds open for it.
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
    },
    GetStatus,
    CommitBlankEntry,
    /// Asks for the entries that follow `previous`.
    ReadLog {
        previous: Option<LogId>,
    },
    OpenSnapshot,
    ReadSnapshot {
        last_log_id: Option<LogId>,
        previous_key: Bytes,
    },
    /// Asks a node to download a build if it lacks it, and to keep it until it has applied the
    /// entry at `committed_index`, or for a while if the manifest is not committed yet.
    SaveBuild {
        manifest: BuildManifest,
        committed_index: Option<u64>,
    },
    ReadBuildChunk {
        build: BuildDigest,
        index: u32,
    },
    /// Like `SaveBuild`, for all blobs of a build.
    SaveBlobs {
        manifests: Vec<BuildManifest>,
        committed_index: Option<u64>,
    },
    /// Asks for the last applied entry up to `max_index`.
    GetAppliedTerm {
        max_index: u64,
    },
    /// Asks whether a node has a blob.
    ProbeBlob {
        build: BuildDigest,
    },
    /// Asks for a node's history marker, and whether its log contradicts `marker`; see
    /// [`crate::recovery::marker`].
    CompareMarker {
        marker: Option<id::LogId>,
    },
    /// Has a node append a chunk of timed events to each campaign's file. It needs protocol version 5.
    AppendTimelines {
        frames: Vec<(id::CampaignId, Bytes)>,
    },
    /// It needs protocol version 5.
    GetRetentionPolicy,
}

impl PeerRequest {
    pub(super) fn get_timeout(&self) -> Duration {
        Duration::from_secs(match self {
            Self::AppendEntries(request) if request.entries.is_empty() => 1,
            Self::PreVote(_) | Self::GetStatus => 2,
            // The voter saves its vote first, and no other request waits for this one.
            Self::Vote(_) => 30,
            Self::AppendEntries(request) => {
                let entry_bytes: u64 = request.entries.iter().map(estimate_entry_bytes).sum();
                3 + entry_bytes / MIN_BYTES_PER_SECOND
            }
            // The response may be large. A dead peer is noticed sooner, by the connection.
            Self::ReadLog { .. } | Self::ReadSnapshot { .. } => 60,
            _ => 8,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerResponse {
    Appended(StreamAppendResult<TypeConfig>),
    Vote(VoteResponse<TypeConfig>),
    SnapshotInstalled(Vote),
    Status(PeerStatus),
    BlankEntryCommitted(LogId),
    Log {
        vote: Option<Vote>,
        last_log_id: Option<LogId>,
        slice: LogSlice,
    },
    SnapshotOpened {
        vote: Option<Vote>,
        last_log_id: Option<LogId>,
    },
    SnapshotChunk(SnapshotChunk),
    /// `false` while the download is still in progress.
    BuildSaved(bool),
    BuildChunk {
        chunk: Option<BuildChunk>,
        is_running: bool,
    },
    Failed(String),
    /// `None` if the node has applied nothing, or no longer knows the term.
    AppliedTerm(Option<id::LogId>),
    BlobProbed {
        is_present: bool,
        is_running: bool,
    },
    MarkerCompared {
        own_marker: Option<id::LogId>,
        is_contradicted: bool,
    },
    TimelinesAppended,
    /// Its digest, or `None` if the node has no policy.
    RetentionPolicy(Option<id::Digest>),
}

/// A node's Raft state, unflushed changes included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerStatus {
    pub boot_id: BootId,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// Whether the node has recovered.
    pub is_running: bool,
    pub is_leader: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum LogSlice {
    Entries(Vec<Entry>),
    /// The log has another entry, or none, at the index of `previous`.
    Conflict,
    /// The requested entries are only in the snapshot.
    Purged,
}
