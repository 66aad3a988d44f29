//! The client's reaction to evictions, failed syncs and the other processes of its device.

use syncsim::{Context, DeviceEvent, EngineResult};

use super::ReferenceClient;
use super::subscription::Subscription;
use crate::operation::AuthorId;

impl ReferenceClient {
    pub(super) fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        match event {
            DeviceEvent::SyncFailed { error, .. } => Err(error.into()),
            DeviceEvent::StorageEvicted => self.reload_replicas(context),
            DeviceEvent::Notification { .. } => self.push_shared_outboxes(context),
            _ => Ok(()),
        }
    }

    /// Continues as a new client. Its timestamps start again, so it needs a new author ID.
    fn reload_replicas(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        self.abandon_requests(context);
        self.unsynced_edits.clear();
        self.author = AuthorId(context.generate_random_u64().to_le_bytes());
        for subscription in &mut self.subscriptions {
            *subscription = Subscription::load(context, subscription.notebook, self.defects)?;
        }
        self.start_requests(context)
    }

    fn push_shared_outboxes(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        for subscription in &mut self.subscriptions {
            subscription.load_changes(context)?;
            subscription.replica.unannounced_id = None;
            if subscription.replica.has_unconfirmed_operations() {
                subscription.start_request(context, &mut self.connection)?;
            }
        }
        Ok(())
    }
}
