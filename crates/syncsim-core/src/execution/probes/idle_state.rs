//! The state of the search for livelocks.

use std::ops::Range;

use crate::execution::checkers::meters::timer::Overload;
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
    /// The periods in which a probe has examined a loop.
    pub(super) loop_checks: Vec<Range<VirtualTime>>,
    /// When the last delayed message or sync arrives. `None` while the plan runs.
    pub(super) fault_end: Option<VirtualTime>,
}
