//! The sync status that the client shows to its user.

use syncsim::{Context, SyncStatus};

use super::ReferenceClient;
use crate::defects::Bug;

impl ReferenceClient {
    /// Reports a change of the status. The client is `synced` while it is connected with an empty outbox.
    #[inline(never)]
    pub(super) fn update_status(&mut self, context: &mut Context<'_>) {
        let mut replicas = self.subscriptions.iter().map(|other| &other.replica);
        let is_uploading = replicas.any(|replica| replica.has_unconfirmed_operations());
        let was_uploading = std::mem::replace(&mut self.is_uploading, is_uploading);
        let is_waiting = is_uploading && !self.defects.has_bug(Bug::SyncedBeforeConfirmation);
        let status = match self.connection.is_open() && !is_waiting {
            true if !was_uploading && self.defects.has_bug(Bug::StatusStaysSyncing) => return,
            true => SyncStatus::Synced,
            false => SyncStatus::Syncing,
        };
        if std::mem::replace(&mut self.status, status) != status {
            context.report_sync_status(status);
        }
    }
}
