//! A new device that starts from a backup of another, which is still in use.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::JoinLate;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::time::{VirtualDuration, VirtualTime};

/// The synced data of `source` is copied now. Later `client` starts for the first time, from that copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::clone_device", deny_unknown_fields)]
pub struct CloneDevice {
    /// The new client. It starts with an empty disk unless it can be a device of the same user.
    pub client: ClientId,
    /// The client whose disk is copied. Nothing happens to it.
    pub source: ClientId,
    /// The time from the copy until the start.
    pub backup_age: VirtualDuration,
}

impl ActionKind for CloneDevice {
    declare_properties! {
        name: "device_clone",
        node: client,
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields {
            clients: [Some(&mut self.client), Some(&mut self.source)],
            durations: [Some(&mut self.backup_age), None],
        }
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "the disk of {} is copied; {} later {} starts for the first time, from that copy",
            self.source, self.backup_age, self.client
        )
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.begin_downtime();
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_effect = environment.copy_disk(self.source);
        environment.count_fault(FaultKind::DeviceClone, has_effect.into());
        environment.schedule_end(self.backup_age);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.end_downtime();
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = JoinLate {
            client: self.client,
        };
        Some(WeakerFault {
            kind: FaultKind::LateJoin,
            at: at + self.backup_age,
            action: weaker.into(),
        })
    }

    fn delays_first_start(&self) -> bool {
        true
    }
}
