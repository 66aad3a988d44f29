//! The fields of an X.509 certificate that the farm uses.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;
use x509_parser::prelude::X509Certificate;

use super::{FIRST_GENERATION, RevocationId};
use crate::identity::Identity;

const REVOCATION_IDS_PREFIX: &str = "after revocations";

/// A parsed certificate, which is serialized as PEM. Parsing verifies nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Certificate {
    pub(crate) der: CertificateDer<'static>,
    /// The key with its algorithm, in DER.
    pub(crate) public_key_info: Vec<u8>,
    pub(crate) public_key: Vec<u8>,
    pub(crate) is_authority: bool,
    /// `None` for the certificate of an authority.
    pub identity: Option<Identity>,
    pub issuance: Issuance,
    /// The revocations of its holder that the issuer knew of. The certificate states them as its
    /// organization, unless it is temporary or from an earlier release.
    pub(crate) known_revocation_ids: Option<BTreeSet<RevocationId>>,
    pub expiry_time: SystemTime,
}

/// Which of its holder's keys a certificate is for, and when it was issued. The certificate states
/// it as its organizational unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Issuance {
    /// Each new key of a holder has a greater generation.
    pub generation: u64,
    /// The version of the first registry that lists the certificate.
    pub registry_version: u64,
}

impl Issuance {
    /// The issuance of a certificate that states none.
    const UNSTATED: Self = Self {
        generation: FIRST_GENERATION,
        registry_version: 0,
    };

    pub(crate) fn to_text(self) -> String {
        format!(
            "generation {} version {}",
            self.generation, self.registry_version
        )
    }

    fn from_text(text: &str) -> Option<Self> {
        let (generation, version) = text.strip_prefix("generation ")?.split_once(" version ")?;
        Some(Self {
            generation: generation.parse().ok()?,
            registry_version: version.parse().ok()?,
        })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum InvalidCertificate {
    #[error("the certificate is not PEM: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("the certificate is not X.509: {0}")]
    Der(#[from] x509_parser::nom::Err<x509_parser::error::X509Error>),
}

impl Certificate {
    pub(crate) fn from_der(der: &CertificateDer<'_>) -> Result<Self, InvalidCertificate> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der)?;
        let mut units = parsed.subject().iter_organizational_unit();
        let issuance = units.find_map(|unit| Issuance::from_text(unit.as_str().ok()?));
        let mut organizations = parsed.subject().iter_organization();
        let known_revocation_ids = organizations
            .find_map(|organization| parse_revocation_ids(organization.as_str().ok()?));
        let expiry_seconds = parsed.validity().not_after.timestamp().max(0) as u64;
        Ok(Self {
            der: der.clone().into_owned(),
            public_key_info: parsed.public_key().raw.to_vec(),
            public_key: parsed.public_key().subject_public_key.data.to_vec(),
            is_authority: parsed.is_ca(),
            identity: read_identity(&parsed),
            issuance: issuance.unwrap_or(Issuance::UNSTATED),
            known_revocation_ids,
            expiry_time: UNIX_EPOCH + Duration::from_secs(expiry_seconds),
        })
    }

    pub(crate) fn to_pem(&self) -> String {
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        pem::encode_config(&pem::Pem::new("CERTIFICATE", self.der.to_vec()), config)
    }

    pub(crate) fn has_same_key(&self, other: &Self) -> bool {
        self.public_key_info == other.public_key_info
    }

    /// Returns whether this certificate's key made `signature` of `message`.
    pub(crate) fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, &self.public_key);
        key.verify(message, signature).is_ok()
    }

    /// Returns whether this certificate's key signed `other`.
    pub(crate) fn has_issued(&self, other: &Self) -> bool {
        x509_parser::parse_x509_certificate(&other.der).is_ok_and(|(_, parsed)| {
            self.has_signed(
                parsed.tbs_certificate.as_ref(),
                &parsed.signature_value.data,
            )
        })
    }
}

pub(crate) fn format_revocation_ids(ids: &BTreeSet<RevocationId>) -> String {
    (ids.iter()).fold(REVOCATION_IDS_PREFIX.to_owned(), |text, id| {
        text + &format!(" {id:x}")
    })
}

fn parse_revocation_ids(text: &str) -> Option<BTreeSet<RevocationId>> {
    (text.strip_prefix(REVOCATION_IDS_PREFIX)?.split_whitespace())
        .map(|id| RevocationId::from_str_radix(id, 16).ok())
        .collect()
}

fn read_identity(certificate: &X509Certificate<'_>) -> Option<Identity> {
    let names = certificate.subject_alternative_name().ok()??;
    match names.value.general_names.first()? {
        GeneralName::DNSName(name) => Identity::from_dns_name(name),
        _ => None,
    }
}

impl TryFrom<String> for Certificate {
    type Error = InvalidCertificate;

    fn try_from(pem: String) -> Result<Self, Self::Error> {
        Self::from_der(&CertificateDer::from_pem_slice(pem.as_bytes())?)
    }
}

impl From<Certificate> for String {
    fn from(certificate: Certificate) -> Self {
        certificate.to_pem()
    }
}
