//! Proposes operations to the replicated log.

use std::fmt::Display;

use syncsim_farm::limits::MAX_MESSAGE_BYTES;
use syncsim_farm::message::FarmError;
use tokio::time::Instant;

use super::leadership::{Leadership, describe_unavailable};
use crate::node::Node;
use crate::raft::log_memory::MAX_READ_BYTES;
use crate::raft::{LogId, Reply};
use crate::state::command::{Command, Operation};

/// One log entry must fit into a peer message beside a full batch of others.
pub(super) const MAX_ENTRY_BYTES: usize = MAX_MESSAGE_BYTES - MAX_READ_BYTES as usize - (64 << 10);

impl Leadership {
    /// Returns when the operation is durable on a majority and applied here.
    pub async fn propose(
        &self,
        node: &Node,
        operation: Operation,
    ) -> Result<(LogId, Reply), FarmError> {
        let start = Instant::now();
        let unix_millis = node.get_unix_millis();
        let command = Command {
            operation,
            unix_millis,
        }
        .encode(node.state.get_enabled_version())
        .map_err(|error| describe_pending_upgrade(node, error))?;
        let entry_bytes = command.0.len();
        if entry_bytes > MAX_ENTRY_BYTES {
            return Err(FarmError::InvalidRequest(format!(
                "the request has {entry_bytes} bytes to save; the limit is {MAX_ENTRY_BYTES}"
            )));
        }
        let permit = self
            .backlog_bytes
            .clone()
            .acquire_many_owned(entry_bytes as u32)
            .await;
        let raft = self.raft.clone();
        // The entry stays in the backlog even if its sender has given up.
        let write = tokio::spawn(async move { (raft.client_write(command).await, permit).0 });
        let written = write.await.map_err(describe_unavailable)?;
        let written = written.map_err(describe_unavailable)?;
        node.metrics
            .commit_seconds
            .observe(start.elapsed().as_secs_f64());
        Ok((written.log_id, written.data))
    }
}

pub(super) fn describe_pending_upgrade(node: &Node, problem: impl Display) -> FarmError {
    let peer_ids = node.peers.get_peer_ids().iter();
    let silent_ids: Vec<_> = peer_ids
        .filter(|&&id| node.peers.get_version(id).is_none())
        .collect();
    FarmError::Unavailable(format!(
        "{problem}, which is enabled once all store nodes have reported it; no version is known \
         of the nodes {silent_ids:?}"
    ))
}
