//! The values of the engine option `defect`. Each is one condition in otherwise correct code.

use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde::de::value::Error;

/// A defect of the engine. Its option value is its name in snake case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// The correct engine.
    #[default]
    None,

    // Conflict resolution and the form of reads.
    /// The backend appends an operation again when a client retries it.
    RetryAppliedTwice,
    //
    // Acknowledgements and reads before settlement.

    //
    // Storage, crashes and settlement.
    /// The backend serves the records that a process crash left in the page cache without a sync.
    RecoveredLogNotSynced,
    /// There is no heartbeat, and the transport reports a dead connection only after 300 days.
    NoKeepalive,
    /// A client answers each of its own operations with another one after 20 ms.
    FastEcho,
    /// The same after 500 ms.
    SlowEcho,
    /// A client answers every operation with another one after 20 ms.
    EchoOfEveryOperation,
    //
    // Hangs.
}

impl Defect {
    /// Parses the value of the engine option.
    pub fn parse(name: &str) -> Result<Self, Error> {
        Self::deserialize(name.into_deserializer())
    }
}
