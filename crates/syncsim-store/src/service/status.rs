//! The status of the farm and of one node.

use openraft::rt::WatchReceiver;
use openraft::{LogIdOptionExt, ServerState};
use syncsim_farm::id::{Digest, LogId};
use syncsim_farm::message::{
    FarmError, FarmStatus, NodeProgress, NodeRole, NodeStatus, ReplicaStatus, Response,
};

use super::leader_duties::get_leading_vote;
use super::{RequestContext, convert_log_id};
use crate::disk::identity::DiskPhase;
use crate::error::StoreError;
use crate::node::Node;
use crate::raft::log_writer::Change;

impl Node {
    pub fn get_node_status(&self) -> NodeStatus {
        let mut status = NodeStatus {
            id: self.config.identity.node_id,
            role: NodeRole::Recovering,
            leader: None,
            last_applied: self.state.get_applied_log_id().map(convert_log_id),
            is_rebuilding: Some(self.config.initial_phase != DiskPhase::Complete),
        };
        if let Some(raft) = self.get_raft() {
            status.is_rebuilding = Some(false);
            let metrics = raft.server_metrics().borrow_watched().clone();
            (status.role, status.leader) = match metrics.state {
                ServerState::Leader if get_leading_vote(self, raft).is_some() => {
                    (NodeRole::Leader, Some(status.id))
                }
                // Clients must not turn to a leader that is cut off from the majority.
                ServerState::Leader | ServerState::Candidate => (NodeRole::Candidate, None),
                _ => (NodeRole::Follower, metrics.current_leader),
            };
        }
        status
    }

    pub(super) async fn get_node_progress(&self) -> Result<NodeProgress, StoreError> {
        let (applied, blobs) = self.state.list_build_digests().await?;
        // Raft applies an entry that a majority has saved, which need not include this node.
        self.log.write(Change::Flush).await?;
        let is_missing = |&blob: &_| !self.builds.contains(blob) && !self.downloads.is_lost(blob);
        Ok(NodeProgress {
            last_applied: applied.map(convert_log_id),
            missing_blob_count: blobs.into_iter().filter(is_missing).count() as u64,
        })
    }

    pub(super) async fn get_log_term(&self, index: u64) -> Result<Response, FarmError> {
        if index >= self.state.get_applied_log_id().next_index() {
            let reason = format!("it has not applied log index {index}");
            return Err(FarmError::Unavailable(reason));
        }
        Ok(Response::LogTerm(self.find_applied_term(index).await?))
    }

    /// Returns the last applied entry and a digest of the state after it, which all nodes must
    /// agree on. It reads the whole state.
    pub async fn compute_state_digest(&self) -> Result<(Option<LogId>, Digest), StoreError> {
        let (applied, digest) = self.state.compute_digest().await?;
        Ok((applied.map(convert_log_id), digest))
    }

    /// Returns the replication lag of each node, as far as this node knows it.
    pub(crate) fn list_replicas(&self) -> Vec<ReplicaStatus> {
        let replication = self
            .get_raft()
            .and_then(|raft| raft.metrics().borrow_watched().replication.clone())
            .unwrap_or_default();
        let end_index = self.log.get_last_log_id().next_index();
        let describe = |id| {
            let matched = replication.get(&id).copied().flatten();
            ReplicaStatus {
                id,
                address: self.peers.find_address(id).unwrap_or_default(),
                lag_entry_count: matched.map(|matched| end_index.saturating_sub(matched.index + 1)),
            }
        };
        (1..=self.config.identity.node_count)
            .map(describe)
            .collect()
    }
}

impl RequestContext<'_> {
    pub(super) async fn get_farm_status(&self) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let mut queues = self.read(|rows| Ok(rows.list_team_queues()?)).await?;
        queues.retain(|queue| queue.team == team);
        let scheduler = &self.leadership.scheduler;
        let blocked_teams = Vec::from_iter(scheduler.find_blocked_team(team).await?);
        Ok(Response::Farm(Box::new(FarmStatus {
            leader: self.node.config.identity.node_id,
            replicas: self.node.list_replicas(),
            fleet: scheduler.get_fleet_status().await?,
            queues,
            blocked_teams,
            retention_error: self.leadership.retention.get_error(),
        })))
    }
}
