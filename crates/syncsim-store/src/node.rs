//! One store node, independent of sockets, files and the wall clock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use openraft::LogIdOptionExt;
use syncsim_farm::config::{AdmissionConfig, SchedulerConfig};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::builds::BuildFiles;
use crate::builds::replication::{Downloads, run_repair};
use crate::disk::identity::{NodeIdentity, claim_disk, end_bootstrap};
use crate::disk::{Disk, DiskExecutor};
use crate::error::{FatalError, StoreError};
use crate::metrics::Metrics;
use crate::peer::transfer::Transfers;
use crate::peer::{BootId, PeerTransport, Peers};
use crate::raft::compaction::run_compaction;
use crate::raft::log::Log;
use crate::raft::log_writer::Change;
use crate::raft::network::NetworkFactory;
use crate::raft::state_machine::StateMachine;
use crate::raft::{self, LogId, Raft};
use crate::recovery::{RecoveryPath, recover};
use crate::service::leadership::{CurrentLeadership, run_leadership};
use crate::settings::Settings;
use crate::state::State;

const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the milliseconds since the Unix epoch. Correctness never depends on it.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

pub struct NodeOptions {
    pub identity: NodeIdentity,
    /// The generation of the node's key. A higher one supersedes every run of a lower one.
    pub generation: u64,
    pub admission: AdmissionConfig,
    pub scheduler: SchedulerConfig,
    pub settings: Settings,
    pub disk: Arc<dyn Disk>,
    pub transport: Arc<dyn PeerTransport>,
    pub wall_clock: WallClock,
    /// Must differ at every start.
    pub random_seed: u64,
}

/// A store node. It uses only `tokio::time` and what [`NodeOptions`] gives it.
pub struct Node {
    pub(crate) identity: NodeIdentity,
    pub(crate) admission: AdmissionConfig,
    pub(crate) scheduler: SchedulerConfig,
    pub(crate) settings: Settings,
    pub(crate) wall_clock: WallClock,
    pub(crate) disk: DiskExecutor,
    pub(crate) log: Log,
    pub(crate) state: State,
    pub(crate) builds: BuildFiles,
    pub(crate) downloads: Downloads,
    pub(crate) peers: Peers,
    pub(crate) transfers: Transfers,
    /// Set when recovery has ended.
    pub(crate) raft: SetOnce<Raft>,
    pub(crate) leadership: CurrentLeadership,
    pub(crate) metrics: Metrics,
    pub(crate) fatal_error: Arc<FatalError>,
    random: Mutex<fastrand::Rng>,
}

impl Node {
    /// Opens and verifies the node's files. The node then answers recovery queries.
    pub async fn open(options: NodeOptions) -> Result<Arc<Self>, StoreError> {
        let NodeOptions {
            identity, settings, ..
        } = options;
        let fatal_error = Arc::<FatalError>::default();
        let disk = DiskExecutor::new(options.disk, fatal_error.clone());
        let is_bootstrap = disk.run(move |disk| claim_disk(disk, identity)).await?;
        let metrics = Metrics::default();
        let ((log, boot_vector, log_writer), state, builds) = futures_util::try_join!(
            Log::open(&disk, settings.log_cache_bytes, identity.node_count > 1),
            State::open(disk.clone(), settings, metrics.saved_results.clone()),
            BuildFiles::open(disk.clone()),
        )?;
        disk.run(|disk| Ok(disk.sync_directory()?)).await?;
        let mut random = fastrand::Rng::with_seed(options.random_seed);
        let boot_id = BootId::new(options.generation, (options.wall_clock)(), random.u64(..));
        let transport = options.transport;
        let error = fatal_error.clone();
        let node = Arc::new(Self {
            identity,
            admission: options.admission,
            scheduler: options.scheduler,
            settings,
            wall_clock: options.wall_clock,
            peers: Peers::new(
                identity,
                boot_id,
                boot_vector,
                transport,
                log.clone(),
                error,
            )?,
            disk,
            log,
            state,
            builds,
            downloads: Downloads::default(),
            transfers: Transfers::default(),
            raft: SetOnce::new(),
            leadership: CurrentLeadership::default(),
            metrics,
            fatal_error,
            random: Mutex::new(random),
        });
        node.spawn_service(log_writer.run());
        if is_bootstrap && node.log.get_last_log_id().is_none() {
            let entry = raft::create_bootstrap_entry(identity.node_count);
            drop(node.log.write(Change::Append(vec![entry])));
        }
        Ok(node)
    }

    /// Recovers, then takes part in the farm until `shutdown` completes or a fatal error occurs.
    pub async fn run(
        self: &Arc<Self>,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), StoreError> {
        let start = self.clone().start_services();
        self.spawn_service(raft::Runtime::scope(self.draw_random(), start));
        let result = tokio::select! {
            biased;
            error = self.fatal_error.wait() => Err(error),
            () = shutdown => Ok(()),
        };
        self.fatal_error.report(StoreError::Stopped);
        self.leadership.end();
        if let Some(raft) = self.raft.get() {
            let _ = raft.shutdown().await;
        }
        result
    }

    async fn start_services(self: Arc<Self>) -> Result<(), StoreError> {
        let path = recover(&self).await?;
        let node_id = self.identity.node_id;
        let index = self.log.get_last_log_id().index().unwrap_or_default();
        tracing::info!("store node {node_id} has recovered up to log index {index} ({path:?})");
        let config = (raft::create_config().validate())
            .map_err(|error| StoreError::Internal(error.to_string()))?;
        let raft = Raft::new(
            node_id,
            Arc::new(config),
            NetworkFactory(self.clone()),
            self.log.clone(),
            StateMachine(self.state.clone()),
        );
        let raft = raft
            .await
            .map_err(|error| StoreError::Raft(error.to_string()))?;
        let _ = self.raft.set(raft.clone());
        // When all nodes start together, one stands for election without waiting for a timeout.
        if path == RecoveryPath::AllPeers && node_id == 1 {
            raft.trigger().elect(true).await?;
        }
        let identity = self.identity;
        futures_util::try_join!(
            run_leadership(&self, &raft),
            run_compaction(&self, &raft),
            run_repair(&self),
            self.run_space_reclamation(),
            self.disk.run(move |disk| end_bootstrap(disk, identity)),
        )?;
        Ok(())
    }

    async fn run_space_reclamation(&self) -> Result<(), StoreError> {
        loop {
            sleep(RECLAIM_INTERVAL).await;
            self.state.reclaim_space().await?;
        }
    }

    pub(crate) fn draw_random(&self) -> u64 {
        self.random.lock().unwrap().u64(..)
    }

    /// Runs `task` until it ends or the node stops. A panic stops the node.
    pub(crate) fn spawn_task<F>(
        &self,
        task: F,
    ) -> impl Future<Output = Option<F::Output>> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let fatal_error = self.fatal_error.clone();
        let task = std::panic::AssertUnwindSafe(task).catch_unwind();
        let handle = tokio::spawn(async move {
            let output = tokio::select! {
                biased;
                _ = fatal_error.wait() => return None,
                output = task => output.ok(),
            };
            if output.is_none() {
                fatal_error.report(StoreError::Internal("a task panicked".into()));
            }
            output
        });
        handle.map(|output| output.ok().flatten())
    }

    /// Runs a task whose failure stops the node.
    fn spawn_service(
        &self,
        service: impl Future<Output = Result<(), StoreError>> + Send + 'static,
    ) {
        let fatal_error = self.fatal_error.clone();
        drop(self.spawn_task(async move {
            if let Err(error) = service.await {
                fatal_error.report(error);
            }
        }));
    }

    /// Returns whether the log has this entry. It is `false` for one before the last purged entry.
    pub(crate) async fn contains_log_id(&self, log_id: Option<LogId>) -> Result<bool, StoreError> {
        let Some(index) = log_id.index() else {
            return Ok(true);
        };
        let entries = self.log.read_entries(index..index + 1).await?;
        let stored = entries.first().map(|entry| entry.log_id);
        Ok(stored == log_id || self.log.get_purged_log_id() == log_id)
    }
}
