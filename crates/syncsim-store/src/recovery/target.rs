//! The two ways to learn a vote and a log ID that cover every promise of this node's earlier runs.
//!
//! Each request registers the new boot ID durably at the peer before the peer answers.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::initial_term::choose_initial_term;
use crate::node::Node;
use crate::peer::message::{PeerRequest, PeerResponse, PeerStatus};
use crate::peer::{PeerChannel, PeerError};
use crate::raft::{self, LogId, Vote};
use crate::settings::Defect;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecoveryPath {
    /// The leader committed a new entry without this node.
    BlankEntry,
    /// Every other node answered twice.
    AllPeers,
}

pub(super) struct Target {
    pub path: RecoveryPath,
    pub vote: Option<Vote>,
    pub log_id: Option<LogId>,
    /// A node whose log reaches `log_id`.
    pub source: u64,
    /// The highest term of a majority that has recovered. No later leader had been elected.
    pub max_term: Option<u64>,
}

type Round = BTreeMap<u64, PeerStatus>;

enum RoundOutcome {
    Complete(Round),
    BlankEntry(Target),
}

pub(super) async fn find_target(node: &Node) -> Result<Target, PeerError> {
    let first_round = match query_peers(node).await? {
        RoundOutcome::Complete(round) => round,
        RoundOutcome::BlankEntry(target) => return Ok(target),
    };
    let second_round = match node.config.settings.has_defect(Defect::SingleRecoveryRound) {
        true => first_round.clone(),
        false => match query_peers(node).await? {
            RoundOutcome::Complete(round) => round,
            RoundOutcome::BlankEntry(target) => return Ok(target),
        },
    };
    // Equal boot IDs prove an instant at which every answering run was alive. Otherwise a promise
    // could move from a peer that answers late, after losing its disk, to one that answered early.
    let restarted_peer = (first_round.iter())
        .find(|(node_id, status)| second_round[node_id].boot_id != status.boot_id);
    if let Some((&node_id, _)) = restarted_peer {
        return Err(PeerError::Restarted { node_id });
    }
    let votes = second_round.values().filter_map(|status| status.vote);
    let vote = votes.max_by_key(|vote| vote.leader_id);
    // The source retains its log during the copy. Raft continues from the leader's log afterwards,
    // so copying from a follower would lead to a second snapshot.
    let is_latest_leader = |status: &PeerStatus| {
        status.is_leader
            && status.vote.map(|position| position.leader_id)
                == vote.map(|position| position.leader_id)
    };
    let source =
        (second_round.iter()).max_by_key(|(_, peer)| (is_latest_leader(peer), peer.last_log_id));
    let last_log_ids = second_round.values().filter_map(|peer| peer.last_log_id);
    let log_id = last_log_ids.max();
    let running_count = second_round.values().filter(|peer| peer.is_running).count();
    Ok(Target {
        path: RecoveryPath::AllPeers,
        vote: match running_count {
            0 => Some(create_initial_vote(node, &second_round)),
            _ => vote,
        },
        log_id,
        max_term: (vote.filter(|_| running_count >= node.get_majority_count()))
            .map(|vote| vote.leader_id.term),
        source: source.map_or(node.peers.node_id, |(&node_id, _)| node_id),
    })
}

/// Returns the vote with which a farm continues after all its nodes have been stopped. No vote or
/// entry of any node is above it.
fn create_initial_vote(node: &Node, round: &Round) -> Vote {
    let statuses = Vec::from_iter(round.values().cloned().chain([node.get_peer_status()]));
    let leader_ids = statuses.iter().flat_map(|status| {
        let vote = status.vote.map(|vote| vote.leader_id);
        (vote.into_iter()).chain(status.last_log_id.map(|log_id| log_id.leader_id))
    });
    // The vote is for node ID 0, which is below every other of its term.
    let min_terms = leader_ids.map(|id| id.term + u64::from(id.node_id != 0));
    let boot_ids = Vec::from_iter(statuses.iter().map(|status| status.boot_id));
    let term = choose_initial_term(min_terms.max().unwrap_or(0), &boot_ids);
    Vote::new(term, 0)
}

/// Asks all peers for their status, and a leader among them for a blank entry, concurrently.
async fn query_peers(node: &Node) -> Result<RoundOutcome, PeerError> {
    enum Answer {
        Status(u64, Result<PeerStatus, PeerError>),
        BlankEntry(Result<Target, PeerError>),
    }
    let query = async |node_id, is_leader| match is_leader {
        true => Answer::BlankEntry(request_blank_entry(node, node_id).await),
        false => Answer::Status(node_id, node.peers.get_status(node_id).await),
    };
    let peer_ids = node.peers.get_peer_ids();
    let mut queries: FuturesUnordered<_> = peer_ids.iter().map(|&id| query(id, false)).collect();
    let mut round = Round::new();
    let mut last_error = None;
    while let Some(answer) = queries.next().await {
        match answer {
            Answer::Status(node_id, Ok(status)) => {
                if status.is_leader {
                    queries.push(query(node_id, true));
                }
                round.insert(node_id, status);
                if round.len() == peer_ids.len() {
                    break;
                }
            }
            Answer::Status(node_id, Err(error)) => last_error = Some((node_id, error)),
            Answer::BlankEntry(Ok(target)) => return Ok(RoundOutcome::BlankEntry(target)),
            Answer::BlankEntry(Err(error)) => tracing::debug!("no blank entry: {error}"),
        }
    }
    match last_error {
        None => Ok(RoundOutcome::Complete(round)),
        Some((_, PeerError::Store(error))) => Err(error.into()),
        Some((node_id, error)) => Err(PeerError::NoRecoveryQuorum {
            node_id,
            reason: error.to_string(),
        }),
    }
}

async fn request_blank_entry(node: &Node, leader_id: u64) -> Result<Target, PeerError> {
    let request = PeerRequest::CommitBlankEntry;
    match (node.peers.call(leader_id, PeerChannel::Control, request)).await? {
        PeerResponse::BlankEntryCommitted(log_id) => Ok(Target {
            path: RecoveryPath::BlankEntry,
            vote: Some(raft::get_entry_vote(log_id)),
            log_id: Some(log_id),
            source: leader_id,
            max_term: Some(log_id.leader_id.term),
        }),
        _ => Err(PeerError::UnexpectedResponse),
    }
}
