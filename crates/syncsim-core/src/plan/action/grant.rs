//! A client that gets access to a notebook.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Action;
use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use crate::contract::FaultKind;
use crate::id::{ClientId, NodeId, NotebookId, StepId};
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
    fn get_name(&self) -> &'static str {
        "grant"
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
