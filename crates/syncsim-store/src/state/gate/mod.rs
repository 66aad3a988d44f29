//! The gates of campaigns: their file checks, judgements and samples.
//!
//! A shrunk failure has one judgement row for each gate whose file check is saved. A change of the seed
//! updates its rows at once. A change of the gate concerns all of them, so a *scan* updates them in many
//! short commands. A gate is not complete during a scan.

mod file_check;
mod judgement;
pub(super) mod lifecycle;
mod query;
pub(super) mod row;
mod sample;
mod scan;
#[cfg(test)]
mod tests;
