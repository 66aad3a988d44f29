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
use crate::peer::{BootId, PeerChannel, PeerError};

/// With the seconds since 1970 above these bits, a term stays exact as a JSON number.
const RANDOM_BIT_COUNT: u32 = 20;

/// Returns a term of at least `min_term`, for nodes that start together with `boot_ids`.
///
/// Each of them computes the same term, also from a `min_term` that another has raised to it. The
/// clocks only make it likely that a later history has the higher terms.
pub(super) fn choose_initial_term(min_term: u64, boot_ids: &[BootId]) -> u64 {
    let clock_millis = boot_ids.iter().map(|id| id.get_clock_millis()).max();
    let floor = min_term.max((clock_millis.unwrap_or(0) / 1000) << RANDOM_BIT_COUNT);
    let random_number = boot_ids.iter().fold(0, |bits, id| bits ^ id.nonce);
    floor + random_number.wrapping_sub(floor) % (1 << RANDOM_BIT_COUNT)
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_start_together_choose_one_term_and_another_start_chooses_another() {
        for clock_millis in [0, 1_800_000_000_000] {
            let create_ids = |nonces: [u64; 3]| nonces.map(|id| BootId::new(1, clock_millis, id));
            let term = choose_initial_term(7, &create_ids([100, 2000, 30_000]));
            assert!((7..1 << 53).contains(&term));
            assert_eq!(
                choose_initial_term(term, &create_ids([30_000, 100, 2000])),
                term
            );
            assert_ne!(choose_initial_term(7, &create_ids([1, 2, 4])), term);
        }
    }
}
