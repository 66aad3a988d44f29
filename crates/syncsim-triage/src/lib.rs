//! What follows the shrink of a failing seed: the baseline, the status and the search for masked
//! failures.
//!
//! `syncsim-gate` has the rules, and `syncsim-task` executes plans. This crate connects the two. It
//! needs only a task queue for each build, so it runs in a command and on a worker alike.

mod executor;
mod judgement;
mod lookahead;
mod precomputation;
mod progress;

pub use syncsim_gate::{
    FileChecks, GATE_VERSION, GateBuild, GateInputs, GateInputsError, Judgement,
    MAX_GATE_INPUTS_BYTES, SAMPLE_COUNT, SampleKey,
};

pub use self::executor::{GateQueues, KnownResult, QueueExecutor};
pub use self::judgement::{check_saved_failures, judge_failure};
pub use self::precomputation::precompute_result;
