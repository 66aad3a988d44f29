//! The gates of a campaign: their inputs, tasks, status and conclusions.
//!
//! A gate has one *file check*, and then one *judgement* for each shrunk failure. The lowest seeds of
//! each sample key get a second, thorough judgement. The store never decodes a gate's inputs, file
//! checks or conclusions.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;

use super::{BuildKey, FarmError, Payload};
use crate::document::Document;
use crate::id::{CampaignId, Digest, GateIndex, MachineId};
use crate::limits::{MAX_NAME_BYTES, MAX_PAYLOAD_BYTES, MAX_SAMPLE_COUNT};
use crate::record::{JudgementOutcome, ResultRecord};

/// Everything that a gate's conclusions depend on besides its campaign. It identifies the gate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateSpec {
    /// The digest of the encoded `syncsim_triage::GateInputs`.
    pub inputs: Digest,
    /// Only workers with exactly this version get the gate's leases.
    pub triage_version: u32,
    pub baseline: Option<BuildKey>,
    pub fixed_build: Option<BuildKey>,
    /// How many seeds of each sample key get a thorough judgement.
    pub sample_count: u32,
}

impl GateSpec {
    /// Returns the baseline and the fixed build. The campaign's own build may be among them.
    pub fn list_builds(&self) -> impl Iterator<Item = &BuildKey> {
        self.baseline.iter().chain(&self.fixed_build)
    }
}

/// A request for a gate. Its builds must be uploaded first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateSubmission {
    pub spec: GateSpec,
    /// The bytes whose digest is `spec.inputs`.
    pub inputs: Payload,
}

impl GateSubmission {
    pub fn validate(&self) -> Result<(), FarmError> {
        let spec = &self.spec;
        let input_bytes = self.inputs.count_bytes();
        let has_long_platform =
            |build: &BuildKey| build.environment.platform.len() > MAX_NAME_BYTES;
        let message = if input_bytes > MAX_PAYLOAD_BYTES {
            format!("the gate's inputs have {input_bytes} bytes; the limit is {MAX_PAYLOAD_BYTES}")
        } else if Digest::from_content(&self.inputs.0) != spec.inputs {
            format!("the gate's inputs do not have the digest {}", spec.inputs)
        } else if spec.triage_version == 0 {
            "triage_version is 0, but must be positive".to_owned()
        } else if spec.sample_count > MAX_SAMPLE_COUNT {
            format!(
                "sample_count is {}; the limit is {MAX_SAMPLE_COUNT}",
                spec.sample_count
            )
        } else if spec.list_builds().any(has_long_platform) {
            format!("platform is longer than {MAX_NAME_BYTES} bytes")
        } else {
            return Ok(());
        };
        Err(FarmError::InvalidRequest(message))
    }
}

/// The entry in `task_inputs` of a lease whose task is `CheckFiles`, `Judge` or `Precompute`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateTaskInput {
    pub spec: GateSpec,
    /// `None` for the file check and for a precomputation.
    pub judgement: Option<JudgementInput>,
    /// For a judgement, those of its seed that the leader has, each with its machine.
    pub precomputed_results: Vec<(MachineId, PrecomputedResult)>,
}

/// The end of a `Precompute` task. It exists only in the leader's memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrecomputedResult {
    pub campaign: CampaignId,
    pub seed: Seed,
    pub build: BuildKey,
    /// A `syncsim_triage::KnownResult`. It is `None` if the plan has no result on `build`, or if that
    /// exceeds `MAX_PRECOMPUTED_RESULT_BYTES`.
    pub result: Option<Payload>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JudgementInput {
    /// A digest of the other fields, which the record repeats. The store ignores an outdated one.
    pub token: Digest,
    /// The digest of the gate's file checks.
    pub file_checks: Digest,
    /// The result that the seed's verdict rests on. Its outcome is `Fail`.
    pub result: ResultRecord,
    /// A `syncsim_runner::failure::ShrunkFailure`.
    pub shrunk_failure: Document,
}

impl JudgementInput {
    pub fn compute_token(
        file_checks: Digest,
        result: &ResultRecord,
        shrunk_failure: &Document,
    ) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&file_checks.0);
        // The trace hash identifies the failure, whichever execution has reported it.
        hasher.update(&result.trace_hash.0.to_le_bytes());
        hasher.update(shrunk_failure.as_str().as_bytes());
        Digest(hasher.finalize().into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GateState {
    Running,
    /// The campaign has no pending seed or shrink, or is canceled, and every task of the gate has ended.
    Complete,
    Canceled,
}

impl GateState {
    pub fn has_ended(self) -> bool {
        self != Self::Running
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileCheckState {
    Pending,
    /// `get_gate_data` returns the file checks with this digest.
    Saved(Digest),
    /// The check has no result, for this reason. The gate judges no seed.
    Failed(String),
}

/// Each shrunk failure counts once, as soon as the file check is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateCounts {
    /// The seeds that wait for their first or their thorough judgement.
    pub pending_count: u64,
    pub known_count: u64,
    pub explained_count: u64,
    pub review_count: u64,
    pub new_count: u64,
    pub regression_count: u64,
    pub error_count: u64,
    /// The seeds whose judgement has ended without a conclusion.
    pub unjudged_count: u64,
}

impl GateCounts {
    /// Returns the number of seeds with a conclusion.
    pub fn count_conclusions(&self) -> u64 {
        self.known_count
            + self.explained_count
            + self.review_count
            + self.new_count
            + self.regression_count
            + self.error_count
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GateStatus {
    pub index: GateIndex,
    pub spec: GateSpec,
    /// Whether it came with the campaign's submission. The campaign is then complete only when the gate is.
    pub is_submitted: bool,
    pub state: GateState,
    pub file_check: FileCheckState,
    /// The machines that took part in the file check.
    pub file_check_machines: Vec<String>,
    pub counts: GateCounts,
    /// From the gate's addition to its end, once it has ended.
    pub total_seconds: Option<f64>,
}

/// The final judgement of one seed. A seed that is pending or not shrunk has no entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JudgementEntry {
    pub seed: Seed,
    pub outcome: JudgementOutcome,
    /// Whether the seed is among the lowest `sample_count` seeds of one of its sample keys.
    pub is_thorough: bool,
    /// The machines that took part in the seed's judgements, in ascending order.
    pub machines: Vec<String>,
}
