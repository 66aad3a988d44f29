//! The configuration files of store nodes, workers and clients.
//!
//! A relative path in a file is relative to the file's directory, so a generated directory can be
//! copied to another machine.

mod duration;
pub(crate) mod file;
mod generate;
pub(crate) mod invalid_setting;
mod loopback;
mod retention;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim_blob::BlobCache;

pub use self::file::{ConfigError, ConfigFile};
pub(crate) use self::generate::choose_listen_address;
pub use self::generate::{FarmDirectory, FarmOptions};
pub use self::invalid_setting::InvalidSetting;
pub use self::loopback::find_free_loopback_addresses;
pub use self::retention::{RetentionPolicy, RetentionRule};
use crate::id::{ClusterId, StoreId};
use crate::limits::{MAX_JOB_COUNT, MIN_WORKER_MEMORY_BYTES};

pub const CONFIG_VERSION: u32 = 1;
pub(crate) const AUTHORITY_CERTIFICATE_FILE_NAME: &str = "ca.pem";
pub(crate) const CERTIFICATE_FILE_NAME: &str = "certificate.pem";
pub(crate) const PRIVATE_KEY_FILE_NAME: &str = "private.key";

/// Which farm to connect to, and as whom. Every configuration file has this table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FarmAccess {
    pub cluster_id: ClusterId,
    /// The `host:port` of each store node. The node with ID `i` is at index `i - 1`. The
    /// registry overrides the address of a node that has been replaced.
    pub store_addresses: Vec<String>,
    pub authority_certificate_file: PathBuf,
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

impl FarmAccess {
    /// Returns the access of a generated configuration, whose files are beside it.
    pub(crate) fn new(cluster_id: ClusterId, store_addresses: Vec<String>) -> Self {
        Self {
            cluster_id,
            store_addresses,
            authority_certificate_file: AUTHORITY_CERTIFICATE_FILE_NAME.into(),
            certificate_file: CERTIFICATE_FILE_NAME.into(),
            private_key_file: PRIVATE_KEY_FILE_NAME.into(),
        }
    }

    /// Returns whether every store node has a loopback address.
    pub fn is_local(&self) -> bool {
        (self.store_addresses.iter()).all(|address| is_loopback(address))
    }

    /// Returns the ID and address of each store node.
    pub fn list_stores(&self) -> impl Iterator<Item = (StoreId, &str)> {
        (1..).zip(self.store_addresses.iter().map(String::as_str))
    }

    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        for path in [
            &mut self.authority_certificate_file,
            &mut self.certificate_file,
            &mut self.private_key_file,
        ] {
            *path = directory.join(&*path);
        }
    }
}

/// It is also the minimum.
pub const DEFAULT_ELECTION_TIMEOUT: Duration = Duration::from_millis(400);
/// With a longer one, a failover would outlast the default retry timeout of a client.
const MAX_ELECTION_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    pub version: u32,
    pub node_id: StoreId,
    pub listen_address: String,
    pub data_directory: PathBuf,
    /// It must exceed the round trip between store nodes, and a failover takes a few times as long.
    /// Without it, [`DEFAULT_ELECTION_TIMEOUT`] applies.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "duration::deserialize_optional_duration"
    )]
    pub election_timeout: Option<Duration>,
    pub farm: FarmAccess,
    #[serde(default)]
    pub admission: AdmissionConfig,
    #[serde(default)]
    pub scheduler: SchedulerConfig,
    /// Without it, nothing expires.
    pub retention: Option<RetentionPolicy>,
}

/// The bounds beyond which the leader refuses campaigns and builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// The most campaigns that have not ended, in all.
    pub max_campaign_count: u64,
    pub max_campaign_count_per_team: u64,
    /// The disk space that reservations must leave free.
    pub min_free_disk_bytes: u64,
}

impl AdmissionConfig {
    /// Returns the free disk space below which the leader grants no lease.
    pub fn get_min_leasing_disk_bytes(&self) -> u64 {
        self.min_free_disk_bytes / 2
    }
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            max_campaign_count: 5000,
            max_campaign_count_per_team: 100,
            min_free_disk_bytes: 256 << 20,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulerConfig {
    /// A worker that sends no request for this long loses its leases.
    #[serde(
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "duration::deserialize_duration"
    )]
    pub lease_timeout: Duration,
    /// How many workers download a build from each worker. 0 makes all of them download from the
    /// store nodes, which suits workers that cannot reach each other; it is slower in a large fleet
    /// (journal/build-distribution.md).
    pub chunk_tree_fanout: u32,
    /// Lets workers without confinement run the native builds of a farm with several teams. It is
    /// off because each team can then read the keys and builds on those workers; turn it on if that
    /// is acceptable and the workers lack Landlock (journal/confinement.md).
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub teams_trust_each_other: bool,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            lease_timeout: Duration::from_secs(6),
            chunk_tree_fanout: 3,
            teams_trust_each_other: false,
        }
    }
}

/// Any number of workers on any number of machines can share one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    pub version: u32,
    /// The number of concurrent executions. The default is the number of available cores.
    pub job_count: Option<u32>,
    /// The memory of the worker and all its executions. It can only lower the default, which is what
    /// the machine and the worker's cgroups allow.
    pub memory_bytes: Option<u64>,
    /// Where builds are kept and extracted. Workers may share it, and it may be deleted at any time.
    pub cache_directory: PathBuf,
    /// Beyond this size, the cache drops builds that no worker holds. The default is 8 GiB.
    pub max_cache_bytes: Option<u64>,
    /// Where the worker serves build chunks and metrics; port 0 picks a free port. Without it, the
    /// worker serves neither.
    pub listen_address: Option<String>,
    /// The host at which other workers reach this one. The default is the local address of the
    /// route to the store nodes.
    pub advertised_host: Option<String>,
    /// Workers with the same name count as one machine. The default is the host name and boot ID.
    pub machine_name: Option<String>,
    /// Appends each batch of records that is sent, and each confirmation, as JSON Lines.
    pub history_file: Option<PathBuf>,
    pub farm: FarmAccess,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub version: u32,
    /// Remembers the highest confirmed log ID between commands, to detect a farm that lost data.
    pub state_file: Option<PathBuf>,
    pub farm: FarmAccess,
}

pub(crate) fn validate_access(version: u32, farm: &FarmAccess) -> Result<(), InvalidSetting> {
    let store_count = farm.store_addresses.len();
    if version != CONFIG_VERSION {
        return Err(InvalidSetting::Version { version });
    }
    if ![1, 3, 5].contains(&store_count) {
        return Err(InvalidSetting::StoreCount { store_count });
    }
    for (index, address) in farm.store_addresses.iter().enumerate() {
        if split_address(address).is_none() {
            return Err(InvalidSetting::MalformedAddress {
                address: address.clone(),
            });
        }
        if farm.store_addresses[..index].contains(address) {
            return Err(InvalidSetting::RepeatedAddress {
                address: address.clone(),
            });
        }
    }
    Ok(())
}

/// Splits `host:port`.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address
        .rsplit_once(':')
        .filter(|(host, _)| !host.is_empty())?;
    Some((host, port.parse().ok()?))
}

impl ConfigFile for StoreConfig {
    fn validate(&self) -> Result<(), InvalidSetting> {
        validate_access(self.version, &self.farm)?;
        let node_id = self.node_id;
        let store_count = self.farm.store_addresses.len() as u64;
        let lease_timeout = self.scheduler.lease_timeout;
        if !(1..=store_count).contains(&node_id) {
            return Err(InvalidSetting::NodeId {
                node_id,
                store_count,
            });
        }
        if !(3..=3600).contains(&lease_timeout.as_secs()) {
            return Err(InvalidSetting::LeaseTimeout { lease_timeout });
        }
        if let Some(election_timeout) = self.election_timeout
            && !(DEFAULT_ELECTION_TIMEOUT..=MAX_ELECTION_TIMEOUT).contains(&election_timeout)
        {
            return Err(InvalidSetting::ElectionTimeout { election_timeout });
        }
        self.retention
            .iter()
            .try_for_each(RetentionPolicy::validate)
    }

    fn resolve_paths(&mut self, directory: &Path) {
        self.farm.resolve_paths(directory);
        self.data_directory = directory.join(&self.data_directory);
    }
}

impl WorkerConfig {
    pub fn create_cache(&self) -> BlobCache {
        let max_bytes = self.max_cache_bytes.unwrap_or(BlobCache::DEFAULT_MAX_BYTES);
        BlobCache::new(self.cache_directory.clone(), max_bytes)
    }
}

impl ConfigFile for WorkerConfig {
    fn validate(&self) -> Result<(), InvalidSetting> {
        validate_access(self.version, &self.farm)?;
        if let Some(memory_bytes @ ..MIN_WORKER_MEMORY_BYTES) = self.memory_bytes {
            return Err(InvalidSetting::MemoryBytes { memory_bytes });
        }
        match self.job_count {
            Some(count) if !(1..=MAX_JOB_COUNT).contains(&count) => {
                Err(InvalidSetting::JobCount { count })
            }
            _ => Ok(()),
        }
    }

    fn resolve_paths(&mut self, directory: &Path) {
        self.farm.resolve_paths(directory);
        self.cache_directory = directory.join(&self.cache_directory);
        self.history_file = self.history_file.take().map(|path| directory.join(path));
    }
}

impl ConfigFile for ClientConfig {
    fn validate(&self) -> Result<(), InvalidSetting> {
        validate_access(self.version, &self.farm)
    }

    fn resolve_paths(&mut self, directory: &Path) {
        self.farm.resolve_paths(directory);
        self.state_file = self.state_file.take().map(|path| directory.join(path));
    }
}

pub(super) fn is_loopback(address: &str) -> bool {
    split_address(address).is_some_and(|(host, _)| {
        let ip_address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || ip_address.is_ok_and(|ip_address| ip_address.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn election_timeout_is_saved_only_if_it_is_set_and_has_limits() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(temporary_directory.path());
        let options = FarmOptions {
            store_addresses: vec!["127.0.0.1:1".into()],
            teams: vec![Default::default()],
            worker_port: 0,
        };
        directory.generate(&options).unwrap();
        let path = directory.get_store_config_path(1);
        let text = std::fs::read_to_string(&path).unwrap();
        // An earlier release refuses the key.
        assert!(!text.contains("election_timeout"), "{text}");
        let load_config = |value| {
            std::fs::write(&path, format!("election_timeout = '{value}'\n{text}")).unwrap();
            StoreConfig::load(&path)
        };
        load_config("1500ms").unwrap().save(&path).unwrap();
        let election_timeout = StoreConfig::load(&path).unwrap().election_timeout;
        assert_eq!(election_timeout, Some(Duration::from_millis(1500)));
        let results = ["399ms", "400ms", "4s", "4001ms"].map(|value| load_config(value).is_ok());
        assert_eq!(results, [false, true, true, false]);
    }

    #[test]
    fn lease_timeout_that_overflows_is_rejected() {
        let parse_config =
            |value| toml::from_str::<SchedulerConfig>(&format!("lease_timeout = '{value}'"));
        assert_eq!(parse_config("1m 30s").unwrap().lease_timeout.as_secs(), 90);
        let error = parse_config("18446744073709551615s 1000ms").unwrap_err();
        assert!(error.message().contains("too large"), "{error}");
    }
}
