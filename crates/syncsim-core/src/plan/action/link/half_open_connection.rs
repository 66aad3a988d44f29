//! Connections that break without both ends being notified.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, StepId};
use crate::plan::action::ResetConnections;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, Fields, WeakerFault, declare_properties};
use crate::plan::action::values::describe_node;
use crate::time::VirtualTime;

/// The client's connections stop delivering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::half_open_connections", deny_unknown_fields)]
pub struct HalfOpenConnections {
    /// The client at one end of each connection.
    pub client: ClientId,
    /// The node that sees them close at once. Any other does after the transport timeout.
    pub notified: Option<NodeId>,
}

impl ActionKind for HalfOpenConnections {
    declare_properties! {
        name: "half_open_connection",
        node: client,
        restarts_process: false,
    }

    fn get_fields(&mut self) -> Fields<'_> {
        let notified = self.notified.as_mut().and_then(NodeId::get_client_mut);
        Fields {
            clients: [Some(&mut self.client), notified],
            ..Fields::default()
        }
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let notified = self.notified.map_or("neither end".to_owned(), |node| {
            format!("only {}", describe_node(node))
        });
        write!(
            output,
            "the connections of {} become half-open; {notified} is notified",
            self.client
        )
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let broken_count = environment.break_connections(&|node, _| self.notified == Some(node));
        environment.count_fault(FaultKind::HalfOpenConnection, broken_count);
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
