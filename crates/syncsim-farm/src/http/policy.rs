//! Decides whose certificate a peer has, and whether it is still valid.
//!
//! The registry lists the current certificate of each key. A peer that presents an earlier one for
//! such a key is judged by the current one, so a renewal or rotation needs no new files on its machine.

use rustls::pki_types::CertificateDer;

use crate::id::ClusterId;
use crate::identity::Identity;
use crate::registry::{Certificate, Expiry, Registry, SignedRegistry};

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
    pub generation: u64,
    pub expiry: Expiry,
}

/// What one version of the registry allows.
#[derive(Debug)]
pub(super) struct Policy {
    pub authority: Certificate,
    /// `None` until the farm's authority has signed one.
    pub registry: Option<SignedRegistry>,
}

impl Policy {
    pub fn from_registry(registry: SignedRegistry) -> Self {
        Self {
            authority: registry.get_authority().clone(),
            registry: Some(registry),
        }
    }

    /// Returns whether `holder` in farm `cluster_id`, who has this policy, must enforce `registry`.
    pub fn is_replaced_by(
        &self,
        cluster_id: ClusterId,
        holder: &Identity,
        registry: &SignedRegistry,
    ) -> bool {
        match (&self.registry, holder) {
            (Some(known), &Identity::Store(id))
                if registry.lacks_revocation_of_store(id, known) =>
            {
                false
            }
            (Some(known), _) => registry.replaces(known),
            (None, _) => registry.is_trusted_by(cluster_id, &self.authority),
        }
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
            generation: certificate.issuance.generation,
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
        let identity = &credential.expiry.identity;
        if self
            .get_registry()
            .is_some_and(|registry| registry.is_revoked(identity, credential.generation))
        {
            return Err(Rejection::Revoked(identity.clone()));
        }
        match credential.expiry.has_passed() {
            true => Err(Rejection::Expired(credential.expiry)),
            false => Ok(credential),
        }
    }

    /// Returns whether an earlier authority issued `certificate` for a key that is
    /// revoked. [`Self::admit`] rejects it, and its holder learns why.
    fn was_revoked(&self, certificate: &Certificate) -> bool {
        let (Some(registry), Some(identity)) = (self.get_registry(), &certificate.identity) else {
            return false;
        };
        registry.is_revoked(identity, certificate.issuance.generation)
            && (registry.authorities.iter()).any(|authority| is_issued(authority, certificate, &[]))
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
