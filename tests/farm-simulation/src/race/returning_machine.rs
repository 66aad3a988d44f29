//! Of three nodes, one is destroyed and one is recovering, so the farm cannot serve. The destroyed
//! one is replaced at a new address, and its old machine returns before or after that.

use std::time::Duration;

use syncsim_farm::client::ClientError;
use syncsim_farm::message::NodeRole;
use tokio::time::sleep;

use super::{IdleFarm, POLL_INTERVAL};
use crate::cluster::DiskChange;

/// Long enough for the old machine to start several times.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(10);

pub(super) async fn run_race(farm: &IdleFarm) -> Result<(), ClientError> {
    let random = &farm.world.random;
    // Only the destroyed node and the recovering one have the submission.
    farm.partition_machine(&farm.followers[1]);
    let campaign = farm.submit_campaign(farm.leader.store_id).await?;
    let (destroyed, recovering) = match random.draw_bool(50) {
        true => (&farm.leader, &farm.followers[0]),
        false => (&farm.followers[0], &farm.leader),
    };
    destroyed.stop_node(DiskChange::PowerLoss, random.draw_millis(2000..=6000));
    recovering.stop_node(DiskChange::PowerLoss, Duration::ZERO);
    farm.world.network.lock_state().blocked_links.clear();
    sleep(random.draw_millis(1900..=4000)).await;

    let replacement = destroyed.replace_at_new_address(&farm.world);
    while replacement.get_role() == NodeRole::Recovering {
        sleep(POLL_INTERVAL).await;
    }
    farm.client.get_campaign(campaign).await?;
    sleep(OBSERVATION_PERIOD).await;
    farm.client.cancel_campaign(campaign).await.map(drop)
}
