//! Turns a campaign's shrunk failures into problems: estimates of their root causes.
//!
//! A [`FailureSet`] keeps a few samples of each variant of failure. An [`EvidenceCollector`] executes each sample and its
//! neighbors, which are the plan less one step. [`find_problems`] clusters the samples by that evidence. Nothing here
//! changes a verdict or an exit status. `journal/problems.md` has the measurements behind the method.

// Without executions, nothing creates their features or fits the weights.
#![cfg_attr(not(feature = "execution"), allow(dead_code))]

mod affinity;
mod cluster;
#[cfg(feature = "execution")]
mod evidence;
mod exceptions;
mod failure_set;
mod features;
#[cfg(feature = "execution")]
mod fitting;
#[cfg(feature = "execution")]
mod line_coverage;
mod problem;
mod suspects;
mod symptom;
mod title;

pub use self::affinity::Weights;
#[cfg(feature = "execution")]
pub use self::evidence::{
    EvidenceCache, EvidenceCollector, SavedPlanResult, find_problems, find_weighted_problems,
};
pub use self::failure_set::{FailureSet, Origin};
#[cfg(feature = "execution")]
pub use self::fitting::{LabeledCampaign, fit_weights};
#[cfg(feature = "execution")]
pub use self::line_coverage::CoverageSampler;
pub use self::problem::{FoundProblem, estimate_problems, make_ids_unique};
pub use self::title::{create_problem_id, create_title};
