//! What a caller chooses about a search. The outcome is a function of it.

use serde::{Deserialize, Serialize};
use syncsim_runner::ContainmentLevel;

/// How far a search goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ShrinkDepth {
    #[default]
    Fine,
    /// It always runs the costly passes, and has three times the budget.
    Thorough,
}

/// What each execution starts, which decides its fixed cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EngineHost {
    /// A fork or a wasm instance, which takes about a millisecond.
    #[default]
    Linked,
    /// A runtime or a program, and an instance of the engine in it for each client.
    Processes,
}

impl From<ContainmentLevel> for EngineHost {
    fn from(level: ContainmentLevel) -> Self {
        // Only an engine that runs in processes of its own has this level.
        if level == ContainmentLevel::Sdk {
            Self::Processes
        } else {
            Self::Linked
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShrinkOptions {
    pub depth: ShrinkDepth,
    pub host: EngineHost,
    /// True for a build of a release without bulk steps. It gets none, so that its own release reads the result.
    pub lacks_bulk_steps: bool,
}

impl ShrinkOptions {
    pub(crate) fn is_thorough(self) -> bool {
        self.depth == ShrinkDepth::Thorough
    }
}
