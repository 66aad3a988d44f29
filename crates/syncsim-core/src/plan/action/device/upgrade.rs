//! A device that runs a previous version of the engine until it is upgraded.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{NodeId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::{describe_node, describe_service};
use crate::plan::action::{Action, Crash};
use crate::plan::parameters::UnsyncedWrites;
use crate::time::{VirtualDuration, VirtualTime};

/// The device is one more version behind from time 0 on. Now it restarts on its disk with the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::upgrade", deny_unknown_fields)]
pub struct Upgrade {
    /// The client or the backend.
    pub node: NodeId,
    /// A service of the backend. `None` means the main one.
    pub service: Option<String>,
    /// The time from the stop until the start.
    pub downtime: VirtualDuration,
    /// Whether the device keeps its version instead. One that lacks a field is upgraded at the barrier.
    pub is_postponed: bool,
}

impl ActionKind for Upgrade {
    declare_properties! {
        node: node,
    }

    fn get_name(&self) -> &'static str {
        if self.is_postponed {
            "previous_version"
        } else {
            "upgrade"
        }
    }

    fn find_service(&self) -> Option<&str> {
        self.service.as_deref()
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(self.node.get_client_mut(), Some(&mut self.downtime))
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let subject = (self.find_service()).map_or(describe_node(self.node), describe_service);
        if self.is_postponed {
            return write!(output, "{subject} runs the previous version from the start");
        }
        write!(
            output,
            "{subject} has run the previous version, and restarts after {} with the next one",
            self.downtime
        )
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.add_pending_upgrade();
    }

    fn begin(&self, environment: &mut dyn Environment) {
        if !self.is_postponed {
            environment.upgrade_device(self.downtime);
        }
    }

    fn restarts_process(&self) -> bool {
        !self.is_postponed
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let postponed = Self {
            is_postponed: true,
            downtime: VirtualDuration::ZERO,
            ..self.clone()
        };
        Vec::from_iter((!self.is_postponed).then(|| postponed.into()))
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Crash {
            node: self.node,
            trigger: None,
            unsynced_writes: UnsyncedWrites::Keep,
            downtime: self.downtime,
        };
        (!self.is_postponed && self.service.is_none()).then(|| WeakerFault {
            kind: match self.node {
                NodeId::Backend => FaultKind::BackendCrash,
                NodeId::Client(_) => FaultKind::ClientCrash,
            },
            at,
            action: weaker.into(),
        })
    }
}
