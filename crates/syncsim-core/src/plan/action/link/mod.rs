//! Faults of connections and messages.

pub(super) mod bandwidth_limit;
pub(super) mod connection_reset;
pub(super) mod half_open_connection;
pub(super) mod message_fault;
pub(super) mod network;
pub(super) mod offline;
