//! The leader's scheduler. Its state is soft: it is rebuilt from [`SchedulerEvent`]s and the workers'
//! requests after each leader change, and no verdict depends on it.
#![allow(unused_variables)]

mod event;

use std::time::Duration;

use syncsim_farm_protocol::id::CampaignId;
use syncsim_farm_protocol::message::{
    ExchangeResponse, FleetStatus, SchedulingStatus, WorkerState,
};
use syncsim_farm_protocol::record::RecordBatch;

pub use self::event::*;
pub use syncsim_farm_protocol::config::SchedulerConfig;

/// How often the leader calls [`SchedulerHandle::advance_time`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The scheduler of one leader term. Clones share it.
#[derive(Clone)]
pub struct SchedulerHandle {}

impl SchedulerHandle {
    /// `random_seed` must differ between terms, because lease IDs derive from it.
    pub fn new(config: SchedulerConfig, random_seed: u64) -> Self {
        todo!()
    }

    /// Applies the events of committed entries, in log order, and answers waiting workers.
    pub fn apply_events(&self, events: impl IntoIterator<Item = SchedulerEvent>) {
        todo!()
    }

    /// Answers an exchange after its batches are committed and their events applied. It may wait
    /// for up to `worker.wait_millis`, and may be canceled.
    pub async fn answer_exchange(&self, worker: WorkerState) -> ExchangeResponse {
        todo!()
    }

    /// Expires leases. Returns failed attempts, which the caller proposes like a worker's batches.
    pub fn advance_time(&self) -> Vec<RecordBatch> {
        todo!()
    }

    /// While leasing is paused, leases are renewed but none is granted.
    pub fn set_leasing_paused(&self, is_paused: bool) {
        todo!()
    }

    /// Answers every waiting worker at once. The leader calls it when its term ends.
    pub fn close(&self) {
        todo!()
    }

    pub fn get_fleet_status(&self) -> FleetStatus {
        todo!()
    }

    pub fn get_scheduling_status(&self, campaign: CampaignId) -> Option<SchedulingStatus> {
        todo!()
    }
}
