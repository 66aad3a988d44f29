//! The services, versions and client processes that a contract declares.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    ClientShare, ClientShareError, ConflictPolicy, ConflictScope, Contract, DeletionPolicy,
    EditKind, FaultKind, ItemEffect, OptionalEditKind,
};
use crate::index::{MAX_NODE_PROCESS_COUNT, MAX_PROCESS_NAME_BYTES};

/// The limit of a contract's `previous_versions`.
pub const MAX_PREVIOUS_VERSION_COUNT: usize = 8;
/// The creation of a note or a row writes these fields, so every version has them.
const CREATED_FIELDS: [&str; 2] = ["title", "columns"];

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

    /// Checks that `services` have distinct host names, and are within their limit.
    pub fn check_names(services: &[Self]) -> Result<(), DeploymentError> {
        let mut names = BTreeSet::new();
        for (index, Self { name, .. }) in services.iter().enumerate() {
            let is_valid = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
            if !(1..=MAX_PROCESS_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_valid) {
                return Err(DeploymentError::ServiceName(index, name.clone()));
            } else if !names.insert(name) {
                return Err(DeploymentError::RepeatedService(index, name.clone()));
            } else if index == MAX_NODE_PROCESS_COUNT {
                return Err(DeploymentError::ServiceCount(services.len()));
            }
        }
        Ok(())
    }
}

/// A version of the engine that some devices still run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PreviousVersion {
    /// The fields of items that it neither edits nor shows, for a schema as `COLLECTION.FIELD`. It
    /// reads them as empty.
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

    /// Returns whether `missing_fields` has `field`. A built-in model has no `collection`.
    pub fn lacks_field(&self, collection: Option<&str>, field: &str) -> bool {
        let mut names = self.missing_fields.iter();
        names.any(|name| match name.split_once('.') {
            Some(parts) => collection.is_some_and(|collection| parts == (collection, field)),
            None => collection.is_none() && name == field,
        })
    }

    /// Returns whether a client of this version may get an edit of `kind`.
    pub fn has_edit_kind(&self, kind: &EditKind) -> bool {
        let properties = kind.get_properties();
        // An optional kind may write any field.
        (self.is_complete() || OptionalEditKind::from_edit_kind(kind).is_none())
            && properties
                .collection
                .is_none_or(|collection| self.has_collection(collection))
            && !self.missing_edit_kinds.contains(properties.name)
            && !(properties.field)
                .is_some_and(|field| self.lacks_field(properties.collection, field))
    }

    /// Returns the policy of each collection of which this version does not show every field.
    fn list_partial_policies(&self, contract: &Contract) -> impl Iterator<Item = ConflictPolicy> {
        let kinds = contract.edit_kinds.iter();
        let kinds = kinds.filter(|kind| !self.has_edit_kind(kind));
        kinds.map(EditKind::get_properties).filter_map(|kind| {
            let field = kind.field?;
            let Some((schema, name)) = contract.schema.as_ref().zip(kind.collection) else {
                return (!CREATED_FIELDS.contains(&field)).then_some(contract.conflict_policy);
            };
            let is_partial = self.lacks_field(Some(name), field) && self.has_collection(name);
            Some(schema.find_collection(name).filter(|_| is_partial)?.policy)
        })
    }

    fn has_collection(&self, name: &str) -> bool {
        let mut kinds = self.missing_edit_kinds.iter();
        !kinds.any(|kind| {
            kind.strip_prefix("create(")
                .and_then(|text| text.strip_suffix(')'))
                == Some(name)
        })
    }

    /// Returns whether a client of this version may get an edit of `kind`, although it lacks a field.
    /// Under `UpdateWins`, its reads would not tell whether a deletion follows an update of that field.
    pub fn may_make_edit(&self, kind: &EditKind, contract: &Contract) -> bool {
        let is_update_winning =
            |policy: ConflictPolicy| policy.deletion == DeletionPolicy::UpdateWins;
        self.has_edit_kind(kind)
            && (kind.get_properties().effect != ItemEffect::Delete
                || !self.list_partial_policies(contract).any(is_update_winning))
    }

    /// Returns the kind of `contract` that a client gets in place of one that it lacks.
    pub fn find_substitute_kind<'a>(&self, contract: &'a Contract) -> Option<&'a EditKind> {
        let kinds = contract.edit_kinds.iter();
        kinds
            .filter(|kind| self.has_edit_kind(kind))
            .min_by_key(|kind| match kind.get_properties().effect {
                ItemEffect::Update => 0,
                ItemEffect::Create => 1,
                ItemEffect::Delete => 2,
            })
    }

    fn check_names(&self, index: usize, contract: &Contract) -> Result<(), DeploymentError> {
        let kinds = || contract.edit_kinds.iter().map(EditKind::get_properties);
        let fields: BTreeSet<_> = match &contract.schema {
            Some(schema) => schema.list_field_names().collect(),
            None => (kinds().filter_map(|kind| kind.field))
                .filter(|field| !CREATED_FIELDS.contains(field))
                .map(String::from)
                .collect(),
        };
        let names =
            kinds().filter(|kind| kind.effect != ItemEffect::Create || kind.collection.is_some());
        let names: BTreeSet<_> = names.map(|kind| kind.name.to_owned()).collect();
        for (key, declared_names, known_names) in [
            ("missing_fields", &self.missing_fields, fields),
            ("missing_edit_kinds", &self.missing_edit_kinds, names),
        ] {
            let mut declared_names = declared_names.iter();
            if let Some(name) = declared_names.find(|name| !known_names.contains(*name)) {
                return Err(DeploymentError::UnknownName {
                    index,
                    key,
                    name: name.clone(),
                    known_names: known_names.into_iter().collect(),
                });
            }
        }
        Ok(())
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

/// Why the services or versions of a contract are impossible. Indexes count from 0.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum DeploymentError {
    #[error(
        "`services[{0}]` has the name {1:?}, expected a host name: 1 to {MAX_PROCESS_NAME_BYTES} \
         lowercase letters, digits, `-`, `_` and `.`"
    )]
    ServiceName(usize, String),
    #[error("`services[{0}]` repeats the name {1:?}")]
    RepeatedService(usize, String),
    #[error("`services` has {0} entries; the limit is {MAX_NODE_PROCESS_COUNT}")]
    ServiceCount(usize),
    #[error("`previous_versions` has {0} entries; the limit is {MAX_PREVIOUS_VERSION_COUNT}")]
    VersionCount(usize),
    #[error("`previous_versions[{index}].{key}` has {name:?}, expected one of {known_names:?}")]
    UnknownName {
        index: usize,
        key: &'static str,
        name: String,
        known_names: Vec<String>,
    },
    #[error("`previous_versions[{0}]` lacks every edit kind of the contract")]
    NoEditKind(usize),
    #[error(
        "`previous_versions[{0}]` lacks a field or an edit kind, so its clients must restart with a \
         newer version, but `survived_faults` lacks `client_crash`"
    )]
    ImpossibleUpgrade(usize),
    #[error(
        "`previous_versions[{0}]` lacks a field of items that conflict as a whole, so no version of \
         such an item is defined; that needs the scope `per_field`"
    )]
    PartialRow(usize),
    #[error(transparent)]
    ClientShare(#[from] ClientShareError),
}

impl Contract {
    /// Checks `services`, `previous_versions` and `client_kinds`.
    pub fn check_deployment(&self) -> Result<(), DeploymentError> {
        Service::check_names(&self.services)?;
        if self.previous_versions.len() > MAX_PREVIOUS_VERSION_COUNT {
            return Err(DeploymentError::VersionCount(self.previous_versions.len()));
        }
        if !self.client_kinds.is_empty() {
            // The versions of each kind were checked before the kinds were combined.
            let shares = self.client_kinds.iter().map(|kind| &kind.share);
            return Ok(ClientShare::check_all(shares)?);
        }
        let can_restart = self.survived_faults.contains(&FaultKind::ClientCrash);
        for (index, version) in self.previous_versions.iter().enumerate() {
            version.check_names(index, self)?;
            if version.find_substitute_kind(self).is_none() {
                return Err(DeploymentError::NoEditKind(index));
            } else if !version.is_complete() && !can_restart {
                return Err(DeploymentError::ImpossibleUpgrade(index));
            } else if (version.list_partial_policies(self))
                .any(|policy| policy.scope != ConflictScope::PerField)
            {
                return Err(DeploymentError::PartialRow(index));
            }
        }
        Ok(())
    }

    /// Returns what faults of `kind` need besides `survived_faults`, if this contract lacks it.
    pub fn find_missing_declaration(&self, kind: FaultKind) -> Option<&'static str> {
        if kind == FaultKind::Upgrade && self.previous_versions.is_empty() {
            Some("needs --previous-engine, or `previous_versions` in the contract")
        } else if kind == FaultKind::ServiceCrash && self.services.len() < 2 {
            Some("needs several services")
        } else if kind == FaultKind::DelayedWriteLoss
            && self.survived_faults.contains(&kind)
            && !self.survived_faults.contains(&FaultKind::StorageError)
        {
            Some("needs the fault `storage_error`")
        } else {
            None
        }
    }
}
