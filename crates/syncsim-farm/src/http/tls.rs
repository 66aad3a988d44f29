//! The credentials of a process, and the newest registry that it has seen.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hyper::header::HeaderValue;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ServerConfig};
use tokio::sync::{RwLock, SetOnce, watch};

use super::admitted_peer::AdmittedPeer;
use super::policy::{Policy, Rejection};
use super::registry_files::RegistryFiles;
use super::tls_state::TlsState;
use crate::config::file::{read_certificate, read_text};
use crate::config::{ConfigError, FarmAccess};
use crate::id::{ClusterId, StoreId};
use crate::identity::Identity;
use crate::registry::{
    Certificate, ENFORCED_REGISTRY_FILE_NAME, Expiry, HolderRecords, REGISTRY_FILE_NAME,
    SignedRegistry,
};

const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// A node's credentials, ready for both ends of a connection. Clones share the registry.
#[derive(Clone)]
pub struct TlsContext(Arc<SharedContext>);

struct SharedContext {
    cluster_id: ClusterId,
    identity: Identity,
    key: PrivateKeyDer<'static>,
    state: watch::Sender<Arc<TlsState>>,
    /// The lock orders the changes of `state`.
    files: Mutex<RegistryFiles>,
    own_revocation: SetOnce<()>,
    /// Locked while a store node that has just started asks its peers for their registries.
    peer_query_lock: Arc<RwLock<()>>,
}

impl TlsContext {
    /// Reads the certificates, the key, and the registry beside the certificate. It refuses a key
    /// that other users can access.
    pub fn load(farm: &FarmAccess) -> Result<Self, ConfigError> {
        Self::load_files(farm, None)
    }

    /// Like [`Self::load`], with a second copy of the registry in `state_directory`. A node needs
    /// it because the directory of its certificate may be read-only, or be deployed again. A store
    /// node keeps a third one, because a restore replaces both.
    pub fn load_with_state(farm: &FarmAccess, state_directory: &Path) -> Result<Self, ConfigError> {
        Self::load_files(farm, Some(state_directory))
    }

    fn load_files(farm: &FarmAccess, state_directory: Option<&Path>) -> Result<Self, ConfigError> {
        let mut policy = Policy {
            authority: read_certificate(&farm.authority_certificate_file)?,
            registry: None,
            retained_records: HolderRecords::new(),
        };
        let certificate = read_certificate(&farm.certificate_file)?;
        let key = read_private_key(&farm.private_key_file)?;
        let Some(identity) = &certificate.identity else {
            let message = "the certificate names no farm role";
            return Err(ConfigError::from_message(&farm.certificate_file, message));
        };
        let is_store = matches!(identity, Identity::Store(_));
        let get_sibling = |name| farm.certificate_file.with_file_name(name);
        let enforced_path = is_store.then(|| get_sibling(ENFORCED_REGISTRY_FILE_NAME));
        // If no copy replaces the others, the first one applies.
        let paths = (state_directory
            .map(|directory| directory.join(REGISTRY_FILE_NAME))
            .into_iter())
        .chain(enforced_path.clone())
        .chain([get_sibling(REGISTRY_FILE_NAME)]);
        let files = RegistryFiles::new(paths.collect());
        let registries = files.load()?;
        if let [registry] = &registries[..]
            && !identity.is_team()
        {
            registry.require_whole(&get_sibling(REGISTRY_FILE_NAME))?;
        }
        for registry in registries {
            policy =
                (policy.create_successor(farm.cluster_id, identity, registry)).unwrap_or(policy);
        }
        if is_store {
            for records in files.load_retained_records()? {
                policy.retain_records(&records);
            }
        }
        // The first version revokes nothing, and the directory may be read-only.
        if let Some((path, registry)) = enforced_path.zip(policy.registry.as_ref())
            && state_directory.is_some()
            && registry.content.version > 1
        {
            _ = RegistryFiles::new(vec![path]).save(&policy);
        }
        Self::new(farm.cluster_id, policy, certificate, key, files)
            .map_err(|error| ConfigError::from_message(&farm.certificate_file, error))
    }

    /// Returns a context that reads and writes no file.
    pub(crate) fn from_memory(
        registry: SignedRegistry,
        certificate: Certificate,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, rustls::Error> {
        let cluster_id = registry.content.cluster_id;
        Self::new(
            cluster_id,
            Policy::from_registry(registry),
            certificate,
            key,
            RegistryFiles::default(),
        )
    }

    fn new(
        cluster_id: ClusterId,
        policy: Policy,
        certificate: Certificate,
        key: PrivateKeyDer<'static>,
        files: RegistryFiles,
    ) -> Result<Self, rustls::Error> {
        let context = Self(Arc::new(SharedContext {
            cluster_id,
            state: watch::Sender::new(TlsState::new(policy, &certificate, &key)?),
            identity: certificate
                .identity
                .expect("the callers pass a holder's certificate"),
            key,
            files: Mutex::new(files),
            own_revocation: SetOnce::new(),
            peer_query_lock: Arc::default(),
        }));
        context.check_own_revocation();
        Ok(context)
    }

    /// Returns the identity in this node's own certificate.
    pub fn get_identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Returns the generation of this node's own key.
    pub fn get_generation(&self) -> u64 {
        self.get_state().certificate.issuance.generation
    }

    /// Returns the registry's version, which is 0 if this process has none.
    pub fn get_registry_version(&self) -> u64 {
        self.get_state()
            .policy
            .get_registry()
            .map_or(0, |registry| registry.version)
    }

    /// Returns the address of `peer`, if it is a store node that has been replaced.
    pub fn find_address(&self, peer: &Identity) -> Option<String> {
        self.0
            .state
            .borrow()
            .policy
            .get_registry()?
            .holders
            .get(peer)?
            .address
            .clone()
    }

    /// Returns where store nodes were before they moved.
    pub(super) fn list_earlier_addresses(&self) -> Vec<(StoreId, String)> {
        let state = self.get_state();
        let mut addresses = Vec::new();
        for (holder, record) in state
            .policy
            .get_registry()
            .iter()
            .flat_map(|known| &known.holders)
        {
            if let (&Identity::Store(id), Some(current)) = (holder, &record.address) {
                let earlier = record
                    .revoked_addresses
                    .iter()
                    .filter(|address| *address != current);
                addresses.extend(earlier.map(|address| (id, address.clone())));
            }
        }
        addresses
    }

    /// Returns whether the registry has revoked every key of `holder`.
    pub fn has_revoked(&self, holder: &Identity) -> bool {
        let state = self.get_state();
        let record =
            (state.policy.get_registry()).and_then(|registry| registry.holders.get(holder));
        record.is_some_and(|record| record.min_generation > record.generation)
    }

    /// Returns the expiry of the newest certificate of this process's key.
    pub fn get_own_expiry(&self) -> Expiry {
        Expiry {
            identity: self.0.identity.clone(),
            time: self.get_state().certificate.expiry_time,
        }
    }

    /// Returns the expiry of this process's certificate, and of the other holders in the registry.
    pub fn list_expiries(&self) -> Vec<Expiry> {
        let state = self.get_state();
        let listed = state
            .policy
            .get_registry()
            .into_iter()
            .flat_map(|registry| registry.list_expiries());
        let others = listed.filter(|expiry| expiry.identity != self.0.identity);
        std::iter::once(self.get_own_expiry())
            .chain(others)
            .collect()
    }

    /// Logs the certificates that expire soon, now and every few hours. A store node logs those of
    /// all holders.
    pub async fn run_expiry_warnings(self) {
        loop {
            let expiries = match self.0.identity {
                Identity::Store(_) => self.list_expiries(),
                _ => vec![self.get_own_expiry()],
            };
            for expiry in expiries.iter().filter(|expiry| expiry.is_near()) {
                tracing::warn!("{expiry}");
            }
            // A change of the registry may have shortened a validity.
            let mut changes = self.0.state.subscribe();
            _ = tokio::time::timeout(EXPIRY_WARNING_INTERVAL, changes.changed()).await;
        }
    }

    /// Returns whether the registry or a store node has said that this process's key is revoked.
    pub fn is_revoked(&self) -> bool {
        self.0.own_revocation.initialized()
    }

    /// Completes once [`Self::is_revoked`] is true.
    pub async fn wait_until_revoked(&self) {
        self.0.own_revocation.wait().await;
    }

    pub(super) fn report_own_revocation(&self) {
        _ = self.0.own_revocation.set(());
    }

    fn check_own_revocation(&self) {
        let state = self.get_state();
        if state.policy.is_revoked(&state.certificate) {
            self.report_own_revocation();
        }
    }

    fn get_state(&self) -> Arc<TlsState> {
        self.0.state.borrow().clone()
    }

    pub(super) fn get_cluster_id(&self) -> ClusterId {
        self.0.cluster_id
    }

    pub(super) fn get_client_config(&self) -> Arc<ClientConfig> {
        self.get_state().client.clone()
    }

    pub(super) fn get_server_config(&self) -> Arc<ServerConfig> {
        self.get_state().server.clone()
    }

    pub(super) fn get_registry_tag(&self) -> HeaderValue {
        self.0.state.borrow().tag.clone()
    }

    /// Returns what `receiver` may have of `registry.json`, which is empty if this process has no registry.
    pub(super) fn format_registry(&self, receiver: &Identity) -> String {
        let state = self.get_state();
        (state.policy.registry.as_ref())
            .map_or(String::new(), |registry| registry.format_for(receiver))
    }

    pub(super) fn get_retained_records(&self) -> HolderRecords {
        self.get_state().policy.retained_records.clone()
    }

    pub(super) fn get_peer_query_lock(&self) -> Arc<RwLock<()>> {
        self.0.peer_query_lock.clone()
    }

    /// Enforces `registry` if it replaces the known one, and saves the one that is then in force.
    pub(super) async fn accept_registry(
        &self,
        registry: SignedRegistry,
    ) -> Result<(), ConfigError> {
        let context = self.clone();
        let accept = move || {
            let files = context
                .0
                .files
                .lock()
                .expect("no holder of the lock panics");
            // A node that this registry revokes stops at once, and must not start again.
            let Some(policy) = context.create_successor(registry) else {
                return files.save(&context.get_state().policy);
            };
            let result = files.save(&policy);
            context.enforce_policy(policy);
            result
        };
        (tokio::task::spawn_blocking(accept).await).unwrap_or(Ok(()))
    }

    /// Enforces a newer registry that another process or the operator has put into the files.
    pub(super) async fn reload_registry(&self) {
        let context = self.clone();
        let reload = move || {
            let mut files = context
                .0
                .files
                .lock()
                .expect("no holder of the lock panics");
            for registry in files.load_changed() {
                if let Some(policy) = context.create_successor(registry) {
                    context.enforce_policy(policy);
                }
            }
        };
        _ = tokio::task::spawn_blocking(reload).await;
    }

    fn create_successor(&self, registry: SignedRegistry) -> Option<Policy> {
        (self.get_state().policy).create_successor(self.0.cluster_id, &self.0.identity, registry)
    }

    /// The caller holds the lock of the files.
    fn enforce_policy(&self, policy: Policy) {
        let version = policy.get_registry().map_or(0, |registry| registry.version);
        match TlsState::new(policy, &self.get_state().certificate, &self.0.key) {
            Ok(state) => {
                self.0.state.send_replace(state);
                tracing::info!("version {version} of the registry is in force");
                self.check_own_revocation();
            }
            Err(error) => tracing::error!(%error, "cannot use version {version} of the registry"),
        }
    }

    /// Checks the certificates that a peer has presented in a handshake.
    pub(super) fn admit_peer(
        &self,
        chain: &[CertificateDer<'static>],
    ) -> Result<AdmittedPeer, Rejection> {
        AdmittedPeer::admit(chain, self.0.state.subscribe())
    }
}

fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, ConfigError> {
    let metadata = std::fs::metadata(path).map_err(ConfigError::from_io("read", path))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        let path = path.to_owned();
        return Err(ConfigError::ExposedKey { path, mode });
    }
    let content = read_text(path)?;
    PrivateKeyDer::from_pem_slice(content.as_bytes())
        .map_err(|error| ConfigError::from_message(path, error))
}
