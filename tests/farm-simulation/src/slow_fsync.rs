//! Runs a campaign on a farm whose every fsync is slow.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::SeedRange;
use syncsim_farm::message::{CampaignSpec, FleetStatus};
use tokio::time::{sleep, timeout};

use crate::client::Team;
use crate::cluster::{DiskChange, Machine};
use crate::verdict_time::submit_and_wait;
use crate::worker::{WorkerProfile, start_worker};
use crate::world::World;

const CAMPAIGN_TIMEOUT: Duration = Duration::from_secs(3600);
const WORKER_COUNT: u64 = 8;

/// The disks become slow, and node 1 restarts. Returns the leader's view of the workers after the
/// last verdict, or `None` if the campaign does not end.
pub(crate) async fn run_campaign(world: &World, sync_latency: Duration) -> Option<FleetStatus> {
    let machines =
        Vec::from_iter((1..=world.store_count).map(|id| Machine::start(world, id, None)));
    let profile = WorkerProfile {
        job_counts: 1..=2,
        execution_millis: 1000..=20_000,
        shrink_millis: 500..=5000,
        early_shrink_millis: 500..=5000,
        recorded_costs: None,
    };
    let _workers = Vec::from_iter(
        (0..WORKER_COUNT).map(|_| start_worker(world, world.allocate_host(), profile.clone())),
    );
    sleep(Duration::from_secs(5)).await;
    for machine in &machines {
        machine.disk.lock().unwrap().sync_latency = sync_latency;
    }
    machines[0].stop_node(DiskChange::None, Duration::from_secs(1));
    let team = Team::new(world, "team");
    let run = async {
        let build = team.client.upload_build(b"build").await.ok()?;
        let spec = CampaignSpec {
            seeds: SeedRange {
                first: Seed(0),
                count: 40,
            },
            ..team.draw_spec("campaign", build)
        };
        submit_and_wait(&team, &spec).await;
        Some(team.client.get_farm_status().await.ok()?.fleet)
    };
    timeout(CAMPAIGN_TIMEOUT, run).await.ok()?
}
