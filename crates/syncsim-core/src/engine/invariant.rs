//! An engine's own invariants over the backend and all clients.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
pub use serde_json::{Value as JsonValue, json};

use crate::contract::AcknowledgementLevel;
use crate::id::{ClientId, EditId, NotebookId};

type InvariantCheck<'a> = dyn Fn(&SystemState) -> Option<String> + 'a;

/// A condition that must hold throughout an execution. A violation fails the `model` oracle.
pub struct Invariant<'a> {
    name: String,
    check: Box<InvariantCheck<'a>>,
    /// The index of the only kind of client whose states it gets.
    pub(crate) client_kind_index: Option<usize>,
}

impl<'a> Invariant<'a> {
    /// `name` is the failure kind. `check` returns a message if the state violates the invariant.
    pub fn new(
        name: impl Into<String>,
        check: impl Fn(&SystemState) -> Option<String> + 'a,
    ) -> Self {
        Self {
            name: name.into(),
            check: Box::new(check),
            client_kind_index: None,
        }
    }

    /// Restricts the invariant to plans with the kind of client `index`, and to the clients of that kind.
    #[doc(hidden)]
    pub fn restrict_to_client_kind(self, index: usize) -> Self {
        Self {
            client_kind_index: Some(index),
            ..self
        }
    }

    /// Returns the failure kind.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns a message if `system` violates the invariant.
    pub fn find_violation(&self, system: &SystemState) -> Option<String> {
        (self.check)(system)
    }
}

/// What [`Node::report_state`](super::Node::report_state) returned on each process at one instant. A
/// process that is stopped, suspended or waiting for a read or a blocking sync is left out, and so is
/// one that runs a separate previous build.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[non_exhaustive]
pub struct SystemState {
    /// Whether all faults have ended and the clients have had the time to converge. It stays false
    /// while a device runs a separate previous build.
    pub is_settled: bool,
    /// The state of the backend's main process.
    pub backend: Option<JsonValue>,
    /// The state of each other service, by its name.
    pub services: BTreeMap<String, JsonValue>,
    /// One entry for each process of each client.
    pub clients: Vec<ClientState>,
    /// The edits so far, in the order in which they were made.
    pub edits: Vec<EditStatus>,
}

/// The state of one process of a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct ClientState {
    /// The client of the process.
    pub client: ClientId,
    /// What it reported.
    pub state: JsonValue,
}

/// How far an edit has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[non_exhaustive]
pub struct EditStatus {
    /// The ID that `apply_edit` received.
    pub id: EditId,
    /// Its author.
    pub client: ClientId,
    /// Its notebook.
    pub notebook: NotebookId,
    /// The highest level at which it was acknowledged.
    pub acknowledgement: Option<AcknowledgementLevel>,
    /// Whether the engine has rejected it.
    pub is_rejected: bool,
}
