//! Aims faults at the times at which they do most damage.
//!
//! `targeting` selects an edit or a return from a fault. A single fault takes its time and client from
//! there. Several faults around one edit are a `sequence`, which is data. `pairs` and `chains` list the
//! sequences, and differ only in whether their faults are among the scenario's counts.

mod chains;
pub(super) mod fault_keys;
mod pairs;
mod sequence;
pub(super) mod targeting;
