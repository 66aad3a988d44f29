//! The timed events that workers report, and what clients read of them. None of it is saved by Raft.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_timeline::{Purpose, TaskEvent};

use super::Task;
use crate::id::{CampaignId, WorkerId};

/// The part of a worker's request that says where its time goes. Times are on the worker's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerActivity {
    /// When the request was created.
    pub time_micros: i64,
    /// Whether any leader has answered this start of the worker.
    pub was_connected: bool,
    /// How many of the worker's tasks have ended before those of `ended_tasks`.
    pub first_task_index: u64,
    /// A request may repeat the tasks of earlier ones.
    pub ended_tasks: Vec<(CampaignId, TaskEvent)>,
    pub running_tasks: Vec<(CampaignId, TaskEvent)>,
}

impl Task {
    pub fn get_purpose(self) -> Purpose {
        match self {
            Self::Execute { is_first: true } => Purpose::Execution,
            Self::Execute { is_first: false } => Purpose::Verification,
            Self::Shrink { .. } | Self::ShrinkHang => Purpose::Shrink,
            Self::CheckFiles { .. } | Self::Judge { .. } | Self::Precompute { .. } => Purpose::Gate,
            Self::Batch => Purpose::Other,
        }
    }
}

/// A part of one store node's file of a campaign, which `syncsim_timeline::ChunkDecoder` decodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelinePage {
    pub bytes: Bytes,
    /// Where the next page starts; `None` on the last page.
    pub next_offset: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerPage {
    pub workers: Vec<WorkerStatus>,
    /// Where the next page starts; `None` on the last page.
    pub next: Option<WorkerId>,
}

/// A worker as of its latest request, and as one team may see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub id: WorkerId,
    pub machine: String,
    pub job_count: u32,
    /// The job slots that have a lease of any team.
    pub busy_job_count: u32,
    pub is_preparing_build: bool,
    /// The team's own running tasks. `None` if the worker's release does not report any.
    pub tasks: Option<Vec<RunningTask>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunningTask {
    /// `None` for a task of a queue.
    pub campaign: Option<CampaignId>,
    pub purpose: Purpose,
    pub seed: Option<Seed>,
    pub seconds: f64,
}
