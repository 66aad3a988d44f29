//! A backend that is restored from a backup, or that loses its data.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::Crash;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::parameters::UnsyncedWrites;
use crate::time::{VirtualDuration, VirtualTime};

/// All devices of the backend are backed up now. Later they stop, and start again from that backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::restore_backend", deny_unknown_fields)]
pub struct RestoreBackend {
    /// The time until they stop, unless the barrier is earlier. With `None` there is no backup: they
    /// stop now, and start with empty disks.
    pub backup_age: Option<VirtualDuration>,
    /// The time from the stop until the start.
    pub downtime: VirtualDuration,
}

impl ActionKind for RestoreBackend {
    declare_properties! {
        name: "backend_restore",
        restarts_process: true,
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(NodeId::Backend)
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields {
            clients: [None, None],
            durations: [self.backup_age.as_mut(), Some(&mut self.downtime)],
        }
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let downtime = self.downtime;
        match self.backup_age {
            Some(age) => write!(
                output,
                "the backend is backed up; {age} later it stops, and after {downtime} it restarts from that backup"
            ),
            None => write!(
                output,
                "the backend stops and restarts after {downtime} without any data"
            ),
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        match self.backup_age {
            Some(age) => {
                environment.back_up_backend();
                environment.schedule_end(age);
            }
            None => self.end(environment),
        }
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.restore_backend(self.downtime);
        environment.count_fault(FaultKind::BackendRestore, 1);
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Crash {
            node: NodeId::Backend,
            trigger: None,
            unsynced_writes: UnsyncedWrites::Lose,
            downtime: self.downtime,
        };
        Some(WeakerFault {
            kind: FaultKind::BackendCrash,
            at: at + self.backup_age.unwrap_or_default(),
            action: weaker.into(),
        })
    }
}
