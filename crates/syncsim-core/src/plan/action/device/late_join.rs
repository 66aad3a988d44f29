//! A client that joins late.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, StepId};
use crate::plan::action::Offline;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::VirtualTime;

/// The client starts for the first time now, not at time 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::join_late", deny_unknown_fields)]
pub struct JoinLate {
    /// The client that joins.
    pub client: ClientId,
}

impl ActionKind for JoinLate {
    declare_properties! {
        name: "late_join",
        node: client,
        client: client,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "{} starts for the first time", self.client)
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.begin_downtime();
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.end_downtime();
        environment.count_fault(FaultKind::LateJoin, 1);
    }

    fn find_weaker_fault(&self, at: VirtualTime) -> Option<WeakerFault> {
        let weaker = Offline {
            client: self.client,
            duration: at.into(),
            silent: false,
        };
        Some(WeakerFault {
            kind: FaultKind::Offline,
            at: VirtualTime::default(),
            action: weaker.into(),
        })
    }

    fn delays_first_start(&self) -> bool {
        true
    }
}
