//! The engines that are mutated.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Engine {
    /// The reference engine
    Reference,
    /// The project that `syncsim init --language rust` creates
    Rust,
    /// The project that `syncsim init --language typescript` creates
    Typescript,
}

impl Engine {
    pub const ALL: [Self; 3] = [Self::Reference, Self::Rust, Self::Typescript];

    /// The TypeScript template polls each notebook with its own request, so a `release` seed with a
    /// long session takes minutes.
    pub fn supports_release_preset(self) -> bool {
        self != Self::Typescript
    }
}

impl fmt::Display for Engine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
