//! A client that changes which items of a notebook it replicates.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::contract::FaultKind;
use crate::id::{ClientId, NotebookId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::limits::{LimitError, MAX_PREFIX_BYTES, MAX_PREFIX_COUNT};
use crate::time::VirtualTime;

/// In a plan with a [`Subscribe`] step, each ordinary value of the queried register starts with one of these.
pub const VALUE_PREFIXES: [&str; 3] = ["a-", "b-", "c-"];

/// The client replaces its query of one notebook. Unlike a fault, the query outlasts the barrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::subscribe", deny_unknown_fields)]
pub struct Subscribe {
    /// The subscriber.
    pub client: ClientId,
    /// One of the notebooks that the plan lists for `client`.
    pub notebook: NotebookId,
    /// Those of the [`Query`](crate::engine::Query). `None` subscribes to the whole notebook.
    pub prefixes: Option<Vec<String>>,
}

impl ActionKind for Subscribe {
    declare_properties! {
        name: "subscription",
        node: client,
        client: client,
        membership: (client, notebook),
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let Self {
            client, notebook, ..
        } = self;
        match &self.prefixes {
            None => write!(output, "{client} subscribes to all of {notebook}"),
            Some(prefixes) => write!(
                output,
                "{client} subscribes to the prefixes {prefixes:?} in {notebook}"
            ),
        }
    }

    fn check_values(&self) -> Result<(), LimitError> {
        let prefixes = self.prefixes.as_deref().unwrap_or_default();
        if prefixes.len() > MAX_PREFIX_COUNT {
            return Err(LimitError::PrefixCount(prefixes.len()));
        }
        match prefixes.iter().map(String::len).max() {
            Some(length) if length > MAX_PREFIX_BYTES => Err(LimitError::PrefixSize(length)),
            _ => Ok(()),
        }
    }

    fn begin(&self, environment: &mut dyn Environment) {
        let has_changed = environment.change_query(self.notebook, self.prefixes.as_deref());
        environment.count_fault(FaultKind::Subscription, has_changed.into());
    }

    fn list_simpler_actions(&self) -> Vec<Action> {
        let prefixes = self.prefixes.as_deref().unwrap_or_default();
        if prefixes.len() < 2 {
            return Vec::new();
        }
        let keep_prefix = |prefix: &String| Self {
            prefixes: Some(vec![prefix.clone()]),
            ..*self
        };
        prefixes.iter().map(keep_prefix).map(Action::from).collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
