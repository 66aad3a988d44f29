//! The worker on a real host: sockets, the build cache, the chunk tree and executors.

mod build_fetcher;
mod chunk_server;
mod core_claim;
mod disk_probe;
mod download;
mod gate_cache;
mod gate_job;
mod history;
mod known_hangs;
#[cfg_attr(not(target_os = "linux"), path = "memory_unmeasured.rs")]
mod memory;
mod metrics;
mod native_backend;
mod peer_probe;
mod protection;
mod queue_task;
mod shrink_job;
mod slot;
#[cfg(test)]
mod tests;
mod usage;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use syncsim_blob::BlobCache;
use syncsim_executor::{check_confinement, protect_path};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::config::InvalidSetting;
use syncsim_farm::config::{ConfigError, ConfigFile, WorkerConfig};
use syncsim_farm::http::{
    Connection, HttpTransport, TlsContext, bind_listener, create_rpc_router, serve_router,
};
use syncsim_farm::id::{ClusterId, MachineId, generate_random_u64};
use syncsim_farm::identity::Identity;
use syncsim_farm::limits::MAX_JOB_COUNT;
use syncsim_farm::message::{FarmError, Reply, Request, Response};
use syncsim_task::Fleet;
use tempfile::TempDir;
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use self::build_fetcher::BuildFetcher;
use self::chunk_server::ChunkServer;
use self::disk_probe::DiskProbe;
use self::gate_cache::GateCache;
use self::history::HistoryFile;
use self::memory::MemoryMeter;
use self::metrics::WorkerMetrics;
use self::native_backend::NativeBackend;
pub use self::protection::protect_farm_files;
use self::shrink_job::ShrinkHost;
use self::slot::Slot;
use crate::logic::{DrainTrigger, WorkerOptions, run_worker_logic};

/// The mean time between checks that every store node is connected.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("invalid worker configuration: {0}")]
    InvalidConfig(InvalidSetting),
    #[error("cannot {operation}: {error}")]
    Io { operation: String, error: io::Error },
    #[error(transparent)]
    Farm(#[from] ClientError),
}

fn describe_io(operation: String) -> impl FnOnce(io::Error) -> WorkerError {
    |error| WorkerError::Io { operation, error }
}

/// Runs a worker until it has drained: after a request to `drain_trigger`, or after `idle_timeout`
/// without work. It outlasts any outage of the store.
pub async fn run_worker(
    config: WorkerConfig,
    drain_trigger: DrainTrigger,
    idle_timeout: Option<Duration>,
) -> Result<(), WorkerError> {
    config.validate().map_err(WorkerError::InvalidConfig)?;
    let farm = &config.farm;
    protect_farm_files(farm);
    protect_path(&config.cache_directory);
    config
        .history_file
        .as_deref()
        .inspect(|path| protect_path(path));
    let confinement_problem = check_confinement().err().map(|error| error.to_string());
    if let Some(reason) = &confinement_problem {
        tracing::warn!("native engines are not confined: {reason}");
    }
    let tls = TlsContext::load_with_state(farm, &config.cache_directory)?;
    let transport = HttpTransport::new(farm, &tls);
    let store_count = farm.store_addresses.len() as u64;
    let client = FarmClient::new(transport.clone(), farm.cluster_id, store_count);
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
    let job_count = config.job_count.unwrap_or(core_count.min(MAX_JOB_COUNT));
    let (cache, _temporary_cache) = select_cache(&config)?;
    let mut backend = create_backend(&config, cache, client.clone(), tls.clone(), job_count)?;

    let mut background_tasks = JoinSet::new();
    background_tasks.spawn(async move { keep_connected(transport.get_connections()).await });
    background_tasks.spawn(tls.clone().run_expiry_warnings());
    let mut peer_address = None;
    if let Some(address) = &config.listen_address {
        let listen = async {
            bind_listener(address)
                .await
                .and_then(|listener| Ok((listener.local_addr()?, listener)))
        };
        let (local_address, listener) = listen
            .await
            .map_err(describe_io(format!("listen on {address}")))?;
        peer_address = find_peer_address(&config, local_address).await;
        background_tasks.spawn(serve_router(
            listener,
            tls.clone(),
            create_router(
                tls,
                farm.cluster_id,
                backend.fetcher.chunk_server.clone(),
                backend.metrics.clone(),
            ),
        ));
    }

    backend.fetcher.peer_address = peer_address.clone();
    if let Err(error) = backend.fetcher.register_address().await {
        tracing::warn!(%error, "no build can run until that changes");
    }

    let machine_name = config
        .machine_name
        .clone()
        .unwrap_or_else(read_machine_name);
    let memory_bytes = backend.memory.get_capacity_bytes();
    tracing::info!(
        machine_name,
        job_count,
        memory_bytes,
        peer_address,
        "worker started"
    );
    let machine = MachineId::from_name(&machine_name);
    let options = WorkerOptions {
        machine,
        machine_name: Some(machine_name),
        job_count,
        peer_address,
        confinement_problem,
        random_seed: generate_random_u64(),
        memory_bytes,
        triage_version: syncsim_gate::GATE_VERSION,
        drain_trigger,
        idle_timeout,
    };
    Ok(run_worker_logic(options, client, &backend).await?)
}

/// Returns the configured cache, or one in a temporary directory if builds cannot run from that.
fn select_cache(config: &WorkerConfig) -> Result<(BlobCache, Option<TempDir>), WorkerError> {
    let cache = config.create_cache();
    let Err(error) = cache.check_usable() else {
        return Ok((cache, None));
    };
    let path = config.cache_directory.display();
    tracing::warn!(%error, "cannot run builds from cache_directory {path}; using TMPDIR instead");
    let directory = tempfile::Builder::new().prefix("syncsim-cache-").tempdir();
    let directory = directory.map_err(describe_io("create a cache in TMPDIR".into()))?;
    let config = WorkerConfig {
        cache_directory: directory.path().into(),
        ..config.clone()
    };
    Ok((config.create_cache(), Some(directory)))
}

fn create_backend(
    config: &WorkerConfig,
    cache: BlobCache,
    client: FarmClient,
    tls: TlsContext,
    job_count: u32,
) -> Result<NativeBackend, WorkerError> {
    let open_history =
        |path| HistoryFile::open(path).map_err(describe_io(format!("open {path:?}")));
    let state_directory = config.cache_directory.join("shrinks");
    let fleet = Arc::new(Fleet::new(client.clone(), Handle::current()));
    let shrink_host = Arc::new(ShrinkHost::new(
        state_directory,
        job_count as usize,
        fleet.clone(),
    ));
    let slots = (0..2 * job_count as usize)
        .map(|slot_index| Slot::start(slot_index, shrink_host.clone()))
        .collect::<io::Result<_>>();
    let metrics = WorkerMetrics::default();
    let directories = vec![config.cache_directory.clone(), std::env::temp_dir()];
    Ok(NativeBackend {
        disk_probe: DiskProbe::from_directories(directories),
        gates: GateCache::new(client.clone()),
        fetcher: BuildFetcher {
            client,
            tls,
            chunk_server: ChunkServer::new(cache.clone()),
            cache,
            metrics: metrics.clone(),
            peer_address: None,
            peer_prober: Default::default(),
        },
        fleet,
        memory: Arc::new(MemoryMeter::new(config.memory_bytes)),
        metrics,
        history: config
            .history_file
            .as_deref()
            .map(open_history)
            .transpose()?,
        slots: slots.map_err(describe_io(format!(
            "start the threads of {job_count} jobs"
        )))?,
        builds: Default::default(),
    })
}

fn create_router(
    tls: TlsContext,
    cluster_id: ClusterId,
    chunk_server: ChunkServer,
    metrics: WorkerMetrics,
) -> axum::Router {
    let handle_request = move |identity, request| {
        let chunk_server = chunk_server.clone();
        async move {
            let result = match request {
                // Only the store knows which team has a blob.
                _ if identity != Identity::Worker => Err(FarmError::PermissionDenied(
                    "a worker answers only workers".to_owned(),
                )),
                Request::GetBuildChunk { build, index } => chunk_server
                    .get_chunk(build, index)
                    .await
                    .map(Response::BuildChunk),
                _ => Err(FarmError::InvalidRequest(
                    "a worker serves only build chunks".to_owned(),
                )),
            };
            Reply {
                cluster_id,
                log_id: None,
                result,
            }
        }
    };
    let get_metrics = axum::routing::get(move || std::future::ready(metrics.encode_text(&tls)));
    create_rpc_router(cluster_id, handle_request).route("/metrics", get_metrics)
}

/// Keeps a connection to every store node open, so that a leader change needs no handshakes. The
/// random delay spreads out the handshakes of a fleet.
pub async fn keep_connected(connections: &[Connection]) {
    loop {
        for connection in connections {
            let mean_delay = RECONNECT_INTERVAL / connections.len() as u32;
            tokio::time::sleep(mean_delay.mul_f64(2.0 * fastrand::f64())).await;
            connection.start_connecting();
        }
    }
}

/// Returns the address that other workers should use, or `None` if it cannot be determined.
async fn find_peer_address(config: &WorkerConfig, local_address: SocketAddr) -> Option<String> {
    let port = local_address.port();
    if let Some(host) = &config.advertised_host {
        return Some(format!("{host}:{port}"));
    }
    if !local_address.ip().is_unspecified() {
        return Some(local_address.to_string());
    }
    let any_host: IpAddr = if local_address.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((any_host, 0)).await.ok()?;
    for store_address in &config.farm.store_addresses {
        // Connecting a UDP socket selects a route and sends nothing.
        if socket.connect(store_address).await.is_ok() {
            return Some(SocketAddr::new(socket.local_addr().ok()?.ip(), port).to_string());
        }
    }
    None
}

/// Clones of one machine image may share a host name, but not a boot ID.
fn read_machine_name() -> String {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    format!(
        "{}/{}",
        gethostname::gethostname().to_string_lossy(),
        boot_id.trim()
    )
}
