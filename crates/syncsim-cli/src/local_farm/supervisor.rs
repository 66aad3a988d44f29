//! The farm of one `syncsim run`: its nodes are restarted when they end, and end with the command.

use std::net::{Ipv4Addr, TcpListener};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use syncsim_executor::{Build, TemporaryDirectory, delete_abandoned_extractions};
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{ClientConfig, ConfigFile, FarmDirectory, WorkerConfig};
use syncsim_farm::identity::TeamName;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::directory::{
    create_local_farm, has_resumable_farm, record_orderly_end, record_resumption,
};
use super::{LocalNode, list_worker_nodes};
use crate::arguments::WorkerCountArguments;
use crate::error::{CliError, CliResult};
use crate::terminal::print_warning;

/// A node that exits by itself this often in a row, each time within `STABLE_UPTIME`, ends the run.
const MAX_EARLY_EXIT_COUNT: u32 = 5;
const STABLE_UPTIME: Duration = Duration::from_secs(30);
const RESTART_DELAY: Duration = Duration::from_millis(100);

pub struct LocalFarm {
    pub client: FarmClient,
    directory: PathBuf,
    stores: NodeGroup,
    workers: NodeGroup,
    /// Users publish the output directory, so no key is ever written there. Each start issues new
    /// ones, which also lets another machine resume the campaign.
    _credential_directory: TemporaryDirectory,
}

/// Nodes that are stopped together.
struct NodeGroup {
    stop_sender: watch::Sender<bool>,
    tasks: JoinSet<CliResult<()>>,
}

impl LocalFarm {
    /// Starts the farm in `directory` with its saved data, or creates it with `store_count` nodes.
    pub fn start(
        directory: &Path,
        store_count: Option<u64>,
        workers: &WorkerCountArguments,
        build: &Build,
    ) -> CliResult<Self> {
        let farm = FarmDirectory::new(directory);
        let client_config_path = farm.get_client_config_path(&TeamName::default());
        let listeners;
        let store_addresses;
        if has_resumable_farm(directory)? {
            let saved_count = ClientConfig::load(&client_config_path)?
                .farm
                .store_addresses
                .len() as u64;
            if store_count.is_some_and(|count| count != saved_count) {
                print_warning(format_args!(
                    "the interrupted campaign keeps its --store-count of {saved_count}"
                ));
            }
            (listeners, store_addresses) = bind_listeners(saved_count)?;
            record_resumption(directory, saved_count)?;
        } else {
            (listeners, store_addresses) = bind_listeners(store_count.unwrap_or(1))?;
            create_local_farm(directory, store_addresses.clone())?;
        }
        let credential_directory = TemporaryDirectory::create_for_credentials().map_err(
            CliError::from_io("create the local farm's keys in", &std::env::temp_dir()),
        )?;
        farm.issue_credentials(&credential_directory.path, &store_addresses)?;
        let stores = (1..)
            .zip(listeners)
            .map(|(store, listener)| (LocalNode::for_store(directory, store), Some(listener)));
        let workers = list_worker_nodes(directory, workers)
            .into_iter()
            .map(|node| (node, None));
        let local_farm = Self {
            client: FarmClient::from_config(&ClientConfig::load(&client_config_path)?)?
                .without_upload_compression(),
            directory: directory.to_owned(),
            stores: NodeGroup::start(stores),
            workers: NodeGroup::start(workers),
            _credential_directory: credential_directory,
        };
        // While the nodes start, this saves each worker the download from the store.
        // After an error they download it.
        let cache = WorkerConfig::load(&farm.get_worker_config_path())?.create_cache();
        _ = cache.add_build(build.list_blobs());
        Ok(local_farm)
    }

    /// Completes when a node cannot be kept running.
    pub async fn wait_for_error(&mut self) -> CliError {
        tokio::select! {
            Some(Ok(Err(error))) = self.stores.tasks.join_next() => error,
            Some(Ok(Err(error))) = self.workers.tasks.join_next() => error,
            else => std::future::pending().await,
        }
    }

    /// Frees the cores, and fixes the store's content for the export.
    pub async fn stop_workers(&mut self) {
        self.workers.stop().await;
    }

    pub async fn stop(mut self) {
        tokio::join!(self.workers.stop(), self.stores.stop());
        record_orderly_end(&self.directory);
        delete_abandoned_extractions();
    }
}

/// The listeners stay open while a node restarts, so no other program can take its port, and early
/// connections wait in the backlog instead of being refused.
fn bind_listeners(store_count: u64) -> CliResult<(Vec<TcpListener>, Vec<String>)> {
    let bind_listener = |_| {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?.to_string();
        Ok((listener, address))
    };
    let listeners: std::io::Result<_> = (0..store_count).map(bind_listener).collect();
    listeners.map_err(|error| CliError::Incomplete(format!("cannot listen on 127.0.0.1: {error}")))
}

impl NodeGroup {
    fn start(nodes: impl Iterator<Item = (LocalNode, Option<TcpListener>)>) -> Self {
        let (stop_sender, stop_receiver) = watch::channel(false);
        let tasks = nodes
            .map(|(node, listener)| supervise_node(node, listener, stop_receiver.clone()))
            .collect();
        Self { stop_sender, tasks }
    }

    /// Returns when every process has ended.
    async fn stop(&mut self) {
        self.stop_sender.send_replace(true);
        while self.tasks.join_next().await.is_some() {}
    }
}

async fn supervise_node(
    node: LocalNode,
    listener: Option<TcpListener>,
    mut stop_receiver: watch::Receiver<bool>,
) -> CliResult<()> {
    let mut early_exit_count = 0;
    loop {
        let start = Instant::now();
        let mut child = spawn_node(&node, listener.as_ref())?;
        let status = tokio::select! {
            status = child.wait() => status.map_err(|error| node.create_spawn_error(&error))?,
            _ = stop_receiver.changed() => {
                // Everything that a node has confirmed is on disk, so it needs no orderly shutdown.
                _ = child.kill().await;
                return Ok(());
            }
        };
        let is_stopped_externally = status.success() || is_killed(status);
        if start.elapsed() >= STABLE_UPTIME {
            early_exit_count = 0;
        }
        early_exit_count += u32::from(!is_stopped_externally);
        if early_exit_count >= MAX_EARLY_EXIT_COUNT {
            return Err(node.create_exit_error(status));
        }
        print_warning(format_args!(
            "{} ended with {status}; starting it again",
            node.name
        ));
        tokio::time::sleep(RESTART_DELAY).await;
    }
}

fn is_killed(status: std::process::ExitStatus) -> bool {
    std::os::unix::process::ExitStatusExt::signal(&status)
        == Some(rustix::process::Signal::KILL.as_raw())
}

fn spawn_node(
    node: &LocalNode,
    listener: Option<&TcpListener>,
) -> CliResult<tokio::process::Child> {
    let mut command = node.create_command()?;
    command.args(["--parent-process-id", &std::process::id().to_string()]);
    if let Some(listener) = listener {
        let listener = listener
            .try_clone()
            .map_err(|error| node.create_spawn_error(&error))?;
        command
            .arg("--listen-on-stdin")
            .stdin(OwnedFd::from(listener));
    }
    let child = tokio::process::Command::from(command)
        .kill_on_drop(true)
        .spawn();
    child.map_err(|error| node.create_spawn_error(&error))
}
