//! The TLS 1.3 configurations of one [`Policy`].
//!
//! A handshake only proves who the peer is. Revocation and expiry are checked after it, so that the
//! peer can be told the reason.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use super::policy::Policy;
use crate::identity::Identity;

/// Returns the configurations for both ends of a connection, which present `chain`.
pub(super) fn create_configs(
    policy: Arc<Policy>,
    chain: Vec<CertificateDer<'static>>,
    key: &PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(create_provider());
    let verifier = Arc::new(Verifier {
        policy,
        algorithms: provider.signature_verification_algorithms,
    });
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    client.alpn_protocols = vec![b"h2".to_vec()];

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key.clone_key())?;
    server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // Connections are long-lived, and a reconnect usually follows a restart that voids the ticket.
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

fn create_provider() -> CryptoProvider {
    // ring lacks post-quantum key exchange, but builds with nothing more than a C compiler.
    #[allow(deprecated)]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default prefers P-384, whose key exchange costs more than the rest of a handshake.
    (provider.kx_groups).retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

#[derive(Debug)]
struct Verifier {
    policy: Arc<Policy>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn authenticate(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
    ) -> Result<Identity, Error> {
        let chain = [std::slice::from_ref(end_entity), intermediates].concat();
        let credential = self.policy.authenticate(&chain);
        Ok(credential
            .map_err(|_| CertificateError::UnknownIssuer)?
            .expiry
            .identity)
    }
}

/// Implements the methods that both verifier traits have.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.authenticate(end_entity, intermediates)?.to_dns_name() == server_name.to_str() {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(CertificateError::NotValidForName.into()),
        }
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.authenticate(end_entity, intermediates)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
