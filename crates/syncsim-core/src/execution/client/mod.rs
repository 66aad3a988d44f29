//! The edits that clients get, and the reads of their state.

pub(super) mod continuation;
pub(super) mod edits;
mod operation;
mod read_consistency;
pub(super) mod reader;
mod reads;
mod revoked_reads;
mod snapshot;
