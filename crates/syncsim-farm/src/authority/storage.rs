//! The authority's files, and the files that it writes into the directories of the roles.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{KeyPair, PublicKeyData};

use super::issuer::{CertificateIssuer, generate_key};
use super::{Authority, DEFAULT_VALIDITY};
use crate::config::file::{
    Durability, PRIVATE_MODE, PUBLIC_MODE, read_certificate, read_text, read_toml, replace_file,
};
use crate::config::{
    AUTHORITY_CERTIFICATE_FILE_NAME, CERTIFICATE_FILE_NAME, ConfigError, FarmAccess, FarmDirectory,
    PRIVATE_KEY_FILE_NAME, StoreConfig, WorkerConfig, choose_listen_address,
};
use crate::id::StoreId;
use crate::identity::{Identity, TeamName};
use crate::registry::{
    Certificate, ENFORCED_REGISTRY_FILE_NAME, HolderRecord, REGISTRY_FILE_NAME, Registry,
    SignedRegistry, ViewSettings,
};

const KEY_FILE_NAME: &str = "ca.key";
/// Holds the next key during a rotation, which takes effect when the registry is saved.
const NEXT_KEY_FILE_NAME: &str = "ca.key.next";
/// Holds a role's new key until the registry lists it, so that no listed key can be lost.
const NEXT_PRIVATE_KEY_FILE_NAME: &str = "private.key.next";

impl Authority {
    /// Returns whether `directory` has the authority's key.
    pub fn exists(directory: &FarmDirectory) -> bool {
        get_authority_directory(directory)
            .join(KEY_FILE_NAME)
            .exists()
    }

    /// Writes the keys and certificates of a new farm. The caller syncs the directory.
    pub(crate) fn create(
        directory: &FarmDirectory,
        farm: &FarmAccess,
        teams: &[TeamName],
        validity: Duration,
    ) -> Result<(), ConfigError> {
        let path = get_authority_directory(directory);
        std::fs::create_dir_all(&path).map_err(ConfigError::from_io("create", &path))?;
        let issuer = CertificateIssuer::new(farm.cluster_id, 0, generate_key()?);
        let root_certificate = issuer.create_root_certificate()?;
        let mut authority = Self {
            directory: directory.clone(),
            farm: farm.clone(),
            issuer,
            registry: create_registry(farm, &root_certificate, validity),
            root_certificate,
            saved_registry: None,
            new_keys: BTreeMap::new(),
            wall_clock: SystemTime::now,
            queried_stores: BTreeSet::new(),
            revoked_addresses: Vec::new(),
            _lock: lock_directory(&path)?,
        };
        authority.registry.view_settings = Some(ViewSettings::generate([]));
        for identity in list_identities(farm, teams) {
            authority.issue_key(&identity, None)?;
        }
        authority.write_files(Durability::Deferred)
    }

    /// Reads the authority of `directory`, and excludes other commands until it is dropped.
    pub fn open(directory: &FarmDirectory) -> Result<Self, ConfigError> {
        let farm = read_toml::<WorkerConfig>(&directory.get_worker_config_path())?.farm;
        let path = get_authority_directory(directory);
        let lock = lock_directory(&path)?;
        let mut root_certificate = read_certificate(&path.join(AUTHORITY_CERTIFICATE_FILE_NAME))?;
        let saved_registry = SignedRegistry::load(&path.join(REGISTRY_FILE_NAME))?;
        let registry = match &saved_registry {
            Some(saved) => {
                saved.require_whole(&path.join(REGISTRY_FILE_NAME))?;
                saved.content.clone()
            }
            None => create_registry(&farm, &root_certificate, DEFAULT_VALIDITY),
        };
        let index = registry.authorities.len() - 1;
        let key = read_key(&path, &registry.authorities[index])?;
        let issuer = CertificateIssuer::new(farm.cluster_id, index, key);
        if !root_certificate.has_same_key(&registry.authorities[index]) {
            root_certificate = issuer.create_root_certificate()?;
        }
        let mut authority = Self {
            directory: directory.clone(),
            farm,
            issuer,
            root_certificate,
            registry,
            saved_registry,
            new_keys: BTreeMap::new(),
            wall_clock: SystemTime::now,
            queried_stores: BTreeSet::new(),
            revoked_addresses: Vec::new(),
            _lock: lock,
        };
        authority.import_role_directories()?;
        Ok(authority)
    }

    /// Adopts what the directories of the roles know: later registries, if `authority/` was
    /// restored from a backup, and the certificates of a farm that began without a registry.
    fn import_role_directories(&mut self) -> Result<(), ConfigError> {
        let identities = list_identities(&self.farm, &self.directory.list_teams());
        for identity in &identities {
            for name in [REGISTRY_FILE_NAME, ENFORCED_REGISTRY_FILE_NAME] {
                let path = self.directory.get_role_directory(identity).join(name);
                // A damaged copy is overwritten later.
                if let Ok(Some(registry)) = SignedRegistry::load(&path) {
                    let whole = registry.clone().into_whole(Some(&self.registry));
                    let mut registry = whole.unwrap_or(registry);
                    // Another team's record in a view has no keys, and would look revoked.
                    if registry.content.is_view {
                        (registry.content.holders)
                            .retain(|holder, _| holder == identity || !holder.is_team());
                    }
                    self.merge_registry(&registry)?;
                }
            }
        }
        for identity in identities {
            let path = self
                .directory
                .get_role_directory(&identity)
                .join(CERTIFICATE_FILE_NAME);
            if !self.registry.holders.contains_key(&identity)
                && let Ok(certificate) = read_certificate(&path)
                && certificate.identity.as_ref() == Some(&identity)
                && self.root_certificate.has_issued(&certificate)
            {
                let record = HolderRecord {
                    generation: certificate.issuance.generation,
                    certificates: vec![certificate],
                    ..HolderRecord::default()
                };
                self.registry.holders.insert(identity, record);
            }
        }
        Ok(())
    }

    /// Signs the registry if it has changed, and writes it durably to `authority/`. Then it brings
    /// the directory of each role up to date.
    pub fn save(&mut self) -> Result<(), ConfigError> {
        let identities = Vec::from_iter(self.new_keys.keys().cloned());
        self.write_files(Durability::Immediate)?;
        // A restored directory lacks the files of a team that was added since.
        for identity in &identities {
            if let Identity::Client { team } = identity
                && !self.directory.get_client_config_path(team).exists()
            {
                self.directory.write_client(&self.get_farm_access(), team)?;
            }
        }
        Ok(())
    }

    fn write_files(&mut self, durability: Durability) -> Result<(), ConfigError> {
        let registry = match self.saved_registry.take() {
            Some(saved) if saved.content == self.registry => saved,
            _ => {
                self.registry.version += 1;
                SignedRegistry::sign(self.registry.clone(), &self.issuer.key)?
            }
        };
        let write = |path: PathBuf, text: &str, mode| match read_text(&path) {
            Ok(present_text) if present_text == text => Ok(()),
            _ => replace_file(&path, text, mode, durability),
        };
        for (identity, key) in &self.new_keys {
            let path = self.directory.get_role_directory(identity);
            let path = path.join(NEXT_PRIVATE_KEY_FILE_NAME);
            write(path, &key.serialize_pem(), PRIVATE_MODE)?;
        }
        let root_pem = self.root_certificate.to_pem();
        let path = get_authority_directory(&self.directory);
        let has_new_key = !holds_key(&path.join(KEY_FILE_NAME), &self.root_certificate);
        if has_new_key {
            write(
                path.join(NEXT_KEY_FILE_NAME),
                &self.issuer.key.serialize_pem(),
                PRIVATE_MODE,
            )?;
        }
        write(
            path.join(REGISTRY_FILE_NAME),
            registry.as_str(),
            PUBLIC_MODE,
        )?;
        if has_new_key {
            complete_rotation(&path)?;
        }
        write(
            path.join(AUTHORITY_CERTIFICATE_FILE_NAME),
            &root_pem,
            PUBLIC_MODE,
        )?;
        for (identity, record) in &self.registry.holders {
            let path = self.directory.get_role_directory(identity);
            let key_path = path.join(PRIVATE_KEY_FILE_NAME);
            let next_key_path = path.join(NEXT_PRIVATE_KEY_FILE_NAME);
            if (record.certificates.iter()).any(|listed| holds_key(&next_key_path, listed)) {
                move_path(&next_key_path, &key_path, durability)?;
            }
            // A directory that was moved to its machine is not created again.
            if key_path.exists() {
                write(
                    path.join(REGISTRY_FILE_NAME),
                    &registry.format_for(identity),
                    PUBLIC_MODE,
                )?;
            }
            if let Some(certificate) = record
                .certificates
                .iter()
                .find(|candidate| holds_key(&key_path, candidate))
            {
                write(
                    path.join(CERTIFICATE_FILE_NAME),
                    &certificate.to_pem(),
                    PUBLIC_MODE,
                )?;
                write(
                    path.join(AUTHORITY_CERTIFICATE_FILE_NAME),
                    &root_pem,
                    PUBLIC_MODE,
                )?;
            }
        }
        self.new_keys.clear();
        self.saved_registry = Some(registry);
        Ok(())
    }

    /// Writes the configuration of the successor of node `id`, with the settings of the old one.
    /// Returns where the old data directory was moved, if it was in the node's directory.
    pub fn write_replacement_config(&self, id: StoreId) -> Result<Option<PathBuf>, ConfigError> {
        let path = self.directory.get_store_config_path(id);
        let farm = self.get_farm_access();
        let config = match path.exists() {
            true => StoreConfig {
                listen_address: choose_listen_address(&farm.store_addresses[id as usize - 1]),
                farm,
                ..read_toml(&path)?
            },
            false => StoreConfig::new(id, farm),
        };
        let text =
            toml::to_string(&config).map_err(|error| ConfigError::from_message(&path, error))?;
        replace_file(&path, &text, PUBLIC_MODE, Durability::Immediate)?;
        let data_path = path.with_file_name(&config.data_directory);
        if config.data_directory.is_absolute() || !data_path.exists() {
            return Ok(None);
        }
        let generation = self.registry.holders[&Identity::Store(id)].generation;
        let name = format!("store-{id}-data-before-generation-{generation}");
        let new_path = self.directory.get_root().join(name);
        move_path(&data_path, &new_path, Durability::Immediate)?;
        Ok(Some(new_path))
    }
}

/// Deletes the authority of `directory`, the keys, certificates and registries of its roles, and
/// the registry in each of `registry_directories`.
pub(super) fn delete_credentials(
    directory: &FarmDirectory,
    farm: &FarmAccess,
    registry_directories: &[PathBuf],
) -> Result<(), ConfigError> {
    let check_deletion = |path: &Path, result: io::Result<()>| match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(ConfigError::from_io("delete", path)),
    };
    let authority_directory = get_authority_directory(directory);
    let result = std::fs::remove_dir_all(&authority_directory);
    check_deletion(&authority_directory, result)?;
    let mut paths: Vec<PathBuf> = registry_directories
        .iter()
        .map(|path| path.join(REGISTRY_FILE_NAME))
        .collect();
    for identity in list_identities(farm, &directory.list_teams()) {
        let role_directory = directory.get_role_directory(&identity);
        let names = [
            PRIVATE_KEY_FILE_NAME,
            NEXT_PRIVATE_KEY_FILE_NAME,
            CERTIFICATE_FILE_NAME,
            AUTHORITY_CERTIFICATE_FILE_NAME,
            REGISTRY_FILE_NAME,
            ENFORCED_REGISTRY_FILE_NAME,
        ];
        paths.extend(names.map(|name| role_directory.join(name)));
    }
    paths
        .iter()
        .try_for_each(|path| check_deletion(path, std::fs::remove_file(path)))
}

fn get_authority_directory(directory: &FarmDirectory) -> PathBuf {
    directory.get_root().join("authority")
}

fn list_identities(farm: &FarmAccess, teams: &[TeamName]) -> Vec<Identity> {
    let stores = farm.list_stores().map(|(id, _)| Identity::Store(id));
    let clients = teams
        .iter()
        .map(|team| Identity::Client { team: team.clone() });
    stores.chain([Identity::Worker]).chain(clients).collect()
}

fn create_registry(
    farm: &FarmAccess,
    root_certificate: &Certificate,
    validity: Duration,
) -> Registry {
    Registry {
        cluster_id: farm.cluster_id,
        version: 0,
        authorities: vec![root_certificate.clone()],
        validity,
        holders: BTreeMap::new(),
        is_rotation_provisional: false,
        view_settings: None,
        is_view: false,
    }
}

fn lock_directory(path: &Path) -> Result<File, ConfigError> {
    let directory = File::open(path).map_err(ConfigError::from_io("open", path))?;
    directory
        .lock()
        .map_err(ConfigError::from_io("lock", path))?;
    Ok(directory)
}

/// Returns whether the file at `path` has the private key of `certificate`.
fn holds_key(path: &Path, certificate: &Certificate) -> bool {
    let key = read_text(path)
        .ok()
        .and_then(|pem| KeyPair::from_pem(&pem).ok());
    key.is_some_and(|key| key.der_bytes() == certificate.public_key)
}

/// Reads the key of `certificate`, after completing a rotation that was interrupted.
fn read_key(directory: &Path, certificate: &Certificate) -> Result<KeyPair, ConfigError> {
    if holds_key(&directory.join(NEXT_KEY_FILE_NAME), certificate) {
        complete_rotation(directory)?;
    }
    let path = directory.join(KEY_FILE_NAME);
    let key = KeyPair::from_pem(&read_text(&path)?);
    let key = key.map_err(|error| ConfigError::from_message(&path, error))?;
    match key.der_bytes() == certificate.public_key {
        true => Ok(key),
        false => Err(ConfigError::from_message(
            &path,
            "it is not the key of the farm's current authority",
        )),
    }
}

fn complete_rotation(directory: &Path) -> Result<(), ConfigError> {
    let path = directory.join(KEY_FILE_NAME);
    std::fs::rename(directory.join(NEXT_KEY_FILE_NAME), &path)
        .map_err(ConfigError::from_io("write", &path))
}

fn move_path(source: &Path, target: &Path, durability: Durability) -> Result<(), ConfigError> {
    let rename = || {
        std::fs::rename(source, target)?;
        for path in [target, source]
            .iter()
            .filter(|_| durability == Durability::Immediate)
        {
            File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
        }
        Ok(())
    };
    rename().map_err(ConfigError::from_io("move", source))
}
