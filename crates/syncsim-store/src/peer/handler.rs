//! Answers the requests of other store nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use syncsim_farm::id::{self, StoreId};
use tokio::time::timeout;

use super::PeerError;
use super::message::{LogSlice, PeerRequest, PeerResponse, PeerStatus};
use super::validation::{Validator, validate_leader_completeness};
use crate::builds::replication::save_blobs;
use crate::node::Node;
use crate::raft::state_machine::Raft;
use crate::raft::state_machine::{Snapshot, SnapshotData};
use crate::raft::{LogId, SnapshotMeta, Vote};
use crate::recovery::copy::download_snapshot;
use crate::recovery::marker::{contradicts_marker, find_marker};

/// Nodes that start together finish recovery at slightly different times. A Raft request waits
/// this long for that, so that their first election succeeds.
const START_TIMEOUT: Duration = Duration::from_millis(500);

fn describe_raft_error(error: impl ToString) -> PeerError {
    PeerError::Remote(error.to_string())
}

impl Node {
    /// Answers an encoded request of the store node `sender`, which the caller has authenticated.
    pub async fn handle_peer_request(self: &Arc<Self>, sender: StoreId, request: &[u8]) -> Bytes {
        let request = (self.peers).accept_message(sender, request, Validator::validate_request);
        let result = match request.await {
            Ok(request) => self.dispatch_peer_request(sender, request).await,
            Err(error) => Err(error),
        };
        if let Err(error @ PeerError::InvalidMessage(_)) = &result {
            tracing::debug!("rejected a request of store node {sender}: {error}");
        }
        let response = result.unwrap_or_else(|error| PeerResponse::Failed(error.to_string()));
        // The boot vector is read last, so that a run which was superseded meanwhile learns of it.
        self.peers.encode_message(response)
    }

    async fn dispatch_peer_request(
        self: &Arc<Self>,
        sender: StoreId,
        request: PeerRequest,
    ) -> Result<PeerResponse, PeerError> {
        if let Some(error) = self.get_fatal_error().get() {
            return Err(error.into());
        }
        let applied = self.state.get_applied_log_id();
        validate_leader_completeness(&request, applied, self.log.get_vote())
            .map_err(PeerError::InvalidMessage)?;
        Ok(match request {
            PeerRequest::AppendEntries(request) => {
                let result = self.wait_for_raft().await?.append_entries(request).await;
                PeerResponse::Appended(result.map_err(describe_raft_error)?.map_err(Into::into))
            }
            PeerRequest::Vote(request) => {
                let result = self.wait_for_raft().await?.vote(request).await;
                PeerResponse::Vote(result.map_err(describe_raft_error)?)
            }
            PeerRequest::PreVote(request) => {
                let result = self.wait_for_raft().await?.pre_vote(request).await;
                PeerResponse::Vote(result.map_err(describe_raft_error)?)
            }
            PeerRequest::InstallSnapshot { vote, meta } => {
                PeerResponse::SnapshotInstalled(self.install_snapshot(sender, vote, meta).await?)
            }
            PeerRequest::GetStatus => PeerResponse::Status(self.get_peer_status()),
            PeerRequest::CommitBlankEntry => {
                let raft = self.get_raft().ok_or(PeerError::Recovering)?;
                let written = raft.write_blank().await.map_err(describe_raft_error)?;
                PeerResponse::BlankEntryCommitted(written.log_id)
            }
            PeerRequest::ReadLog { previous } => self.read_log(sender, previous).await?,
            PeerRequest::OpenSnapshot => {
                let checkpoint = self.state.get_checkpoint();
                let last_log_id = checkpoint.meta.last_log_id;
                self.transfers.open_snapshot(sender, checkpoint);
                let vote = self.log.get_vote();
                PeerResponse::SnapshotOpened { vote, last_log_id }
            }
            PeerRequest::ReadSnapshot {
                last_log_id,
                previous_key,
            } => {
                let checkpoint = self.transfers.get_snapshot(sender, last_log_id);
                let checkpoint = checkpoint.ok_or(PeerError::SourceChanged)?;
                let max_bytes = self.config.settings.snapshot_chunk_bytes;
                let read = move |_: &_| checkpoint.read_chunk(&previous_key, max_bytes);
                PeerResponse::SnapshotChunk(self.disk.run(read).await?)
            }
            PeerRequest::SaveBuild {
                manifest,
                committed_index,
            } => PeerResponse::BuildSaved(save_blobs(self, &[manifest], committed_index).await?),
            PeerRequest::SaveBlobs {
                manifests,
                committed_index,
            } => PeerResponse::BuildSaved(save_blobs(self, &manifests, committed_index).await?),
            PeerRequest::GetAppliedTerm { max_index } => {
                let index = applied.index().unwrap_or_default().min(max_index);
                let term = self.find_applied_term(index).await?;
                PeerResponse::AppliedTerm(term.map(|term| id::LogId { term, index }))
            }
            PeerRequest::CompareMarker { marker } => PeerResponse::MarkerCompared {
                own_marker: find_marker(self).await?,
                is_contradicted: contradicts_marker(self, marker).await?,
            },
            PeerRequest::AppendTimelines { frames } => {
                self.timeline_files.append_frames(frames).await;
                PeerResponse::TimelinesAppended
            }
            PeerRequest::GetRetentionPolicy => {
                let policy = self.config.retention.as_ref();
                PeerResponse::RetentionPolicy(policy.map(|policy| policy.compute_digest()))
            }
            PeerRequest::ProbeBlob { build } => PeerResponse::BlobProbed {
                is_running: self.get_raft().is_some(),
                is_present: self.builds.contains(build),
            },
            PeerRequest::ReadBuildChunk { build, index } => PeerResponse::BuildChunk {
                is_running: self.get_raft().is_some(),
                chunk: self.builds.read_chunk(build, index).await?,
            },
        })
    }

    async fn wait_for_raft(&self) -> Result<&Raft, PeerError> {
        let raft = timeout(START_TIMEOUT, self.wait_for_recovery()).await;
        raft.map_err(|_| PeerError::Recovering)
    }

    pub(crate) fn get_peer_status(&self) -> PeerStatus {
        // The vote is read after the log, so that it is at least that of the last entry.
        let last_log_id = self.log.get_last_log_id();
        PeerStatus {
            boot_id: self.peers.get_boot_id(),
            vote: self.log.get_vote(),
            last_log_id,
            is_running: self.get_raft().is_some(),
            is_leader: self.get_raft().is_some_and(Raft::is_leader),
        }
    }

    async fn read_log(
        &self,
        sender: StoreId,
        previous: Option<LogId>,
    ) -> Result<PeerResponse, PeerError> {
        let start = previous.next_index();
        self.transfers.retain_log(sender, start.saturating_sub(1));
        // Raft may truncate the log meanwhile. If the last returned entry is still present
        // afterwards, and `previous` too, then the entries do follow `previous`.
        let entries = self.log.read_entries(start..u64::MAX).await?;
        let last_returned = entries.last().map(|entry| entry.log_id);
        let slice = if start < self.log.get_purged_log_id().next_index() {
            LogSlice::Purged
        } else if entries.first().map(|entry| entry.log_id.index) == Some(start)
            && self.contains_log_id(previous).await?
            && self.contains_log_id(last_returned).await?
        {
            LogSlice::Entries(entries)
        } else {
            LogSlice::Conflict
        };
        let PeerStatus {
            vote, last_log_id, ..
        } = self.get_peer_status();
        Ok(PeerResponse::Log {
            vote,
            last_log_id,
            slice,
        })
    }

    async fn install_snapshot(
        &self,
        sender: StoreId,
        vote: Vote,
        meta: SnapshotMeta,
    ) -> Result<Vote, PeerError> {
        let raft = self.get_raft().ok_or(PeerError::Recovering)?;
        // Raft checks the vote and ignores the data of a snapshot that is already applied.
        let data = if meta.last_log_id <= self.state.get_applied_log_id() {
            SnapshotData::Local(self.state.get_checkpoint())
        } else {
            SnapshotData::Staged(download_snapshot(self, sender, meta.last_log_id).await?)
        };
        let snapshot = Snapshot {
            meta,
            snapshot: data,
        };
        let response = raft.install_full_snapshot(vote, snapshot).await;
        Ok(response.map_err(describe_raft_error)?.vote)
    }
}
