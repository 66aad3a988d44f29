//! Identifies the history of a log whose entries are not applied yet.
//!
//! A leader proposes no command before it has committed the first entry of its term. So one command
//! in a log proves that this entry is committed, and that every log with a later term has it. A
//! node's *marker* is the first entry of the term of its last command.

use openraft::{EntryPayload, LogIdOptionExt};
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id;

use crate::error::StoreError;
use crate::node::Node;
use crate::raft::LogId;
use crate::state::rows::Rows;

/// Returns `None` if the node has no command, or does not know where its term began.
pub(crate) async fn find_marker(node: &Node) -> Result<Option<id::LogId>, StoreError> {
    let Some(command) = find_last_command(node).await? else {
        return Ok(None);
    };
    let term = command.leader_id.term;
    let mut previous_index = 0;
    let mut previous_term = Some(0);
    let mut index = command.index;
    while previous_index + 1 < index {
        let middle_index = previous_index.midpoint(index);
        match find_term(node, middle_index).await? {
            middle_term if middle_term == Some(term) => index = middle_index,
            middle_term => (previous_index, previous_term) = (middle_index, middle_term),
        }
    }
    let is_first = previous_term.is_some_and(|previous_term| previous_term < term);
    Ok(is_first.then_some(id::LogId { term, index }))
}

/// Returns whether the node's log has a later term than `marker`, but lacks that entry.
pub(crate) async fn contradicts_marker(
    node: &Node,
    marker: Option<id::LogId>,
) -> Result<bool, StoreError> {
    let Some((marker, last)) = marker.zip(node.log.get_last_log_id()) else {
        return Ok(false);
    };
    Ok(last.leader_id.term > marker.term
        && (last.index < marker.index
            || (find_term(node, marker.index).await?).is_some_and(|term| term != marker.term)))
}

async fn find_last_command(node: &Node) -> Result<Option<LogId>, StoreError> {
    let applied = node.state.get_applied_log_id();
    if node.contains_log_id(applied).await? {
        for index in (applied.next_index()..node.log.get_last_log_id().next_index()).rev() {
            if let Some(entry) = node.log.read_entries(index..index + 1).await?.first()
                && matches!(entry.payload, EntryPayload::Normal(_))
            {
                return Ok(Some(entry.log_id));
            }
        }
    }
    // An earlier version does not record which applied entries were blank.
    if node.state.get_enabled_version() < ProtocolVersion(4) {
        return Ok(None);
    }
    Ok(node.state.read(Rows::find_last_command).await?.1)
}

async fn find_term(node: &Node, index: u64) -> Result<Option<u64>, StoreError> {
    let applied = node.state.get_applied_log_id();
    if index < applied.next_index() || !node.contains_log_id(applied).await? {
        return node.find_applied_term(index).await;
    }
    let entries = node.log.read_entries(index..index + 1).await?;
    Ok(entries.first().map(|entry| entry.log_id.leader_id.term))
}
