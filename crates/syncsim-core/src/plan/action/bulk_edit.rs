//! One step that stands for many ordinary edits.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::edit::EditIntent;
use super::environment::Environment;
use super::kind::{ActionKind, Fields, WeakerFault};
use crate::id::{ClientId, NodeId, NotebookId, StepId};
use crate::plan::limits::{LimitError, MAX_BULK_EDIT_COUNT};
use crate::time::{VirtualDuration, VirtualTime};

/// Repeats an edit. The repetitions have consecutive IDs, from that of the step on.
///
/// It is only a notation: see [`Plan::expand_bulk_steps`](crate::plan::Plan::expand_bulk_steps).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BulkEdit {
    /// The intent of each repetition.
    pub edit: EditIntent,
    /// From 1 to [`MAX_BULK_EDIT_COUNT`].
    pub count: u32,
    /// The edits are spread evenly over this period, which ends early at the author's next edit step.
    pub duration: VirtualDuration,
}

impl ActionKind for BulkEdit {
    fn get_name(&self) -> &'static str {
        "bulk_edit"
    }

    fn find_node(&self) -> Option<NodeId> {
        self.edit.find_node()
    }

    fn get_fields(&mut self) -> Fields<'_> {
        Fields::new(Some(&mut self.edit.client), Some(&mut self.duration))
    }

    fn find_membership(&self) -> Option<(ClientId, NotebookId)> {
        self.edit.find_membership()
    }

    fn set_notebook(&mut self, notebook: NotebookId) {
        self.edit.set_notebook(notebook);
    }

    fn write_description(&self, output: &mut Formatter<'_>, id: StepId) -> fmt::Result {
        self.edit.write_description(output, id)?;
        write!(output, ", {} times", self.count)?;
        if self.duration > VirtualDuration::ZERO {
            write!(output, " within {}", self.duration)?;
        }
        let last_id = id.0.saturating_add(self.count.saturating_sub(1));
        write!(output, " (up to edit {last_id})")
    }

    fn check_values(&self) -> Result<(), LimitError> {
        if !(1..=MAX_BULK_EDIT_COUNT).contains(&self.count) {
            return Err(LimitError::BulkEditCount(self.count));
        }
        self.edit.check_values()
    }

    fn begin(&self, _: &mut dyn Environment) {
        unreachable!("an execution refuses a plan whose bulk steps are not expanded");
    }

    fn restarts_process(&self) -> bool {
        false
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
