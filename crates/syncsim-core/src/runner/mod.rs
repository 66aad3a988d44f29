//! The messages between an executor and a runner.

mod digest;
mod divergence;
pub mod layout;
pub mod progress;
pub mod protocol;
pub mod server_pair;
pub mod session;
mod source_path;
pub mod termination;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::digest::BuildDigest;
pub use self::divergence::{Checkpoints, Divergence, DivergenceWindow, HashSeedSensitivity};
use self::layout::UnknownMembers;
use crate::contract::Contract;
use crate::result::ExecutionResult;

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
}

impl Default for ExecutionLimits {
    fn default() -> Self {
        Self {
            cpu_timeout_millis: 300_000,
            memory_limit_bytes: 3 << 30,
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

/// An execution that ended without a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedAttempt {
    pub cause: AttemptFailureCause,
    /// Names the node and handler that were running.
    pub message: String,
    pub cpu_micros: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptFailureCause {
    CpuTimeout,
    Killed,
    WorkerLost,
}
