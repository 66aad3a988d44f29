//! A protocol version is enabled once every store node has reported that it knows it. Until then,
//! a newer node writes only log entries and rows that the older nodes read.

use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::StoreId;
use syncsim_farm::message::FarmError;

use super::RequestContext;
use super::leadership::Leadership;
use super::proposal::describe_pending_upgrade;
use crate::node::Node;
use crate::state::command::Operation;

/// Proposes the highest version that all nodes know, unless it is enabled. After a failure, the
/// next call or leader tries again.
pub(super) async fn enable_common_version(node: &Node, leadership: &Leadership) {
    let peer_ids = node.peers.get_peer_ids().iter();
    let versions = peer_ids.map(|&id| node.peers.get_version(id).unwrap_or_default());
    let version = versions.fold(ProtocolVersion::CURRENT, Ord::min);
    let operation = Operation::EnableVersion(version);
    if version > node.state.get_enabled_version()
        && leadership.propose(node, operation).await.is_ok()
    {
        tracing::info!("all store nodes know protocol version {version}, which is now enabled");
    }
}

impl RequestContext<'_> {
    /// Fails unless `version` is enabled or can be enabled now.
    pub(super) async fn require_version(&self, version: ProtocolVersion) -> Result<(), FarmError> {
        if version <= self.node.state.get_enabled_version() {
            return Ok(());
        }
        let problem = format!("the request needs protocol version {version}");
        let peers = &self.node.peers;
        let is_older = |&id: &StoreId| {
            peers
                .get_version(id)
                .is_some_and(|peer_version| peer_version < version)
        };
        let own_id = (ProtocolVersion::CURRENT < version).then_some(peers.node_id);
        if let Some(id) = own_id.or_else(|| peers.get_peer_ids().iter().copied().find(is_older)) {
            return Err(FarmError::Refused(format!(
                "{problem}, but store node {id} has an older one; upgrade all store nodes before \
                 the clients"
            )));
        }
        Box::pin(enable_common_version(self.node, self.leadership)).await;
        if version > self.node.state.get_enabled_version() {
            return Err(describe_pending_upgrade(self.node, problem));
        }
        Ok(())
    }
}
