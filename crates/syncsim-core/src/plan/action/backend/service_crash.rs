//! One of the backend's services crashes, or is partitioned from the others.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault};
use crate::plan::action::values::describe_service;
use crate::plan::action::{Action, Crash};
use crate::plan::limits::LimitError;
use crate::plan::parameters::{CrashTrigger, UnsyncedWrites};
use crate::time::{VirtualDuration, VirtualTime};

/// The service fails for a while, and the other services keep running.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::service_crash", deny_unknown_fields)]
pub struct ServiceCrash {
    /// The name of a service in the plan's topology.
    pub service: String,
    /// How it fails.
    pub failure: ServiceFailure,
    /// The time until it starts again, or reaches the other services again.
    pub duration: VirtualDuration,
}

/// How a service fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ServiceFailure {
    /// As in a [`Crash`].
    Crash {
        /// `None` means now, between two handlers.
        trigger: Option<CrashTrigger>,
        /// What happens to the page cache of the device.
        unsynced_writes: UnsyncedWrites,
    },
    /// No connection to another service works. Clients still reach the service.
    Partition {
        /// Whether the ends of those connections learn of it only by a timeout.
        silent: bool,
    },
}

impl ServiceCrash {
    /// Returns the same crash of the main service, or `None` for a partition.
    fn find_crash(&self) -> Option<Crash> {
        match self.failure {
            ServiceFailure::Crash {
                trigger,
                unsynced_writes,
            } => Some(Crash {
                node: NodeId::Backend,
                trigger,
                unsynced_writes,
                downtime: self.duration,
            }),
            ServiceFailure::Partition { .. } => None,
        }
    }

    fn replace_failure(&self, failure: ServiceFailure) -> Action {
        Self {
            failure,
            ..self.clone()
        }
        .into()
    }
}

impl ActionKind for ServiceCrash {
    fn get_name(&self) -> &'static str {
        match self.failure {
            ServiceFailure::Crash { .. } => "service_crash",
            ServiceFailure::Partition { .. } => "service_partition",
        }
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(NodeId::Backend)
    }

    fn find_service(&self) -> Option<&str> {
        Some(&self.service)
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(None, Some(&mut self.duration))
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let subject = describe_service(&self.service);
        if let Some(crash) = self.find_crash() {
            return crash.write_crash(output, &subject);
        }
        let duration = self.duration;
        write!(
            output,
            "{subject} is partitioned from the other services for {duration}"
        )?;
        if self.failure == (ServiceFailure::Partition { silent: true }) {
            output.write_str(", and none is notified")?;
        }
        Ok(())
    }

    fn check_values(&self) -> Result<(), LimitError> {
        self.find_crash()
            .map_or(Ok(()), |crash| crash.check_values())
    }

    fn begin(&self, environment: &mut dyn Environment) {
        match self.failure {
            ServiceFailure::Crash {
                trigger,
                unsynced_writes,
            } => environment.crash_process(trigger, unsynced_writes, self.duration),
            ServiceFailure::Partition { silent } => {
                environment.begin_partition(silent);
                environment.count_fault(FaultKind::ServiceCrash, 1);
                environment.schedule_end(self.duration);
            }
        }
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.end_partition();
    }

    fn restarts_process(&self) -> bool {
        self.find_crash().is_some()
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let notifying = ServiceFailure::Partition { silent: false };
        let crashes = self.find_crash().map(|crash| crash.list_simpler_crashes());
        let crashes = crashes.into_iter().flatten();
        (self.failure != notifying)
            .then_some(notifying)
            .into_iter()
            .chain(crashes.map(|crash| ServiceFailure::Crash {
                trigger: crash.trigger,
                unsynced_writes: crash.unsynced_writes,
            }))
            .map(|failure| self.replace_failure(failure))
            .collect()
    }

    /// A failure that a crash of the main service causes too does not need the other services.
    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        self.find_crash().map(|crash| WeakerFault {
            kind: FaultKind::BackendCrash,
            at,
            action: crash.into(),
        })
    }

    fn get_skip_count(&self) -> u32 {
        self.find_crash().map_or(0, |crash| crash.get_skip_count())
    }

    fn set_skip_count(&mut self, skip_count: u32) {
        if let ServiceFailure::Crash {
            trigger: Some(trigger),
            ..
        } = &mut self.failure
        {
            trigger.count = skip_count + 1;
        }
    }
}
