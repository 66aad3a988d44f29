//! A client without a network.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::action::{Action, ResetConnections};
use crate::time::{VirtualDuration, VirtualTime};

/// The client has no network, and sees its connections close at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::offline", deny_unknown_fields)]
pub struct Offline {
    /// The client whose link goes down.
    pub client: ClientId,
    /// The time until the link is up again.
    pub duration: VirtualDuration,
    /// Whether its peers see the connections close only after the transport timeout.
    pub silent: bool,
}

impl ActionKind for Offline {
    declare_properties! {
        name: "offline",
        node: client,
        client: client, duration: duration,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "{} goes offline for {}", self.client, self.duration)?;
        if self.silent {
            output.write_str(", and its peers are not notified")?;
        }
        Ok(())
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.count_fault(FaultKind::Offline, 1);
        if environment.begin_outage() {
            let broken_count =
                environment.break_connections(&|_, is_local| is_local || !self.silent);
            if self.silent {
                environment.count_fault(FaultKind::HalfOpenConnection, broken_count);
            }
        }
        environment.schedule_end(self.duration);
    }

    fn end(&self, environment: &mut dyn Environment) {
        environment.end_outage();
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let notifying = Self {
            silent: false,
            ..*self
        };
        Vec::from_iter(self.silent.then_some(notifying.into()))
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = ResetConnections {
            client: self.client,
        };
        Some(WeakerFault {
            kind: FaultKind::ConnectionReset,
            at,
            action: weaker.into(),
        })
    }
}
