//! Scenario files: sizes and distributions from which each seed's plan is generated.

use serde::{Deserialize, Serialize};

/// A validated scenario with all defaults filled in. It round-trips through JSON and postcard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scenario {}

/// An invalid scenario file. The message names the line and the value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ScenarioError {
    pub message: String,
    /// The byte range of the offending text.
    pub span: Option<std::ops::Range<usize>>,
}

impl Scenario {
    pub const PRESET_NAMES: [&str; 2] = ["release", "quick"];

    pub fn parse(_text: &str) -> Result<Self, ScenarioError> {
        todo!()
    }

    pub fn get_preset(_name: &str) -> Option<Self> {
        todo!()
    }

    /// Returns the BLAKE3 digest of the parsed values.
    pub fn compute_digest(&self) -> [u8; 32] {
        todo!()
    }
}
