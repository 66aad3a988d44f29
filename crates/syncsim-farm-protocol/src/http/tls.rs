//! Mutual TLS 1.3 with the farm's certificate authority as the only root.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::config::{ConfigError, FarmAccess};
use crate::identity::Identity;

/// A node's credentials, ready for both ends of a connection.
#[derive(Clone)]
pub struct TlsContext {
    pub(super) client: Arc<ClientConfig>,
    pub(super) server: Arc<ServerConfig>,
    identity: Identity,
}

impl TlsContext {
    /// Reads the certificates and the key. It refuses a key that other users can access.
    pub fn load(farm: &FarmAccess) -> Result<Self, ConfigError> {
        let authority: CertificateDer = read_pem(&farm.authority_certificate_file)?;
        let certificate: CertificateDer = read_pem(&farm.certificate_file)?;
        check_key_is_private(&farm.private_key_file)?;
        let key = read_pem(&farm.private_key_file)?;
        let identity = read_identity(&certificate).ok_or_else(|| {
            ConfigError::from_message(&farm.certificate_file, "the certificate names no farm role")
        })?;
        let (client, server) = create_configs(authority, certificate, key)
            .map_err(|error| ConfigError::from_message(&farm.certificate_file, error))?;
        Ok(Self {
            client: Arc::new(client),
            server: Arc::new(server),
            identity,
        })
    }

    /// Returns the identity in this node's own certificate.
    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }
}

fn create_configs(
    authority: CertificateDer<'static>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    // ring lacks post-quantum key exchange, but builds with nothing more than a C compiler.
    #[allow(deprecated)]
    let mut provider = rustls::crypto::ring::default_provider();
    // The default prefers P-384, whose key exchange costs more than the rest of a handshake.
    provider
        .kx_groups
        .retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    let provider = Arc::new(provider);
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    let roots = Arc::new(roots);

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
    client.alpn_protocols = vec![b"h2".to_vec()];

    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(vec![certificate], key)?;
    server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // Connections are long-lived, and a reconnect usually follows a restart that voids the ticket.
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Returns the identity that a certificate states. It does not verify the certificate.
pub(super) fn read_identity(certificate: &CertificateDer<'_>) -> Option<Identity> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    Identity::from_dns_name(certificate.valid_dns_names().next()?)
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, ConfigError> {
    let content = std::fs::read(path).map_err(ConfigError::from_io("read", path))?;
    T::from_pem_slice(&content).map_err(|error| ConfigError::from_message(path, error))
}

fn check_key_is_private(path: &Path) -> Result<(), ConfigError> {
    let metadata = std::fs::metadata(path).map_err(ConfigError::from_io("read", path))?;
    match metadata.permissions().mode() & 0o777 {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => Err(ConfigError::ExposedKey {
            path: path.to_owned(),
            mode,
        }),
    }
}
