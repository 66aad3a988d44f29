//! What a client tells its user about its synchronization.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The argument of [`Context::report_sync_status`](super::Context::report_sync_status).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncStatus {
    /// The client has something to upload or to download, or cannot tell.
    Syncing,
    /// The backend has every edit of the client.
    Synced,
}

impl fmt::Display for SyncStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
