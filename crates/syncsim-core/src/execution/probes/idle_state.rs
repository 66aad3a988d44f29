//! The state of the search for livelocks.

use crate::execution::checkers::meters::timer::{Overload, TimerClass};
use crate::stage::PassedProbes;
use crate::time::VirtualTime;

/// What the simulation knows about activity above the idle budget.
#[derive(Default)]
pub(crate) struct IdleState {
    /// Those of the latest complete window, or of the current one, the worst first.
    pub(in crate::execution) overloads: Vec<Overload>,
    /// Those that outlasted settlement, and that a control run has yet to judge.
    pub(super) persistent_overloads: Vec<Overload>,
    /// The events since there is an urgent overload, or since `fault_end` if that is later.
    pub(super) overload_event_count: u64,
    /// The time and the event count of the latest evaluation.
    pub(super) last_check: (VirtualTime, u64),
    pub(super) probe_count: u32,
    pub(in crate::execution) passed_probes: PassedProbes,
    /// The loops that start no further probe.
    pub(super) probed_loops: Vec<TimerClass>,
    /// When the last delayed message or sync arrives. `None` while the plan runs.
    pub(super) fault_end: Option<VirtualTime>,
}
