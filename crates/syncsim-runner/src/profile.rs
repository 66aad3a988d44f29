//! What a runner reports for `syncsim profile`. Unlike its other messages, these differ between executions.

use serde::{Deserialize, Serialize};

/// The state in which the fork server has found a running task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProfileSample {
    /// The running or latest handler, or `None` before the first.
    pub event_index: Option<u64>,
    /// Whether that handler has returned, so that the simulator, the model or an oracle runs.
    pub is_in_model: bool,
    /// The time since the previous sample. Only its ratio to the other samples of the task has a meaning.
    pub weight_micros: u64,
    /// Innermost first, as in a `Termination`. It is `None` unless the task has answered a request for it.
    pub backtrace: Option<Vec<u64>>,
}

/// The samples that a JavaScript child's own profiler has taken in one function.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptFunction {
    pub function: String,
    /// The `file:line` of its definition.
    pub location: String,
    /// The samples in which it was the innermost function of the engine and its dependencies.
    pub self_sample_count: u64,
    /// The samples in which it was anywhere on the stack.
    pub total_sample_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptProfile {
    /// All samples, including those in which the child waited for a request.
    pub sample_count: u64,
    pub functions: Vec<ScriptFunction>,
}
