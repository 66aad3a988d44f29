//! `syncsim farm`.

use std::fs::{File, TryLockError};
use std::net::{ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::process::Child;
use std::time::Duration;

use syncsim_farm::authority::{Authority, DEFAULT_VALIDITY};
use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{
    ClientConfig, ConfigError, ConfigFile, FarmDirectory, FarmOptions, StoreConfig, WorkerConfig,
    find_free_loopback_addresses,
};
use syncsim_farm::id::StoreId;
use syncsim_farm::registry::Expiry;

use super::farm_authority::{add_team, run_authority_command};
use super::farm_discard::discard_results;
use super::farm_processes::{POLL_INTERVAL, stop_processes, wait_until};
use super::farm_status::{find_status_config, is_revoked, print_farm_status};
use crate::arguments::{FarmCommand, FarmInitArguments, FarmUpArguments, WorkerCountArguments};
use crate::campaign::renew_local_farm;
use crate::confinement::warn_if_unconfined;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::local_farm::{LocalNode, create_farm, list_node_processes, list_worker_nodes};
use crate::terminal::{print_line, print_warning, quote_path};

const DEFAULT_STORE_COUNT: u64 = 3;
const MAX_STORE_COUNT: u64 = 5;
/// How long nodes are watched for an early exit if there is no leader to wait for.
const STARTUP_PERIOD: Duration = Duration::from_millis(500);

pub async fn run_farm_command(command: FarmCommand) -> CliResult<ExitStatus> {
    match command {
        FarmCommand::Init(arguments) => initialize_farm(arguments)?,
        FarmCommand::AddTeam { directory, team } => add_team(&directory, &team).await?,
        FarmCommand::Authority(command) => return run_authority_command(command).await,
        FarmCommand::Up(arguments) => start_farm(&arguments).await?,
        FarmCommand::Status {
            path,
            farm,
            wait,
            workers,
            json,
        } => {
            return print_farm_status(&path.or(farm).unwrap_or_default(), wait, workers, json)
                .await;
        }
        FarmCommand::DiscardResults {
            directory,
            farm,
            machine,
        } => discard_results(&directory.or(farm).unwrap_or_default(), &machine).await?,
        FarmCommand::Down { directory } => stop_farm(&directory).await?,
    }
    Ok(ExitStatus::Success)
}

fn initialize_farm(arguments: FarmInitArguments) -> CliResult<()> {
    let FarmInitArguments {
        directory,
        store_count,
        mut store_addresses,
        teams,
        worker_port,
        valid_for,
    } = arguments;
    crate::input::check_directory_is_empty(&directory)?;
    if store_addresses.is_empty() {
        let store_count = store_count.unwrap_or(DEFAULT_STORE_COUNT) as usize;
        store_addresses = find_free_loopback_addresses(store_count)
            .map_err(|error| CliError::Incomplete(error.to_string()))?;
    }
    let options = FarmOptions {
        store_addresses,
        teams,
        worker_port,
    };
    create_farm(&directory, &options, valid_for.unwrap_or(DEFAULT_VALIDITY))?;
    let farm = FarmDirectory::new(&directory);
    let mut lines = vec![format!("Created a farm in {}", directory.display())];
    for (store, address) in (1..).zip(&options.store_addresses) {
        lines.push(format!(
            "  store node {store} at {address}: {}",
            farm.get_store_config_path(store).display()
        ));
    }
    lines.push(format!(
        "  workers: {}",
        farm.get_worker_config_path().display()
    ));
    for team in &options.teams {
        lines.push(format!(
            "  team {team}: {}",
            farm.get_client_config_path(team).display()
        ));
    }
    lines.push(format!(
        "Start this machine's nodes with: syncsim farm up {}",
        quote_path(&directory)
    ));
    lines.push("Give another machine only the subdirectory of its role.".to_owned());
    print_line(lines.join("\n"))
}

async fn start_farm(arguments: &FarmUpArguments) -> CliResult<()> {
    let directory = &std::path::absolute(&arguments.directory)
        .map_err(CliError::from_io("resolve", &arguments.directory))?;
    let farm = FarmDirectory::new(directory);
    // A node whose directory was restored from a backup gets the current registry.
    if Authority::exists(&farm)
        && farm.is_generated()
        && let Err(error) = update_registry(&farm)
    {
        print_warning(format_args!(
            "cannot update the nodes' copies of the registry: {error}"
        ));
    }
    renew_local_farm(&farm)?;
    let mut nodes = list_local_store_nodes(directory)?;
    let client_config = find_status_config(&farm)
        .map(|path| ClientConfig::load(&path))
        .transpose()?;
    let client_config =
        client_config.filter(|config| config.farm.store_addresses.len() == nodes.len());
    if !arguments.no_workers && farm.get_worker_config_path().exists() {
        let config = WorkerConfig::load(&farm.get_worker_config_path())?;
        match is_revoked(&config.farm) {
            true => print_line("No worker is started: the workers' key is revoked")?,
            false => nodes.extend(list_workers(directory, &config, &arguments.workers)),
        }
    }
    if !arguments.no_workers {
        warn_if_unconfined();
    }
    if nodes.is_empty() {
        let message = format!(
            "{} has no node for this machine; create a farm with syncsim farm init",
            directory.display()
        );
        return Err(CliError::InvalidInput(message));
    }
    let running_processes = list_node_processes(directory);
    nodes.retain(|node| {
        running_processes
            .iter()
            .all(|process| process.name != node.name)
    });
    for store in 1..=MAX_STORE_COUNT {
        let name = LocalNode::for_store(directory, store).name;
        if nodes.iter().any(|node| node.name == name)
            && !wait_until(|| !is_data_directory_locked(directory, store)).await
        {
            return Err(CliError::Incomplete(format!(
                "store node {store} is already running, but `farm up` did not start it; restart \
                 it with its service manager"
            )));
        }
    }
    let spawn_node = |node: &LocalNode| {
        node.create_command()?
            .spawn()
            .map_err(|error| node.create_spawn_error(&error))
    };
    let mut children = nodes
        .iter()
        .map(spawn_node)
        .collect::<CliResult<Vec<Child>>>()?;
    let expected_count = running_processes.len() + nodes.len();
    let result = tokio::select! {
        error = wait_for_exit(&nodes, &mut children) => Err(error),
        result = wait_until_ready(directory, expected_count, client_config) => result,
    };
    if let Err(error) = result {
        // The remedy for one node, or a long recovery, needs the others.
        if (children.iter_mut()).any(|child| matches!(child.try_wait(), Ok(None))) {
            print_warning(format_args!(
                "the other nodes keep running; stop them with: syncsim farm down {}",
                quote_path(directory)
            ));
        }
        return Err(error);
    }
    let lines = list_node_processes(directory).into_iter().map(|process| {
        format!(
            "{} is running as process {}",
            process.name, process.process_id
        )
    });
    print_line(lines.collect::<Vec<_>>().join("\n"))
}

fn update_registry(farm: &FarmDirectory) -> Result<(), ConfigError> {
    let mut authority = Authority::open(farm)?;
    // `renew_local_farm` skips a farm whose certificates are always near their expiry.
    if authority.get_farm_access().is_local() {
        authority.renew_matching(Expiry::has_passed)?;
    }
    authority.save()
}

/// Only the first worker can listen on a fixed port. The others get any free one.
fn list_workers(
    directory: &Path,
    config: &WorkerConfig,
    counts: &WorkerCountArguments,
) -> Vec<LocalNode> {
    let mut workers = list_worker_nodes(directory, counts);
    if let Some((host, _)) = (config.listen_address.as_ref()).and_then(|text| text.rsplit_once(':'))
    {
        for worker in workers.iter_mut().skip(1) {
            worker.add_option("--listen-address", format!("{host}:0"));
        }
    }
    workers
}

/// Returns the store nodes that have a configuration in `directory` and an address of this machine.
fn list_local_store_nodes(directory: &Path) -> CliResult<Vec<LocalNode>> {
    let mut nodes = Vec::new();
    for store in 1..=MAX_STORE_COUNT {
        let path = FarmDirectory::new(directory).get_store_config_path(store);
        if !path.exists() {
            continue;
        }
        let config = StoreConfig::load(&path)?;
        let address = &config.farm.store_addresses[config.node_id as usize - 1];
        if is_revoked(&config.farm) {
            print_line(format_args!(
                "store-{store} is not started: its key is revoked"
            ))?;
        } else if address
            .to_socket_addrs()
            .into_iter()
            .flatten()
            .any(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
        {
            nodes.push(LocalNode::for_store(directory, store));
        } else {
            print_line(format_args!(
                "store-{store} is not started: {address} is not an address of this machine"
            ))?;
        }
    }
    Ok(nodes)
}

async fn wait_for_exit(nodes: &[LocalNode], children: &mut [Child]) -> CliError {
    loop {
        for (node, child) in nodes.iter().zip(&mut *children) {
            if let Ok(Some(status)) = child.try_wait() {
                return node.create_exit_error(status);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// `client_config` is given if all store nodes are on this machine, so that a leader must emerge.
async fn wait_until_ready(
    directory: &Path,
    process_count: usize,
    client_config: Option<ClientConfig>,
) -> CliResult<()> {
    wait_until(|| list_node_processes(directory).len() >= process_count).await;
    match client_config {
        Some(config) => _ = FarmClient::from_config(&config)?.get_farm_status().await?,
        None => tokio::time::sleep(STARTUP_PERIOD).await,
    }
    Ok(())
}

/// A running store node locks its data directory, whoever has started it.
fn is_data_directory_locked(directory: &Path, store: StoreId) -> bool {
    let config = StoreConfig::load(&FarmDirectory::new(directory).get_store_config_path(store));
    let handle = (config.ok()).and_then(|config| File::open(config.data_directory).ok());
    handle.is_some_and(|handle| matches!(handle.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

async fn stop_farm(directory: &Path) -> CliResult<()> {
    directory
        .read_dir()
        .map_err(CliError::from_io("read", directory))?;
    let processes = list_node_processes(directory);
    stop_processes(directory, &processes).await?;
    // The recipes change or copy the data next.
    for store in 1..=MAX_STORE_COUNT {
        if !wait_until(|| !is_data_directory_locked(directory, store)).await {
            return Err(CliError::Incomplete(format!(
                "store node {store} is still running, because `farm up` did not start it; stop it \
                 with its service manager"
            )));
        }
    }
    let names: Vec<&str> = processes
        .iter()
        .map(|process| process.name.as_str())
        .collect();
    print_line(if names.is_empty() {
        "No node is running".to_owned()
    } else {
        format!("Stopped {}", names.join(", "))
    })
}
