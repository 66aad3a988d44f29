//! The stages of an execution, and the probes that it skips.

use serde::{Deserialize, Serialize};

use crate::contract::Check;
use crate::result::{Oracle, Violation};

/// Ends the message of a violation of the `recovery` oracle that a probe has found.
pub(crate) const RECOVERY_PROBE_SUFFIX: &str = ", which includes one more edit than the plan";
/// Ends the message of a violation of another oracle in the state after a probe's edits.
pub(crate) const PROBE_STATE_SUFFIX: &str = " [found by a check that adds edits after the plan]";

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
    /// Control runs, the searches for leaks, and faults after a further edit.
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
            _ if violation.message.ends_with(PROBE_STATE_SUFFIX) => Self::Probes,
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

/// The state of the control run that tells a leaked value from a match by chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IsolationControl {
    NotRun,
    Running,
    /// It has not shown that the match is one by chance.
    Leak,
    ChanceMatch,
}

const CONTROL_SHIFT: u32 = u64::BITS - 2;

/// The idle probes that earlier executions of a plan have passed, which the next execution skips, and
/// the state of the control run of `isolation`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassedProbes {
    /// Each probe needs twice the events of the previous one, so there are fewer than 62. Each change of
    /// the control run's state counts as one.
    count: u32,
    /// Has a bit for each probe that found a loop of messages and timers to be a poll. The two highest
    /// bits are the [`IsolationControl`], because the runner protocol of earlier releases has no field for it.
    polling_loop_mask: u64,
}

impl PassedProbes {
    /// Returns true if these are the `previous` probes and one more.
    pub fn follows(self, previous: Self) -> bool {
        self.count < u64::BITS && self.count.checked_sub(1) == Some(previous.count)
    }

    /// Returns true if an execution with these probes is the control run of `isolation`.
    pub fn is_control_running(self) -> bool {
        self.get_isolation_control() == IsolationControl::Running
    }

    /// Returns the probes of the execution that follows a control run without a conclusion.
    #[must_use]
    pub fn abandon_control(self) -> Self {
        self.add_control(IsolationControl::Leak)
    }

    pub(crate) fn get_isolation_control(self) -> IsolationControl {
        use IsolationControl::{ChanceMatch, Leak, NotRun, Running};
        [NotRun, Running, Leak, ChanceMatch][(self.polling_loop_mask >> CONTROL_SHIFT) as usize]
    }

    pub(crate) fn add_control(self, control: IsolationControl) -> Self {
        let idle_probe_mask = self.polling_loop_mask & ((1 << CONTROL_SHIFT) - 1);
        Self {
            count: self.count + 1,
            polling_loop_mask: idle_probe_mask | (control as u64) << CONTROL_SHIFT,
        }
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
