//! A member of a notebook that may only read it.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, NotebookId, StepId};
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::time::VirtualTime;

/// The client may only read one of its notebooks, in the whole execution. Its edits there are skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::read_only_member", deny_unknown_fields)]
pub struct ReadOnlyMember {
    /// The member.
    pub client: ClientId,
    /// One of the notebooks that the plan lists for `client`.
    pub notebook: NotebookId,
}

impl ActionKind for ReadOnlyMember {
    declare_properties! {
        name: "read_only_member",
        node: client,
        client: client,
        membership: (client, notebook),
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        write!(output, "{} may only read {}", self.client, self.notebook)
    }

    fn prepare(&self, environment: &mut dyn Environment) {
        environment.withhold_write_access(self.notebook);
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.count_fault(FaultKind::ReadOnlyMember, 1);
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
