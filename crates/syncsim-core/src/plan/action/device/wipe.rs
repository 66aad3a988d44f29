//! A device that loses its disk.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::Crash;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::parameters::UnsyncedWrites;
use crate::time::{VirtualDuration, VirtualTime};

/// The client stops and starts again with an empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::wipe", deny_unknown_fields)]
pub struct Wipe {
    /// The client whose disk is wiped.
    pub client: ClientId,
    /// The time until it starts.
    pub downtime: VirtualDuration,
}

impl ActionKind for Wipe {
    declare_properties! {
        name: "wipe",
        node: client,
        client: client, duration: downtime,
        restarts_process: true,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "{} stops and restarts after {} with an empty disk",
            self.client, self.downtime
        )
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.wipe_disk(self.downtime);
        environment.count_fault(FaultKind::Wipe, 1);
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Crash {
            node: self.client.into(),
            trigger: None,
            unsynced_writes: UnsyncedWrites::Lose,
            downtime: self.downtime,
        };
        Some(WeakerFault {
            kind: FaultKind::ClientCrash,
            at,
            action: weaker.into(),
        })
    }
}
