//! An offset or a jump of a wall clock.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::describe_node;
use crate::plan::limits::{LimitError, check_duration};
use crate::time::{ClockOffset, VirtualDuration, VirtualTime, list_round_durations};

/// The node's wall clock moves. At time 0 this precedes the node's first start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::shift_clock", deny_unknown_fields)]
pub struct ShiftClock {
    /// The client or the backend.
    pub node: NodeId,
    /// The time that is added to the clock.
    pub offset: ClockOffset,
}

impl ActionKind for ShiftClock {
    declare_properties! {
        name: "clock_shift",
        node: node,
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(self.node.get_client_mut(), None)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "the wall clock of {} jumps by {}",
            describe_node(self.node),
            self.offset
        )
    }

    fn check_values(&self) -> Result<(), LimitError> {
        check_duration("offset", VirtualDuration(self.offset.0.unsigned_abs()))
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.shift_clock(self.offset);
        let fault = match environment.has_device_started() {
            true => FaultKind::ClockJump,
            false => FaultKind::ClockOffset,
        };
        environment.count_fault(fault, 1);
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let size = VirtualDuration(self.offset.0.unsigned_abs());
        list_round_durations(VirtualDuration::from_secs(1), size)
            .map(|size| ClockOffset(size.0 as i64 * self.offset.0.signum()))
            .map(|offset| Self { offset, ..*self }.into())
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
