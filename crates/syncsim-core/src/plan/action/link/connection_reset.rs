//! Connections that close at both ends.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::VirtualTime;

/// The client's connections close at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::reset_connections", deny_unknown_fields)]
pub struct ResetConnections {
    /// The client at one end of each connection.
    pub client: ClientId,
}

impl ResetConnections {
    pub(in crate::plan) fn create_weaker_fault(client: ClientId, at: VirtualTime) -> WeakerFault {
        WeakerFault {
            kind: FaultKind::ConnectionReset,
            at,
            action: Self { client }.into(),
        }
    }
}

impl ActionKind for ResetConnections {
    declare_properties! {
        name: "connection_reset",
        node: client,
        client: client,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "the connections of {} are reset", self.client)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let broken_count = environment.break_connections(&|_, _| true);
        environment.count_fault(FaultKind::ConnectionReset, broken_count);
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
