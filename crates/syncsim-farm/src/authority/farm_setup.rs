//! Generates the keys and configuration files of a farm's roles.

use std::path::PathBuf;
use std::time::Duration;

use super::{Authority, DEFAULT_VALIDITY};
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
        Authority::create(self, &farm, &options.teams, validity)?;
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
        self.issue_key(&Identity::Client { team: team.clone() }, None)?;
        self.save()?;
        self.directory.write_client(&self.get_farm_access(), team)?;
        Ok(self.directory.get_client_config_path(team))
    }
}
