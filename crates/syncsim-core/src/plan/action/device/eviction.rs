//! Storage that is cleared under running processes.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::Wipe;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::{VirtualDuration, VirtualTime};

/// The client loses every file and key, and its processes keep running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::evict", deny_unknown_fields)]
pub struct Evict {
    /// The client whose storage is cleared.
    pub client: ClientId,
}

impl ActionKind for Evict {
    declare_properties! {
        name: "eviction",
        node: client,
        client: client,
        restarts_process: false,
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
