//! Creation of keys and certificates.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SignatureAlgorithm,
};

use crate::id::{ClusterId, generate_random_u64};
use crate::identity::Identity;
use crate::registry::{Certificate, Issuance, RevocationId, format_revocation_ids};

/// With rcgen's default, P-384, handshakes take most of a store node's CPU time when a fleet connects.
static KEY_ALGORITHM: &SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

pub(super) fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(KEY_ALGORITHM)
}

impl PublicKeyData for Certificate {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        KEY_ALGORITHM
    }
}

/// The key of one of a farm's authorities. Its own certificate does not expire.
pub(super) struct CertificateIssuer {
    parameters: CertificateParams,
    pub key: KeyPair,
}

impl CertificateIssuer {
    /// `index` is the number of rotations before this authority.
    pub fn new(cluster_id: ClusterId, index: usize, key: KeyPair) -> Self {
        let name = match index {
            0 => format!("syncsim {cluster_id}"),
            _ => format!("syncsim {cluster_id} rotation {index}"),
        };
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Self { parameters, key }
    }

    pub fn create_root_certificate(&self) -> Result<Certificate, rcgen::Error> {
        Ok(convert_certificate(
            &self.parameters.self_signed(&self.key)?,
        ))
    }

    /// Returns the certificate through which a process that trusts this authority trusts `successor`.
    pub fn certify_successor(&self, successor: &Self) -> Result<Certificate, rcgen::Error> {
        self.sign_certificate(successor.parameters.clone(), &successor.key)
    }

    /// The certificate is valid from 1975 on, so a clock that is behind rejects none.
    pub fn issue_certificate(
        &self,
        identity: &Identity,
        key: &impl PublicKeyData,
        issuance: Issuance,
        known_revocation_ids: Option<&BTreeSet<RevocationId>>,
        validity: Duration,
    ) -> Result<Certificate, rcgen::Error> {
        let mut parameters = CertificateParams::new([identity.to_dns_name()])?;
        let name = &mut parameters.distinguished_name;
        name.push(DnType::CommonName, "syncsim node");
        name.push(DnType::OrganizationalUnitName, issuance.to_text());
        if let Some(ids) = known_revocation_ids {
            name.push(DnType::OrganizationName, format_revocation_ids(ids));
        }
        let unix_time = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default();
        parameters.not_after = rcgen::date_time_ymd(1970, 1, 1) + unix_time + validity;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if matches!(identity, Identity::Store(_) | Identity::Worker) {
            (parameters.extended_key_usages).push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        self.sign_certificate(parameters, key)
    }

    fn sign_certificate(
        &self,
        mut parameters: CertificateParams,
        key: &impl PublicKeyData,
    ) -> Result<Certificate, rcgen::Error> {
        // The default is a hash of the key, which a renewal would repeat.
        parameters.serial_number = Some(generate_random_u64().into());
        parameters.use_authority_key_identifier_extension = true;
        let issuer = Issuer::from_params(&self.parameters, &self.key);
        Ok(convert_certificate(&parameters.signed_by(key, &issuer)?))
    }
}

fn convert_certificate(certificate: &rcgen::Certificate) -> Certificate {
    Certificate::from_der(certificate.der()).expect("rcgen writes valid certificates")
}
