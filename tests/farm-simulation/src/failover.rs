//! Measures, in virtual time, how long saving stops when the leader fails under load.

use std::time::Duration;

use syncsim_farm::message::NodeRole;
use tokio::time::{Instant, sleep};

use crate::client::Team;
use crate::cluster::DiskChange;
use crate::fault_injector::FaultInjector;
use crate::world::World;

const WORKLOAD_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaderFault {
    PowerLoss,
    /// The leader's messages arrive, but none reaches it.
    InboundBlocked,
    OutboundBlocked,
}

/// Returns the time from the fault until a new write is confirmed.
pub(crate) async fn measure_outage(world: &World, fault: LeaderFault) -> Duration {
    let farm = FaultInjector::start_farm(world);
    let mut busy_team = Team::new(world, "busy");
    let mut probing_team = Team::new(world, "probing");
    tokio::spawn(async move {
        busy_team
            .run_workload(Instant::now() + WORKLOAD_DURATION)
            .await
    });
    probing_team
        .submit_campaign()
        .await
        .expect("the farm has no fault");
    sleep(world.random.draw_millis(1000..=3000)).await;
    let mut machines = farm.machines.iter();
    let leader = machines
        .find(|node| node.get_role() == NodeRole::Leader)
        .expect("the farm has a leader");
    for host in world.list_hosts() {
        let links = &mut world.network.lock_state().blocked_links;
        match fault {
            LeaderFault::InboundBlocked => links.extend([(host, leader.host)]),
            LeaderFault::OutboundBlocked => links.extend([(leader.host, host)]),
            LeaderFault::PowerLoss => {}
        }
    }
    if fault == LeaderFault::PowerLoss {
        leader.stop_node(DiskChange::PowerLoss, WORKLOAD_DURATION);
    }
    let start = Instant::now();
    let write = probing_team
        .client
        .cancel_campaign(probing_team.campaigns[0]);
    let _ = tokio::time::timeout(WORKLOAD_DURATION, write).await;
    start.elapsed()
}
