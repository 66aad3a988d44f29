//! Slow disks.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::distribution::Distribution;
use crate::id::StepId;
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::list_constant_latencies;
use crate::plan::limits::{LimitError, check_delay};
use crate::time::{VirtualDuration, VirtualTime};

/// From now on the syncs of all devices take this long.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::sync_latency", deny_unknown_fields)]
pub struct SyncLatency {
    /// Drawn for each sync.
    pub latency: Distribution<VirtualDuration>,
}

impl ActionKind for SyncLatency {
    declare_properties! {
        name: "sync_latency",
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::default()
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "syncs start to take {}", self.latency)
    }

    fn check_values(&self) -> Result<(), LimitError> {
        check_delay(&self.latency)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.set_sync_latency(&self.latency);
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        list_constant_latencies(&self.latency)
            .map(|latency| Self { latency }.into())
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
