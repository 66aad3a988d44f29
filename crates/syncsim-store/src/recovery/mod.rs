//! Start-up recovery. A node cannot tell that its disk is old, so on every start, before it votes
//! or acknowledges anything, it catches up with all that its earlier runs may have promised.
//!
//! [`target`] finds out how far that is, [`history`] refuses a disk from before a restore, and
//! [`copy`] copies the vote, snapshot and log.

pub(crate) mod copy;
mod history;
mod initial_term;
pub(crate) mod marker;
mod target;

use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::{Instant, sleep};

use crate::builds;
use crate::error::StoreError;
use crate::node::Node;
use crate::peer::PeerError;
use crate::raft::log_writer::Change;
use crate::settings::Defect;
pub(crate) use target::RecoveryPath;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// Retries until the node may start Raft.
pub(crate) async fn recover(node: &Arc<Node>) -> Result<RecoveryPath, StoreError> {
    let mut retry_delay = MIN_RETRY_DELAY;
    let mut warning_time = Instant::now() + WARNING_INTERVAL;
    loop {
        align_log_with_state(node).await?;
        match attempt_recovery(node).await {
            Ok(path) => return Ok(path),
            Err(PeerError::Store(error)) => return Err(error),
            Err(error) if Instant::now() >= warning_time => {
                warning_time = Instant::now() + WARNING_INTERVAL;
                tracing::warn!("the node is still recovering: {error}");
            }
            Err(error) => tracing::debug!("recovery attempt failed: {error}"),
        }
        sleep(retry_delay).await;
        retry_delay = (retry_delay * 3 / 2).min(MAX_RETRY_DELAY);
    }
}

async fn attempt_recovery(node: &Arc<Node>) -> Result<RecoveryPath, PeerError> {
    let boot_id = node.peers.renew_boot_id()?;
    let skips_recovery = node.config.settings.has_defect(Defect::UncheckedDisk);
    let path = if skips_recovery {
        RecoveryPath::BlankEntry
    } else {
        let target = target::find_target(node).await?;
        history::check_history(node, &target).await?;
        copy::copy_until_target(node, &target).await?;
        target.path
    };
    if node.log.get_last_log_id().is_none() && !skips_recovery {
        return Err(PeerError::NotInitialized);
    }
    builds::replication::fetch_recovered_builds(node).await?;
    node.peers.confirm_boot_id(boot_id)?;
    Ok(path)
}

/// Makes the log continue from the applied state. It does not if the node stopped between
/// installing a snapshot and purging the log, or between a checkpoint and the log's fsync.
async fn align_log_with_state(node: &Node) -> Result<(), StoreError> {
    let applied = node.state.get_applied_log_id();
    let purged = node.log.get_purged_log_id();
    if applied.next_index() < purged.next_index() {
        return Err(StoreError::Corrupt(format!(
            "the state ends before log index {}, but the log starts at index {}",
            applied.next_index(),
            purged.next_index()
        )));
    }
    if let Some(applied) = applied
        && !node.contains_log_id(Some(applied)).await?
    {
        node.log.write(Change::TruncateAfter(purged)).await?;
        node.log.write(Change::Purge(applied)).await?;
    }
    Ok(())
}
