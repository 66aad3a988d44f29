//! Calls that read a campaign's timed events, and what the workers are running.

use std::sync::atomic::Ordering;
use std::time::Duration;

use syncsim_timeline::{ChunkDecoder, TimelineBuilder};
use tokio::time::timeout;

use super::{ClientError, FarmClient, create_mismatch_error};
use crate::id::{CampaignId, StoreId, WorkerId};
use crate::message::{Request, Response, WorkerStatus};

/// A node that has lost power never answers, and the events are not worth a long wait.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

impl FarmClient {
    /// Adds the leader's copy of the campaign's events to `builder`, and those of the other nodes
    /// while it lacks some. It is an error if no node has answered.
    pub async fn read_timeline(
        &self,
        campaign: CampaignId,
        builder: &mut TimelineBuilder,
    ) -> Result<(), ClientError> {
        let leader = self.shared.presumed_leader.load(Ordering::Relaxed);
        let mut result = self.read_node_timeline(leader, campaign, builder).await;
        for store in (1..=self.get_store_count()).filter(|&store| store != leader) {
            if result.is_ok() && !builder.lacks_events() {
                break;
            }
            result = self
                .read_node_timeline(store, campaign, builder)
                .await
                .or(result);
        }
        result
    }

    async fn read_node_timeline(
        &self,
        store: StoreId,
        campaign: CampaignId,
        builder: &mut TimelineBuilder,
    ) -> Result<(), ClientError> {
        let mut decoder = ChunkDecoder::default();
        let mut next_offset = Some(0);
        while let Some(offset) = next_offset {
            let request = Request::ReadTimeline { campaign, offset };
            let response = timeout(PAGE_TIMEOUT, self.call_store(store, &request)).await;
            let response = response.map_err(|_| {
                ClientError::Unreachable(format!(
                    "store node {store} did not answer within {PAGE_TIMEOUT:?}"
                ))
            })?;
            let Response::Timeline(page) = response? else {
                return Err(create_mismatch_error());
            };
            next_offset = page.next_offset.filter(|&next| next > offset);
            for chunk in decoder.decode_page(&page.bytes, next_offset.is_none()) {
                builder.add_chunk(chunk);
            }
        }
        Ok(())
    }

    /// Lists the connected workers, with the tasks of the client's team.
    pub async fn list_workers(&self) -> Result<Vec<WorkerStatus>, ClientError> {
        let mut workers = Vec::new();
        let mut next = Some(WorkerId(0));
        while let Some(first) = next {
            let Response::Workers(page) = self.call_leader(&Request::ListWorkers { first }).await?
            else {
                return Err(create_mismatch_error());
            };
            workers.extend(page.workers);
            next = page.next;
        }
        Ok(workers)
    }
}
