//! A client that gets access to a notebook.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, NotebookId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::VirtualTime;

/// The client becomes a member of one of its notebooks now, not at time 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::grant", deny_unknown_fields)]
pub struct Grant {
    /// The new member.
    pub client: ClientId,
    /// One of the notebooks that the plan lists for `client`.
    pub notebook: NotebookId,
}

impl ActionKind for Grant {
    declare_properties! {
        name: "grant",
        node: client,
        client: client,
        membership: (client, notebook),
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(
            output,
            "{} is granted access to {}",
            self.client, self.notebook
        )
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.withhold_access(self.notebook);
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_changed = environment.grant_access(self.notebook);
        environment.count_fault(FaultKind::Grant, has_changed.into());
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
