//! A device that loses its disk.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use super::{Action, Crash};
use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, StepId};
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
    fn get_name(&self) -> &'static str {
        "wipe"
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(self.client.into())
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.client), Some(&mut self.downtime))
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

    fn restarts_process(&self) -> bool {
        true
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        Vec::new()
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
