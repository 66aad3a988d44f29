//! Connects the shrinker, which does no I/O, to executions.

pub(crate) mod failure;
pub(crate) mod hang;
pub(crate) mod result;
pub(crate) mod state_file;
