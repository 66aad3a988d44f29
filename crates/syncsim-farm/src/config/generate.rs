//! Generation of a farm's certificates and configuration files.
//!
//! ```text
//! authority/          ca.pem, ca.key: needed only to issue and revoke certificates
//! store-1/ ...        store.toml, ca.pem, certificate.pem, private.key, data/
//! worker/             worker.toml, ca.pem, certificate.pem, private.key, cache/
//! clients/TEAM/       client.toml, ca.pem, certificate.pem, private.key, state.json
//! ```
//!
//! Each directory also has `registry.json`. It is self-contained, so a machine receives only the key
//! of its own role.

use std::path::{Path, PathBuf};

use super::file::read_toml;
use super::is_loopback;
use super::{
    CONFIG_VERSION, ClientConfig, ConfigError, ConfigFile, FarmAccess, StoreConfig, WorkerConfig,
    split_address,
};
use crate::id::StoreId;
use crate::identity::{Identity, TeamName};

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
        self.get_role_directory(&Identity::Store(id))
            .join("store.toml")
    }

    pub fn get_worker_config_path(&self) -> PathBuf {
        self.get_role_directory(&Identity::Worker)
            .join("worker.toml")
    }

    pub fn get_client_config_path(&self, team: &TeamName) -> PathBuf {
        self.get_role_directory(&Identity::Client { team: team.clone() })
            .join("client.toml")
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// Returns the directory with the key and configuration of `identity`.
    pub fn get_role_directory(&self, identity: &Identity) -> PathBuf {
        self.root.join(match identity {
            Identity::Store(id) => format!("store-{id}"),
            Identity::Worker => "worker".to_owned(),
            Identity::Operator => "authority".to_owned(),
            Identity::Client { team } => format!("clients/{team}"),
        })
    }

    /// Returns whether [`Self::generate`] has run to its end.
    pub fn is_generated(&self) -> bool {
        self.get_worker_config_path().exists()
    }

    /// Applies `update` to the `farm` table of each role's file. It must keep the store count.
    /// A store node then listens on its new address, and all other settings stay.
    pub(crate) fn update_access(
        &self,
        update: impl Fn(&Identity, &mut FarmAccess),
    ) -> Result<(), ConfigError> {
        let worker_path = self.get_worker_config_path();
        let mut worker: WorkerConfig = read_toml(&worker_path)?;
        let old_count = worker.farm.store_addresses.len();
        update(&Identity::Worker, &mut worker.farm);
        let new_count = worker.farm.store_addresses.len();
        if old_count != new_count {
            let message = format!("the farm has {old_count} store nodes, not {new_count}");
            return Err(ConfigError::from_message(&worker_path, message));
        }
        worker.save(&worker_path)?;
        for (node_id, address) in worker.farm.list_stores() {
            let path = self.get_store_config_path(node_id);
            let mut store: StoreConfig = read_toml(&path)?;
            update(&Identity::Store(node_id), &mut store.farm);
            store.listen_address = choose_listen_address(address);
            store.save(&path)?;
        }
        for team in self.list_teams() {
            let path = self.get_client_config_path(&team);
            let mut client: ClientConfig = read_toml(&path)?;
            update(&Identity::Client { team }, &mut client.farm);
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
}

impl StoreConfig {
    /// Returns the default configuration of node `node_id`, which `farm` must list.
    pub(crate) fn new(node_id: StoreId, farm: FarmAccess) -> Self {
        Self {
            version: CONFIG_VERSION,
            node_id,
            listen_address: choose_listen_address(&farm.store_addresses[node_id as usize - 1]),
            data_directory: "data".into(),
            election_timeout: None,
            farm,
            admission: Default::default(),
            scheduler: Default::default(),
            retention: None,
        }
    }
}

/// A node whose address is on loopback binds to it; any other binds to all interfaces.
pub(crate) fn choose_listen_address(address: &str) -> String {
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
