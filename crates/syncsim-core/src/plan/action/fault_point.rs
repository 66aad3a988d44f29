//! The engine's own fault points.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Action;
use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use super::values::describe_probability;
use crate::id::StepId;
use crate::random::Probability;
use crate::time::VirtualTime;

/// From now on one of the engine's fault points fires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::fault_point", deny_unknown_fields)]
pub struct FaultPoint {
    /// A name in the contract's `fault_points`.
    pub name: String,
    /// The probability for each call of `should_inject_fault`.
    pub probability: Probability,
}

impl ActionKind for FaultPoint {
    declare_properties! {
        name: "fault_point",
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::default()
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "fault point {:?} starts to fire {}",
            self.name,
            describe_probability(self.probability)
        )
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.set_fault_point(&self.name, self.probability);
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let certain = Self {
            name: self.name.clone(),
            probability: Probability::ONE,
        };
        vec![certain.into()]
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
