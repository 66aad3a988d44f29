//! The TLS configuration that one registry and certificate yield.

use std::sync::Arc;

use hyper::header::HeaderValue;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ServerConfig};

use super::policy::Policy;
use super::verifier::create_configs;
use crate::registry::{Certificate, SignedRegistry};

/// All that depends on the registry.
pub(super) struct TlsState {
    pub policy: Arc<Policy>,
    pub tag: HeaderValue,
    /// The newest certificate of this process's key.
    pub certificate: Certificate,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl TlsState {
    pub fn new(
        policy: Policy,
        own: &Certificate,
        key: &PrivateKeyDer<'static>,
    ) -> Result<Arc<Self>, rustls::Error> {
        let registry = policy.get_registry();
        let listed = registry.and_then(|registry| registry.find_certificate(own));
        let certificate = listed
            .filter(|listed| listed.issuance >= own.issuance)
            .unwrap_or(own)
            .clone();
        // A peer that still trusts an earlier authority needs the certificates of its successors.
        let successors = registry
            .iter()
            .flat_map(|registry| registry.authorities[1..].iter().rev());
        let chain = std::iter::once(&certificate)
            .chain(successors)
            .map(|authority| authority.der.clone())
            .collect();
        let tag = policy
            .registry
            .as_ref()
            .map_or("none".to_owned(), SignedRegistry::compute_tag);
        let policy = Arc::new(policy);
        let (client, server) = create_configs(policy.clone(), chain, key)?;
        Ok(Arc::new(Self {
            policy,
            tag: HeaderValue::try_from(tag).expect("a tag is ASCII"),
            certificate,
            client: Arc::new(client),
            server: Arc::new(server),
        }))
    }
}
