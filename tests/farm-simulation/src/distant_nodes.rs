//! Runs campaigns on a farm whose store nodes have a long round trip between them.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::SeedRange;
use syncsim_farm::message::{CampaignSpec, NodeRole};
use tokio::time::{sleep, timeout};

use crate::client::Team;
use crate::cluster::{DiskChange, Machine};
use crate::verdict_time::submit_and_wait;
use crate::worker::{WorkerProfile, start_worker};
use crate::world::World;

const RUN_TIMEOUT: Duration = Duration::from_secs(900);
/// A new farm has elected its first leader by then.
const START_TIME: Duration = Duration::from_secs(60);
const FAULT_DELAY: Duration = Duration::from_secs(20);
const WORKER_COUNT: u64 = 4;

/// Returns the number of terms that a campaign has added, and that of one whose leader is lost.
pub(crate) async fn count_elections(world: &World) -> Option<[u64; 2]> {
    let machines =
        Vec::from_iter((1..=world.store_count).map(|id| Machine::start(world, id, None)));
    let profile = WorkerProfile {
        job_counts: 1..=2,
        execution_millis: 1000..=5000,
        shrink_millis: 500..=5000,
        early_shrink_millis: 500..=5000,
        recorded_costs: None,
    };
    let _workers = Vec::from_iter(
        (0..WORKER_COUNT).map(|_| start_worker(world, world.allocate_host(), profile.clone())),
    );
    sleep(START_TIME).await;
    let team = Team::new(world, "team");
    let get_term = async || {
        team.client.get_farm_status().await.ok()?;
        Some(team.client.get_confirmed_log_id().term)
    };
    let run_campaign = async |name: &str| {
        let first_term = get_term().await?;
        let build = team.client.upload_build(name.as_bytes()).await.ok()?;
        let spec = CampaignSpec {
            seeds: SeedRange {
                first: Seed(0),
                count: 40,
            },
            ..team.draw_spec(name, build)
        };
        submit_and_wait(&team, &spec).await;
        Some(get_term().await? - first_term)
    };
    let stop_leader = async {
        sleep(FAULT_DELAY).await;
        let mut nodes = machines.iter();
        let leader = nodes.find(|node| node.get_role() == NodeRole::Leader)?;
        leader.stop_node(DiskChange::PowerLoss, RUN_TIMEOUT);
        Some(())
    };
    let run = async {
        let steady_count = run_campaign("steady").await?;
        let (failover_count, stop) = tokio::join!(run_campaign("failover"), stop_leader);
        stop.and(Some([steady_count, failover_count?]))
    };
    timeout(RUN_TIMEOUT, run).await.ok()?
}
