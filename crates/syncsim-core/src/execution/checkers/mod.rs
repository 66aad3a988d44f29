//! The record of an execution, and the oracles that judge it.

pub(crate) mod activity;
pub(crate) mod isolation_state;
pub(crate) mod membership;
pub(crate) mod meters;
pub(crate) mod oracle;
pub(crate) mod stall_log;
