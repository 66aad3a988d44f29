//! The services, versions and client processes that a contract declares.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A process of the backend, on a device of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Service {
    /// The host name by which other processes reach it.
    pub name: String,
    /// Whether the backend also works without it. Some plans then have no optional service.
    pub is_optional: bool,
}

impl Service {
    /// Returns a service that every plan has.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            is_optional: false,
        }
    }
}

/// A version of the engine that some devices still run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PreviousVersion {
    /// The fields of items that it neither edits nor shows. It reads them as a new item has them.
    pub missing_fields: BTreeSet<String>,
    /// The names of further edit kinds that it does not know.
    pub missing_edit_kinds: BTreeSet<String>,
    /// Whether it is another build, to which it is the newest version. `--previous-engine` sets it.
    pub is_separate_build: bool,
}

impl PreviousVersion {
    /// Returns whether the version can show every state. Any other is upgraded at the barrier.
    pub fn is_complete(&self) -> bool {
        self.missing_fields.is_empty() && self.missing_edit_kinds.is_empty()
    }
}

/// The order in which devices get a new version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpgradeOrder {
    /// No client ever has a newer version than any service.
    #[default]
    BackendFirst,
    /// A client may be newer than the backend, as with servers that their users host.
    Any,
}
