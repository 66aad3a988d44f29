//! The status of the farm and of one store node.

use serde::{Deserialize, Serialize};

use crate::encoding::{since_version_3, since_version_4, since_version_5};
use crate::id::{LogId, StoreId};
use crate::identity::TeamName;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarmStatus {
    pub leader: StoreId,
    pub replicas: Vec<ReplicaStatus>,
    pub fleet: FleetStatus,
    pub queues: Vec<TeamQueue>,
    #[serde(default, with = "since_version_3")]
    pub blocked_teams: Vec<BlockedTeam>,
    /// Why no campaign can expire, although a store node has a retention policy.
    #[serde(default, with = "since_version_5")]
    pub retention_error: Option<String>,
}

/// The campaigns of one team that workers have rejected, and that none can run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedTeam {
    pub team: TeamName,
    pub campaign_count: u64,
    /// Why a worker rejects the oldest. Only that team is told, because it may quote the engine.
    pub reason: Option<String>,
}

/// A store node as the leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub id: StoreId,
    pub address: String,
    /// How many entries it lacks; `None` if it has not answered this leader.
    pub lag_entry_count: Option<u64>,
}

/// The workers that the leader has heard from within the lease timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetStatus {
    pub worker_count: u64,
    pub machine_count: u64,
    pub job_count: u64,
    pub lease_count: u64,
    /// Totals since this node became the leader.
    pub expired_lease_count: u64,
    pub hedged_lease_count: u64,
}

/// The campaigns of one team that have not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeamQueue {
    pub team: TeamName,
    pub campaign_count: u64,
    pub pending_seed_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: StoreId,
    pub role: NodeRole,
    pub leader: Option<StoreId>,
    pub last_applied: Option<LogId>,
    /// Whether the node has started without its data, and has not copied all of it yet. Every
    /// supported version sends a value.
    #[serde(default, with = "since_version_4")]
    pub is_rebuilding: Option<bool>,
}

impl NodeStatus {
    /// Returns whether the node may lack data that it, or the machine that it replaces, has confirmed.
    pub fn may_lack_own_data(&self) -> bool {
        self.is_rebuilding.unwrap_or(true)
    }
}

/// What a store node has on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProgress {
    pub last_applied: Option<LogId>,
    /// The blobs of the applied builds that the node has yet to copy. A blob that no node has does
    /// not count.
    pub missing_blob_count: u64,
}

impl NodeProgress {
    /// Returns whether the node has every entry and blob that was confirmed up to `confirmed`.
    pub fn has_caught_up(&self, confirmed: LogId) -> bool {
        self.missing_blob_count == 0
            && (self.last_applied).is_some_and(|applied| applied.index >= confirmed.index)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Recovering,
    Follower,
    Candidate,
    Leader,
}
