//! Copies the vote, snapshot and log of a peer.

use openraft::LogIdOptionExt;

use super::align_log_with_state;
use super::target::Target;
use crate::error::StoreError;
use crate::node::Node;
use crate::peer::message::{LogSlice, PeerRequest, PeerResponse};
use crate::peer::validation::validate_successor;
use crate::peer::{PeerChannel, PeerError};
use crate::raft::log_writer::Change;
use crate::raft::{self, Entry, LogId, Vote};
use crate::state::staging::StagedSnapshot;

/// Returns when this node's durable vote and log are at least the target's.
pub(super) async fn copy_until_target(node: &Node, target: &Target) -> Result<(), PeerError> {
    raise_vote(node, target.vote).await?;
    let mut previous = node.log.get_last_log_id();
    while node.log.get_last_log_id() < target.log_id {
        let request = PeerRequest::ReadLog { previous };
        let response = node.peers.call(target.source, PeerChannel::Bulk, request);
        let PeerResponse::Log {
            vote,
            last_log_id,
            slice,
        } = response.await?
        else {
            return Err(PeerError::UnexpectedResponse);
        };
        // Only a log that is more up to date than this node's may overwrite it.
        if last_log_id < target.log_id {
            return Err(PeerError::SourceChanged);
        }
        raise_vote(node, vote).await?;
        let applied = node.state.get_applied_log_id();
        previous = match slice {
            LogSlice::Entries(entries) => merge_entries(node, previous, entries).await?,
            // Applied entries are committed, so every up-to-date log has them.
            LogSlice::Conflict if previous != applied => applied,
            LogSlice::Conflict => return Err(PeerError::SourceChanged),
            LogSlice::Purged => copy_snapshot(node, target.source).await?,
        };
    }
    // New entries need a later term than the last one, even if its vote was lost with a log file.
    let last_log_id = node
        .log
        .get_last_log_id()
        .filter(|log_id| log_id.leader_id.term > 0);
    raise_vote(node, last_log_id.map(raft::get_entry_vote)).await?;
    Ok(node.log.write(Change::Flush).await?)
}

async fn raise_vote(node: &Node, vote: Option<Vote>) -> Result<(), StoreError> {
    let own_leader_id = node.log.get_vote().map(|vote| vote.leader_id);
    match vote.filter(|vote| Some(vote.leader_id) > own_leader_id) {
        Some(vote) => {
            (node
                .log
                .write(Change::SaveVote(raft::make_uncommitted(vote))))
            .await
        }
        None => Ok(()),
    }
}

/// Adds the entries that follow `previous` as a Raft follower does, and returns the last log ID.
async fn merge_entries(
    node: &Node,
    mut previous: Option<LogId>,
    mut entries: Vec<Entry>,
) -> Result<Option<LogId>, PeerError> {
    let last_log_id = entries.last().ok_or(PeerError::SourceChanged)?.log_id;
    validate_successor(previous, entries[0].log_id).map_err(PeerError::InvalidMessage)?;
    let mut known_count = 0;
    for entry in &entries {
        if !node.contains_log_id(Some(entry.log_id)).await? {
            break;
        }
        previous = Some(entry.log_id);
        known_count += 1;
    }
    entries.drain(..known_count);
    if !entries.is_empty() {
        if previous.next_index() < node.log.get_last_log_id().next_index() {
            node.log.write(Change::TruncateAfter(previous)).await?;
        }
        node.log.write(Change::Append(entries)).await?;
    }
    Ok(Some(last_log_id))
}

async fn copy_snapshot(node: &Node, source: u64) -> Result<Option<LogId>, PeerError> {
    let request = PeerRequest::OpenSnapshot;
    let response = node.peers.call(source, PeerChannel::Bulk, request).await?;
    let PeerResponse::SnapshotOpened { vote, last_log_id } = response else {
        return Err(PeerError::UnexpectedResponse);
    };
    if last_log_id <= node.state.get_applied_log_id() {
        return Err(PeerError::SourceChanged);
    }
    raise_vote(node, vote).await?;
    let staged = download_snapshot(node, source, last_log_id).await?;
    node.state.install_snapshot(staged).await?;
    align_log_with_state(node).await?;
    Ok(last_log_id)
}

/// Stages the checkpoint that `source` holds open for this node.
pub(crate) async fn download_snapshot(
    node: &Node,
    source: u64,
    last_log_id: Option<LogId>,
) -> Result<StagedSnapshot, PeerError> {
    let index = last_log_id.index().unwrap_or_default();
    tracing::info!("copying the snapshot at log index {index} from node {source}");
    let read_chunk = async |previous_key| {
        let request = PeerRequest::ReadSnapshot {
            last_log_id,
            previous_key,
        };
        match node.peers.call(source, PeerChannel::Bulk, request).await? {
            PeerResponse::SnapshotChunk(chunk) => Ok(chunk),
            _ => Err(PeerError::UnexpectedResponse),
        }
    };
    let mut staged = node.state.begin_staging().await?;
    let mut chunk = read_chunk(Default::default()).await?;
    while let Some((last_key, _)) = chunk.last() {
        let next_chunk = read_chunk(last_key.clone());
        let write = node.state.stage_chunk(staged, chunk);
        let (write_result, read_result) = futures_util::join!(write, next_chunk);
        (staged, chunk) = (write_result?, read_result?);
    }
    node.metrics.snapshot_downloads.inc();
    Ok(staged)
}
