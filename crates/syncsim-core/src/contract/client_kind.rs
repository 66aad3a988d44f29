//! The kinds of client in one build, such as a phone app and a web app, each with its own contract.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    AcknowledgementLevel, Check, Contract, EditKind, FaultKind, PreviousVersion, RestorePolicy,
    TransportMode,
};
use crate::time::VirtualDuration;

/// The limit of the kinds of client in one build.
pub const MAX_CLIENT_KIND_COUNT: usize = 8;
/// The limit of the name of a kind of client.
pub const MAX_CLIENT_KIND_NAME_BYTES: usize = 32;
/// The limit of [`ClientShare::weight`].
pub const MAX_CLIENT_KIND_WEIGHT: u32 = 1_000_000;

/// The name of a kind of client, and how many of a plan's clients it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientShare {
    /// Plans, traces and problems name the kind by it.
    pub name: String,
    /// Relative to the weights of the other kinds.
    pub weight: u32,
    /// The most clients of this kind in one plan.
    pub max_count: Option<u32>,
}

/// Why no plan can be made for some kinds of client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum ClientShareProblem {
    #[error(
        "has the name {0:?}, expected 1 to {MAX_CLIENT_KIND_NAME_BYTES} lowercase letters, \
         digits, `-` and `_`"
    )]
    Name(String),
    #[error("repeats the name {0:?}")]
    RepeatedName(String),
    #[error("has the weight {0}, expected 1 to {MAX_CLIENT_KIND_WEIGHT}")]
    Weight(u32),
    #[error("has the max_count 0, expected at least 1")]
    ZeroCount,
    #[error("exceeds the limit of {MAX_CLIENT_KIND_COUNT} kinds")]
    KindCount,
    #[error(
        "has a max_count, as has every other kind; one kind must have none, so that it takes the \
         remaining clients of a scenario"
    )]
    NoUnlimitedKind,
}

/// The index of a kind of client, and its problem.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`clients[{0}]` {1}")]
pub struct ClientShareError(pub usize, pub ClientShareProblem);

impl ClientShare {
    /// Returns whether `name` is valid for a kind of client.
    pub fn is_valid_name(name: &str) -> bool {
        let is_valid = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        (1..=MAX_CLIENT_KIND_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_valid)
    }

    /// Checks that `shares` have distinct names, and can be given any number of clients.
    pub fn check_all<'a>(
        shares: impl IntoIterator<Item = &'a Self>,
    ) -> Result<(), ClientShareError> {
        let mut names = BTreeSet::new();
        let mut has_unlimited_kind = false;
        for (index, share) in shares.into_iter().enumerate() {
            has_unlimited_kind |= share.max_count.is_none();
            let problem = if index == MAX_CLIENT_KIND_COUNT {
                ClientShareProblem::KindCount
            } else if !Self::is_valid_name(&share.name) {
                ClientShareProblem::Name(share.name.clone())
            } else if !names.insert(&share.name) {
                ClientShareProblem::RepeatedName(share.name.clone())
            } else if !(1..=MAX_CLIENT_KIND_WEIGHT).contains(&share.weight) {
                ClientShareProblem::Weight(share.weight)
            } else if share.max_count == Some(0) {
                ClientShareProblem::ZeroCount
            } else {
                continue;
            };
            return Err(ClientShareError(index, problem));
        }
        if names.is_empty() || has_unlimited_kind {
            return Ok(());
        }
        let problem = ClientShareProblem::NoUnlimitedKind;
        Err(ClientShareError(names.len() - 1, problem))
    }
}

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
