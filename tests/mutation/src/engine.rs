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

    /// A `release` seed takes the TypeScript template seconds, which is too slow for each survivor.
    pub fn supports_release_preset(self) -> bool {
        self != Self::Typescript
    }

    /// Returns the engine options that declare further faults if they are `true`.
    pub fn list_fault_options(self) -> &'static [&'static str] {
        match self {
            Self::Reference => &["bandwidth", "clones", "subscriptions"],
            Self::Rust | Self::Typescript => &[],
        }
    }
}

impl fmt::Display for Engine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
