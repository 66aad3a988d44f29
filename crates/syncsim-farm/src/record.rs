//! What workers report and the store saves: results, failed attempts, shrunk failures and the
//! results of gates.

use serde::{Deserialize, Serialize};
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{Coverage, Outcome};
use syncsim_core::trace::Checkpoints;
use syncsim_runner::AttemptFailureCause;
use syncsim_runner::failure::FailureGroupKey;

use crate::document::Document;
use crate::encoding::{core_value, since_version_2, since_version_3, since_version_5};
use crate::id::{CampaignId, Digest, ExecutionId, GateIndex, MachineId};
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
    #[serde(default, with = "since_version_5")]
    pub file_checks: Vec<FileCheckRecord>,
    #[serde(default, with = "since_version_5")]
    pub judgements: Vec<JudgementRecord>,
    /// Whether all `results` are from executions whose nodes shared code. Otherwise none is.
    #[serde(default, with = "since_version_5")]
    pub has_shared_code: bool,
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
            file_checks: Vec::new(),
            judgements: Vec::new(),
            has_shared_code: false,
        }
    }

    pub fn count_records(&self) -> usize {
        self.results.len()
            + self.attempts.len()
            + self.shrinks.len()
            + self.outputs.len()
            + self.file_checks.len()
            + self.judgements.len()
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

/// The kinds of leased work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TaskKind {
    Execute,
    Shrink,
    /// Its lease and its attempts name the campaign's first seed.
    CheckFiles(GateIndex),
    Judge(GateIndex),
    JudgeThoroughly(GateIndex),
    /// With the `build_index` of its task. It has no records and no attempts.
    Precompute(GateIndex, u8),
}

impl TaskKind {
    pub fn for_judgement(gate: GateIndex, is_thorough: bool) -> Self {
        if is_thorough {
            Self::JudgeThoroughly(gate)
        } else {
            Self::Judge(gate)
        }
    }

    pub fn get_gate(self) -> Option<GateIndex> {
        match self {
            Self::Execute | Self::Shrink => None,
            Self::CheckFiles(gate)
            | Self::Judge(gate)
            | Self::JudgeThoroughly(gate)
            | Self::Precompute(gate, _) => Some(gate),
        }
    }

    pub fn is_precomputation(self) -> bool {
        matches!(self, Self::Precompute(..))
    }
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
        // An ID must be unique only among the attempts of one task, so the gate is no part of it.
        let kind_number = match task {
            TaskKind::Execute => 0,
            TaskKind::Shrink => 1,
            TaskKind::CheckFiles(_) => 2,
            TaskKind::Judge(_) => 3,
            TaskKind::JudgeThoroughly(_) => 4,
            TaskKind::Precompute(..) => 5,
        };
        ExecutionId(seed.0 << 16 | kind_number << 8 | u64::from(attempt_count))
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
    /// The other machines that have executed candidates. A discard of one repeats the shrink.
    #[serde(default, with = "since_version_5")]
    pub helper_machines: Vec<MachineId>,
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

/// The end of a gate's file check. The first record is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileCheckRecord {
    pub gate: GateIndex,
    /// The encoded file checks of `syncsim-triage`, of up to `MAX_PAYLOAD_BYTES`.
    pub file_checks: Payload,
    /// The other machines that have executed plans. A discard of one repeats the check.
    pub helper_machines: Vec<MachineId>,
}

/// The end of a judgement. The first record with the current token is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JudgementRecord {
    pub gate: GateIndex,
    pub seed: Seed,
    pub is_thorough: bool,
    /// That of the lease's input.
    pub token: Digest,
    pub outcome: JudgementOutcome,
    /// At most `MAX_SAMPLE_KEY_COUNT`. Those of a thorough judgement are ignored.
    pub sample_keys: Vec<Digest>,
    /// The other machines that have executed plans. A discard of one repeats the judgement.
    pub helper_machines: Vec<MachineId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JudgementOutcome {
    Concluded {
        class: ConclusionClass,
        /// A `syncsim_gate::Conclusion`.
        conclusion: Document,
    },
    /// The judgement's error, the message of its last failed attempt, or the limit that it exceeds.
    Unjudged(String),
}

/// What the store knows of a conclusion. It only counts them for the status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConclusionClass {
    Known,
    Explained,
    Review,
    New,
    Regression,
    Error,
}
