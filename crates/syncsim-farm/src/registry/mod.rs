//! The registry: the farm's current certificates, revocations and store addresses.
//!
//! The authority signs each version. Any process may pass it on, and each keeps the newest that it
//! has seen, so a change needs no quorum and takes effect on a farm that has no leader.
//!
//! | Received registry | It replaces the known one if |
//! | --- | --- |
//! | From an authority that is neither the known one nor its successor | Never |
//! | From a successor of the known authority | Always, unless it lacks a revocation and its rotation is provisional |
//! | From the known authority | Its version is greater, and no holder's record is older. A worker or client also takes one with a later store node. |
//!
//! A store node keeps enforcing each revocation that the new registry lacks, until the authority has
//! adopted it.

mod certificate;
mod expiry;
mod signed;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use self::certificate::format_revocation_ids;
pub use self::certificate::{Certificate, InvalidCertificate, Issuance};
pub use self::expiry::{EXPIRY_WARNING_PERIOD, Expiry};
pub use self::signed::{RegistryError, SignedRegistry};
pub use self::view::ViewSettings;
use crate::id::{ClusterId, StoreId};
use crate::identity::Identity;

pub const REGISTRY_FILE_NAME: &str = "registry.json";
/// A store node's copy beside its certificate, which no procedure overwrites or deletes.
pub const ENFORCED_REGISTRY_FILE_NAME: &str = "enforced-registry.json";
/// The generation of a holder's first key.
pub const FIRST_GENERATION: u64 = 1;
/// A store node's generation must fit into the upper bits of its boot IDs.
pub const MAX_GENERATION: u64 = 16_000;

/// A random number, because two copies of the authority's directory share no counter and no clock.
pub type RevocationId = u32;
pub type HolderRecords = BTreeMap<Identity, HolderRecord>;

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
    pub holders: HolderRecords,
    /// Whether the authority was rotated without an answer from a majority of the store nodes, and
    /// has had none since. They may have revocations that a restored `authority/` lacks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rotation_provisional: bool,
    /// Without them, every holder gets the whole registry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub view_settings: Option<ViewSettings>,
    /// Whether this is only a team's view of the registry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_view: bool,
}

/// What the authority has decided about one store node, one team or the workers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderRecord {
    /// Certificates of lower generations are revoked.
    pub min_generation: u64,
    /// Each revocation of a team or the workers also ends every key that `certificates` lacks
    /// and whose issuer did not know of it, whatever its generation.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revocation_ids: BTreeSet<RevocationId>,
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

    pub(crate) fn find_certificate(&self, certificate: &Certificate) -> Option<&Certificate> {
        (self.certificates.iter()).find(|listed| listed.has_same_key(certificate))
    }

    pub(crate) fn revokes(&self, certificate: &Certificate) -> bool {
        let is_uninformed = (certificate.known_revocation_ids.as_ref())
            .is_some_and(|known_ids| !self.revocation_ids.is_subset(known_ids));
        (certificate.issuance.generation < self.min_generation || is_uninformed)
            && self.find_certificate(certificate).is_none()
    }

    /// Returns whether a revocation that `other` lacks was made without knowing one of its keys.
    pub(crate) fn has_missed_key_of(&self, other: &Self) -> bool {
        !self.revocation_ids.is_subset(&other.revocation_ids)
            && (other.certificates.iter())
                .any(|key| self.find_certificate(key).is_none() && !self.revokes(key))
    }

    fn has_revocations_of(&self, other: &Self) -> bool {
        self.min_generation >= other.min_generation
            && self.revocation_ids.is_superset(&other.revocation_ids)
    }

    fn supersedes(&self, known: &Self) -> bool {
        // A command of an earlier release drops the IDs.
        let lacks_only_ids = self.revocation_ids.is_empty()
            && !(self.certificates.iter()).any(|certificate| known.revokes(certificate));
        self.get_precedence() >= known.get_precedence()
            && (self.has_revocations_of(known) || lacks_only_ids)
    }

    /// Returns the certificates that no revocation of `other` ends.
    pub(crate) fn list_unrevoked_certificates(&self, other: &Self) -> Vec<Certificate> {
        let is_informed = self.has_revocations_of(other);
        let certificates = self.certificates.iter().cloned();
        Vec::from_iter(certificates.filter(|own| is_informed || !other.revokes(own)))
    }

    /// Adopts the revocations of `other`, and of its keys only `other_certificates`.
    pub(crate) fn merge_keys(&mut self, other: &Self, other_certificates: Vec<Certificate>) {
        let had_key = !self.certificates.is_empty() || !other.certificates.is_empty();
        self.certificates = self.list_unrevoked_certificates(other);
        for certificate in other_certificates {
            match (self.certificates.iter_mut()).find(|own| own.has_same_key(&certificate)) {
                Some(own) if own.issuance < certificate.issuance => *own = certificate,
                Some(_) => {}
                None => self.certificates.push(certificate),
            }
        }
        (self.certificates).sort_by_key(|certificate| certificate.issuance.generation);
        self.revocation_ids.extend(&other.revocation_ids);
        self.revoke_below(other.min_generation);
        let newest_generation = (self.certificates.last())
            .map_or(self.min_generation.saturating_sub(1), |newest| {
                newest.issuance.generation
            });
        self.generation = self.generation.max(newest_generation);
        // Nodes of earlier releases compare only generations.
        if had_key && self.certificates.is_empty() {
            self.revoke_below(self.generation.saturating_add(1));
        }
    }

    /// Keeps every revocation and every unrevoked key of both records.
    pub(crate) fn merge(&mut self, other: &Self) {
        if other.get_precedence() > self.get_precedence() {
            self.address.clone_from(&other.address);
        }
        (self.revoked_addresses).extend(other.revoked_addresses.iter().cloned());
        self.generation = self.generation.max(other.generation);
        self.version = self.version.max(other.version);
        self.merge_keys(other, other.list_unrevoked_certificates(self));
    }
}

impl Registry {
    /// Returns the current certificate of the key and identity that `certificate` has.
    pub fn find_certificate(&self, certificate: &Certificate) -> Option<&Certificate> {
        (self.holders.get(certificate.identity.as_ref()?)?).find_certificate(certificate)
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
        // A view says nothing of the teams whose keys it does not list.
        let is_relevant = |(identity, _): &(&Identity, _)| {
            !(self.is_view && identity.is_team())
                || (self.holders.get(identity)).is_some_and(|own| !own.certificates.is_empty())
        };
        let known_records = || known.holders.iter().filter(is_relevant);
        let has_revocations =
            || known_records().all(|(identity, record)| self.has_revocations(identity, record));
        let has_record = |(identity, known): (&Identity, &HolderRecord)| {
            (self.holders.get(identity)).is_some_and(|record| record.supersedes(known))
        };
        let is_rotated = self.authorities.len() > known.authorities.len();
        (is_rotated && (!self.is_rotation_provisional || has_revocations()))
            || (self.version > known.version && known_records().all(has_record))
    }

    /// Returns whether this registry has a later replacement of a store node than `known`, and
    /// every revocation of one. Both may lack other changes, as after the loss of all store nodes.
    pub(crate) fn has_later_store_than(&self, known: &Self) -> bool {
        let is_store = |(identity, _): &(&Identity, _)| matches!(identity, Identity::Store(_));
        let is_later = |(identity, record): (&Identity, &HolderRecord)| {
            (known.holders.get(identity)).is_some_and(|known| record.generation > known.generation)
        };
        (self.holders.iter().filter(is_store)).any(is_later)
            && (known.holders.iter().filter(is_store)).all(|(identity, record)| {
                (self.holders.get(identity)).is_some_and(|own| {
                    own.min_generation >= record.min_generation
                        && own.generation >= record.generation
                })
            })
    }

    /// Returns whether this registry has each revocation of `record`, which is about `identity`.
    pub(crate) fn has_revocations(&self, identity: &Identity, record: &HolderRecord) -> bool {
        (self
            .holders
            .get(identity)
            .unwrap_or(&HolderRecord::default()))
        .has_revocations_of(record)
    }

    /// Adopts the keys and revocations of `other`, so that the next version supersedes both.
    pub(crate) fn merge(&mut self, other: &Self) {
        for (identity, other_record) in &other.holders {
            let record = self.holders.entry(identity.clone()).or_default();
            record.merge(other_record);
        }
        // Starting the views again would count every present team as informed.
        if (other.version > self.version || self.view_settings.is_none()) && !other.is_view {
            self.view_settings.clone_from(&other.view_settings);
        }
        self.version = self.version.max(other.version);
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
            view_settings: None,
            is_view: false,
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
