//! Connections that close at both ends.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Action;
use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, StepId};
use crate::time::VirtualTime;

/// The client's connections close at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::reset_connections", deny_unknown_fields)]
pub struct ResetConnections {
    /// The client at one end of each connection.
    pub client: ClientId,
}

impl ResetConnections {
    pub(super) fn create_weaker_fault(client: ClientId, at: VirtualTime) -> WeakerFault {
        WeakerFault {
            kind: FaultKind::ConnectionReset,
            at,
            action: Self { client }.into(),
        }
    }
}

impl ActionKind for ResetConnections {
    fn get_name(&self) -> &'static str {
        "connection_reset"
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(self.client.into())
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.client), None)
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "the connections of {} are reset", self.client)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let broken_count = environment.break_connections(&|_, _| true);
        environment.count_fault(FaultKind::ConnectionReset, broken_count);
    }

    fn restarts_process(&self) -> bool {
        false
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        Vec::new()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
