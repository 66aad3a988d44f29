//! openraft's types and settings, and its storage and network traits on this store.

pub(crate) mod compaction;
mod confirmed_end;
pub(crate) mod election_backoff;
pub(crate) mod log;
pub(crate) mod log_memory;
pub(crate) mod log_writer;
pub(crate) mod network;
mod runtime;
pub(crate) mod state_machine;
#[cfg(test)]
mod storage_suite;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::{Config, EmptyNode, EntryPayload, Membership, SnapshotPolicy, alias};
use serde::{Deserialize, Serialize};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::FarmError;

/// Draws election timeouts from a seed, so that a simulation can repeat them.
pub(crate) type Runtime = DeterministicRng<runtime::OrderedRuntime>;

openraft::declare_raft_types!(
    pub(crate) TypeConfig:
        D = EncodedCommand,
        R = Reply,
        Node = EmptyNode,
        AsyncRuntime = Runtime,
);

pub(crate) type Entry = alias::EntryOf<TypeConfig>;
pub(crate) type LogId = alias::LogIdOf<TypeConfig>;
pub(crate) type Vote = alias::VoteOf<TypeConfig>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;

const HEARTBEAT_COUNT_PER_ELECTION_TIMEOUT: u64 = 4;

/// A serialized [`crate::state::command::Command`]. The log stores and replicates it unparsed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EncodedCommand(pub Bytes);

impl fmt::Display for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

impl fmt::Debug for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

pub(crate) fn make_uncommitted(vote: Vote) -> Vote {
    Vote {
        committed: false,
        ..vote
    }
}

/// Returns the uncommitted vote for the leader that wrote the entry `log_id`.
pub(crate) fn get_entry_vote(log_id: LogId) -> Vote {
    Vote {
        leader_id: log_id.leader_id,
        committed: false,
    }
}

/// The nodes of a farm never change.
pub(crate) fn create_membership(node_count: u64) -> Membership<u64, EmptyNode> {
    Membership::new_with_defaults(vec![BTreeSet::from_iter(1..=node_count)], [])
}

/// Returns the first entry of a new cluster's log. It is the same on every node.
pub(crate) fn create_bootstrap_entry(node_count: u64) -> Entry {
    Entry {
        log_id: LogId::new(Vote::new(0, 0).leader_id, 0),
        payload: EntryPayload::Membership(create_membership(node_count)),
    }
}

pub(crate) fn create_config(election_timeout: Duration) -> Config {
    // A follower starts an election after the maximum plus a random timeout between the two.
    let min_millis = election_timeout.as_millis() as u64;
    let max_millis = 2 * min_millis;
    Config {
        heartbeat_interval: min_millis / HEARTBEAT_COUNT_PER_ELECTION_TIMEOUT,
        election_timeout_min: min_millis,
        election_timeout_max: max_millis,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(false),
        // A leader that hears no majority pauses its heartbeats, so that another can be elected.
        quorum_loss_probe_interval: Some(2 * max_millis),
        // The leader's and the followers' fsyncs overlap.
        broadcast_submitted_on_append: Some(true),
        // A slow checkpoint must not block heartbeats. Admission control bounds the backlog.
        enable_unbounded_state_machine_buffer: Some(true),
        max_payload_entries: 4096,
        // `compaction` triggers checkpoints and purges by size, which openraft does not track.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        backoff: Some("20ms 50ms 100ms ...200ms".into()),
        ..Config::default()
    }
}

/// A submission yields its campaign.
pub(crate) type Reply = Result<Option<CampaignId>, FarmError>;
