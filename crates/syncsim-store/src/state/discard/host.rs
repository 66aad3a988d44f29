//! The discard of a host also applies to its boots that have saved no record yet.

use serde::{Deserialize, Serialize};
use syncsim_farm::id::{CampaignId, find_host_name};
use syncsim_farm::record::RecordBatch;

use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;
use crate::state::key;
use crate::state::rows::Rows;
use crate::state::transaction::Transaction;

/// The latest discard of one host.
#[derive(Serialize, Deserialize)]
struct HostDiscard {
    idempotency_key: String,
    host: String,
    /// The newest campaign that it applies to.
    last_campaign: CampaignId,
}

impl HostDiscard {
    fn into_event(self) -> SchedulerEvent {
        SchedulerEvent::HostDiscarded {
            host: self.host,
            last_campaign: self.last_campaign,
        }
    }
}

impl Rows {
    pub(super) fn is_host_discarded(&self, batch: &RecordBatch) -> Result<bool, StoreError> {
        let Some(host) = batch.machine_name.as_deref().and_then(find_host_name) else {
            return Ok(false);
        };
        let discard = self.get::<HostDiscard>(&key::encode_host_discard(host))?;
        Ok(discard.is_some_and(|discard| batch.campaign <= discard.last_campaign))
    }

    pub(super) fn list_host_discard_events(&self) -> Result<Vec<SchedulerEvent>, StoreError> {
        let discards = self.list(key::HOST_DISCARDS)?.into_iter();
        Ok(discards.map(HostDiscard::into_event).collect())
    }
}

impl Transaction<'_> {
    pub(in crate::state) fn discard_host(
        &mut self,
        idempotency_key: &str,
        host: String,
    ) -> Result<(), StoreError> {
        let key = key::encode_host_discard(&host);
        let previous = self.rows.get::<HostDiscard>(&key)?;
        if previous.is_none_or(|discard| discard.idempotency_key != idempotency_key) {
            let discard = HostDiscard {
                idempotency_key: idempotency_key.to_owned(),
                host,
                last_campaign: CampaignId(self.rows.get_totals()?.last_campaign_id),
            };
            self.rows.put(key, &discard);
            self.events.push(discard.into_event());
        }
        Ok(())
    }
}
