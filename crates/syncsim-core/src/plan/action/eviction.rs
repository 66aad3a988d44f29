//! Storage that is cleared under running processes.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use super::{Action, Wipe};
use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, StepId};
use crate::time::{VirtualDuration, VirtualTime};

/// The client loses every file and key, and its processes keep running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::evict", deny_unknown_fields)]
pub struct Evict {
    /// The client whose storage is cleared.
    pub client: ClientId,
}

impl ActionKind for Evict {
    fn get_name(&self) -> &'static str {
        "eviction"
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(self.client.into())
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.client), None)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "the storage of {} is cleared while it runs",
            self.client
        )
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.evict_storage();
    }

    fn restarts_process(&self) -> bool {
        false
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        Vec::new()
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Wipe {
            client: self.client,
            downtime: VirtualDuration::ZERO,
        };
        Some(WeakerFault {
            kind: FaultKind::Wipe,
            at,
            action: weaker.into(),
        })
    }
}
