//! One store node, independent of sockets, files and the wall clock.

mod lifecycle;
use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use openraft::LogIdOptionExt;
use syncsim_farm::config::{AdmissionConfig, RetentionPolicy, SchedulerConfig};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

use crate::builds::BuildFiles;
use crate::builds::downloads::Downloads;
use crate::clock::WallClock;
use crate::disk::identity::{DiskPhase, NodeIdentity, claim_disk, write_identity_file};
use crate::disk::{Disk, DiskExecutor};
use crate::error::{FatalError, StoreError};
use crate::metrics::Metrics;
use crate::peer::transfer::Transfers;
use crate::peer::{BootId, PeerTransport, Peers};
use crate::raft;
use crate::raft::LogId;
use crate::raft::log::Log;
use crate::raft::log_writer::Change;
use crate::raft::state_machine::Raft;
use crate::service::leadership::CurrentLeadership;
use crate::service::plan_size_cache::PlanSizeCache;
use crate::settings::Settings;
use crate::state::State;
use crate::state::rows::Rows;
use crate::timeline::files::TimelineFiles;

pub struct NodeOptions {
    pub identity: NodeIdentity,
    /// The generation of the node's key. A higher one supersedes every run of a lower one.
    pub generation: u64,
    pub admission: AdmissionConfig,
    pub scheduler: SchedulerConfig,
    pub retention: Option<RetentionPolicy>,
    pub settings: Settings,
    pub disk: Arc<dyn Disk>,
    pub transport: Arc<dyn PeerTransport>,
    pub wall_clock: WallClock,
    /// Must differ at every start.
    pub random_seed: u64,
    /// Runs Raft, its log and recovery. The leader's duties run on the runtime that opens the node.
    /// If the two differ, no number of requests delays a heartbeat.
    pub raft_runtime: Handle,
}

/// What does not change while a node runs.
pub(crate) struct NodeConfig {
    pub identity: NodeIdentity,
    /// The phase of the data directory until the node has recovered.
    pub initial_phase: DiskPhase,
    pub admission: AdmissionConfig,
    pub scheduler: SchedulerConfig,
    pub retention: Option<RetentionPolicy>,
    pub settings: Settings,
}

/// A store node. It uses only `tokio::time` and what [`NodeOptions`] gives it.
pub struct Node {
    pub(crate) config: NodeConfig,
    pub(crate) disk: DiskExecutor,
    pub(crate) log: Log,
    pub(crate) state: State,
    pub(crate) builds: BuildFiles,
    pub(crate) downloads: Downloads,
    pub(crate) timeline_files: TimelineFiles,
    pub(crate) peers: Peers,
    pub(crate) transfers: Transfers,
    pub(crate) leadership: CurrentLeadership,
    pub(crate) plan_sizes: Arc<PlanSizeCache>,
    pub(crate) metrics: Metrics,
    raft_runtime: Handle,
    request_runtime: Handle,
    /// Set when recovery has ended.
    raft: SetOnce<Raft>,
    fatal_error: Arc<FatalError>,
    wall_clock: WallClock,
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
        let mut phase = disk.run(move |disk| claim_disk(disk, identity)).await?;
        let metrics = Metrics::default();
        let ((log, boot_vector, log_writer), state, builds) = futures_util::try_join!(
            Log::open(&disk, settings.log_cache_bytes, identity.node_count > 1),
            State::open(disk.clone(), settings, metrics.saved_results.clone()),
            BuildFiles::open(disk.clone()),
        )?;
        disk.run(|disk| Ok(disk.sync_directory()?)).await?;
        if phase == DiskPhase::Complete && log.get_last_log_id().is_none() {
            phase = DiskPhase::Rebuilding;
            (disk.run(move |disk| write_identity_file(disk, identity, phase))).await?;
        }
        let mut random = fastrand::Rng::with_seed(options.random_seed);
        let boot_id = BootId::new(options.generation, (options.wall_clock)(), random.u64(..));
        let transport = options.transport;
        let error = fatal_error.clone();
        let node = Arc::new(Self {
            config: NodeConfig {
                identity,
                initial_phase: phase,
                admission: options.admission,
                scheduler: options.scheduler,
                retention: options.retention,
                settings,
            },
            wall_clock: options.wall_clock,
            peers: Peers::new(
                identity,
                boot_id,
                boot_vector,
                transport,
                log.clone(),
                error,
                settings.get_timeout_extension(),
            )?,
            timeline_files: TimelineFiles::new(disk.clone(), options.admission.min_free_disk_bytes),
            disk,
            log,
            state,
            builds,
            downloads: Downloads::default(),
            transfers: Transfers::default(),
            raft: SetOnce::new(),
            leadership: CurrentLeadership::default(),
            plan_sizes: Arc::default(),
            metrics,
            raft_runtime: options.raft_runtime,
            request_runtime: Handle::current(),
            fatal_error,
            random: Mutex::new(random),
        });
        node.spawn_service(&node.raft_runtime, log_writer.run());
        if phase == DiskPhase::Bootstrap && node.log.get_last_log_id().is_none() {
            let entry = raft::create_bootstrap_entry(identity.node_count);
            drop(node.log.write(Change::Append(vec![entry])));
        }
        Ok(node)
    }

    /// Returns `None` until recovery has ended.
    pub(crate) fn get_raft(&self) -> Option<&Raft> {
        self.raft.get()
    }

    pub(crate) async fn wait_for_recovery(&self) -> &Raft {
        self.raft.wait().await
    }

    pub(crate) fn get_fatal_error(&self) -> &Arc<FatalError> {
        &self.fatal_error
    }

    pub(crate) fn get_majority_count(&self) -> usize {
        self.config.identity.node_count as usize / 2 + 1
    }

    pub(crate) fn get_unix_millis(&self) -> u64 {
        (self.wall_clock)()
    }

    pub(crate) fn get_wall_clock(&self) -> WallClock {
        self.wall_clock.clone()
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
        runtime: &Handle,
        service: impl Future<Output = Result<(), StoreError>> + Send + 'static,
    ) {
        let _guard = runtime.enter();
        let fatal_error = self.fatal_error.clone();
        drop(self.spawn_task(async move {
            if let Err(error) = service.await {
                fatal_error.report(error);
            }
        }));
    }

    /// Returns the term of the applied entry at `index`, if the state or the log still tells it.
    pub(crate) async fn find_applied_term(&self, index: u64) -> Result<Option<u64>, StoreError> {
        let find_term = move |rows: &Rows| rows.find_applied_term(index);
        let (applied, term) = self.state.read(find_term).await?;
        // While a snapshot is installed, the log may still have entries that were never committed.
        if term.is_some() || index >= applied.next_index() || !self.contains_log_id(applied).await?
        {
            return Ok(term);
        }
        let entries = self.log.read_entries(index..index + 1).await?;
        let log_id = (entries.first().map(|entry| entry.log_id)).or(self.log.get_purged_log_id());
        Ok((log_id.filter(|log_id| log_id.index == index)).map(|log_id| log_id.leader_id.term))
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
