//! The core's types as protocol version 1 encodes them. Never change these definitions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim_core::id::{ClientId, EditId, ItemId, NotebookId};

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Pass,
    Fail(Violation),
    HarnessError(HarnessError),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Oracle {
    EngineError,
    Settlement,
    Convergence,
    Durability,
    Model,
    Acknowledgement,
    Recovery,
}

#[derive(Serialize, Deserialize)]
pub struct Violation {
    oracle: Oracle,
    kind: String,
    message: String,
    witness: Witness,
    details: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Witness {
    edit: Option<EditId>,
    notebook: Option<NotebookId>,
    item: Option<ItemId>,
    clients: Vec<ClientId>,
}

#[derive(Serialize, Deserialize)]
pub struct HarnessError {
    reason: HarnessErrorReason,
    message: String,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HarnessErrorReason {
    Nondeterminism,
    AttemptsExhausted,
    MemoryLimit,
    EventLimit,
    InvalidPlan,
    VacuousExecution,
    InternalError,
}

#[derive(Serialize, Deserialize)]
pub struct Coverage {
    fault_counts: BTreeMap<String, u64>,
    sometimes_counts: BTreeMap<String, u64>,
    timer_counts: BTreeMap<String, u64>,
    required_edit_count: u64,
    checked_edit_count: u64,
    clock_call_count: u64,
    entropy_call_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct FailureGroupKey {
    oracle: Oracle,
    kind: String,
    step_kinds: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ExecutionLimits {
    cpu_timeout_millis: u64,
    memory_limit_bytes: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptFailureCause {
    CpuTimeout,
    Killed,
    WorkerLost,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContainmentLevel {
    Off,
    Sdk,
    Reduced,
    Full,
    Wasm,
}
