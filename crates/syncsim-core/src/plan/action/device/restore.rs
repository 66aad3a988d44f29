//! A device that is restored from a backup.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::Wipe;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::time::{VirtualDuration, VirtualTime};

/// The client's synced data is backed up now. Later it stops, and starts again from the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::restore", deny_unknown_fields)]
pub struct Restore {
    /// The client whose disk is restored.
    pub client: ClientId,
    /// The time until it stops, unless the barrier is earlier.
    pub backup_age: VirtualDuration,
    /// The time from the stop until the start.
    pub downtime: VirtualDuration,
}

impl ActionKind for Restore {
    declare_properties! {
        name: "restore",
        node: client,
        restarts_process: true,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields {
            clients: [Some(&mut self.client), None],
            durations: [Some(&mut self.backup_age), Some(&mut self.downtime)],
        }
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "{} is backed up; {} later it stops, and after {} it restarts from that backup",
            self.client, self.backup_age, self.downtime
        )
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.back_up_disk();
        environment.schedule_end(self.backup_age);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.restore_disk(self.downtime);
        environment.count_fault(FaultKind::Restore, 1);
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Wipe {
            client: self.client,
            downtime: self.downtime,
        };
        Some(WeakerFault {
            kind: FaultKind::Wipe,
            at: at + self.backup_age,
            action: weaker.into(),
        })
    }
}
