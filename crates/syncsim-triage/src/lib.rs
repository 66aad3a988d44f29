//! What follows the shrink of a failing seed: the baseline, the status and the search for masked
//! failures.
//!
//! `syncsim-gate` has the rules, and `syncsim-task` executes plans. This crate connects the two. It
//! needs only a task queue for each build, so it runs in a command and on a worker alike.

mod executor;
mod judgement;

pub use self::executor::QueueExecutor;
pub use self::judgement::{FileCheck, check_saved_failures, judge_failure};
