//! The stages of an execution, and the probes that it skips.

use serde::{Deserialize, Serialize};

use crate::contract::Check;
use crate::result::{Oracle, Violation};

/// Ends the message of a violation of the `recovery` oracle that a probe has found.
pub(crate) const RECOVERY_PROBE_SUFFIX: &str = ", which includes one more edit than the plan";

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
    /// Control runs, the searches for leaks, and a power loss of the backend after a further edit.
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
            Oracle::Recovery if violation.message.ends_with(RECOVERY_PROBE_SUFFIX) => Self::Probes,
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

/// The idle probes that earlier executions of a plan have passed. The next execution skips them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassedProbes {
    /// Each probe needs twice the events of the previous one, so there are fewer than 64.
    count: u32,
    /// Has a bit for each probe that found a loop of messages and timers to be a poll.
    polling_loop_mask: u64,
}

impl PassedProbes {
    /// Returns true if these are the `previous` probes and one more.
    pub fn follows(self, previous: Self) -> bool {
        self.count < u64::BITS && self.count.checked_sub(1) == Some(previous.count)
    }

    pub(crate) fn contains(self, index: u32) -> bool {
        index < self.count
    }

    pub(crate) fn has_polling_loop(self, index: u32) -> bool {
        self.polling_loop_mask >> index & 1 != 0
    }

    pub(crate) fn add_probe(self, has_polling_loop: bool) -> Self {
        Self {
            count: self.count + 1,
            polling_loop_mask: self.polling_loop_mask | u64::from(has_polling_loop) << self.count,
        }
    }
}
