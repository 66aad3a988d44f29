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

    //
    // Hangs.
}

impl Defect {
    /// Parses the value of the engine option.
    pub fn parse(name: &str) -> Result<Self, Error> {
        Self::deserialize(name.into_deserializer())
    }
}
