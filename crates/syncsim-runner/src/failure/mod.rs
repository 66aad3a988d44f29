//! The failure file, `failures/SEED.json`, and the grouping of failures.

mod crash;
mod directory;
mod error_lines;
mod file;
mod moved;
mod signature;
pub mod variants;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use syncsim_core::engine::EngineOptions;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::plan::{Plan, Step};
use syncsim_core::result::{Oracle, Violation};
use syncsim_generator::scenario::Scenario;

pub use self::crash::{CallSite, CrashMessage};
pub use self::directory::FailureDirectory;
pub use self::file::{FAILURE_FILE_VERSION, FailureFileError};
pub use self::signature::{FailureSignature, Symptom, is_same_failure};
use crate::BuildDigest;
use crate::hang::HANG_KIND;

pub const MAX_FAILURE_FILE_BYTES: usize = 256 << 20;
/// It ends each text that a worker has shortened for the farm's messages.
pub const TRUNCATION_MARKER: &str = " [truncated]";

/// A failing seed. The serde form is for messages; files use `to_json` and `from_json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub seed: Seed,
    pub build: BuildDigest,
    /// The options of the build. `None` for a file that does not record them.
    pub engine_options: Option<EngineOptions>,
    pub scenario: Scenario,
    pub violation: Violation,
    pub trace_hash: TraceHash,
    /// `None` if the failure was not shrunk.
    pub shrunk_failure: Option<ShrunkFailure>,
    /// If this is the example of a problem, the signatures of all its failures. As a known failure, it covers them.
    pub problem_members: BTreeSet<FailureSignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShrunkFailure {
    pub status: ShrinkStatus,
    pub plan: Plan,
    pub violation: Violation,
    pub trace_hash: TraceHash,
    /// The number of executions that shrinking took.
    pub execution_count: u32,
    /// The sum of their event counts.
    pub event_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShrinkStatus {
    Complete,
    /// The budget ended before the fixed point.
    Partial,
}

/// Failures with equal keys are probably one bug.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FailureGroupKey {
    pub oracle: Oracle,
    pub kind: String,
    /// The kinds of fault, edit and client left after shrinking; empty for a failure that was not shrunk.
    pub step_kinds: BTreeSet<String>,
}

impl FailureGroupKey {
    /// Returns the key of a failure with `violation`, whose shrunk plan has `shrunk_steps`.
    pub fn new(violation: &Violation, shrunk_steps: &[Step]) -> Self {
        Self {
            oracle: violation.oracle,
            kind: violation.kind.clone(),
            step_kinds: shrunk_steps.iter().map(get_step_kind_name).collect(),
        }
    }
}

/// Returns the kind of the step's edit or fault.
pub fn get_step_kind_name(step: &Step) -> String {
    match step.action.get_edit() {
        Some(edit) => edit.kind.to_string(),
        None => step.action.get_kind_name().to_owned(),
    }
}

/// Returns the entries of `step_kinds` for the kinds of client that `plan` names, such as `web_client`.
pub fn list_client_kind_labels(plan: &Plan) -> impl Iterator<Item = String> {
    plan.list_kind_names()
        .into_iter()
        .map(|name| format!("{name}_client"))
}

/// Orders the members of a group. The one with the lowest rank, and then seed, is its example.
pub fn compute_example_rank(shrunk_step_count: Option<u32>) -> u64 {
    shrunk_step_count.map_or(u64::MAX, u64::from)
}

impl ShrunkFailure {
    pub fn get_group_key(&self) -> FailureGroupKey {
        let mut key = FailureGroupKey::new(&self.violation, &self.plan.steps);
        key.step_kinds.extend(list_client_kind_labels(&self.plan));
        key
    }
}

impl Failure {
    /// Returns true for a shrunk hang, whose original plan has no trace hash.
    pub fn is_hang(&self) -> bool {
        self.violation.kind == HANG_KIND && self.trace_hash == TraceHash::default()
    }

    /// Returns the options for executing the plan on another build: the saved ones, unless
    /// `overrides` has their key.
    pub fn merge_engine_options(&self, overrides: &EngineOptions) -> EngineOptions {
        let mut options = self.engine_options.clone().unwrap_or_default();
        options.extend(overrides.clone());
        options
    }

    pub fn get_group_key(&self) -> FailureGroupKey {
        match &self.shrunk_failure {
            Some(shrunk_failure) => shrunk_failure.get_group_key(),
            None => FailureGroupKey::new(&self.violation, &[]),
        }
    }
}
