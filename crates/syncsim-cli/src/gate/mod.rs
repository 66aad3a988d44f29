//! `--known-failures`, `--baseline` and `--fix-*`: the gate's inputs, and its results.
//!
//! The workers of the campaign's farm judge the failures. Only a campaign that no worker can reach any more, such as that
//! of a complete local output directory, is judged by this process.

mod builds;
mod farm_results;
mod input_paths;
mod inputs;
mod known_failures;
mod local_judgements;
mod progress_file;
mod result;

pub use self::builds::download_accepted_build;
pub use self::farm_results::{download_gate_result, find_first_conclusions};
pub use self::input_paths::{
    check_engine_paths, check_gate_paths, check_submitted_baseline, check_submitted_gate_paths,
};
pub use self::inputs::Gate;
pub use self::local_judgements::{LocalGateOptions, judge_failures_locally};
pub use self::result::GateResult;
