//! An edit of a user.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::environment::Environment;
use super::kind::{ActionKind, WeakerFault, declare_properties};
use crate::contract::EditKind;
use crate::id::{ClientId, ItemId, NotebookId, StepId};
use crate::plan::limits::{LimitError, MAX_EDIT_BYTES, check_id};
use crate::time::VirtualTime;

/// An edit as the plan states it. The model resolves it against what the author sees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EditIntent {
    /// The author.
    pub client: ClientId,
    /// A notebook of the author.
    pub notebook: NotebookId,
    /// What the edit does.
    pub kind: EditKind,
    /// The item to change, which has the number of the step that creates it. If the author does not
    /// see it, the model picks a visible item, or creates one.
    pub target: Option<ItemId>,
    /// Selects the position, tag, column or parent. 0 is the simplest choice.
    pub selector: u32,
    /// The approximate size of the inserted or deleted content.
    pub size_bytes: u32,
    /// Whether written text has characters outside ASCII.
    pub non_ascii: bool,
}

impl ActionKind for EditIntent {
    declare_properties! {
        name: "edit",
        node: client,
        client: client,
        membership: (client, notebook),
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, id: StepId) -> fmt::Result {
        let target = self
            .target
            .map_or("an item".to_owned(), |item| item.to_string());
        let encoding = if self.non_ascii { " non-ASCII" } else { "" };
        let properties = self.kind.get_properties();
        // The name comes last, because a custom one may look like a placeholder.
        let operation = (properties.description)
            .replace("{item}", &ItemId(id.0).to_string())
            .replace("{target}", &target)
            .replace("{encoding}", encoding)
            .replace("{collection}", properties.collection.unwrap_or_default())
            .replace("{field}", properties.field.unwrap_or_default())
            .replace("{name}", &format!("{:?}", properties.name));
        write!(
            output,
            "{} {operation} in {} (edit {})",
            self.client, self.notebook, id.0
        )
    }

    fn check_values(&self) -> Result<(), LimitError> {
        if self.size_bytes > MAX_EDIT_BYTES {
            return Err(LimitError::EditSize(self.size_bytes));
        }
        check_id("item", self.target.unwrap_or_default().0)
    }

    fn begin(&self, environment: &mut dyn Environment) {
        environment.queue_edit();
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
