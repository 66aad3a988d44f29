//! A leader answers for a moment after its successor is elected, so each read must reach a majority.

use syncsim_farm::client::ClientError;
use syncsim_farm::message::{FarmError, NodeRole, Request};
use tokio::time::sleep;

use super::{IdleFarm, POLL_INTERVAL};

pub(super) async fn run_race(farm: &IdleFarm) -> Result<(), ClientError> {
    farm.partition_machine(&farm.leader);
    let campaign = loop {
        let mut followers = farm.followers.iter();
        if let Some(successor) = followers.find(|node| node.get_role() == NodeRole::Leader)
            && let Ok(campaign) = farm.submit_campaign(successor.store_id).await
        {
            break campaign;
        }
        sleep(POLL_INTERVAL).await;
    };
    let request = Request::GetCampaign {
        campaign,
        wait_millis: 0,
    };
    match farm.client.call_store(farm.leader.store_id, &request).await {
        Err(ClientError::Farm(FarmError::NotLeader { .. } | FarmError::Unavailable(_))) => Ok(()),
        result => result.map(drop),
    }
}
