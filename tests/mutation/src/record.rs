//! The result of testing one mutant: one JSON line of a results file.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::engine::Engine;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub key: String,
    pub engine: Engine,
    pub status: Status,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The mutant does not compile.
    Unviable,
    Caught(Detection),
    Survived,
}

/// The first seed that a mutant does not pass and the unmodified engine does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detection {
    pub preset: String,
    pub seed: u64,
    /// The oracle, or the reason of the harness error.
    pub cause: String,
    pub message: String,
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unviable => write!(formatter, "unviable"),
            Self::Caught(detection) => write!(
                formatter,
                "caught by {} at {} seed {}",
                detection.cause, detection.preset, detection.seed
            ),
            Self::Survived => write!(formatter, "survived"),
        }
    }
}
