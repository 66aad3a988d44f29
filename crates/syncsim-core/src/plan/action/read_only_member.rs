//! A member of a notebook that may only read it.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Action;
use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, NotebookId, StepId};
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
    fn get_name(&self) -> &'static str {
        "read_only_member"
    }

    fn find_node(&self) -> Option<NodeId> {
        Some(self.client.into())
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.client), None)
    }

    fn find_membership(&self) -> Option<(ClientId, NotebookId)> {
        Some((self.client, self.notebook))
    }

    fn set_notebook(&mut self, notebook: NotebookId) {
        self.notebook = notebook;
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
