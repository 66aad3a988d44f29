//! A store node as a process: a real data directory, and HTTP over mutual TLS.

mod raft_threads;
mod transport;

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Router, routing};
use bytes::Bytes;
use syncsim_farm::config::{ConfigFile, StoreConfig};
use syncsim_farm::http::{
    TlsContext, bind_listener, create_rpc_router, fetch_peer_registries, notify_replaced_machines,
    serve_router, serve_store_router,
};
use syncsim_farm::id::generate_random_u64;
use syncsim_farm::identity::Identity;
use syncsim_farm::limits::MAX_MESSAGE_BYTES;
use syncsim_farm::message::{FarmError, Reply};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use self::raft_threads::RaftThreads;
use self::transport::HttpPeerTransport;
use crate::disk::DataDirectory;
use crate::disk::identity::{NodeIdentity, initialize_disk, is_directory_complete};
use crate::error::StoreError;
use crate::node::{Node, NodeOptions};
use crate::settings::Settings;

/// Exists in the data directory from an orderly stop until the next start.
const STOP_MARKER_FILE_NAME: &str = "stopped";
const PEER_PATH: &str = "/v1/peer";
const METRICS_PATH: &str = "/metrics";
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// How long a revoked node, which has stopped serving, stays connected to confirm its revocation.
const REVOCATION_REPLY_PERIOD: Duration = Duration::from_millis(500);
/// A superseded node stops unless a peer calls it within this time. Heartbeats and elections do.
const PEER_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Two processes that the peers both reach must not supersede each other forever.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(60);

fn get_node_identity(config: &StoreConfig) -> Result<NodeIdentity, StoreError> {
    config
        .validate()
        .map_err(|error| StoreError::Config(error.to_string()))?;
    Ok(NodeIdentity {
        cluster_id: config.farm.cluster_id,
        node_id: config.node_id,
        node_count: config.farm.store_addresses.len() as u64,
    })
}

/// Marks the node's data directory as part of a new farm. A farm starts once all its nodes run and
/// at least one was initialized. A replacement node is not initialized: it starts empty.
pub fn initialize_store(config: &StoreConfig) -> Result<(), StoreError> {
    let identity = get_node_identity(config)?;
    initialize_disk(&DataDirectory::open(&config.data_directory)?, identity)
}

/// Returns whether the node's data directory shows that it was neither emptied nor left half rebuilt.
pub fn has_complete_data(config: &StoreConfig) -> bool {
    get_node_identity(config)
        .is_ok_and(|identity| is_directory_complete(&config.data_directory, identity))
}

/// Tells the node's next run that no seed has caused the end of the previous one. If the file cannot be
/// written, that end counts like a crash.
pub fn record_orderly_stop(config: &StoreConfig) {
    _ = std::fs::write(config.data_directory.join(STOP_MARKER_FILE_NAME), "");
}

/// Runs a store node until `shutdown` completes or the node must stop.
///
/// Without a `listener`, it binds to `config.listen_address`.
pub async fn run_store(
    config: StoreConfig,
    listener: Option<std::net::TcpListener>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StoreError> {
    run_store_with_settings(config, Settings::default(), listener, shutdown).await
}

/// Like [`run_store`], with other `settings`.
pub async fn run_store_with_settings(
    config: StoreConfig,
    mut settings: Settings,
    listener: Option<std::net::TcpListener>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StoreError> {
    let identity = get_node_identity(&config)?;
    let tls = TlsContext::load_with_state(&config.farm, &config.data_directory)
        .map_err(|error| StoreError::Config(error.to_string()))?;
    if *tls.get_identity() != Identity::Store(identity.node_id) {
        return Err(StoreError::Config(format!(
            "node_id is {}, but the certificate is that of {}",
            identity.node_id,
            tls.get_identity()
        )));
    }
    let node_id = identity.node_id;
    if tls.is_revoked() {
        return Err(StoreError::Replaced { node_id });
    }
    settings.election_timeout = config.election_timeout.unwrap_or(settings.election_timeout);
    settings.follows_orderly_stop =
        std::fs::remove_file(config.data_directory.join(STOP_MARKER_FILE_NAME)).is_ok();
    let mut shutdown = std::pin::pin!(async {
        shutdown.await;
        record_orderly_stop(&config);
    });
    let mut last_restart = None;
    loop {
        let result = run_node(&config, settings, &tls, listener.as_ref(), &mut shutdown).await;
        // A node cannot tell a later run from an ended one whose clock was ahead, and which only a
        // minority had heard of. But if the peers still call this process, no other serves them.
        let may_restart = matches!(result, Err(StoreError::Superseded { .. }))
            && last_restart.is_none_or(|time: Instant| time.elapsed() > MIN_RESTART_INTERVAL);
        if !may_restart {
            return result;
        }
        let request = wait_for_peer_request(&config, &tls, listener.as_ref());
        tokio::select! {
            () = &mut shutdown => return Ok(()),
            request = timeout(PEER_REQUEST_TIMEOUT, request) => {
                if !matches!(request, Ok(Ok(()))) {
                    return result;
                }
            }
        }
        tracing::warn!("the peers know of another run of store node {node_id}; recovering again");
        last_restart = Some(Instant::now());
    }
}

/// Returns when another store node has sent a request on a new connection.
async fn wait_for_peer_request(
    config: &StoreConfig,
    tls: &TlsContext,
    listener: Option<&std::net::TcpListener>,
) -> std::io::Result<()> {
    let listener = open_listener(listener, &config.listen_address).await?;
    let received = Arc::new(Notify::new());
    let notifier = received.clone();
    let cluster_id = config.farm.cluster_id;
    let refuse_request = move |_, _| async move {
        let message = "another process may have started as this store node".to_owned();
        Reply {
            cluster_id,
            log_id: None,
            result: Err(FarmError::Unavailable(message)),
        }
    };
    let router = create_rpc_router(cluster_id, refuse_request).fallback(
        move |Extension(identity)| async move {
            if matches!(identity, Identity::Store(_)) {
                notifier.notify_one();
            }
            StatusCode::SERVICE_UNAVAILABLE
        },
    );
    tokio::select! {
        () = serve_router(listener, tls.clone(), router) => {}
        () = received.notified() => {}
    }
    Ok(())
}

/// One run of the node, under one boot ID.
async fn run_node(
    config: &StoreConfig,
    settings: Settings,
    tls: &TlsContext,
    listener: Option<&std::net::TcpListener>,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StoreError> {
    let identity = get_node_identity(config)?;
    let node_id = identity.node_id;
    let path = config.data_directory.clone();
    let open_directory = move || {
        let directory = DataDirectory::open(&path)?;
        directory.sync_files()?;
        Ok::<_, StoreError>(directory)
    };
    let directory = tokio::task::spawn_blocking(open_directory).await;
    let raft_threads = RaftThreads::start()?;
    let raft_runtime = raft_threads.get_handle();
    let node = Node::open(NodeOptions {
        identity,
        generation: tls.get_generation(),
        admission: config.admission,
        scheduler: config.scheduler,
        retention: config.retention.clone(),
        settings,
        disk: Arc::new(directory.map_err(|_| StoreError::Stopped)??),
        transport: Arc::new(HttpPeerTransport::new(
            &config.farm,
            tls,
            raft_runtime.clone(),
        )),
        wall_clock: Arc::new(move || convert_to_unix_millis((settings.wall_clock)())),
        random_seed: generate_random_u64(),
        raft_runtime: raft_runtime.clone(),
    });
    let node = node.await?;
    // Binding follows the verification of the files, so that meanwhile callers are refused at once.
    let mut server = JoinSet::new();
    server.spawn(fetch_peer_registries(
        &config.farm,
        tls,
        settings.get_timeout_extension(),
    ));
    server.spawn(notify_replaced_machines(tls.clone()));
    match open_listener(listener, &config.listen_address).await {
        Ok(listener) => drop(server.spawn(serve_store_router(
            listener,
            tls.clone(),
            create_router(&node, tls),
            raft_runtime,
        ))),
        Err(error) => node.get_fatal_error().report(StoreError::Listen {
            address: config.listen_address.clone(),
            reason: error.to_string(),
        }),
    }
    drop(node.spawn_task(tls.clone().run_expiry_warnings()));
    let fatal_error = node.get_fatal_error().clone();
    let watched_tls = tls.clone();
    drop(node.spawn_task(async move {
        watched_tls.wait_until_revoked().await;
        fatal_error.report(StoreError::Replaced { node_id });
    }));
    let result = node.run(shutdown).await;
    if tls.is_revoked() {
        tokio::time::sleep(REVOCATION_REPLY_PERIOD).await;
    }
    server.shutdown().await;
    raft_threads.shut_down().await;
    result
}

fn convert_to_unix_millis(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_millis() as u64
}

async fn open_listener(
    listener: Option<&std::net::TcpListener>,
    address: &str,
) -> std::io::Result<TcpListener> {
    let Some(listener) = listener else {
        return bind_listener(address).await;
    };
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener.try_clone()?)
}

fn create_router(node: &Arc<Node>, tls: &TlsContext) -> Router {
    let rpc_node = node.clone();
    let handle_request = move |identity, request| {
        let node = rpc_node.clone();
        async move { node.handle_request(identity, request).await }
    };
    Router::new()
        .route(PEER_PATH, routing::post(handle_peer_request))
        .route(
            METRICS_PATH,
            routing::get(handle_metrics_request).layer(Extension(tls.clone())),
        )
        .with_state(node.clone())
        .merge(create_rpc_router(
            node.config.identity.cluster_id,
            handle_request,
        ))
}

async fn handle_peer_request(
    State(node): State<Arc<Node>>,
    Extension(identity): Extension<Identity>,
    body: Body,
) -> Result<Bytes, (StatusCode, String)> {
    let Identity::Store(sender) = identity else {
        return Err((
            StatusCode::FORBIDDEN,
            format!("{identity} is not a store node"),
        ));
    };
    let request = (axum::body::to_bytes(body, MAX_MESSAGE_BYTES).await)
        .map_err(|error| (StatusCode::PAYLOAD_TOO_LARGE, error.to_string()))?;
    Ok(node.handle_peer_request(sender, &request).await)
}

async fn handle_metrics_request(
    State(node): State<Arc<Node>>,
    Extension(tls): Extension<TlsContext>,
    Extension(identity): Extension<Identity>,
) -> impl IntoResponse {
    match node.render_metrics(&tls, &identity).await {
        Ok(text) => Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)),
        Err(error) => Err((StatusCode::SERVICE_UNAVAILABLE, error.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use syncsim_farm::config::{ClientConfig, FarmDirectory, FarmOptions};
    use syncsim_farm::http::Connection;
    use syncsim_farm::identity::TeamName;
    use syncsim_farm::message::Request;

    use super::*;

    #[tokio::test]
    async fn node_that_waits_for_a_peer_answers_a_client_with_a_reply() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let root = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(root.path());
        let options = FarmOptions {
            store_addresses: vec![address.clone()],
            teams: vec![TeamName::default()],
            worker_port: 0,
        };
        directory.generate(&options).unwrap();
        let config = StoreConfig::load(&directory.get_store_config_path(1)).unwrap();
        let tls = TlsContext::load(&config.farm).unwrap();
        let client_path = directory.get_client_config_path(&TeamName::default());
        let client_tls = TlsContext::load(&ClientConfig::load(&client_path).unwrap().farm).unwrap();
        let connection = Connection::new(&client_tls, &address, Identity::Store(1));

        let reply = tokio::select! {
            result = wait_for_peer_request(&config, &tls, Some(&listener)) => panic!("no peer has called: {result:?}"),
            reply = connection.send_request(&Request::GetNodeStatus) => reply.unwrap(),
        };
        assert!(
            matches!(reply.result, Err(FarmError::Unavailable(_))),
            "{reply:?}"
        );
    }
}
