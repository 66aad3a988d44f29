//! The plan sizes that this node has estimated. They outlast its terms as the leader.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use syncsim_farm::id::CampaignId;
use tokio::sync::Notify;

use crate::scheduler::{PlanSizes, SchedulerHandle};

#[derive(Default)]
pub(crate) struct PlanSizeCache {
    sizes: Mutex<BTreeMap<CampaignId, Arc<PlanSizes>>>,
    pub(super) campaign_added: Notify,
}

impl PlanSizeCache {
    /// The leadership of `scheduler` must have started, so that it also gets all later sizes.
    pub(super) fn send_sizes(&self, scheduler: &SchedulerHandle) {
        for (&id, sizes) in self.lock_sizes().iter() {
            scheduler.set_plan_sizes(id, sizes.clone());
        }
    }

    pub(super) fn lock_sizes(&self) -> MutexGuard<'_, BTreeMap<CampaignId, Arc<PlanSizes>>> {
        self.sizes.lock().expect("no holder of the lock panics")
    }
}
