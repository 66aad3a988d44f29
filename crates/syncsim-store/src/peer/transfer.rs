//! What this node keeps for peers that are copying its data: a checkpoint, and the log after it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep_until};

use crate::raft::LogId;
use crate::state::checkpoint::Checkpoint;

const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

struct Transfer {
    checkpoint: Option<Checkpoint>,
    first_retained_index: u64,
    expiry_time: Instant,
}

/// At most one transfer for each peer.
#[derive(Default)]
pub(crate) struct Transfers(Mutex<BTreeMap<u64, Transfer>>);

impl Transfers {
    fn insert(&self, node_id: u64, first_retained_index: u64, checkpoint: Option<Checkpoint>) {
        let transfer = Transfer {
            checkpoint,
            first_retained_index,
            expiry_time: Instant::now() + IDLE_TIMEOUT,
        };
        self.0.lock().unwrap().insert(node_id, transfer);
    }

    pub fn open_snapshot(&self, node_id: u64, checkpoint: Checkpoint) {
        let first_retained_index = checkpoint.meta.last_log_id.next_index();
        self.insert(node_id, first_retained_index, Some(checkpoint));
    }

    /// Keeps the log from `first_index`, and releases the peer's checkpoint.
    pub fn retain_log(&self, node_id: u64, first_index: u64) {
        self.insert(node_id, first_index, None);
    }

    /// Returns the peer's checkpoint if it ends at `last_log_id`, and extends the transfer.
    pub fn get_snapshot(&self, node_id: u64, last_log_id: Option<LogId>) -> Option<Checkpoint> {
        let mut transfers = self.0.lock().unwrap();
        let transfer = transfers.get_mut(&node_id)?;
        transfer.expiry_time = Instant::now() + IDLE_TIMEOUT;
        let checkpoint = transfer.checkpoint.clone();
        checkpoint.filter(|checkpoint| checkpoint.meta.last_log_id == last_log_id)
    }

    pub fn get_first_retained_index(&self) -> Option<u64> {
        let transfers = self.0.lock().unwrap();
        (transfers.values())
            .map(|transfer| transfer.first_retained_index)
            .min()
    }

    pub fn remove_expired(&self) {
        let now = Instant::now();
        let mut transfers = self.0.lock().unwrap();
        transfers.retain(|_, transfer| transfer.expiry_time > now);
    }

    pub async fn wait_until_expired(&self, node_id: u64) {
        let get_expiry_time = || Some(self.0.lock().unwrap().get(&node_id)?.expiry_time);
        while let Some(expiry_time) = get_expiry_time().filter(|&time| time > Instant::now()) {
            sleep_until(expiry_time).await;
        }
    }
}
