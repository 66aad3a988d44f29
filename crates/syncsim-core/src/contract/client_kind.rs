//! The kinds of client in one build, such as a phone app and a web app, each with its own contract.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    AcknowledgementLevel, Check, ClientShare, Contract, EditKind, FaultKind, PreviousVersion,
    RestorePolicy, TransportMode,
};
use crate::time::VirtualDuration;

/// Defines [`ClientKind`] with the keys of [`Contract`] that may differ between kinds. It cannot
/// hold a `Contract`, because no type of the runner protocol may be recursive.
macro_rules! define_client_kind {
    ($($(#[$attribute:meta])* $key:ident: $type:ty,)+) => {
        /// One kind of client, with its values of the contract's keys that concern a client.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct ClientKind {
            /// Its name and its number of clients.
            pub share: ClientShare,
            $(
                #[doc = concat!("See [`Contract::", stringify!($key), "`].")]
                $(#[$attribute])*
                pub $key: $type,
            )+
        }

        impl ClientKind {
            /// Returns the kind whose clients have `contract`.
            pub fn new(share: ClientShare, contract: &Contract) -> Self {
                Self {
                    share,
                    $($key: contract.$key.to_owned(),)+
                }
            }
        }

        impl Contract {
            /// Returns the contract that the build would have if `kind` were its only client.
            pub fn create_kind_contract(&self, kind: &ClientKind) -> Self {
                Self {
                    $($key: kind.$key.to_owned(),)+
                    client_kinds: Vec::new(),
                    ..self.clone()
                }
            }
        }
    };
}

define_client_kind! {
    transport_mode: TransportMode,
    transport_timeout: VirtualDuration,
    edit_kinds: BTreeSet<EditKind>,
    acknowledgement_levels: BTreeSet<AcknowledgementLevel>,
    rejects_edits: bool,
    forbids_interleaving: bool,
    max_convergence_time: VirtualDuration,
    idle_budget: u32,
    survived_faults: BTreeSet<FaultKind>,
    previous_versions: Vec<PreviousVersion>,
    max_client_process_count: u32,
    persistence_delay: VirtualDuration,
    partial_cache: bool,
    disabled_checks: BTreeSet<Check>,
    resumes_acknowledgements: bool,
    restore_policy: RestorePolicy,
    hides_revoked_notebooks: bool,
    exits_on_storage_error: bool,
    #[doc(hidden)]
    #[serde(skip)]
    part_transport_timeouts: BTreeMap<(u32, Option<String>), VirtualDuration>,
}

impl Contract {
    /// Returns the index of the kind `name` in `client_kinds`.
    pub fn find_client_kind(&self, name: &str) -> Option<usize> {
        let mut kinds = self.client_kinds.iter();
        kinds.position(|kind| kind.share.name == name)
    }

    /// Returns the name and the contract of each kind of client.
    pub fn list_kind_contracts(&self) -> impl Iterator<Item = (&str, Self)> {
        let kinds = self.client_kinds.iter();
        kinds.map(|kind| (kind.share.name.as_str(), self.create_kind_contract(kind)))
    }

    /// Returns what a system promises whose clients have `kind_contracts`, or `None` without any.
    /// It survives the faults that all of them survive, and has the edit kinds that any has.
    pub fn combine_kinds<'a>(kind_contracts: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        let mut kind_contracts = kind_contracts.into_iter();
        let mut contract = kind_contracts.next()?.clone();
        for other in kind_contracts {
            contract.weaken_system_promises(other);
            contract.weaken_client_promises(other);
            contract.edit_kinds.extend(other.edit_kinds.iter().cloned());
            // The backend has each version that some kind has, and is as incomplete as any kind.
            for (index, version) in other.previous_versions.iter().cloned().enumerate() {
                let Some(combined) = contract.previous_versions.get_mut(index) else {
                    contract.previous_versions.push(version);
                    continue;
                };
                combined.missing_fields.extend(version.missing_fields);
                combined
                    .missing_edit_kinds
                    .extend(version.missing_edit_kinds);
            }
        }
        Some(contract)
    }

    /// Lowers what concerns both clients and services to what `other` survives and promises too.
    pub fn weaken_system_promises(&mut self, other: &Self) {
        self.survived_faults
            .retain(|fault| other.survived_faults.contains(fault));
        if other.transport_mode == TransportMode::Ordered {
            self.transport_mode = TransportMode::Ordered;
        }
        if other.restore_policy == RestorePolicy::Reset {
            self.restore_policy = RestorePolicy::Reset;
        }
        self.max_convergence_time = self.max_convergence_time.max(other.max_convergence_time);
        self.transport_timeout = self.transport_timeout.max(other.transport_timeout);
        self.idle_budget = self.idle_budget.max(other.idle_budget);
        self.exits_on_storage_error |= other.exits_on_storage_error;
        self.rejects_edits |= other.rejects_edits;
        self.disabled_checks.extend(&other.disabled_checks);
        self.fault_points.extend(other.fault_points.iter().cloned());
        self.sometimes_assertions
            .extend(other.sometimes_assertions.iter().cloned());
    }

    /// Lowers what concerns only clients to what `other` promises too.
    pub fn weaken_client_promises(&mut self, other: &Self) {
        self.acknowledgement_levels
            .retain(|level| other.acknowledgement_levels.contains(level));
        self.persistence_delay = self.persistence_delay.max(other.persistence_delay);
        self.max_client_process_count = self
            .max_client_process_count
            .min(other.max_client_process_count);
        self.partial_cache |= other.partial_cache;
        self.resumes_acknowledgements &= other.resumes_acknowledgements;
        self.forbids_interleaving &= other.forbids_interleaving;
        self.hides_revoked_notebooks &= other.hides_revoked_notebooks;
        self.isolates_notebooks &= other.isolates_notebooks;
    }
}
