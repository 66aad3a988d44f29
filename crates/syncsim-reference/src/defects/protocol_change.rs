//! Changes of the protocol that break nothing. They test that known failures survive such a change.

use strum::{EnumString, VariantNames};

/// A value of the engine option `protocol_change`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumString, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum ProtocolChange {
    /// Each connection begins with a heartbeat and its answer, which shifts the position of every other message.
    InitialHeartbeat,
    /// Retries and reconnects wait a quarter longer, which changes only the executions that have one.
    LongerBackoff,
}
