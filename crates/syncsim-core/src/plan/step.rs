//! One step of a plan, and its description.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::action::Action;
use super::topology::Topology;
use crate::id::StepId;
use crate::index::ProcessIndex;
use crate::time::VirtualTime;

/// An action and its time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// It keys the step's random choices, and names its edit.
    pub id: StepId,
    /// The time at which the action begins.
    pub at: VirtualTime,
    /// The edit, read or fault.
    pub action: Action,
    /// A process of the node that `action` names. It makes the edit or the read, crashes or is the tab. Any
    /// other fault applies to its device. `None` means the node's main process.
    #[serde(default)]
    pub process: Option<ProcessIndex>,
}

impl Step {
    /// Returns the number of consecutive IDs that the step has: one for each edit of a bulk step, and otherwise 1.
    pub fn count_ids(&self) -> u32 {
        match &self.action {
            Action::BulkEdit(bulk) => bulk.count,
            _ => 1,
        }
    }

    /// Returns whether `id` is among those IDs.
    pub fn has_id(&self, id: StepId) -> bool {
        id >= self.id && id.0 - self.id.0 < self.count_ids()
    }

    /// Returns one line that says what the step does, without its time. It has the name that the plan's
    /// `topology` gives to the step's process, and the kind of its client.
    pub fn describe_action(&self, topology: Option<&Topology>) -> String {
        fmt::from_fn(|formatter| self.write_action(formatter, topology)).to_string()
    }

    fn write_action(&self, output: &mut Formatter<'_>, topology: Option<&Topology>) -> fmt::Result {
        self.action.as_kind().write_description(output, self.id)?;
        if let Some(process) = self.process {
            match topology.and_then(|topology| topology.processes.get(process.0 as usize)) {
                Some(plan) if !plan.name.is_empty() => write!(output, " ({})", plan.name)?,
                _ => write!(output, " ({process})")?,
            }
        }
        let client = self.action.list_clients().next();
        let kind = client.and_then(|client| topology?.find_client_kind(client.into()));
        kind.map_or(Ok(()), |name| write!(output, " [{name}]"))
    }
}

impl Display for Step {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "at {}: ", self.at)?;
        self.write_action(formatter, None)
    }
}
