//! A protocol version is enabled once every store node has reported that it knows it. Until then,
//! a newer node writes only log entries and rows that the older nodes read.

use std::fmt::Display;

use syncsim_farm_protocol::encoding::ProtocolVersion;
use syncsim_farm_protocol::message::FarmError;

use super::RequestContext;
use super::leadership::Leadership;
use crate::node::Node;
use crate::state::command::Operation;

/// Proposes the highest version that all nodes know, unless it is enabled. After a failure, the
/// next call or leader tries again.
pub(super) async fn enable_common_version(node: &Node, leadership: &Leadership) {
    let peer_ids = node.peers.get_peer_ids().iter();
    let versions = peer_ids.map(|&id| node.peers.get_version(id));
    let version = versions.fold(ProtocolVersion::CURRENT, Ord::min);
    let operation = Operation::EnableVersion(version);
    if version > node.state.get_enabled_version()
        && leadership.propose(node, operation).await.is_ok()
    {
        tracing::info!("all store nodes know protocol version {version}, which is now enabled");
    }
}

pub(super) fn describe_pending_upgrade(node: &Node, problem: impl Display) -> FarmError {
    let peer_ids = node.peers.get_peer_ids().iter();
    let old_ids: Vec<_> = peer_ids
        .filter(|&&id| node.peers.get_version(id) < ProtocolVersion::CURRENT)
        .collect();
    FarmError::Unavailable(format!(
        "{problem}; upgrade or start the store nodes {old_ids:?}"
    ))
}

impl RequestContext<'_> {
    /// Fails unless `version` is enabled or can be enabled now.
    pub(super) async fn require_version(&self, version: ProtocolVersion) -> Result<(), FarmError> {
        if version <= self.node.state.get_enabled_version() {
            return Ok(());
        }
        let problem = format!("the request needs protocol version {version}");
        if version > ProtocolVersion::CURRENT {
            let message = format!("{problem}; upgrade the store nodes");
            return Err(FarmError::InvalidRequest(message));
        }
        Box::pin(enable_common_version(self.node, self.leadership)).await;
        if version > self.node.state.get_enabled_version() {
            return Err(describe_pending_upgrade(self.node, problem));
        }
        Ok(())
    }
}
