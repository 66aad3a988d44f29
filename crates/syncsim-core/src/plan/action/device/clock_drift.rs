//! A wall clock that runs fast or slow.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::distribution::Distribution;
use crate::id::{NodeId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::describe_node;
use crate::plan::limits::{LimitError, MAX_DRIFT_PARTS_PER_MILLION, check_range};
use crate::time::VirtualTime;

/// From now on the node's wall clock drifts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::drift_clock", deny_unknown_fields)]
pub struct DriftClock {
    /// The client or the backend.
    pub node: NodeId,
    /// The microseconds that the clock gains in a second.
    pub parts_per_million: i32,
}

impl ActionKind for DriftClock {
    declare_properties! {
        name: "clock_drift",
        node: node,
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(self.node.get_client_mut(), None)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "the wall clock of {} starts to drift by {} ppm",
            describe_node(self.node),
            self.parts_per_million
        )
    }

    fn check_values(&self) -> Result<(), LimitError> {
        let max = MAX_DRIFT_PARTS_PER_MILLION;
        check_range(&Distribution::Constant(self.parts_per_million), -max, max)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.set_clock_drift(self.parts_per_million);
        environment.count_fault(FaultKind::ClockDrift, 1);
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
