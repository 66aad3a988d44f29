//! Requests and responses. Every request is a `POST` of one [`Request`] to [`format_rpc_path`],
//! answered with one [`Reply`].
//!
//! [`crate::encoding`] says how to add a field or variant.

mod build;
mod campaign;
mod code_sharing;
mod exchange;
mod export;
mod farm;
mod gate;
mod labels;
mod provenance;
mod summary;
mod task;
mod timeline;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim_blob::BlobList;
use syncsim_core::id::Seed;
use syncsim_runner::BuildDigest;

pub use self::build::*;
pub use self::campaign::*;
pub use self::code_sharing::*;
pub use self::exchange::*;
pub use self::export::*;
pub use self::farm::*;
pub use self::gate::*;
pub use self::labels::*;
pub use self::provenance::*;
pub use self::summary::*;
pub use self::task::*;
pub use self::timeline::*;
use crate::document::Document;
use crate::encoding::{ProtocolVersion, since_version_5};
use crate::id::{CampaignId, ClusterId, Digest, GateIndex, LogId, StoreId, WorkerId};
use crate::identity::Identity;
use crate::limits::MAX_WAIT;

/// Returns the path for requests of `version`. A node that does not know the version answers with
/// the status 404 and no body.
pub fn format_rpc_path(version: ProtocolVersion) -> String {
    format!("/v{version}/rpc")
}

/// Every request is idempotent. Only the leader answers, except where a variant says otherwise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Saves the records, then renews and takes leases. Answer: `Exchange`.
    Exchange(Box<ExchangeRequest>),
    /// Answer: `Build`, which is `None` unless the build is committed and, for a client, its team's.
    GetBuild { build: BuildDigest },
    /// Stages one chunk of the blob `build` on the leader. Answer: `Done`.
    PutBuildChunk {
        build: BuildDigest,
        index: u32,
        chunk: BuildChunk,
    },
    /// Verifies the staged chunks of a build that is one blob, saves it on a majority and commits it.
    /// Answer: `Done`, or the error `UploadIncomplete`, upon which the client uploads again.
    CommitBuild(BuildManifest),
    /// Any store node or worker that has the chunk of the blob `build` answers; a client gets only
    /// its team's. Answer: `BuildChunk`.
    GetBuildChunk { build: BuildDigest, index: u32 },
    /// A team that repeats an `idempotency_key` gets the existing campaign, or `InvalidRequest` if
    /// the specification differs. Its `gate` is then ignored. Answer: `Campaign`.
    SubmitCampaign {
        idempotency_key: String,
        spec: Box<CampaignSpec>,
        #[serde(default, with = "since_version_5")]
        gate: Option<Box<GateSubmission>>,
    },
    /// Answers once the campaign has ended, or after `wait_millis`. Answer: `Campaign`.
    GetCampaign {
        campaign: CampaignId,
        wait_millis: u32,
    },
    /// Lists one page of the team's campaigns from `first` on. Answer: `Campaigns`.
    ListCampaigns { first: CampaignId },
    /// Of a campaign that has ended, it only cancels the running gates. Answer: `Campaign`.
    CancelCampaign { campaign: CampaignId },
    /// Deletes a campaign that has ended. Answer: `Done`, also if the team has already deleted it.
    DeleteCampaign { campaign: CampaignId },
    /// Lists up to `max_count` seeds from `first` on, pending ones included. Answer: `Verdicts`.
    ListVerdicts {
        campaign: CampaignId,
        first: Seed,
        max_count: u32,
    },
    /// Lists up to `max_count` seeds from `first` on whose verdict is `fail` or `harness_error`.
    /// Answer: `Failures`.
    ListFailures {
        campaign: CampaignId,
        first: Seed,
        max_count: u32,
    },
    /// Answer: `Farm`.
    GetFarmStatus,
    /// Any store node answers from its own state, also while it recovers. Answer: `Node`.
    GetNodeStatus,
    /// Lists the machines of the results from `first` on. Answer: `Machines`.
    ListMachines { campaign: CampaignId, first: Seed },
    /// Lists the revised seeds from `first` on. Answer: `Revisions`.
    ListRevisions { campaign: CampaignId, first: Seed },
    /// Starts to discard the results of each machine that has this name, host name or ID, or
    /// continues if `idempotency_key` is that of its latest discard. Answer: `Discards`.
    DiscardResults {
        idempotency_key: String,
        machine: String,
    },
    /// Adds and removes tasks of a queue, and waits for outputs. Answer: `Tasks`.
    ExchangeTasks(Box<TaskRequest>),
    /// Verifies the staged chunks of a blob, and keeps it on the leader for a `CommitBlobList` of
    /// the team. Answer: `Done`, or the error `UploadIncomplete`.
    SaveBlob(BuildManifest),
    /// Saves the build with this root on a majority and commits it, unless the team has yet to
    /// upload some of its blobs or the root itself. Answer: `MissingBlobs`, which is empty if it is
    /// committed.
    CommitBlobList(BlobList),
    /// The cache of a version 4 client's own gate. The store saves nothing. Answer: `Done`.
    SaveConclusions {
        campaign: CampaignId,
        entries: Vec<ConclusionEntry>,
    },
    /// Answer: `Conclusions`, which is empty.
    ListConclusions { campaign: CampaignId, first: Seed },
    /// Any store node that has applied the entry at `index` answers. Answer: `LogTerm`, which is
    /// `None` if the entry precedes protocol version 4 and is purged.
    GetLogTerm { index: u64 },
    /// Any store node answers, once its earlier writes are durable. Answer: `NodeProgress`.
    GetNodeProgress,
    /// Any store node answers with the version that it has applied. Answer: `EnabledVersion`.
    GetEnabledVersion,
    /// Any store node answers with its own copy of the campaign's events, from the byte `offset` on.
    /// Answer: `Timeline`.
    ReadTimeline { campaign: CampaignId, offset: u64 },
    /// Lists one page of the connected workers from `first` on. Answer: `Workers`.
    ListWorkers { first: WorkerId },
    /// Adds a gate to a campaign in any state. If the campaign has that gate, its canceled and
    /// unjudged work starts again. Answer: `Campaign`.
    AddGate {
        campaign: CampaignId,
        gate: Box<GateSubmission>,
    },
    /// Answers once the gate has ended, or after `wait_millis`. Answer: `Campaign`.
    GetGate {
        campaign: CampaignId,
        gate: GateIndex,
        wait_millis: u32,
    },
    /// Reads the inputs or file checks of one of the campaign's gates. Answer: `GateData`.
    GetGateData {
        campaign: CampaignId,
        digest: Digest,
    },
    /// Lists the gate's final judgements from `first` on. Answer: `Judgements`.
    ListJudgements {
        campaign: CampaignId,
        gate: GateIndex,
        first: Seed,
    },
    /// Lists one page of the team's campaigns that have some labels, the newest first. Answer: `History`.
    ListHistory(HistoryQuery),
    /// Answer: `Summary`.
    GetSummary { campaign: CampaignId },
    /// Reads the example of a problem of the campaign's summary. Answer: `ProblemExample`.
    GetProblemExample {
        campaign: CampaignId,
        problem: ProblemId,
    },
    /// Makes the campaign's build the team's baseline, if its summary still has `source` and an exit status that
    /// allows it. Answer: `Done`.
    AcceptCampaign {
        campaign: CampaignId,
        source: Digest,
        is_forced: bool,
    },
    /// Answer: `Acceptance`, which is `None` until the team has accepted a campaign.
    GetAcceptance,
    /// Records that the client runs a gate of the campaign whose inputs exceed the farm's limit. Answer: `Done`.
    RecordClientGate { campaign: CampaignId },
}

impl Request {
    /// Returns the lowest version in which the request keeps its meaning.
    pub fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::SubmitCampaign {
                spec,
                gate: Some(_),
                ..
            } => spec.protocol_version.max(ProtocolVersion(5)),
            Self::SubmitCampaign { spec, .. } => {
                spec.protocol_version.max(ProtocolVersion::OLDEST_SUPPORTED)
            }
            Self::ReadTimeline { .. }
            | Self::ListWorkers { .. }
            | Self::AddGate { .. }
            | Self::GetGate { .. }
            | Self::ListHistory(_)
            | Self::GetSummary { .. }
            | Self::GetProblemExample { .. }
            | Self::AcceptCampaign { .. }
            | Self::GetAcceptance
            | Self::RecordClientGate { .. }
            | Self::GetGateData { .. }
            | Self::ListJudgements { .. } => ProtocolVersion(5),
            Self::ExchangeTasks(request) if request.owner.is_some() => ProtocolVersion(5),
            Self::ListMachines { .. }
            | Self::SaveBlob(_)
            | Self::CommitBlobList(_)
            | Self::ListRevisions { .. }
            | Self::ExchangeTasks(_)
            | Self::SaveConclusions { .. }
            | Self::ListConclusions { .. }
            | Self::DiscardResults { .. }
            | Self::GetLogTerm { .. }
            | Self::GetNodeProgress
            | Self::GetEnabledVersion
            | Self::Exchange(_)
            | Self::GetBuild { .. }
            | Self::PutBuildChunk { .. }
            | Self::CommitBuild(_)
            | Self::GetBuildChunk { .. }
            | Self::GetCampaign { .. }
            | Self::ListCampaigns { .. }
            | Self::CancelCampaign { .. }
            | Self::DeleteCampaign { .. }
            | Self::ListVerdicts { .. }
            | Self::ListFailures { .. }
            | Self::GetFarmStatus
            | Self::GetNodeStatus => ProtocolVersion::OLDEST_SUPPORTED,
        }
    }

    /// Returns how long the node may hold the request before it answers.
    pub fn get_wait(&self) -> Duration {
        let wait_millis = match self {
            Self::Exchange(request) => request.worker.wait_millis,
            Self::GetCampaign { wait_millis, .. } | Self::GetGate { wait_millis, .. } => {
                *wait_millis
            }
            Self::ExchangeTasks(request) => request.wait_millis,
            _ => 0,
        };
        Duration::from_millis(wait_millis.into()).min(MAX_WAIT)
    }

    /// Returns whether the role of `identity` may send this request. The store also checks that a
    /// campaign or build belongs to the client's team.
    pub fn is_permitted(&self, identity: &Identity) -> bool {
        match self {
            Self::Exchange(_) => matches!(identity, Identity::Worker),
            Self::ExchangeTasks(request) if request.owner.is_some() => {
                matches!(identity, Identity::Worker)
            }
            Self::DiscardResults { .. } => matches!(identity, Identity::Operator),
            Self::GetNodeStatus
            | Self::GetLogTerm { .. }
            | Self::GetNodeProgress
            | Self::GetEnabledVersion => true,
            Self::GetGateData { .. } => {
                matches!(identity, Identity::Worker | Identity::Client { .. })
            }
            Self::GetBuild { .. } | Self::GetBuildChunk { .. } => {
                !matches!(identity, Identity::Operator)
            }
            Self::PutBuildChunk { .. }
            | Self::CommitBuild(_)
            | Self::SaveBlob(_)
            | Self::CommitBlobList(_)
            | Self::SubmitCampaign { .. }
            | Self::GetCampaign { .. }
            | Self::ListCampaigns { .. }
            | Self::CancelCampaign { .. }
            | Self::DeleteCampaign { .. }
            | Self::ListVerdicts { .. }
            | Self::ListFailures { .. }
            | Self::ListMachines { .. }
            | Self::ListRevisions { .. }
            | Self::ExchangeTasks(_)
            | Self::SaveConclusions { .. }
            | Self::ListConclusions { .. }
            | Self::ReadTimeline { .. }
            | Self::ListWorkers { .. }
            | Self::AddGate { .. }
            | Self::GetGate { .. }
            | Self::ListHistory(_)
            | Self::GetSummary { .. }
            | Self::GetProblemExample { .. }
            | Self::AcceptCampaign { .. }
            | Self::GetAcceptance
            | Self::RecordClientGate { .. }
            | Self::ListJudgements { .. }
            | Self::GetFarmStatus => matches!(identity, Identity::Client { .. }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    Done,
    Exchange(ExchangeResponse),
    Build(Option<BuildManifest>),
    BuildChunk(BuildChunk),
    Campaign(Box<CampaignStatus>),
    Campaigns(CampaignPage),
    Verdicts(VerdictPage),
    Failures(FailurePage),
    Farm(Box<FarmStatus>),
    Node(NodeStatus),
    Machines(Page<MachineEntry>),
    Revisions(Page<RevisionEntry>),
    Discards(Vec<DiscardProgress>),
    Tasks(TaskResponse),
    MissingBlobs(Vec<BuildDigest>),
    Conclusions(Page<ConclusionEntry>),
    LogTerm(Option<u64>),
    NodeProgress(NodeProgress),
    EnabledVersion(ProtocolVersion),
    Timeline(TimelinePage),
    Workers(WorkerPage),
    GateData(Payload),
    Judgements(Page<JudgementEntry>),
    History(HistoryPage),
    Summary(Box<HistoryEntry>),
    ProblemExample(Document),
    Acceptance(Option<Acceptance>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub cluster_id: ClusterId,
    /// The last applied command after a write or linearizable read; `None` for any other reply.
    /// It is never lower than that of a reply which was received before the request was sent.
    pub log_id: Option<LogId>,
    pub result: Result<Response, FarmError>,
}

/// Why a node did not carry out a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum FarmError {
    /// The client retries, at `leader` if it is known.
    #[error("the store node is not the leader")]
    NotLeader { leader: Option<StoreId> },
    /// The client retries at another node. A write may or may not have been saved.
    #[error("the node is unavailable: {0}")]
    Unavailable(String),
    /// Admission control refused the campaign or build. Nothing was saved.
    #[error("the farm refused the request: {0}")]
    Refused(String),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("permission denied: {0}")]
    PermissionDenied(String),
    #[error("not found: {0}")]
    NotFound(String),
    #[error("the leader does not have every chunk of the build")]
    UploadIncomplete,
    /// The team's task queues are full. The client retries when other tasks have ended.
    #[error("the farm is busy: {0}")]
    Busy(String),
}

impl From<LabelError> for FarmError {
    fn from(error: LabelError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}
