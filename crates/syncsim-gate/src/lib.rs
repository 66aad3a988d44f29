//! The gate of `--known-failures`: is a failure known, newly found, or a regression?
//!
//! [`check_saved_failure`] finds the committed files that still fail. [`judge_seed`] turns one failing seed into a
//! [`Conclusion`], and a [`GateTally`] of the conclusions decides the exit status. Each of them is a function of its
//! arguments and of the results of executions: this crate reads no clock, no file and no estimate.
//! `journal/gate.md`, `journal/gate-fails-closed.md`, `journal/gate-review.md` and `journal/masked-failures.md` have
//! the measurements behind the rules.

mod classification;
mod comparison;
mod conclusion;
mod crash_samples;
mod execution;
mod inputs;
mod judgement;
mod known;
mod prediction;
mod restoration;
mod samples;
mod shrinking;
mod tally;
mod translation;
mod trigger;
mod variants;

pub use self::comparison::{find_moved_failure, is_regression};
pub use self::conclusion::{
    CheckedEdits, Conclusion, ConclusionClass, FailureStatus, Finding, MaskedFailure, SampleKey,
    UndecidedReason,
};
pub use self::execution::{BuildRole, GateError, PlanExecutor, RecordVisitor};
pub use self::inputs::{FileChecks, GateBuild, GateInputs, GateInputsError, MAX_GATE_INPUTS_BYTES};
pub use self::judgement::{FailingSeed, Judgement, judge_seed};
pub use self::known::{
    FileCheck, KnownFailure, SavedFailure, SavedPlanStatus, SeedKey, check_saved_failure,
};
pub use self::prediction::{ExecutionKey, JudgementProgress, Prediction};
pub use self::samples::{MAX_SAMPLE_KEY_COUNT, SAMPLE_COUNT, SampleFindings, apply_samples};
pub use self::shrinking::is_shrunk_against_baseline;
pub use self::tally::{GateOutcome, GateTally};

/// Rises whenever equal inputs can have another conclusion than before, which invalidates saved conclusions.
pub const GATE_VERSION: u32 = 14;
