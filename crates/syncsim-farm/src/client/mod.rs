//! The farm client: leader discovery, retries, and detection of a farm that lost confirmed data.
//!
//! It uses only `tokio::time` and a [`Transport`], so it runs deterministically under paused time.

mod build;
mod campaign;
mod gate;
mod history;
mod provenance;
mod task;
mod timeline;
mod watermark;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use futures_util::future::BoxFuture;
use futures_util::future::select_ok;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use self::campaign::CampaignExport;
pub use self::gate::GateExport;
pub use self::task::{AttributedOutput, PendingOutput, QueueClient, QueueError};
use self::watermark::Watermark;
use crate::config::{ClientConfig, ConfigError};
use crate::http::{HttpTransport, TlsContext};
use crate::id::{ClusterId, LogId, StoreId};
use crate::message::{FarmError, NodeProgress, NodeRole, NodeStatus, Reply, Request, Response};
use crate::transfer_window::TransferWindow;

/// How long a call is retried by default.
pub const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a call is retried that starts after the client's deadline.
pub const LATE_RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// How late a reply may be before the other nodes are asked whether one of them leads.
const PROBE_DELAY: Duration = Duration::from_millis(750);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// How late a reply may be before the request is sent again.
const REPLY_TIMEOUT: Duration = Duration::from_secs(15);
/// How much later it may be if the node still leads. A resent write would wait for slow disks again.
const SLOW_LEADER_TIMEOUT: Duration = Duration::from_secs(45);
/// The leader copies the build to a majority before it answers a commit.
const BUILD_COMMIT_TIMEOUT: Duration = Duration::from_secs(300);

/// Sends one request to one store node.
pub trait Transport: Send + Sync {
    /// The future may never complete; the client drops it after a timeout.
    fn send_request<'a>(
        &'a self,
        store: StoreId,
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, TransportError>>;
}

/// The request or its reply was lost. The request may or may not have been carried out.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct TransportError(pub String);

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The farm answered with an error that a retry does not change.
    #[error(transparent)]
    Farm(#[from] FarmError),
    #[error("the farm is unreachable or has no leader; the last error was: {0}")]
    Unreachable(String),
    #[error("the store node belongs to farm {actual}, but the configuration names farm {expected}")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error(
        "the farm has lost confirmed data: it had confirmed {confirmed}, but is now at {actual} \
         without that entry; after a deliberate restore from a backup, delete the client's state \
         file, which is state.json beside its configuration by default"
    )]
    LogRegression { confirmed: LogId, actual: LogId },
    #[error("the farm sent an invalid response: {0}")]
    InvalidResponse(String),
}

/// Clones share the connections, the known leader and the highest confirmed log ID.
#[derive(Clone)]
pub struct FarmClient {
    shared: Arc<SharedState>,
    retry_timeout: Duration,
    deadline: Option<Instant>,
    compresses_uploads: bool,
}

struct SharedState {
    transport: Arc<dyn Transport>,
    cluster_id: ClusterId,
    store_count: u64,
    presumed_leader: AtomicU64,
    /// The nodes that have not answered as the leader. Each is tried again only after all others.
    failed_stores: Mutex<BTreeSet<StoreId>>,
    watermark: Watermark,
    upload_window: TransferWindow,
    download_window: TransferWindow,
    last_download_failure: Mutex<Option<(StoreId, Instant)>>,
}

impl FarmClient {
    /// Reads the credentials. Connections are opened by the first calls.
    pub fn from_config(config: &ClientConfig) -> Result<Self, ConfigError> {
        Ok(Self::from_tls(config, &TlsContext::load(&config.farm)?))
    }

    /// Like [`Self::from_config`], with credentials that have been read.
    pub fn from_tls(config: &ClientConfig, tls: &TlsContext) -> Self {
        let farm = &config.farm;
        let transport = HttpTransport::new(farm, tls);
        let watermark = Watermark::load(farm.cluster_id, config.state_file.clone());
        Self::create(
            transport,
            farm.cluster_id,
            farm.store_addresses.len() as u64,
            watermark,
        )
    }

    pub fn new(transport: Arc<dyn Transport>, cluster_id: ClusterId, store_count: u64) -> Self {
        Self::create(
            transport,
            cluster_id,
            store_count,
            Watermark::load(cluster_id, None),
        )
    }

    fn create(
        transport: Arc<dyn Transport>,
        cluster_id: ClusterId,
        store_count: u64,
        watermark: Watermark,
    ) -> Self {
        let presumed_leader = AtomicU64::new(1);
        let shared = SharedState {
            transport,
            cluster_id,
            store_count,
            presumed_leader,
            failed_stores: Mutex::default(),
            watermark,
            upload_window: TransferWindow::default(),
            download_window: TransferWindow::default(),
            last_download_failure: Mutex::default(),
        };
        Self {
            shared: Arc::new(shared),
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            deadline: None,
            compresses_uploads: true,
        }
    }

    /// Sets how long a call is retried before it fails with [`ClientError::Unreachable`].
    #[must_use]
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self {
            retry_timeout,
            ..self
        }
    }

    /// Ends the retries of a call at `deadline`. A call that starts later still gets [`LATE_RETRY_TIMEOUT`].
    #[must_use]
    pub fn with_deadline(self, deadline: Option<std::time::Instant>) -> Self {
        Self {
            deadline: deadline.map(Into::into),
            ..self
        }
    }

    /// Returns how long a call that began at `start` is retried.
    fn get_retry_timeout(&self, start: Instant) -> Duration {
        let get_remainder = |deadline: Instant| deadline.saturating_duration_since(start);
        let remainder = self.deadline.map_or(Duration::MAX, get_remainder);
        self.retry_timeout.min(remainder.max(LATE_RETRY_TIMEOUT))
    }

    pub fn get_store_count(&self) -> u64 {
        self.shared.store_count
    }

    /// Returns the highest log ID that the farm has confirmed to this client.
    pub fn get_confirmed_log_id(&self) -> LogId {
        self.shared.watermark.get_log_id()
    }

    /// Sends `request` to the leader, and resends it until it is answered or the retry timeout ends.
    pub async fn call_leader(&self, request: &Request) -> Result<Response, ClientError> {
        let mut start = Instant::now();
        let mut retry_count = 0;
        loop {
            let error = match self.try_call_leader(request).await {
                Err(error @ ClientError::Unreachable(_)) => error,
                result => return result,
            };
            // The leader may have worked on it for longer than the retry timeout.
            if retry_count == 0 && is_build_commit(request) {
                start = Instant::now();
            }
            if start.elapsed() >= self.get_retry_timeout(start) {
                return Err(error);
            }
            sleep(compute_retry_delay(retry_count)).await;
            retry_count += 1;
        }
    }

    /// Sends `request` once to the presumed leader. On [`ClientError::Unreachable`], the next call
    /// goes to a better guess.
    pub async fn try_call_leader(&self, request: &Request) -> Result<Response, ClientError> {
        let store = self.shared.presumed_leader.load(Ordering::Relaxed);
        let wait = request.get_wait();
        let mut leader_hint = None;
        let (result, other_leader) = tokio::select! {
            biased;
            result = self.call_store(store, request) => (result, None),
            leader = self.find_other_leader(store, wait + PROBE_DELAY) => {
                let message = format!("store node {leader} has replaced node {store} as the leader");
                (Err(ClientError::Unreachable(message)), Some(leader))
            }
        };
        let message = match result {
            Err(ClientError::Unreachable(message)) => message,
            Err(ClientError::Farm(FarmError::Unavailable(reason))) => {
                format!("store node {store} is unavailable: {reason}")
            }
            Err(ClientError::Farm(FarmError::NotLeader { leader })) => {
                leader_hint = leader.filter(|&id| id != store && self.is_store(id));
                format!("store node {store} is not the leader")
            }
            result => {
                self.shared.failed_stores.lock().unwrap().clear();
                return result;
            }
        };
        let mut failed_stores = self.shared.failed_stores.lock().unwrap();
        // A concurrent call may already have found the leader.
        if self.shared.presumed_leader.load(Ordering::Relaxed) == store {
            let store_count = self.shared.store_count;
            failed_stores.insert(store);
            if failed_stores.len() as u64 == store_count {
                *failed_stores = BTreeSet::from([store]);
            }
            // A node that is cut off keeps naming its last leader, so hints can form a cycle.
            let successors = (store..store + store_count).map(|id| id % store_count + 1);
            let mut candidates = leader_hint.into_iter().chain(successors);
            let next = other_leader.or(candidates.find(|id| !failed_stores.contains(id)));
            (self.shared.presumed_leader).store(next.unwrap_or(store), Ordering::Relaxed);
        }
        Err(ClientError::Unreachable(message))
    }

    /// Sends `request` once to `store`.
    pub async fn call_store(
        &self,
        store: StoreId,
        request: &Request,
    ) -> Result<Response, ClientError> {
        // Replies to concurrent requests may overtake each other, so only earlier ones are compared.
        let confirmed = self.get_confirmed_log_id();
        let reply = self.send_request(store, request).await?;
        if let Some(actual) = reply.log_id {
            if !self.continues_history(store, confirmed, actual).await? {
                return Err(ClientError::LogRegression { confirmed, actual });
            }
            self.shared.watermark.advance(actual);
        }
        Ok(reply.result?)
    }

    /// Returns whether the log of `store`, which has reached `actual`, has the entry `confirmed`.
    /// A restored farm uses the lost indexes again, but with other terms.
    async fn continues_history(
        &self,
        store: StoreId,
        confirmed: LogId,
        actual: LogId,
    ) -> Result<bool, ClientError> {
        if actual.index < confirmed.index || actual.term < confirmed.term {
            return Ok(false);
        }
        if actual.term == confirmed.term || confirmed == LogId::default() {
            return Ok(true);
        }
        self.contains_log_id(store, confirmed).await
    }

    /// Returns `true` also if `store` cannot tell, because the entry precedes version 4.
    async fn contains_log_id(&self, store: StoreId, log_id: LogId) -> Result<bool, ClientError> {
        let index = log_id.index;
        let reply = (self.send_request(store, &Request::GetLogTerm { index })).await?;
        match reply.result {
            Ok(Response::LogTerm(term)) => Ok(term.is_none_or(|term| term == log_id.term)),
            Ok(_) => Err(create_mismatch_error()),
            Err(error) => Err(error.into()),
        }
    }

    async fn send_request(&self, store: StoreId, request: &Request) -> Result<Reply, ClientError> {
        if !self.is_store(store) {
            return Err(FarmError::NotFound(format!("store node {store}")).into());
        }
        let reply_timeout = match is_build_commit(request) {
            true => BUILD_COMMIT_TIMEOUT,
            false => request.get_wait() + REPLY_TIMEOUT.min(self.get_retry_timeout(Instant::now())),
        };
        let wait_for_timeout = async {
            sleep(reply_timeout).await;
            self.wait_for_slow_leader(store).await;
        };
        let reply = tokio::select! {
            biased;
            result = self.shared.transport.send_request(store, request) => result.map_err(|error| error.0),
            () = wait_for_timeout => Err(format!("store node {store} did not answer within {reply_timeout:?}")),
        };
        let reply = reply.map_err(ClientError::Unreachable)?;
        let expected = self.shared.cluster_id;
        let actual = reply.cluster_id;
        if actual != expected {
            return Err(ClientError::WrongCluster { expected, actual });
        }
        Ok(reply)
    }

    /// Returns at once unless `store` says that it leads, and the caller has set no short timeout.
    async fn wait_for_slow_leader(&self, store: StoreId) {
        if self.get_retry_timeout(Instant::now()) < REPLY_TIMEOUT {
            return;
        }
        let request = self
            .shared
            .transport
            .send_request(store, &Request::GetNodeStatus);
        if let Ok(Ok(reply)) = timeout(PROBE_DELAY, request).await
            && matches!(reply.result, Ok(Response::Node(status)) if status.role == NodeRole::Leader)
        {
            let end = Instant::now() + SLOW_LEADER_TIMEOUT;
            sleep_until(self.deadline.map_or(end, |deadline| deadline.min(end))).await;
        }
    }

    /// Asks one node, once, what it has saved.
    pub async fn get_node_progress(&self, store: StoreId) -> Result<NodeProgress, ClientError> {
        match self.call_store(store, &Request::GetNodeProgress).await? {
            Response::NodeProgress(progress) => Ok(progress),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Asks one node, once, for its own view.
    pub async fn get_node_status(&self, store: StoreId) -> Result<NodeStatus, ClientError> {
        match self.call_store(store, &Request::GetNodeStatus).await? {
            Response::Node(status) => Ok(status),
            _ => Err(create_mismatch_error()),
        }
    }

    /// Completes when, after `delay`, a node other than `store` says that it leads.
    ///
    /// A leader that lost power sends nothing. Asking the others notices that quickly, without the
    /// short timeout that would make every client resend to a leader that is merely slow.
    async fn find_other_leader(&self, store: StoreId, delay: Duration) -> StoreId {
        sleep(delay).await;
        let probe = async |id| {
            loop {
                let status = self.get_node_status(id).await;
                if status.is_ok_and(|status| status.role == NodeRole::Leader) {
                    return Ok::<_, ()>(id);
                }
                sleep(PROBE_INTERVAL).await;
            }
        };
        let other_stores = (1..=self.shared.store_count).filter(|&id| id != store);
        let probes: Vec<_> = other_stores.map(|id| Box::pin(probe(id))).collect();
        if !probes.is_empty()
            && let Ok((leader, _)) = select_ok(probes).await
        {
            return leader;
        }
        std::future::pending().await
    }

    fn is_store(&self, id: StoreId) -> bool {
        (1..=self.shared.store_count).contains(&id)
    }
}

fn is_build_commit(request: &Request) -> bool {
    matches!(
        request,
        Request::CommitBuild(_) | Request::SaveBlob(_) | Request::CommitBlobList(_)
    )
}

/// Grows slowly at first, so that a farm that is just starting is found within milliseconds.
pub fn compute_retry_delay(retry_count: u32) -> Duration {
    (MIN_RETRY_DELAY * (1 << (retry_count / 3).min(16))).min(MAX_RETRY_DELAY)
}

fn create_mismatch_error() -> ClientError {
    ClientError::InvalidResponse("its kind does not match the request".to_owned())
}
