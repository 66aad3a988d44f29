//! openraft's network traits on [`crate::peer::Peers`].

use std::sync::Arc;

use futures_util::future::{Either, select};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, StreamAppendError,
    VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};

use super::state_machine::{Snapshot, SnapshotData};
use super::{LogId, TypeConfig, Vote};
use crate::node::Node;
use crate::peer::message::{PeerRequest, PeerResponse};
use crate::peer::validation::validate_append_result;
use crate::peer::{PeerChannel, PeerError};
use crate::state::checkpoint::Checkpoint;

pub(crate) struct NetworkFactory(pub Arc<Node>);

impl NetworkFactory {
    fn create_client(&self, target: u64, channel: PeerChannel) -> NetworkClient {
        NetworkClient {
            node: self.0.clone(),
            target,
            channel,
            was_answered: true,
        }
    }
}

impl RaftNetworkFactory<TypeConfig> for NetworkFactory {
    type Network = NetworkClient;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> NetworkClient {
        self.create_client(target, PeerChannel::Replication)
    }

    async fn new_heartbeat_client(&mut self, target: u64, _: &EmptyNode) -> NetworkClient {
        self.create_client(target, PeerChannel::Control)
    }
}

pub(crate) struct NetworkClient {
    node: Arc<Node>,
    target: u64,
    channel: PeerChannel,
    /// Whether the last append got an answer.
    was_answered: bool,
}

impl NetworkClient {
    /// The followers' disks commit every entry, so a leader could keep leading without its own.
    /// But it could save no upload or checkpoint, so it sends nothing until they elect another.
    fn check_disk(&self) -> Result<(), PeerError> {
        match self.node.disk.has_stalled() {
            true => Err(PeerError::DiskStalled),
            false => Ok(()),
        }
    }

    async fn send_entries(
        &self,
        request: AppendEntriesRequest<TypeConfig>,
    ) -> Result<AppendResult<TypeConfig>, PeerError> {
        self.check_disk()?;
        let own_vote = request.vote;
        let previous = request.prev_log_id;
        let last = request
            .entries
            .last()
            .map(|entry| entry.log_id)
            .or(previous);
        let request = PeerRequest::AppendEntries(request);
        let peers = &self.node.peers;
        match peers.call(self.target, self.channel, request).await? {
            PeerResponse::Appended(Err(StreamAppendError::HigherVote(vote))) => {
                Ok(Err(AppendError::HigherVote(disown_vote(vote, own_vote))))
            }
            PeerResponse::Appended(result) => {
                validate_append_result(&result, previous, last)
                    .map_err(PeerError::InvalidMessage)?;
                Ok(result.map_err(Into::into))
            }
            _ => Err(PeerError::UnexpectedResponse),
        }
    }

    async fn request_vote(
        &self,
        request: VoteRequest<TypeConfig>,
        create_request: fn(VoteRequest<TypeConfig>) -> PeerRequest,
    ) -> Result<VoteResponse<TypeConfig>, PeerError> {
        self.check_disk()?;
        let peers = &self.node.peers;
        let own_vote = request.vote;
        let response = peers.call(self.target, PeerChannel::Control, create_request(request));
        match response.await? {
            PeerResponse::Vote(mut response) => {
                if !response.vote_granted || response.vote != own_vote {
                    response.vote = disown_vote(response.vote, own_vote);
                }
                Ok(response)
            }
            _ => Err(PeerError::UnexpectedResponse),
        }
    }

    /// Brings the follower up to `checkpoint`, and returns its vote.
    async fn send_checkpoint(&self, vote: Vote, checkpoint: Checkpoint) -> Result<Vote, PeerError> {
        let Node {
            peers, transfers, ..
        } = &*self.node;
        let status = peers.get_status(self.target).await?;
        if !status.is_running {
            return Err(PeerError::Recovering);
        }
        let meta = checkpoint.meta.clone();
        let sent = self.send_missing_entries(vote, status.last_log_id, meta.last_log_id);
        if let Some(vote) = sent.await? {
            return Ok(vote);
        }
        transfers.open_snapshot(self.target, checkpoint);
        let request = PeerRequest::InstallSnapshot { vote, meta };
        let call = peers.call_without_timeout(self.target, PeerChannel::Bulk, request);
        tokio::select! {
            biased;
            response = call => match response? {
                PeerResponse::SnapshotInstalled(peer_vote) if peer_vote == vote => Ok(vote),
                PeerResponse::SnapshotInstalled(peer_vote) => Ok(disown_vote(peer_vote, vote)),
                _ => Err(PeerError::UnexpectedResponse),
            },
            () = transfers.wait_until_expired(self.target) => Err(PeerError::Timeout),
        }
    }

    /// Raft does not know what a follower copied during its recovery, and would send it a second
    /// snapshot. This sends log entries instead, and returns `None` if they do not suffice.
    async fn send_missing_entries(
        &self,
        vote: Vote,
        follower_last: Option<LogId>,
        target: Option<LogId>,
    ) -> Result<Option<Vote>, PeerError> {
        let mut previous = if follower_last.next_index() < target.next_index() {
            follower_last
        } else {
            target
        };
        loop {
            let range = previous.next_index()..target.next_index();
            self.node.transfers.retain_log(self.target, range.start);
            let entries = self.node.log.read_entries(range.clone()).await?;
            let first_index = entries.first().map(|entry| entry.log_id.index);
            let continues_log = self.node.contains_log_id(previous).await?
                && (range.is_empty() || first_index == Some(range.start));
            if !continues_log && previous != target {
                return Ok(None);
            }
            let request = AppendEntriesRequest {
                vote,
                prev_log_id: previous,
                entries,
                leader_commit: target,
            };
            match self.send_entries(request).await? {
                Ok(matched) if matched == target => return Ok(Some(vote)),
                Ok(matched) => previous = matched,
                Err(AppendError::HigherVote(vote)) => return Ok(Some(vote)),
                Err(AppendError::Conflict { .. }) => return Ok(None),
            }
        }
    }
}

/// Returns the vote that Raft should adopt from a peer that has rejected `own_vote`.
///
/// The peer may have voted for an earlier run of this node, in a term that this run has not reached.
/// openraft would take that vote for its own and keep campaigning or leading in the older term. The
/// same term with node ID 0, which no node has, makes it a follower.
fn disown_vote(peer_vote: Vote, own_vote: Vote) -> Vote {
    match peer_vote.leader_id.node_id == own_vote.leader_id.node_id {
        true => Vote::new(peer_vote.leader_id.term, 0),
        false => peer_vote,
    }
}

impl From<PeerError> for RPCError<TypeConfig> {
    fn from(error: PeerError) -> Self {
        Unreachable::new(&error).into()
    }
}

impl RaftNetworkV2<TypeConfig> for NetworkClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<AppendResult<TypeConfig>, RPCError<TypeConfig>> {
        // Every append resets the follower's election timer. A leader that cannot hear the answers
        // would thus block the election of its successor, so it probes with another request.
        if !self.was_answered {
            self.node.peers.get_status(self.target).await?;
        }
        let result = self.send_entries(request).await;
        self.was_answered = !result.as_ref().is_err_and(PeerError::is_unanswered);
        Ok(result?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        Ok(self.request_vote(request, PeerRequest::Vote).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        Ok(self.request_vote(request, PeerRequest::PreVote).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let SnapshotData::Local(checkpoint) = snapshot.snapshot else {
            return Err(Unreachable::from_string("a staged snapshot cannot be sent").into());
        };
        let transfer = std::pin::pin!(self.send_checkpoint(vote, checkpoint));
        match select(std::pin::pin!(cancel), transfer).await {
            Either::Left((closed, _)) => Err(closed.into()),
            Either::Right((Ok(vote), _)) => Ok(SnapshotResponse::new(vote)),
            Either::Right((Err(error), _)) => Err(Unreachable::new(&error).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_vote_for_an_earlier_run_loses_its_node_id() {
        let own_vote = Vote::new(2, 1);
        let adopted = disown_vote(Vote::new(3, 1), own_vote);
        assert!(adopted > own_vote && adopted == Vote::new(3, 0));
        assert!(disown_vote(own_vote, own_vote) < own_vote);
        assert_eq!(disown_vote(Vote::new(3, 2), own_vote), Vote::new(3, 2));
    }
}
