//! Recovers a node, runs its services and stops them.

use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::Node;
use crate::builds::replication::run_repair;
use crate::disk::identity::{DiskPhase, write_identity_file};
use crate::error::StoreError;
use crate::raft;
use crate::raft::compaction::run_compaction;
use crate::raft::election_backoff::run_election_backoff;
use crate::raft::network::NetworkFactory;
use crate::raft::state_machine::{Raft, StateMachine};
use crate::recovery::{RecoveryPath, recover};
use crate::service::leader_duties::run_leadership;
use crate::service::plan_size_estimation::run_plan_size_estimation;

const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Recovers, then takes part in the farm until `shutdown` completes or a fatal error occurs.
    pub async fn run(
        self: &Arc<Self>,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), StoreError> {
        let start = self.clone().start_services();
        let start = raft::Runtime::scope(self.draw_random(), start);
        self.spawn_service(&self.raft_runtime, start);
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
        // Whoever sees that the node has recovered may count on its disk, also after a restart.
        self.end_disk_phase(DiskPhase::Rebuilding).await?;
        let node_id = self.config.identity.node_id;
        let index = self.log.get_last_log_id().index().unwrap_or_default();
        tracing::info!("store node {node_id} has recovered up to log index {index} ({path:?})");
        let config = raft::create_config(self.config.settings.election_timeout)
            .validate()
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
        self.spawn_service(&self.request_runtime, self.clone().run_duties(raft.clone()));
        futures_util::try_join!(
            run_compaction(&self, &raft),
            run_election_backoff(&self, &raft),
            self.run_space_reclamation(),
            self.timeline_files.run_sweeps(&self.state),
            // From now on, a missing log must not look like a new farm.
            self.end_disk_phase(DiskPhase::Bootstrap),
        )?;
        Ok(())
    }

    /// The services that Raft never waits for.
    async fn run_duties(self: Arc<Self>, raft: Raft) -> Result<(), StoreError> {
        futures_util::try_join!(
            run_leadership(&self, &raft),
            run_repair(&self),
            run_plan_size_estimation(&self),
        )?;
        Ok(())
    }

    /// Marks the data directory as complete, if it is in `phase`.
    async fn end_disk_phase(&self, phase: DiskPhase) -> Result<(), StoreError> {
        if self.config.initial_phase != phase {
            return Ok(());
        }
        let identity = self.config.identity;
        (self.disk)
            .run(move |disk| write_identity_file(disk, identity, DiskPhase::Complete))
            .await
    }

    async fn run_space_reclamation(&self) -> Result<(), StoreError> {
        loop {
            sleep(RECLAIM_INTERVAL).await;
            self.state.reclaim_space().await?;
        }
    }
}
