//! What outlasts a campaign's verdicts.
//!
//! A [`Summarizer`] folds the pages of one campaign into its summary, whose problems have the same IDs in all campaigns
//! of a team. The leader of a farm runs it. [`create_history`] follows each problem through the summaries, and decides
//! whether it is fixed. This crate does no I/O and executes no plan. `journal/history.md` has the alternatives
//! and the measurements.

mod history;
mod outcome;
mod summary;

pub use self::history::{create_history, format_submission_time, get_submission_time};
pub use self::outcome::decide_outcome;
pub use self::summary::{
    GateData, KnownProblem, ProblemExample, Registry, RegistryQuery, Representative, Summarizer,
    SummaryRecord,
};
