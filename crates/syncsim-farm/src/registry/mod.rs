//! The registry: the farm's current certificates, revocations and store addresses.
//!
//! The authority signs each version. Any process may pass it on, and each keeps the newest that it
//! has seen, so a change needs no quorum and takes effect on a farm that has no leader.
//!
//! | Received registry | It replaces the known one if |
//! | --- | --- |
//! | From an authority that is neither the known one nor its successor | Never |
//! | From a successor of the known authority | Always, unless it lacks a revocation, and its rotation is provisional or came after this store node got the known one and without its answer |
//! | From the known authority | Its version is greater, and no holder's record is older |

mod certificate;
mod expiry;
mod signed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::certificate::{Certificate, InvalidCertificate, Issuance};
pub use self::expiry::{EXPIRY_WARNING_PERIOD, Expiry};
pub use self::signed::{RegistryError, SignedRegistry};
use crate::id::{ClusterId, StoreId};
use crate::identity::Identity;

pub const REGISTRY_FILE_NAME: &str = "registry.json";
/// A store node's copy beside its certificate, which no procedure overwrites or deletes.
pub const ENFORCED_REGISTRY_FILE_NAME: &str = "enforced-registry.json";
/// The generation of a holder's first key.
pub const FIRST_GENERATION: u64 = 1;
/// A store node's generation must fit into the upper bits of its boot IDs.
pub const MAX_GENERATION: u64 = 16_000;

/// The content that the authority signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registry {
    pub cluster_id: ClusterId,
    pub version: u64,
    /// Every authority that the farm has had. Each has certified the next, and the last is current.
    pub authorities: Vec<Certificate>,
    /// How long a new certificate is valid by default.
    #[serde(with = "humantime_serde")]
    pub validity: Duration,
    pub holders: BTreeMap<Identity, HolderRecord>,
    /// Whether the authority was rotated without an answer from a majority of the store nodes, and
    /// has had none since. They may have revocations that a restored `authority/` lacks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rotation_provisional: bool,
    /// The store nodes that have not answered the authority since a rotation, with the Unix time of
    /// that rotation in milliseconds.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub missed_rotation_millis: BTreeMap<StoreId, u64>,
}

/// What the authority has decided about one store node, one team or the workers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderRecord {
    /// Certificates of lower generations are revoked.
    pub min_generation: u64,
    /// The generation of the newest key.
    pub generation: u64,
    /// The registry version that last changed this record.
    pub version: u64,
    /// The current certificate of each key that is not revoked, from the oldest key to the newest.
    pub certificates: Vec<Certificate>,
    /// The address of a store node that has been replaced.
    pub address: Option<String>,
    /// Where a store node was when one of its keys was revoked.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_addresses: BTreeSet<String>,
}

impl HolderRecord {
    /// Revocations come first, so that no other change can undo one.
    fn get_precedence(&self) -> (u64, u64, u64) {
        (self.min_generation, self.generation, self.version)
    }

    pub(crate) fn revoke_below(&mut self, generation: u64) {
        self.min_generation = self.min_generation.max(generation);
        (self.certificates)
            .retain(|certificate| certificate.issuance.generation >= self.min_generation);
    }

    /// Keeps every revocation and every unrevoked key of both records.
    fn merge(&mut self, other: &Self) {
        if other.get_precedence() > self.get_precedence() {
            self.address.clone_from(&other.address);
        }
        (self.revoked_addresses).extend(other.revoked_addresses.iter().cloned());
        for certificate in &other.certificates {
            match (self.certificates.iter_mut()).find(|own| own.has_same_key(certificate)) {
                Some(own) if own.issuance < certificate.issuance => own.clone_from(certificate),
                Some(_) => {}
                None => self.certificates.push(certificate.clone()),
            }
        }
        (self.certificates).sort_by_key(|certificate| certificate.issuance.generation);
        self.generation = self.generation.max(other.generation);
        self.version = self.version.max(other.version);
        self.revoke_below(other.min_generation);
    }
}

impl Registry {
    /// Returns the current certificate of the key and identity that `certificate` has.
    pub fn find_certificate(&self, certificate: &Certificate) -> Option<&Certificate> {
        let record = self.holders.get(certificate.identity.as_ref()?)?;
        (record.certificates.iter()).find(|listed| listed.has_same_key(certificate))
    }

    pub fn is_revoked(&self, identity: &Identity, generation: u64) -> bool {
        (self.holders.get(identity)).is_some_and(|record| generation < record.min_generation)
    }

    /// Returns the address of node `id`, if it has been replaced.
    pub fn get_store_address(&self, id: StoreId) -> Option<&str> {
        self.holders.get(&Identity::Store(id))?.address.as_deref()
    }

    /// Returns the expiry of each holder's newest key.
    pub fn list_expiries(&self) -> impl Iterator<Item = Expiry> {
        self.holders.iter().filter_map(|(identity, record)| {
            Some(Expiry {
                identity: identity.clone(),
                time: record.certificates.last()?.expiry_time,
            })
        })
    }

    /// Returns whether this registry replaces `known`. It must have been verified with the
    /// current authority of `known`.
    pub(crate) fn supersedes(&self, known: &Self) -> bool {
        let has_record = |(identity, known): (&Identity, &HolderRecord)| {
            (self.holders.get(identity))
                .is_some_and(|record| record.get_precedence() >= known.get_precedence())
        };
        let is_rotated = self.authorities.len() > known.authorities.len();
        (is_rotated && (!self.is_rotation_provisional || self.has_revocations_of(known)))
            || (self.version > known.version && known.holders.iter().all(has_record))
    }

    pub(crate) fn has_revocations_of(&self, other: &Self) -> bool {
        other.holders.iter().all(|(identity, record)| {
            (record.min_generation.checked_sub(1))
                .is_none_or(|last| self.is_revoked(identity, last))
        })
    }

    /// Adopts the keys and revocations of `other`, so that the next version supersedes both.
    pub(crate) fn merge(&mut self, other: &Self) {
        for (identity, other_record) in &other.holders {
            let record = self.holders.entry(identity.clone()).or_default();
            record.merge(other_record);
        }
        self.version = self.version.max(other.version);
    }

    /// Adopts only the revocations of `other`, whose authority may no longer certify a key.
    pub(crate) fn merge_revocations(&mut self, other: &Self) {
        let revoked = (other.holders.iter()).filter(|(_, record)| record.min_generation > 0);
        for (identity, other_record) in revoked {
            let record = self.holders.entry(identity.clone()).or_default();
            record.revoke_below(other_record.min_generation);
            record.generation = record.generation.max(other_record.min_generation - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_registry() -> impl Strategy<Value = Registry> {
        let record =
            (0..4_u64, 1..4_u64, 0..4_u64).prop_map(|(min_generation, generation, version)| {
                HolderRecord {
                    min_generation,
                    generation,
                    version,
                    ..HolderRecord::default()
                }
            });
        let holders =
            prop::collection::btree_map((1..4_u64).prop_map(Identity::Store), record, 0..4);
        (0..6_u64, holders).prop_map(|(version, holders)| Registry {
            cluster_id: ClusterId(1),
            version,
            authorities: Vec::new(),
            validity: Duration::ZERO,
            holders,
            is_rotation_provisional: false,
            missed_rotation_millis: BTreeMap::new(),
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: prop::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn successor_never_undoes_a_revocation(known in generate_registry(), next in generate_registry()) {
            for identity in known.holders.keys().filter(|_| next.supersedes(&known)) {
                for generation in (0..4).filter(|&generation| known.is_revoked(identity, generation)) {
                    prop_assert!(next.is_revoked(identity, generation));
                }
            }
        }

        #[test]
        fn version_after_a_merge_supersedes_both_sides(left in generate_registry(), right in generate_registry()) {
            let mut merged = left.clone();
            merged.merge(&right);
            merged.version += 1;
            prop_assert!(merged.supersedes(&left) && merged.supersedes(&right));
            for (identity, record) in left.holders.iter().chain(&right.holders) {
                prop_assert!(merged.holders[identity].generation >= record.generation);
            }
            prop_assert!(!left.supersedes(&merged) && !right.supersedes(&merged));
        }
    }
}
