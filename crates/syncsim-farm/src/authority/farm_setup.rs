//! Generates the keys and configuration files of a farm's roles.

use std::path::{Path, PathBuf};
use std::time::Duration;

use super::storage::delete_credentials;
use super::{Authority, DEFAULT_VALIDITY, MAX_VALIDITY};
use crate::config::{
    CONFIG_VERSION, ClientConfig, ConfigError, FarmAccess, StoreConfig, WorkerConfig,
    validate_access,
};
use crate::config::{ConfigFile, FarmDirectory, FarmOptions};
use crate::id::{ClusterId, generate_random_u64};
use crate::identity::{Identity, TeamName};

impl FarmDirectory {
    /// Creates a new farm. It refuses to replace an existing one.
    pub fn generate(&self, options: &FarmOptions) -> Result<(), ConfigError> {
        self.generate_with_validity(options, DEFAULT_VALIDITY)
    }

    /// Like [`Self::generate`], with certificates that expire after `validity`.
    pub fn generate_with_validity(
        &self,
        options: &FarmOptions,
        validity: Duration,
    ) -> Result<(), ConfigError> {
        let farm = self.create_access(options)?;
        Authority::create(self, &farm, &options.teams, validity)?;
        self.write_configs(farm, options)
    }

    /// Like [`Self::generate`], without keys and certificates. [`Self::issue_credentials`] adds them.
    pub fn generate_configs(&self, options: &FarmOptions) -> Result<(), ConfigError> {
        self.write_configs(self.create_access(options)?, options)
    }

    /// Creates a new authority with a key for each role in `credential_directory`, which must be
    /// absolute. Every configuration file then has those credentials and `store_addresses`, and the
    /// farm's earlier credentials are deleted. No node may be running. The data stays valid, because
    /// it depends on the cluster ID and on no key.
    pub fn issue_credentials(
        &self,
        credential_directory: &Path,
        store_addresses: &[String],
    ) -> Result<(), ConfigError> {
        debug_assert!(credential_directory.is_absolute());
        let credentials = FarmDirectory::new(credential_directory);
        let worker = WorkerConfig::load(&self.get_worker_config_path())?;
        let teams = self.list_teams();
        // No operator would renew a certificate.
        Authority::create(&credentials, &worker.farm, &teams, MAX_VALIDITY)?;
        self.update_access(|identity, farm| {
            *farm = FarmAccess::new(farm.cluster_id, store_addresses.to_vec());
            farm.resolve_paths(&credentials.get_role_directory(identity));
        })?;
        // A node also keeps the registry that it enforces with its data.
        let mut registry_directories = vec![worker.cache_directory];
        for (node_id, _) in worker.farm.list_stores() {
            let config = StoreConfig::load(&self.get_store_config_path(node_id))?;
            registry_directories.push(config.data_directory);
        }
        delete_credentials(self, &worker.farm, &registry_directories)
    }

    fn create_access(&self, options: &FarmOptions) -> Result<FarmAccess, ConfigError> {
        if self.is_generated() {
            return Err(ConfigError::from_message(
                self.get_root(),
                "it already holds a farm",
            ));
        }
        let farm = FarmAccess::new(
            ClusterId(generate_random_u64()),
            options.store_addresses.clone(),
        );
        validate_access(CONFIG_VERSION, &farm)
            .map_err(|message| ConfigError::from_message(self.get_root(), message))?;
        Ok(farm)
    }

    fn write_configs(&self, farm: FarmAccess, options: &FarmOptions) -> Result<(), ConfigError> {
        for (node_id, _) in farm.list_stores() {
            StoreConfig::new(node_id, farm.clone()).save(&self.get_store_config_path(node_id))?;
        }
        for team in &options.teams {
            self.write_client(&farm, team)?;
        }
        self.write_worker(farm, options.worker_port)
    }

    /// Calls [`Authority::add_team`] without asking or telling the store nodes.
    pub fn add_team(&self, team: &TeamName) -> Result<PathBuf, ConfigError> {
        Authority::open(self)?.add_team(team)
    }

    pub(super) fn write_client(
        &self,
        farm: &FarmAccess,
        team: &TeamName,
    ) -> Result<(), ConfigError> {
        let path = self.get_client_config_path(team);
        let state_file = Some("state.json".into());
        ClientConfig {
            version: CONFIG_VERSION,
            state_file,
            farm: farm.clone(),
        }
        .save(&path)
    }

    fn write_worker(&self, farm: FarmAccess, port: u16) -> Result<(), ConfigError> {
        let path = self.get_worker_config_path();
        let host = if farm.is_local() {
            "127.0.0.1"
        } else {
            "0.0.0.0"
        };
        let config = WorkerConfig {
            version: CONFIG_VERSION,
            job_count: None,
            memory_bytes: None,
            cache_directory: "cache".into(),
            max_cache_bytes: None,
            listen_address: Some(format!("{host}:{port}")),
            advertised_host: None,
            machine_name: None,
            history_file: None,
            farm,
        };
        config.save(&path)
    }
}

impl Authority {
    /// Saves a new key for `team`, and returns the path of its configuration file.
    pub fn add_team(&mut self, team: &TeamName) -> Result<PathBuf, ConfigError> {
        self.start_views();
        self.issue_key(&Identity::Client { team: team.clone() }, None)?;
        self.save()?;
        self.directory.write_client(&self.get_farm_access(), team)?;
        Ok(self.directory.get_client_config_path(team))
    }
}
