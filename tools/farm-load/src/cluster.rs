//! Store processes on loopback, in a temporary directory.

use std::fs;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use syncsim_farm::authority::Authority;
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{
    ClientConfig, ConfigFile, FarmDirectory, FarmOptions, RetentionPolicy, StoreConfig,
    find_free_loopback_addresses,
};
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::message::{NodeRole, NodeStatus};
use tokio::time::sleep;

use crate::child::ChildProcess;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct ClusterArguments {
    #[arg(long, default_value_t = 3)]
    pub store_count: u64,
    /// Where the temporary data directories are created
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

pub struct Cluster {
    nodes: Vec<Option<ChildProcess>>,
    pub client: FarmClient,
    pub directory: FarmDirectory,
    _temporary_directory: tempfile::TempDir,
}

fn load_client(config_path: PathBuf) -> Result<FarmClient> {
    let config = ClientConfig {
        state_file: None,
        ..ClientConfig::load(&config_path)?
    };
    Ok(FarmClient::from_config(&config)?.with_retry_timeout(RETRY_TIMEOUT))
}

impl Cluster {
    pub async fn start(arguments: &ClusterArguments) -> Result<Self> {
        Self::start_with_policy(arguments, None).await
    }

    pub async fn start_with_policy(
        arguments: &ClusterArguments,
        policy: Option<RetentionPolicy>,
    ) -> Result<Self> {
        let temporary_directory = tempfile::tempdir_in(&arguments.directory)?;
        let directory = FarmDirectory::new(temporary_directory.path());
        let ids = 1..=arguments.store_count;
        directory.generate(&FarmOptions {
            store_addresses: find_free_loopback_addresses(arguments.store_count as usize)?,
            teams: vec![TeamName::default()],
            worker_port: 0,
        })?;
        let mut cluster = Self {
            nodes: ids.clone().map(|_| None).collect(),
            client: load_client(directory.get_client_config_path(&TeamName::default()))?,
            directory,
            _temporary_directory: temporary_directory,
        };
        for id in ids {
            let mut config = cluster.load_config(id)?;
            config.retention.clone_from(&policy);
            config.save(&cluster.directory.get_store_config_path(id))?;
            syncsim_store::initialize_store(&config)?;
            cluster.start_node(id)?;
        }
        cluster.find_leader().await?;
        Ok(cluster)
    }

    pub fn list_node_ids(&self) -> std::ops::RangeInclusive<StoreId> {
        1..=self.nodes.len() as u64
    }

    pub fn load_config(&self, id: StoreId) -> Result<StoreConfig> {
        Ok(StoreConfig::load(
            &self.directory.get_store_config_path(id),
        )?)
    }

    pub fn add_team(&self, name: &str) -> Result<FarmClient> {
        load_client(self.directory.add_team(&name.parse()?)?)
    }

    pub fn add_teams(&self, count: usize) -> Result<Vec<FarmClient>> {
        (0..count)
            .map(|index| self.add_team(&format!("team-{index}")))
            .collect()
    }

    pub fn start_node(&mut self, id: StoreId) -> Result<()> {
        let config_path = self.directory.get_store_config_path(id);
        self.nodes[id as usize - 1] = Some(ChildProcess::start(["store".into(), config_path])?);
        Ok(())
    }

    /// Does what `syncsim farm replace-node` does for the dead node `id`, with a new address.
    pub async fn replace_node(&self, id: StoreId) -> Result<()> {
        // The authority has a copy of its own, so that only the network tells the other processes.
        let directory = FarmDirectory::new(self.directory.get_root().join("operator"));
        let mut authority = Authority::open(&directory)?;
        authority.replace_store(id, &find_free_loopback_addresses(1)?[0])?;
        authority.publish().await?;
        authority.write_replacement_config(id)?;
        let get_path =
            |directory: &FarmDirectory| directory.get_role_directory(&Identity::Store(id));
        fs::remove_dir_all(get_path(&self.directory))?;
        Ok(fs::rename(get_path(&directory), get_path(&self.directory))?)
    }

    /// Moves the authority to where [`Self::replace_node`] expects it.
    pub fn separate_authority(&self) -> Result<()> {
        let root = self.directory.get_root();
        let directory = FarmDirectory::new(root.join("operator"));
        fs::create_dir_all(directory.get_role_directory(&Identity::Worker))?;
        fs::copy(
            self.directory.get_worker_config_path(),
            directory.get_worker_config_path(),
        )?;
        Ok(fs::rename(
            root.join("authority"),
            directory.get_root().join("authority"),
        )?)
    }

    /// Stops the clock of each running node at the start of a day.
    pub fn set_date(&self, unix_day: u64) -> Result<()> {
        for node in self.nodes.iter().flatten() {
            let mut input = node.0.stdin.as_ref().context("the node has no input")?;
            writeln!(input, "{unix_day}")?;
        }
        Ok(())
    }

    pub fn evict_from_page_cache(&self, id: StoreId) -> Result<()> {
        let file = File::open(self.load_config(id)?.data_directory.join("state.redb"))?;
        Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
    }

    pub fn kill_node(&mut self, id: StoreId) {
        self.nodes[id as usize - 1] = None;
    }

    pub fn get_process(&self, id: StoreId) -> Result<&ChildProcess> {
        self.nodes[id as usize - 1]
            .as_ref()
            .context("the node is not running")
    }

    pub async fn find_leader(&self) -> Result<StoreId> {
        Ok(self.client.get_farm_status().await?.leader)
    }

    pub async fn get_term(&self) -> Result<u64> {
        self.find_leader().await?;
        Ok(self.client.get_confirmed_log_id().term)
    }

    /// Waits until the node votes and answers, and returns its status.
    pub async fn wait_until_recovered(&mut self, id: StoreId) -> Result<NodeStatus> {
        loop {
            if let Ok(status) = self.client.get_node_status(id).await
                && status.role != NodeRole::Recovering
            {
                return Ok(status);
            }
            let process = self.nodes[id as usize - 1]
                .as_mut()
                .context("the node is not running")?;
            anyhow::ensure!(
                process.0.try_wait()?.is_none(),
                "store node {id} has exited"
            );
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the node has applied all that was confirmed a moment ago.
    pub async fn wait_until_caught_up(&mut self, id: StoreId) -> Result<()> {
        loop {
            self.find_leader().await?;
            let confirmed = self.client.get_confirmed_log_id();
            sleep(10 * POLL_INTERVAL).await;
            if self.wait_until_recovered(id).await?.last_applied >= Some(confirmed) {
                return Ok(());
            }
        }
    }

    pub fn print_resource_use(&self) -> Result<()> {
        for id in self.list_node_ids() {
            let process = self.get_process(id)?;
            let cpu_time = process.read_cpu_time()?;
            let memory = process.read_peak_memory_mebibytes()?;
            println!("node {id}: CPU time {cpu_time:.1?}, peak memory {memory} MiB");
        }
        Ok(())
    }
}
