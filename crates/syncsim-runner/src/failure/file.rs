//! The JSON form of a failure. Users commit these files, so every later syncsim must read version 1.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::engine::EngineOptions;
use syncsim_core::id::{Seed, StepId, TraceHash};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::PlanError;
use syncsim_core::plan::{Action, ClientPlan, Plan, SettlementPlan, Step, Topology};
use syncsim_core::result::Violation;
use syncsim_core::time::VirtualTime;
use syncsim_generator::scenario::Scenario;
use syncsim_generator::scenario::ScenarioError;

use super::{Failure, FailureSignature, ShrinkStatus, ShrunkFailure};
use crate::BuildDigest;

pub const FAILURE_FILE_VERSION: u64 = 1;

/// Why a text is no failure file that this release reads.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum FailureFileError {
    #[error("the failure file has version {0}, and this syncsim reads version {FAILURE_FILE_VERSION}{advice}",
        advice = if *.0 > FAILURE_FILE_VERSION { "; use a newer syncsim" } else { "" })]
    UnsupportedVersion(u64),
    #[error("the failure file is truncated ({syntax_error}); copy or export it again")]
    Truncated { syntax_error: String },
    #[error("not a valid failure file: {syntax_error}")]
    Malformed { syntax_error: String },
    #[error("in `scenario`: {0}")]
    InvalidScenario(ScenarioError),
    #[error("in `shrunk_failure`: {0}")]
    InvalidPlan(PlanError),
}

#[derive(Deserialize)]
struct VersionHeader {
    version: u64,
}

#[derive(Serialize, Deserialize)]
struct FailureRecord {
    version: u64,
    seed: Seed,
    build: BuildDigest,
    engine_options: Option<EngineOptions>,
    #[serde(flatten)]
    violation: Violation,
    trace_hash: TraceHash,
    shrunk_failure: Option<ShrunkRecord>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    problem_members: BTreeSet<FailureSignature>,
    scenario: Scenario,
}

#[derive(Serialize, Deserialize)]
struct ShrunkRecord {
    status: ShrinkStatus,
    #[serde(flatten)]
    violation: Violation,
    trace_hash: TraceHash,
    steps: Vec<StepRecord>,
    clients: Vec<ClientPlan>,
    barrier: VirtualTime,
    settlement: SettlementPlan,
    event_limit: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    topology: Option<Topology>,
    plan_version: u32,
    plan_seed: Seed,
    execution_count: u32,
    event_count: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StepRecord {
    /// For the reader only. It is ignored when the file is read.
    #[serde(default)]
    description: String,
    id: StepId,
    at: VirtualTime,
    action: Action,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    process: Option<ProcessIndex>,
}

impl Failure {
    pub fn to_json(&self) -> String {
        let record = FailureRecord {
            version: FAILURE_FILE_VERSION,
            seed: self.seed,
            build: self.build,
            engine_options: self.engine_options.clone(),
            violation: self.violation.clone(),
            trace_hash: self.trace_hash,
            shrunk_failure: self.shrunk_failure.clone().map(ShrunkRecord::from),
            problem_members: self.problem_members.clone(),
            scenario: self.scenario.clone(),
        };
        serde_json::to_string_pretty(&record).expect("a failure has a JSON encoding") + "\n"
    }

    /// Parses a failure file and validates its scenario and its shrunk plan.
    pub fn from_json(text: &str) -> Result<Self, FailureFileError> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let VersionHeader { version } =
            serde_json::from_str(text).map_err(|error| convert_error(text, error))?;
        if version != FAILURE_FILE_VERSION {
            return Err(FailureFileError::UnsupportedVersion(version));
        }
        let record: FailureRecord =
            serde_json::from_str(text).map_err(|error| convert_error(text, error))?;
        let shrunk_failure = record.shrunk_failure.map(ShrunkFailure::from);
        record
            .scenario
            .validate()
            .map_err(FailureFileError::InvalidScenario)?;
        if let Some(Err(error)) = shrunk_failure.as_ref().map(|shrunk| shrunk.plan.validate()) {
            return Err(FailureFileError::InvalidPlan(error));
        }
        Ok(Self {
            seed: record.seed,
            build: record.build,
            engine_options: record.engine_options,
            scenario: record.scenario,
            violation: record.violation,
            trace_hash: record.trace_hash,
            shrunk_failure,
            problem_members: record.problem_members,
        })
    }
}

fn convert_error(text: &str, error: serde_json::Error) -> FailureFileError {
    // A file that ends inside a number is a syntax error to the parser.
    let is_unclosed = text.starts_with('{') && !text.trim_end().ends_with('}');
    let syntax_error = error.to_string();
    if error.is_eof() || is_unclosed {
        FailureFileError::Truncated { syntax_error }
    } else {
        FailureFileError::Malformed { syntax_error }
    }
}

impl From<ShrunkFailure> for ShrunkRecord {
    fn from(shrunk: ShrunkFailure) -> Self {
        let convert_step = |step: Step| StepRecord {
            description: step.describe_action(shrunk.plan.topology.as_ref()),
            id: step.id,
            at: step.at,
            action: step.action,
            process: step.process,
        };
        Self {
            status: shrunk.status,
            violation: shrunk.violation,
            trace_hash: shrunk.trace_hash,
            steps: shrunk.plan.steps.into_iter().map(convert_step).collect(),
            clients: shrunk.plan.clients,
            barrier: shrunk.plan.barrier,
            settlement: shrunk.plan.settlement,
            event_limit: shrunk.plan.event_limit,
            topology: shrunk.plan.topology,
            plan_version: shrunk.plan.version,
            plan_seed: shrunk.plan.seed,
            execution_count: shrunk.execution_count,
            event_count: shrunk.event_count,
        }
    }
}

impl From<ShrunkRecord> for ShrunkFailure {
    fn from(record: ShrunkRecord) -> Self {
        let convert_step = |step: StepRecord| Step {
            id: step.id,
            at: step.at,
            action: step.action,
            process: step.process,
        };
        Self {
            status: record.status,
            plan: Plan {
                version: record.plan_version,
                seed: record.plan_seed,
                clients: record.clients,
                steps: record.steps.into_iter().map(convert_step).collect(),
                barrier: record.barrier,
                settlement: record.settlement,
                event_limit: record.event_limit,
                topology: record.topology,
            },
            violation: record.violation,
            trace_hash: record.trace_hash,
            execution_count: record.execution_count,
            event_count: record.event_count,
        }
    }
}
