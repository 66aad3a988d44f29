//! The stages of an execution.

use serde::{Deserialize, Serialize};

use crate::contract::Check;
use crate::result::{Oracle, Violation};

/// The stages in their order. No stage depends on a later one, so an execution that ends early is a
/// prefix of the complete one: a violation that it finds has the same message and trace hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The steps, up to the barrier.
    Plan,
    /// The settlement timeout, the quiescence period and the drain.
    Settlement,
    /// The oracles of the settled state: `convergence`, `durability`, `model`, and missing
    /// acknowledgements.
    FinalState,
    /// Restarts, and clients with an empty disk.
    Recovery,
    /// The oracles of the whole history: `acknowledgement`, `view` and `isolation`. They follow
    /// `Recovery`, so that a bug which damages a state is reported with that damage.
    History,
    /// Control runs and the searches for leaks.
    Probes,
}

impl Stage {
    /// All stages, in their order.
    pub const ALL: [Self; 6] = [
        Self::Plan,
        Self::Settlement,
        Self::FinalState,
        Self::Recovery,
        Self::History,
        Self::Probes,
    ];

    /// The stage that completes an execution.
    pub const LAST: Self = Self::Probes;

    /// Returns the last stage in which the oracle of `violation` judges.
    pub fn from_violation(violation: &Violation) -> Self {
        match violation.oracle {
            Oracle::Convergence | Oracle::Durability => Self::FinalState,
            Oracle::Recovery => Self::Recovery,
            Oracle::View if violation.kind == Check::LeakedState.to_string() => Self::Probes,
            Oracle::Acknowledgement | Oracle::View | Oracle::Isolation => Self::History,
            // An invalid read fails `model` in whichever stage it occurs.
            Oracle::Model | Oracle::EngineError | Oracle::Settlement | Oracle::Unknown(_) => {
                Self::LAST
            }
        }
    }
}
