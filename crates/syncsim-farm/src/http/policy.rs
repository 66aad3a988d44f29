//! Decides whose certificate a peer has, and whether it is still valid.
//!
//! The registry lists the current certificate of each key. A peer that presents an earlier one for
//! such a key is judged by the current one, so a renewal or rotation needs no new files on its machine.

use rustls::pki_types::CertificateDer;

use crate::id::ClusterId;
use crate::identity::Identity;
use crate::registry::{Certificate, Expiry, HolderRecords, Registry, SignedRegistry};

/// Why a peer's certificate is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the certificate is not from the farm's current authority")]
    UnknownAuthority,
    #[error("the certificate of {0} has been revoked")]
    Revoked(Identity),
    #[error("{0}")]
    Expired(Expiry),
}

/// A verified certificate.
#[derive(Clone, Debug)]
pub(super) struct Credential {
    pub is_revoked: bool,
    pub expiry: Expiry,
}

/// What one version of the registry allows.
#[derive(Debug)]
pub(super) struct Policy {
    pub authority: Certificate,
    /// `None` until the farm's authority has signed one.
    pub registry: Option<SignedRegistry>,
    /// A store node's records from earlier registries, whose revocations `registry` lacks.
    pub retained_records: HolderRecords,
}

impl Policy {
    pub fn from_registry(registry: SignedRegistry) -> Self {
        Self {
            authority: registry.get_authority().clone(),
            registry: Some(registry),
            retained_records: HolderRecords::new(),
        }
    }

    /// Returns the next policy of `holder` in farm `cluster_id`, if it must enforce `registry`.
    pub fn create_successor(
        &self,
        cluster_id: ClusterId,
        holder: &Identity,
        registry: SignedRegistry,
    ) -> Option<Self> {
        let registry = match holder.is_team() {
            true => registry,
            false => registry.into_whole(self.get_registry())?,
        };
        let is_store = matches!(holder, Identity::Store(_));
        let is_replaced = match &self.registry {
            Some(known) => {
                registry.replaces(known)
                    || (!is_store
                        && registry.get_authority().has_same_key(&self.authority)
                        && registry.content.has_later_store_than(&known.content))
            }
            None => registry.is_trusted_by(cluster_id, &self.authority),
        };
        let mut successor = is_replaced.then(|| Self::from_registry(registry))?;
        // The authority asks no other holder, so nothing would end what a stolen key has revoked there.
        if is_store {
            for records in self.list_records() {
                successor.retain_records(records);
            }
        }
        Some(successor)
    }

    /// Keeps enforcing the revocations of `records` that the registry lacks.
    pub fn retain_records(&mut self, records: &HolderRecords) {
        for (identity, record) in records {
            if !(self.get_registry()).is_some_and(|known| known.has_revocations(identity, record)) {
                let retained = self.retained_records.entry(identity.clone()).or_default();
                retained.merge(record);
            }
        }
    }

    fn list_records(&self) -> impl Iterator<Item = &HolderRecords> {
        let current = self.get_registry().map(|registry| &registry.holders);
        current.into_iter().chain([&self.retained_records])
    }

    pub fn is_revoked(&self, certificate: &Certificate) -> bool {
        (self.list_records())
            .filter_map(|records| records.get(certificate.identity.as_ref()?))
            .any(|record| record.revokes(certificate))
    }

    pub fn get_registry(&self) -> Option<&Registry> {
        self.registry.as_ref().map(|registry| &registry.content)
    }

    /// Returns the credential of the holder of the first key of `chain`, even if it has expired or
    /// is revoked. The other certificates lead to an authority that this process has not heard of yet.
    pub fn authenticate(&self, chain: &[CertificateDer<'_>]) -> Result<Credential, Rejection> {
        let presented = chain
            .first()
            .and_then(|der| Certificate::from_der(der).ok());
        let presented = presented.ok_or(Rejection::UnknownAuthority)?;
        let listed = self
            .get_registry()
            .and_then(|registry| registry.find_certificate(&presented));
        let is_newer = listed.is_none_or(|listed| presented.issuance > listed.issuance);
        let certificate = match is_newer && is_issued(&self.authority, &presented, &chain[1..]) {
            true => &presented,
            false if listed.is_none() && self.was_revoked(&presented) => &presented,
            false => listed.ok_or(Rejection::UnknownAuthority)?,
        };
        Ok(Credential {
            is_revoked: self.is_revoked(certificate),
            expiry: Expiry {
                identity: certificate
                    .identity
                    .clone()
                    .ok_or(Rejection::UnknownAuthority)?,
                time: certificate.expiry_time,
            },
        })
    }

    /// Returns the credential of `chain` if it is valid now.
    pub fn admit(&self, chain: &[CertificateDer<'_>]) -> Result<Credential, Rejection> {
        let credential = self.authenticate(chain)?;
        if credential.is_revoked {
            return Err(Rejection::Revoked(credential.expiry.identity));
        }
        match credential.expiry.has_passed() {
            true => Err(Rejection::Expired(credential.expiry)),
            false => Ok(credential),
        }
    }

    /// Returns whether an earlier authority issued `certificate` for a key that is
    /// revoked. [`Self::admit`] rejects it, and its holder learns why.
    fn was_revoked(&self, certificate: &Certificate) -> bool {
        let mut authorities =
            (self.get_registry().into_iter()).flat_map(|known| &known.authorities);
        self.is_revoked(certificate)
            && authorities.any(|authority| is_issued(authority, certificate, &[]))
    }
}

/// Verifies the path from `authority` to `certificate`, at a time at which it had not expired.
fn is_issued(
    authority: &Certificate,
    certificate: &Certificate,
    intermediates: &[CertificateDer<'_>],
) -> bool {
    let verify = || {
        let anchors = [webpki::anchor_from_trusted_cert(&authority.der)?];
        let expiry_time = certificate
            .expiry_time
            .duration_since(std::time::UNIX_EPOCH);
        webpki::EndEntityCert::try_from(&certificate.der)?
            .verify_for_usage(
                &[webpki::ring::ECDSA_P256_SHA256],
                &anchors,
                intermediates,
                rustls::pki_types::UnixTime::since_unix_epoch(expiry_time.unwrap_or_default()),
                webpki::KeyUsage::client_auth(),
                None,
                None,
            )
            .map(drop)
    };
    verify().is_ok()
}
