//! Generation of a farm's certificates and configuration files.
//!
//! ```text
//! authority/          ca.pem, ca.key: needed only to add a team
//! store-1/ ...        store.toml, ca.pem, certificate.pem, private.key, data/
//! worker/             worker.toml, ca.pem, certificate.pem, private.key, cache/
//! clients/TEAM/       client.toml, ca.pem, certificate.pem, private.key, state.json
//! ```
//!
//! Each directory is self-contained, so a machine receives only the key of its own role.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use super::file::{PRIVATE_MODE, PUBLIC_MODE, read_text, read_toml, write_file};
use super::{
    CONFIG_VERSION, ClientConfig, ConfigError, ConfigFile, FarmAccess, StoreConfig, WorkerConfig,
    split_address, validate_access,
};
use crate::id::{ClusterId, StoreId, generate_random_u64};
use crate::identity::{Identity, TeamName};

/// With rcgen's default, P-384, handshakes take most of a store node's CPU time when a fleet connects.
static KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";

#[derive(Clone, Debug)]
pub struct FarmOptions {
    /// The `host:port` of 1, 3 or 5 store nodes. If all are on loopback, so are the workers.
    pub store_addresses: Vec<String>,
    pub teams: Vec<TeamName>,
    /// The port on which workers serve build chunks; 0 picks a free one at each start.
    pub worker_port: u16,
}

/// The directory that holds a farm's generated files.
#[derive(Clone, Debug)]
pub struct FarmDirectory {
    root: PathBuf,
}

impl FarmDirectory {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn get_store_config_path(&self, id: StoreId) -> PathBuf {
        self.root.join(format!("store-{id}/store.toml"))
    }

    pub fn get_worker_config_path(&self) -> PathBuf {
        self.root.join("worker/worker.toml")
    }

    pub fn get_client_config_path(&self, team: &TeamName) -> PathBuf {
        self.root.join(format!("clients/{team}/client.toml"))
    }

    /// Returns whether [`Self::generate`] has run to its end.
    pub fn is_generated(&self) -> bool {
        self.get_worker_config_path().exists()
    }

    /// Creates a new farm. It refuses to replace an existing one.
    pub fn generate(&self, options: &FarmOptions) -> Result<(), ConfigError> {
        if self.is_generated() {
            return Err(ConfigError::from_message(
                &self.root,
                "it already holds a farm",
            ));
        }
        let farm = FarmAccess {
            cluster_id: ClusterId(generate_random_u64()),
            store_addresses: options.store_addresses.clone(),
            authority_certificate_file: AUTHORITY_CERTIFICATE_FILE.into(),
            certificate_file: "certificate.pem".into(),
            private_key_file: "private.key".into(),
        };
        validate_access(CONFIG_VERSION, &farm)
            .map_err(|message| ConfigError::from_message(&self.root, message))?;
        let authority = Authority::create(&self.root.join("authority"), farm.cluster_id)?;
        for (node_id, address) in farm.list_stores() {
            let config = StoreConfig {
                version: CONFIG_VERSION,
                node_id,
                listen_address: choose_listen_address(address),
                data_directory: "data".into(),
                farm: farm.clone(),
                admission: Default::default(),
                scheduler: Default::default(),
            };
            let path = self.get_store_config_path(node_id);
            authority.issue_certificate(&Identity::Store(node_id), &farm, &path)?;
            config.save(&path)?;
        }
        for team in &options.teams {
            self.write_client(&authority, &farm, team)?;
        }
        self.write_worker(&authority, farm, options.worker_port)
    }

    /// Issues a client certificate for `team` and returns the path of its configuration file.
    pub fn add_team(&self, team: &TeamName) -> Result<PathBuf, ConfigError> {
        let farm = read_toml::<WorkerConfig>(&self.get_worker_config_path())?.farm;
        let authority = Authority::load(&self.root.join("authority"), farm.cluster_id)?;
        self.write_client(&authority, &farm, team)?;
        Ok(self.get_client_config_path(team))
    }

    /// Moves the store nodes to new addresses in every file. All other settings and the data stay.
    pub fn set_store_addresses(&self, addresses: &[String]) -> Result<(), ConfigError> {
        let worker_path = self.get_worker_config_path();
        let mut worker: WorkerConfig = read_toml(&worker_path)?;
        let (old_count, new_count) = (worker.farm.store_addresses.len(), addresses.len());
        if old_count != new_count {
            let message = format!("the farm has {old_count} store nodes, not {new_count}");
            return Err(ConfigError::from_message(&worker_path, message));
        }
        worker.farm.store_addresses = addresses.to_vec();
        worker.save(&worker_path)?;
        for (node_id, address) in worker.farm.list_stores() {
            let path = self.get_store_config_path(node_id);
            let mut store: StoreConfig = read_toml(&path)?;
            store.farm.store_addresses = addresses.to_vec();
            store.listen_address = choose_listen_address(address);
            store.save(&path)?;
        }
        for team in self.list_teams() {
            let path = self.get_client_config_path(&team);
            let mut client: ClientConfig = read_toml(&path)?;
            client.farm.store_addresses = addresses.to_vec();
            client.save(&path)?;
        }
        Ok(())
    }

    /// Returns the teams that have a client configuration, in alphabetical order.
    pub fn list_teams(&self) -> Vec<TeamName> {
        let entries = std::fs::read_dir(self.root.join("clients"))
            .into_iter()
            .flatten();
        let mut teams: Vec<TeamName> = entries
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .collect();
        teams.sort();
        teams
    }

    fn write_client(
        &self,
        authority: &Authority,
        farm: &FarmAccess,
        team: &TeamName,
    ) -> Result<(), ConfigError> {
        let path = self.get_client_config_path(team);
        authority.issue_certificate(&Identity::Client { team: team.clone() }, farm, &path)?;
        let state_file = Some("state.json".into());
        ClientConfig {
            version: CONFIG_VERSION,
            state_file,
            farm: farm.clone(),
        }
        .save(&path)
    }

    fn write_worker(
        &self,
        authority: &Authority,
        farm: FarmAccess,
        port: u16,
    ) -> Result<(), ConfigError> {
        let path = self.get_worker_config_path();
        authority.issue_certificate(&Identity::Worker, &farm, &path)?;
        let is_local = farm
            .store_addresses
            .iter()
            .all(|address| is_loopback(address));
        let host = if is_local { "127.0.0.1" } else { "0.0.0.0" };
        let config = WorkerConfig {
            version: CONFIG_VERSION,
            job_count: None,
            cache_directory: "cache".into(),
            listen_address: Some(format!("{host}:{port}")),
            advertised_host: None,
            machine_name: None,
            history_file: None,
            farm,
        };
        config.save(&path)
    }
}

fn is_loopback(address: &str) -> bool {
    split_address(address).is_some_and(|(host, _)| {
        let ip_address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || ip_address.is_ok_and(|ip_address| ip_address.is_loopback())
    })
}

/// A node whose address is on loopback binds to it; any other binds to all interfaces.
fn choose_listen_address(address: &str) -> String {
    match split_address(address) {
        Some((host, port)) if !is_loopback(address) => {
            let any_host = if host.starts_with('[') {
                "[::]"
            } else {
                "0.0.0.0"
            };
            format!("{any_host}:{port}")
        }
        _ => address.to_owned(),
    }
}

/// The farm's certificate authority. Certificates do not expire, so no clock jump invalidates one.
struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    fn create_parameters(cluster_id: ClusterId) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters
            .distinguished_name
            .push(DnType::CommonName, format!("syncsim {cluster_id}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }

    fn create(directory: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let parameters = Self::create_parameters(cluster_id);
        let certificate_pem = parameters.self_signed(&key)?.pem();
        write_file(
            &directory.join("ca.key"),
            &key.serialize_pem(),
            PRIVATE_MODE,
        )?;
        write_file(
            &directory.join(AUTHORITY_CERTIFICATE_FILE),
            &certificate_pem,
            PUBLIC_MODE,
        )?;
        Ok(Self {
            issuer: Issuer::new(parameters, key),
            certificate_pem,
        })
    }

    fn load(directory: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let key = KeyPair::from_pem(&read_text(&directory.join("ca.key"))?)?;
        Ok(Self {
            issuer: Issuer::new(Self::create_parameters(cluster_id), key),
            certificate_pem: read_text(&directory.join(AUTHORITY_CERTIFICATE_FILE))?,
        })
    }

    /// Writes the three files that `farm` names beside `config_path`.
    fn issue_certificate(
        &self,
        identity: &Identity,
        farm: &FarmAccess,
        config_path: &Path,
    ) -> Result<(), ConfigError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let mut parameters = CertificateParams::new([identity.to_dns_name()])?;
        parameters
            .distinguished_name
            .push(DnType::CommonName, "syncsim node");
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if !matches!(identity, Identity::Client { .. }) {
            parameters
                .extended_key_usages
                .push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let certificate_pem = parameters.signed_by(&key, &self.issuer)?.pem();
        for (file, text, mode) in [
            (
                &farm.authority_certificate_file,
                &self.certificate_pem,
                PUBLIC_MODE,
            ),
            (&farm.certificate_file, &certificate_pem, PUBLIC_MODE),
            (&farm.private_key_file, &key.serialize_pem(), PRIVATE_MODE),
        ] {
            write_file(&config_path.with_file_name(file), text, mode)?;
        }
        Ok(())
    }
}
