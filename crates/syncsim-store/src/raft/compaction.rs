//! Decides when to write a checkpoint and how much of the log to purge.

use std::collections::VecDeque;
use std::time::Duration;

use openraft::rt::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics};
use tokio::time::{Instant, sleep};

use super::TypeConfig;
use super::state_machine::Raft;
use crate::error::StoreError;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The leader keeps the log for a follower that has answered within this time.
const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A follower that lags by this many times `retained_log_bytes` gets a snapshot instead.
const MAX_LAG_FACTOR: u64 = 4;

/// Samples that map a log size to a log index.
#[derive(Default)]
struct LogPositions(VecDeque<LogPosition>);

struct LogPosition {
    end_index: u64,
    appended_bytes: u64,
}

impl LogPositions {
    fn record(&mut self, position: LogPosition, purged_end: u64) {
        while (self.0.pop_front_if(|first| first.end_index <= purged_end)).is_some() {}
        if (self.0.back()).is_none_or(|last| last.appended_bytes < position.appended_bytes) {
            self.0.push_back(position);
        }
    }

    /// Returns the greatest sampled index after which at least `retained_bytes` were appended.
    fn find_purge_end(&self, retained_bytes: u64) -> u64 {
        let total_bytes = self.0.back().map_or(0, |last| last.appended_bytes);
        let mut positions = self.0.iter().rev();
        positions
            .find(|position| total_bytes - position.appended_bytes >= retained_bytes)
            .map_or(0, |position| position.end_index)
    }
}

/// Returns the first index that a responsive follower lacks.
fn find_follower_end(metrics: &RaftMetrics<TypeConfig>) -> Option<u64> {
    let heartbeats = metrics.heartbeat.as_ref()?;
    let is_responsive = |node_id| {
        let last_heartbeat = heartbeats.get(node_id).copied().flatten();
        last_heartbeat.is_some_and(|time| time.elapsed() < FOLLOWER_TIMEOUT)
    };
    let followers = metrics.replication.as_ref()?.iter();
    followers
        .filter(|(node_id, _)| is_responsive(*node_id))
        .map(|(_, matched)| matched.next_index())
        .min()
}

pub(crate) async fn run_compaction(node: &Node, raft: &Raft) -> Result<(), StoreError> {
    let settings = &node.config.settings;
    let mut positions = LogPositions::default();
    let mut checkpoint_time = Instant::now();
    loop {
        sleep(POLL_INTERVAL).await;
        node.transfers.remove_expired();
        let metrics = raft.metrics().borrow_watched().clone();
        metrics.running_state.clone()?;
        let is_due = checkpoint_time.elapsed() >= settings.checkpoint_interval
            || node.state.get_dirty_bytes() >= settings.checkpoint_bytes;
        if is_due && metrics.last_applied > metrics.snapshot {
            checkpoint_time = Instant::now();
            raft.trigger().snapshot().await?;
        }
        let position = LogPosition {
            end_index: node.log.get_last_log_id().next_index(),
            appended_bytes: node.log.get_appended_bytes(),
        };
        positions.record(position, metrics.purged.next_index());
        let needed_from = (find_follower_end(&metrics).into_iter())
            .chain(node.transfers.get_first_retained_index())
            .min()
            .unwrap_or(u64::MAX);
        // A log that is larger than the state would cost a follower more than a snapshot.
        let state_bytes = node.state.get_checkpoint().size.current_bytes;
        let retained_bytes = settings.retained_log_bytes.min(state_bytes);
        let purge_end = (positions.find_purge_end(retained_bytes))
            .min(needed_from)
            .max(positions.find_purge_end(settings.retained_log_bytes * MAX_LAG_FACTOR))
            .min(metrics.snapshot.next_index());
        if purge_end > metrics.purged.next_index() {
            raft.trigger().purge_log(purge_end - 1).await?;
        }
    }
}

impl From<openraft::errors::Fatal<TypeConfig>> for StoreError {
    fn from(error: openraft::errors::Fatal<TypeConfig>) -> Self {
        Self::Raft(error.to_string())
    }
}
