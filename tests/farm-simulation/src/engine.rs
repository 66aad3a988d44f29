//! Stands in for an engine: what a seed does is a function of the scenario's text and the seed.

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{HarnessError, HarnessErrorReason, Oracle, Outcome, Violation};
use syncsim_farm::document::Document;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Pass,
    Fail,
    MemoryLimit,
    /// Passes, but some executions have another trace hash.
    Nondeterministic,
    /// Exceeds every CPU timeout.
    EndlessLoop,
}

impl Behavior {
    pub fn for_seed(scenario: &Document, seed: Seed) -> Self {
        match compute_trace_hash(scenario, seed).0 % 100 {
            0..25 => Self::Fail,
            25..27 => Self::MemoryLimit,
            27..32 => Self::Nondeterministic,
            32..33 => Self::EndlessLoop,
            _ => Self::Pass,
        }
    }

    pub fn get_outcome(self) -> Option<Outcome> {
        match self {
            Self::Pass | Self::Nondeterministic => Some(Outcome::Pass),
            Self::Fail => Some(Outcome::Fail(Violation::new(
                Oracle::Model,
                "kind",
                "message",
            ))),
            Self::MemoryLimit => Some(Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::MemoryLimit,
                message: "message".into(),
            })),
            Self::EndlessLoop => None,
        }
    }
}

pub fn compute_trace_hash(scenario: &Document, seed: Seed) -> TraceHash {
    TraceHash(xxh3_64_with_seed(scenario.as_str().as_bytes(), seed.0).into())
}
