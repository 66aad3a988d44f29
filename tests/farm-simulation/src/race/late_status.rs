//! During one round of status requests, an entry moves from the peer that answers last to one that
//! has already answered. Only a second round finds it.

use std::time::Duration;

use syncsim_farm::client::ClientError;
use tokio::time::sleep;

use super::{IdleFarm, POLL_INTERVAL};
use crate::cluster::{DiskChange, Machine};
use crate::disk::DiskImage;

/// Longer than a request and its fsync. The steps together are shorter than an election timeout.
const STEP_DELAY: Duration = Duration::from_millis(100);
const ELECTION_DELAY: Duration = Duration::from_secs(10);

pub(super) async fn run_race(farm: &IdleFarm) -> Result<(), ClientError> {
    let leader = &farm.leader;
    let network = &farm.world.network;
    let recovering = &farm.followers[0];
    let last_holder = &farm.followers[1];
    let hold_requests = |sender: &Machine, receiver: &Machine, is_held| {
        let held_requests = &mut network.lock_state().held_requests;
        match is_held {
            true => held_requests.insert((sender.host, receiver.store_id)),
            false => held_requests.remove(&(sender.host, receiver.store_id)),
        };
    };
    // The submission reaches one follower, which acknowledges it and then loses its disk.
    for follower in &farm.followers[1..] {
        hold_requests(leader, follower, true);
    }
    let complete_majority = async {
        sleep(STEP_DELAY).await;
        hold_requests(recovering, leader, true);
        restart_with_empty_disk(recovering).await;
        sleep(STEP_DELAY).await;
        // The other followers have answered. The leader still counts the lost acknowledgement.
        hold_requests(leader, last_holder, false);
    };
    let (campaign, ()) = tokio::join!(farm.submit_campaign(leader.store_id), complete_majority);
    let campaign = campaign.expect("three nodes have acknowledged the submission");

    // Two of five disks are lost, and the three nodes without the submission are a majority.
    farm.partition_machine(last_holder);
    restart_with_empty_disk(leader).await;
    network.lock_state().held_requests.clear();
    sleep(ELECTION_DELAY).await;
    network.lock_state().blocked_links.clear();
    farm.client.get_campaign(campaign).await.map(drop)
}

/// Returns when the new process answers requests.
async fn restart_with_empty_disk(machine: &Machine) {
    machine.stop_node(DiskChange::Replace(DiskImage::default()), Duration::ZERO);
    while machine.get_node().is_none() {
        sleep(POLL_INTERVAL).await;
    }
}
