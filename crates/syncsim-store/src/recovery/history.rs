//! Keeps the histories before and after a restore apart.
//!
//! A restored farm continues from an earlier log index, and cannot tell that it was restored. But a
//! restore stops all nodes. So whenever all have been stopped, they continue with a random term,
//! and no log ID names two different entries. A node whose disk has the abandoned history then
//! differs from its peers in the term of an applied entry, or contradicts their [`super::marker`].

use futures_util::future::try_join_all;
use syncsim_farm::id::LogId;

use super::marker::{contradicts_marker, find_marker};
use super::target::{RecoveryPath, Target};
use crate::error::StoreError;
use crate::node::Node;
use crate::peer::message::{PeerRequest, PeerResponse};
use crate::peer::{PeerChannel, PeerError};

/// Fails unless this node's data and that of the peers behind `target` belong to one history.
pub(super) async fn check_history(node: &Node, target: &Target) -> Result<(), PeerError> {
    let last_term = node.log.get_last_log_id().map(|id| id.leader_id.term);
    if target.max_term.is_some() && last_term > target.max_term {
        return Err(StoreError::AbandonedHistory.into());
    }
    let (peer_ids, deciding_count) = match target.path {
        RecoveryPath::BlankEntry => (std::slice::from_ref(&target.source), 1),
        RecoveryPath::AllPeers => (node.peers.get_peer_ids(), node.get_majority_count()),
    };
    let comparisons = peer_ids.iter().map(|&id| has_other_history(node, id));
    let differences = try_join_all(comparisons).await?;
    // A running majority has settled which log wins.
    let mut marker_comparisons = vec![MarkerComparison::default(); peer_ids.len()];
    if target.max_term.is_none() {
        let marker = find_marker(node).await?;
        let comparisons = peer_ids.iter().map(|&id| compare_marker(node, id, marker));
        marker_comparisons = try_join_all(comparisons).await?;
    }
    let mut divergent_ids = Vec::new();
    for ((&id, differs), comparison) in peer_ids.iter().zip(differences).zip(&marker_comparisons) {
        if differs
            || comparison.is_contradicted
            || contradicts_marker(node, comparison.peer_marker).await?
        {
            divergent_ids.push(id);
        }
    }
    match divergent_ids[..] {
        [] => {}
        _ if divergent_ids.len() >= deciding_count => {
            return Err(StoreError::AbandonedHistory.into());
        }
        [node_id, ..] => return Err(PeerError::DivergentHistory { node_id }),
    }
    // A node that has neither history must not give one of them a majority by copying it.
    for (&node_id, comparison) in peer_ids.iter().zip(&marker_comparisons) {
        if node_id != target.source
            && comparison.peer_marker.is_some()
            && (compare_marker(node, target.source, comparison.peer_marker).await?).is_contradicted
        {
            return Err(PeerError::DivergentPeers {
                node_ids: [node_id, target.source],
            });
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Default)]
struct MarkerComparison {
    peer_marker: Option<LogId>,
    /// Whether the peer's log contradicts the marker of the request.
    is_contradicted: bool,
}

async fn compare_marker(
    node: &Node,
    peer_id: u64,
    marker: Option<LogId>,
) -> Result<MarkerComparison, PeerError> {
    let request = PeerRequest::CompareMarker { marker };
    match (node.peers.call(peer_id, PeerChannel::Control, request)).await {
        Ok(PeerResponse::MarkerCompared {
            own_marker,
            is_contradicted,
        }) => Ok(MarkerComparison {
            peer_marker: own_marker,
            is_contradicted,
        }),
        Ok(_) => Err(PeerError::UnexpectedResponse),
        Err(error) => Err(error),
    }
}

/// Compares the last log index that both nodes have applied.
async fn has_other_history(node: &Node, peer_id: u64) -> Result<bool, PeerError> {
    let Some(applied) = node.state.get_applied_log_id() else {
        return Ok(false);
    };
    let request = PeerRequest::GetAppliedTerm {
        max_index: applied.index,
    };
    match (node.peers.call(peer_id, PeerChannel::Control, request)).await? {
        PeerResponse::AppliedTerm(Some(peer)) => {
            let own_term = node.find_applied_term(peer.index).await?;
            Ok(own_term.is_some_and(|term| term != peer.term))
        }
        PeerResponse::AppliedTerm(None) => Ok(false),
        _ => Err(PeerError::UnexpectedResponse),
    }
}
