//! What every message of a correct peer satisfies.
//!
//! openraft and the log assume these properties, and without them would panic or store a log with
//! a gap. Peers are trusted, so this only keeps the defect of one node from spreading.

use openraft::raft::{AppendEntriesRequest, StreamAppendError, StreamAppendResult, VoteResponse};
use openraft::{EntryPayload, LogIdOptionExt};
use syncsim_farm::message::FarmError;

use super::boot::BootVector;
use super::message::{LogSlice, PeerRequest, PeerResponse};
use crate::disk::database::verify_value;
use crate::error::StoreError;
use crate::raft::{self, Entry, LogId, TypeConfig, Vote};

/// Terms, log indexes and boot sequences are incremented, so they must be far from an overflow.
const MAX_COUNTER: u64 = 1 << 62;

/// A message that no correct peer sends.
#[derive(Debug, thiserror::Error)]
pub(crate) enum InvalidMessage {
    #[error(transparent)]
    Undecodable(postcard::Error),
    #[error("{description}")]
    Foreign { description: String },
    #[error("the snapshot has no last log ID")]
    EmptySnapshot,
    #[error(transparent)]
    Manifest(FarmError),
    #[error(transparent)]
    SnapshotRow(StoreError),
    #[error("entry {log_id} changes the farm's nodes")]
    ChangedMembership { log_id: LogId },
    #[error("vote {vote} is not that of a leader")]
    UncommittedVote { vote: Vote },
    #[error("entry {log_id} is newer than the leader's vote {vote}")]
    EntryAfterVote { log_id: LogId, vote: Vote },
    #[error("node ID {node_id} is not within 1 to {node_count}")]
    UnknownNode { node_id: u64, node_count: u64 },
    #[error("{name} {value} is above {MAX_COUNTER}")]
    LargeCounter { name: &'static str, value: u64 },
    #[error("entry {next} cannot follow {previous:?}")]
    Gap {
        previous: Option<LogId>,
        next: LogId,
    },
    #[error("the peer matched {matched:?}, not {last:?}")]
    UnexpectedMatch {
        matched: Option<LogId>,
        last: Option<LogId>,
    },
    #[error("the peer has a conflict at {conflict}, not at {previous:?}")]
    UnexpectedConflict {
        conflict: LogId,
        previous: Option<LogId>,
    },
    #[error("entry {log_id} contradicts committed entry {applied}")]
    ContradictedEntry { log_id: LogId, applied: LogId },
}

pub(super) type ValidationResult = Result<(), InvalidMessage>;

/// Validates the messages of a farm with `node_count` nodes.
#[derive(Clone, Copy)]
pub(super) struct Validator {
    pub node_count: u64,
}

impl Validator {
    pub fn validate_boot_vector(self, vector: &BootVector) -> ValidationResult {
        vector.iter().try_for_each(|(node_id, boot_id)| {
            self.validate_node_id(node_id)?;
            validate_counter("boot sequence", boot_id.sequence)
        })
    }

    pub fn validate_request(self, request: &PeerRequest) -> ValidationResult {
        match request {
            PeerRequest::AppendEntries(request) => self.validate_append(request),
            PeerRequest::Vote(request) | PeerRequest::PreVote(request) => {
                self.validate_position(Some(request.vote), request.last_log_id)
            }
            PeerRequest::InstallSnapshot { vote, meta } => {
                let last_log_id = meta.last_log_id.ok_or(InvalidMessage::EmptySnapshot)?;
                self.validate_leader_log_id(*vote, Some(last_log_id))
            }
            PeerRequest::ReadLog { previous } => self.validate_position(None, *previous),
            PeerRequest::SaveBuild { manifest, .. } => {
                manifest.validate().map_err(InvalidMessage::Manifest)
            }
            PeerRequest::SaveBlobs { manifests, .. } => (manifests.iter())
                .try_for_each(|manifest| manifest.validate().map_err(InvalidMessage::Manifest)),
            PeerRequest::GetStatus
            | PeerRequest::CommitBlankEntry
            | PeerRequest::GetAppliedTerm { .. }
            | PeerRequest::ProbeBlob { .. }
            | PeerRequest::CompareMarker { .. }
            | PeerRequest::AppendTimelines { .. }
            | PeerRequest::GetRetentionPolicy
            | PeerRequest::OpenSnapshot
            | PeerRequest::ReadSnapshot { .. }
            | PeerRequest::ReadBuildChunk { .. } => Ok(()),
        }
    }

    pub fn validate_response(self, response: &PeerResponse) -> ValidationResult {
        match *response {
            PeerResponse::Appended(Ok(log_id)) => self.validate_position(None, log_id),
            PeerResponse::Appended(Err(StreamAppendError::Conflict(log_id)))
            | PeerResponse::BlankEntryCommitted(log_id) => {
                self.validate_position(None, Some(log_id))
            }
            PeerResponse::Appended(Err(StreamAppendError::HigherVote(vote)))
            | PeerResponse::SnapshotInstalled(vote) => self.validate_position(Some(vote), None),
            PeerResponse::Vote(VoteResponse {
                vote, last_log_id, ..
            }) => self.validate_position(Some(vote), last_log_id),
            PeerResponse::Status(ref status) => {
                self.validate_position(status.vote, status.last_log_id)
            }
            PeerResponse::SnapshotOpened { vote, last_log_id } => {
                self.validate_position(vote, last_log_id)
            }
            PeerResponse::Log {
                vote,
                last_log_id,
                ref slice,
            } => {
                if let LogSlice::Entries(entries) = slice {
                    self.validate_entries(entries)?;
                }
                self.validate_position(vote, last_log_id)
            }
            PeerResponse::SnapshotChunk(ref rows) => (rows.iter())
                .try_for_each(|(key, value)| verify_value(key, value).map(drop))
                .map_err(InvalidMessage::SnapshotRow),
            PeerResponse::BuildSaved(_)
            | PeerResponse::BuildChunk { .. }
            | PeerResponse::AppliedTerm(_)
            | PeerResponse::BlobProbed { .. }
            | PeerResponse::MarkerCompared { .. }
            | PeerResponse::RetentionPolicy(_)
            | PeerResponse::TimelinesAppended
            | PeerResponse::Failed(_) => Ok(()),
        }
    }

    fn validate_append(self, request: &AppendEntriesRequest<TypeConfig>) -> ValidationResult {
        let last_log_id = request.entries.last().map(|entry| entry.log_id);
        for log_id in [request.prev_log_id, last_log_id, request.leader_commit] {
            self.validate_leader_log_id(request.vote, log_id)?;
        }
        if let Some(first) = request.entries.first() {
            validate_successor(request.prev_log_id, first.log_id)?;
        }
        self.validate_entries(&request.entries)
    }

    fn validate_entries(self, entries: &[Entry]) -> ValidationResult {
        for Entry { log_id, payload } in entries {
            self.validate_position(None, Some(*log_id))?;
            if let EntryPayload::Membership(membership) = payload
                && *membership != raft::create_membership(self.node_count)
            {
                return Err(InvalidMessage::ChangedMembership { log_id: *log_id });
            }
        }
        (entries.windows(2))
            .try_for_each(|pair| validate_successor(Some(pair[0].log_id), pair[1].log_id))
    }

    /// A leader has no entry of a later leader.
    fn validate_leader_log_id(self, vote: Vote, log_id: Option<LogId>) -> ValidationResult {
        self.validate_position(Some(vote), log_id)?;
        match log_id {
            _ if !vote.committed => Err(InvalidMessage::UncommittedVote { vote }),
            Some(log_id) if log_id.leader_id > vote.leader_id => {
                Err(InvalidMessage::EntryAfterVote { log_id, vote })
            }
            _ => Ok(()),
        }
    }

    fn validate_position(self, vote: Option<Vote>, log_id: Option<LogId>) -> ValidationResult {
        let leader_ids = [
            vote.map(|position| position.leader_id),
            log_id.map(|position| position.leader_id),
        ];
        for leader_id in leader_ids.into_iter().flatten() {
            validate_counter("term", leader_id.term)?;
            // Node ID 0 marks the bootstrap entry, and a vote for no node.
            if leader_id.node_id != 0 {
                self.validate_node_id(leader_id.node_id)?;
            }
        }
        validate_counter("log index", log_id.index().unwrap_or_default())
    }

    fn validate_node_id(self, node_id: u64) -> ValidationResult {
        let node_count = self.node_count;
        match (1..=node_count).contains(&node_id) {
            true => Ok(()),
            false => Err(InvalidMessage::UnknownNode {
                node_id,
                node_count,
            }),
        }
    }
}

fn validate_counter(name: &'static str, value: u64) -> ValidationResult {
    match value <= MAX_COUNTER {
        true => Ok(()),
        false => Err(InvalidMessage::LargeCounter { name, value }),
    }
}

/// Checks that `next` can directly follow `previous` in a log.
pub(crate) fn validate_successor(previous: Option<LogId>, next: LogId) -> ValidationResult {
    match next.index == previous.next_index() && Some(next) > previous {
        true => Ok(()),
        false => Err(InvalidMessage::Gap { previous, next }),
    }
}

/// Checks that `result` answers an append of the entries after `previous` up to `last`.
pub(crate) fn validate_append_result(
    result: &StreamAppendResult<TypeConfig>,
    previous: Option<LogId>,
    last: Option<LogId>,
) -> ValidationResult {
    match *result {
        Ok(matched) if matched != last => Err(InvalidMessage::UnexpectedMatch { matched, last }),
        Err(StreamAppendError::Conflict(conflict)) if Some(conflict) != previous => {
            Err(InvalidMessage::UnexpectedConflict { conflict, previous })
        }
        _ => Ok(()),
    }
}

/// Checks that the log of a current leader can contain the entry `applied`, which is committed.
/// `own_vote` must be read after `applied`. A deposed leader may differ, and Raft rejects it.
pub(super) fn validate_leader_completeness(
    request: &PeerRequest,
    applied: Option<LogId>,
    own_vote: Option<Vote>,
) -> ValidationResult {
    let (vote, log_ids, entries) = match request {
        PeerRequest::AppendEntries(request) => {
            let log_ids = [request.prev_log_id, request.leader_commit];
            (request.vote, log_ids, &request.entries[..])
        }
        PeerRequest::InstallSnapshot { vote, meta } => (*vote, [meta.last_log_id, None], &[][..]),
        _ => return Ok(()),
    };
    let is_current = Some(vote.leader_id) >= own_vote.map(|position| position.leader_id);
    let Some(applied) = applied.filter(|_| is_current) else {
        return Ok(());
    };
    let mut log_ids =
        (log_ids.into_iter().flatten()).chain(entries.iter().map(|entry| entry.log_id));
    match log_ids.find(|log_id| log_id.cmp(&applied) != log_id.index.cmp(&applied.index)) {
        Some(log_id) => Err(InvalidMessage::ContradictedEntry { log_id, applied }),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::BootId;
    use crate::raft::SnapshotMeta;

    const VALIDATOR: Validator = Validator { node_count: 3 };

    fn create_log_id(term: u64, index: u64) -> LogId {
        LogId::new(Vote::new(term, 1).leader_id, index)
    }

    /// Returns an append by the leader of term 2. The pairs are terms and indexes.
    fn create_append(previous: (u64, u64), entries: &[(u64, u64)]) -> PeerRequest {
        let create_entry = |&(term, index)| Entry {
            log_id: create_log_id(term, index),
            payload: EntryPayload::Blank,
        };
        PeerRequest::AppendEntries(AppendEntriesRequest {
            vote: Vote::new_committed(2, 1),
            prev_log_id: Some(create_log_id(previous.0, previous.1)),
            entries: entries.iter().map(create_entry).collect(),
            leader_commit: None,
        })
    }

    #[test]
    fn requests_that_no_node_sends_are_rejected() {
        let valid_append = create_append((1, 5), &[(1, 6), (2, 7)]);
        VALIDATOR.validate_request(&valid_append).unwrap();
        let snapshot = PeerRequest::InstallSnapshot {
            vote: Vote::new_committed(2, 1),
            meta: SnapshotMeta {
                last_log_id: Some(create_log_id(3, 5)),
                ..SnapshotMeta::default()
            },
        };
        let previous = Some(create_log_id(1, u64::MAX));
        for (request, expected) in [
            (create_append((1, 5), &[(1, 7)]), "cannot follow"),
            (create_append((1, 5), &[(1, 6), (1, 8)]), "cannot follow"),
            (create_append((1, 5), &[(2, 6), (1, 7)]), "cannot follow"),
            (create_append((1, 5), &[(3, 6)]), "newer than"),
            (create_append((1, u64::MAX), &[]), "log index"),
            (snapshot, "newer than"),
            (PeerRequest::ReadLog { previous }, "log index"),
        ] {
            let error = VALIDATOR.validate_request(&request).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }

    #[test]
    fn only_a_deposed_leader_may_contradict_an_applied_entry() {
        let applied = Some(create_log_id(1, 6));
        for (entry, own_term, is_valid) in
            [((1, 6), 2, true), ((2, 6), 2, false), ((2, 6), 3, true)]
        {
            let request = create_append((1, 5), &[entry]);
            let result =
                validate_leader_completeness(&request, applied, Some(Vote::new(own_term, 1)));
            assert_eq!(result.is_ok(), is_valid, "{entry:?} in term {own_term}");
        }
    }

    #[test]
    fn snapshot_row_has_the_checksum_of_its_key() {
        let value = crate::disk::database::encode_value(b"key", &1_u8);
        for (key, is_valid) in [(&b"key"[..], true), (b"k", false)] {
            let chunk = vec![(key.to_vec().into(), value.clone().into())];
            let response = PeerResponse::SnapshotChunk(chunk);
            let validation = VALIDATOR.validate_response(&response);
            assert_eq!(validation.is_ok(), is_valid, "{key:?}");
        }
    }

    #[test]
    fn append_result_names_an_entry_of_its_request() {
        let previous = create_log_id(1, 5);
        let last = create_log_id(1, 7);
        for (result, is_valid) in [
            (Ok(Some(last)), true),
            (Ok(Some(create_log_id(1, 8))), false),
            (Err(StreamAppendError::Conflict(previous)), true),
            (Err(StreamAppendError::Conflict(last)), false),
        ] {
            let validation = validate_append_result(&result, Some(previous), Some(last));
            assert_eq!(validation.is_ok(), is_valid, "{result:?}");
        }
    }

    #[test]
    fn boot_vector_has_only_the_nodes_of_the_farm_and_no_maximal_sequence() {
        for (node_id, sequence, is_valid) in [(3, 1, true), (4, 1, false), (1, u64::MAX, false)] {
            let mut vector = BootVector::default();
            vector.register(node_id, BootId { sequence, nonce: 0 });
            assert_eq!(VALIDATOR.validate_boot_vector(&vector).is_ok(), is_valid);
        }
    }
}
