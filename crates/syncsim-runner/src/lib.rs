//! What an executor and a runner share: their messages, the session that exchanges them, the
//! classification of a termination, and the failure file. This crate does no I/O.

pub mod checkout_paths;
pub mod composition;
mod digest;
mod divergence;
mod encoding;
mod error_kind;
pub mod failure;
pub mod hang;
pub mod layout;
pub mod plan_contract;
pub mod profile;
pub mod protocol;
pub mod remote;
pub mod retry;
mod scenario_digest;
pub mod script_coverage;
pub mod server_pair;
pub mod session;
pub mod source_path;
pub mod stack;
pub mod termination;
pub mod text_file;
pub mod watchdog;

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::result::{ExecutionResult, HarnessError, HarnessErrorReason, Outcome};
use syncsim_core::trace::Checkpoints;

pub use self::digest::{BuildDigest, ParseDigestError};
pub use self::divergence::{Divergence, HashSeedSensitivity};
use self::hang::Hang;
use self::layout::UnknownMembers;
pub use self::scenario_digest::compute_scenario_digest;

/// Returns the result of a plan that has `error` in place of an execution.
pub fn create_error_result(error: HarnessError) -> ExecutionResult {
    ExecutionResult {
        outcome: Outcome::HarnessError(error),
        trace_hash: Default::default(),
        client_count: 0,
        edit_count: 0,
        event_count: 0,
        coverage: Default::default(),
    }
}

/// What a runner says about itself and its host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineDescription {
    pub engine_name: String,
    pub model_name: String,
    /// True if the model checks nothing beyond convergence. Every output must say so.
    pub checks_convergence_only: bool,
    pub contract: Contract,
    /// Such as `x86_64-linux` or `wasm32`.
    pub platform: String,
    pub containment_level: ContainmentLevel,
    /// What the build's version of syncsim lacks. Every output lists it as untested.
    #[serde(default, skip_serializing_if = "UnknownMembers::is_empty")]
    pub unknown_members: UnknownMembers,
}

impl EngineDescription {
    /// Returns false for a build of a release without bulk steps, which gets their edits instead.
    pub fn has_bulk_steps(&self) -> bool {
        !self.unknown_members.contains("Action", "bulk_edit")
    }

    /// Returns the kinds of edit of a built-in model, and none for another model.
    pub fn list_model_kinds(&self) -> BTreeSet<EditKind> {
        let mut kinds = EditKind::list_model_kinds(&self.model_name);
        kinds.extend(
            self.contract
                .schema
                .iter()
                .flat_map(|schema| schema.list_model_kinds(&self.model_name)),
        );
        kinds
    }

    /// Returns false if `checked_edit_count` may be 0 although edits were required, as with a model that is not built in.
    pub fn counts_checked_edits(&self) -> bool {
        !self.list_model_kinds().is_empty() && !self.checks_convergence_only
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContainmentLevel {
    /// Only for showing that a leak diverges without containment.
    Off,
    /// The engine is a child process that only its language's SDK contains.
    Sdk,
    /// Clock and entropy overrides without system call filtering.
    Reduced,
    Full,
    Wasm,
}

impl fmt::Display for ContainmentLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What the runner's start-up self-test proved about one containment mechanism.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MechanismStatus {
    /// Such as `system call filter`.
    pub name: String,
    pub is_working: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionLimits {
    /// Exceeding it is a failed attempt.
    pub cpu_timeout_millis: u64,
    /// Exceeding it is the result `memory_limit`.
    pub memory_limit_bytes: u64,
    /// The CPU time of one handler. Exceeding it, or six times as much wall time, is a failed attempt.
    #[serde(default = "get_default_handler_timeout")]
    pub handler_timeout_millis: u64,
}

fn get_default_handler_timeout() -> u64 {
    10_000
}

impl ExecutionLimits {
    /// Returns the limits of a later attempt.
    pub fn multiply_timeouts(self, factor: u64) -> Self {
        Self {
            cpu_timeout_millis: self.cpu_timeout_millis.saturating_mul(factor),
            handler_timeout_millis: self.handler_timeout_millis.saturating_mul(factor),
            ..self
        }
    }
}

impl Default for ExecutionLimits {
    fn default() -> Self {
        Self {
            // The handler timeout and the event limit end an execution that would never end. This
            // is far above the slowest seed of a real stack, so that none is restarted.
            cpu_timeout_millis: 2 * 3_600_000,
            memory_limit_bytes: 3 << 30,
            handler_timeout_millis: get_default_handler_timeout(),
        }
    }
}

/// A result with what the host measured. Only `result` and `checkpoints` are deterministic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionReport {
    pub result: ExecutionResult,
    pub checkpoints: Checkpoints,
    pub cpu_micros: u64,
    pub peak_memory_bytes: u64,
}

/// How one execution ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attempt {
    /// This includes engine crashes, containment traps and deterministic limits.
    Completed(Box<ExecutionReport>),
    Failed(FailedAttempt),
}

impl Attempt {
    pub fn get_hang(&self) -> Option<&Hang> {
        match self {
            Self::Completed(_) => None,
            Self::Failed(attempt) => attempt.hang.as_deref(),
        }
    }
}

/// An execution that ended without a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedAttempt {
    pub cause: AttemptFailureCause,
    /// Names the node and handler that were running.
    pub message: String,
    pub cpu_micros: u64,
    /// Set if `cause` is `HandlerTimeout`.
    pub hang: Option<Box<Hang>>,
}

/// The error of a command that makes no further attempt.
impl From<FailedAttempt> for HarnessError {
    fn from(attempt: FailedAttempt) -> Self {
        let reason = match attempt.cause {
            AttemptFailureCause::HandlerTimeout => HarnessErrorReason::HandlerTimeout,
            AttemptFailureCause::MemoryLimit => HarnessErrorReason::MemoryLimit,
            _ => HarnessErrorReason::AttemptsExhausted,
        };
        let message = attempt.message;
        Self { reason, message }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptFailureCause {
    CpuTimeout,
    Killed,
    WorkerLost,
    HandlerTimeout,
    /// A child process exceeded the memory limit. In the runner's own process, that is a result.
    MemoryLimit,
}

impl AttemptFailureCause {
    /// Returns true if the next attempt gets doubled timeouts.
    pub fn is_timeout(self) -> bool {
        matches!(self, Self::CpuTimeout | Self::HandlerTimeout)
    }
}

/// The key of a build's metadata whose value is the file name of a library that its child process
/// preloads. Saved builds have this text, whether or not that process can be forked.
pub const PRELOAD_LIBRARY_KEY: &str = "fork_server";
/// A build's metadata has this key if its command can serve forks before it runs any engine code.
pub const SERVES_FORKS_KEY: &str = "serves_forks";
/// The key of a build's metadata whose value is its directory with the shared libraries of its command.
pub const LIBRARY_DIRECTORY_KEY: &str = "library_directory";

/// A build's metadata has this key if its child process accepts `shares_code` in its configuration.
pub const SHARES_CODE_KEY: &str = "shares_code";
/// A build's metadata has this key if its child process answers `open_inspector` and `wait_for_debugger`.
pub const HAS_INSPECTOR_KEY: &str = "has_inspector";
/// With this variable, the runner's mode `debug` stops in a child's inspector instead of raising `SIGTRAP`.
/// Its value is the absolute path of the directory to which the child's source maps are relative.
pub const INSPECTOR_VARIABLE: &str = "SYNCSIM_INSPECTOR_SOURCE_ROOT";
/// The runner creates this file beside its input when it has opened an inspector.
pub const INSPECTOR_FILE_NAME: &str = ".syncsim-inspector";
