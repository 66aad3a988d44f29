//! A device that is suspended.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::Offline;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::{VirtualDuration, VirtualTime};

/// The client handles no event and has no network. While every client is suspended, the backend
/// pauses after 1,000 timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::suspend", deny_unknown_fields)]
pub struct Suspend {
    /// The client whose device is suspended.
    pub client: ClientId,
    /// The time until it resumes.
    pub duration: VirtualDuration,
}

impl ActionKind for Suspend {
    declare_properties! {
        name: "suspension",
        node: client,
        client: client, duration: duration,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "{} is suspended for {}", self.client, self.duration)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.count_fault(FaultKind::Suspension, 1);
        environment.begin_suspension();
        let is_silent = environment.is_fault_survived(FaultKind::HalfOpenConnection);
        environment.break_connections(&|_, is_local| is_local || !is_silent);
        environment.schedule_end(self.duration);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.end_suspension();
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Offline {
            client: self.client,
            duration: self.duration,
            silent: false,
        };
        Some(WeakerFault {
            kind: FaultKind::Offline,
            at,
            action: weaker.into(),
        })
    }
}
