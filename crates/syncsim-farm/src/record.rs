//! What workers report and the store saves: results, failed attempts and shrunk failures.

use serde::{Deserialize, Serialize};
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{Coverage, Outcome};
use syncsim_core::trace::Checkpoints;
use syncsim_runner::AttemptFailureCause;
use syncsim_runner::failure::FailureGroupKey;

use crate::document::Document;
use crate::encoding::{core_value, since_version_2, since_version_3};
use crate::id::{CampaignId, ExecutionId, MachineId};
use crate::message::{Payload, TaskIndex};

/// Records of one campaign from one worker. A resend is identical to the original.
///
/// The store ignores records of a campaign that is unknown, deleted or canceled, of seeds outside
/// the campaign, and of a machine whose results it has discarded.
/// It adds `coverage` and `cpu_micros` to the campaign's totals only
/// if at least one record is new.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordBatch {
    pub campaign: CampaignId,
    pub machine: MachineId,
    pub results: Vec<ResultRecord>,
    pub attempts: Vec<AttemptRecord>,
    pub shrinks: Vec<ShrinkRecord>,
    /// The sum over those results that were leased as their seed's first execution.
    #[serde(with = "core_value")]
    pub coverage: Coverage,
    /// The CPU time of the executions in `results`.
    pub cpu_micros: u64,
    /// The name whose hash is `machine`.
    #[serde(default, with = "since_version_3")]
    pub machine_name: Option<String>,
    /// Only a task queue has outputs. The leader never saves a queue's batch.
    #[serde(default, with = "since_version_3")]
    pub outputs: Vec<(TaskIndex, Payload)>,
}

impl RecordBatch {
    pub fn new(campaign: CampaignId, machine: MachineId) -> Self {
        Self {
            campaign,
            machine,
            results: Vec::new(),
            attempts: Vec::new(),
            shrinks: Vec::new(),
            coverage: Coverage::default(),
            cpu_micros: 0,
            machine_name: None,
            outputs: Vec::new(),
        }
    }

    pub fn count_records(&self) -> usize {
        self.results.len() + self.attempts.len() + self.shrinks.len() + self.outputs.len()
    }
}

/// The result of one execution. The record of a pass has a bounded size and no heap allocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRecord {
    pub seed: Seed,
    pub execution_id: ExecutionId,
    #[serde(with = "core_value")]
    pub outcome: Outcome,
    pub trace_hash: TraceHash,
    pub client_count: u32,
    pub edit_count: u32,
    pub event_count: u64,
    /// The store may reset them to the default once two equal results of the seed are saved.
    pub checkpoints: Checkpoints,
}

/// The two kinds of leased work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskKind {
    Execute,
    Shrink,
}

/// A counted attempt that ended without a result. The store keeps it only while the task is pending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptRecord {
    pub seed: Seed,
    pub execution_id: ExecutionId,
    pub task: TaskKind,
    #[serde(with = "core_value")]
    pub cause: AttemptFailureCause,
    /// The cause in words, with the node and handler where they are known.
    pub message: String,
    /// For a handler timeout, the function and file that hangs are grouped by.
    #[serde(default, with = "since_version_2")]
    pub location: Option<String>,
}

impl AttemptRecord {
    /// Returns the ID of a worker's attempt whose lease was granted after `attempt_count` others.
    pub fn derive_id(seed: Seed, task: TaskKind, attempt_count: u8) -> ExecutionId {
        ExecutionId(seed.0 << 16 | (task as u64) << 8 | u64::from(attempt_count))
    }

    /// Returns the `attempt_count` of [`Self::derive_id`], or `None` for any other ID.
    pub fn get_earlier_attempt_count(&self) -> Option<u8> {
        let count = self.execution_id.0 as u8;
        (self.execution_id == Self::derive_id(self.seed, self.task, count)).then_some(count)
    }
}

/// Returns the latest of a seed's attempts to execute that the handler timeout ended.
pub fn find_hang_attempt(attempts: &[AttemptRecord]) -> Option<&AttemptRecord> {
    attempts.iter().rfind(|attempt| {
        (attempt.task, attempt.cause) == (TaskKind::Execute, AttemptFailureCause::HandlerTimeout)
    })
}

/// The end of a shrink task. The first record of a seed is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShrinkRecord {
    pub seed: Seed,
    pub execution_id: ExecutionId,
    pub result: ShrinkResult,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShrinkResult {
    Shrunk {
        #[serde(with = "core_value")]
        group: FailureGroupKey,
        step_count: u32,
        /// A `syncsim_runner::failure::ShrunkFailure`.
        shrunk_failure: Document,
    },
    /// Two executions of one plan differed. The seed's verdict changes to `nondeterminism`.
    Nondeterminism { message: String },
}
