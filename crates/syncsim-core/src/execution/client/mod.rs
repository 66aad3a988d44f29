//! The edits that clients get, and the reads of their state.

pub(crate) mod edits;
pub(crate) mod operation;
pub(crate) mod read_consistency;
pub(crate) mod reader;
pub(crate) mod reads;
pub(crate) mod revoked_reads;
