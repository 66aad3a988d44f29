//! Measures, in virtual time, how long a fleet takes to save a campaign's last verdict.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::SeedRange;
use syncsim_farm::message::CampaignSpec;
use tokio::time::sleep;

use crate::client::Team;
use crate::cluster::{DiskChange, Machine};
use crate::worker::{WorkerProfile, start_worker};
use crate::world::World;

/// With two executions each, a worker has 25 s of work.
const SEED_COUNT_PER_WORKER: u64 = 50;
const OUTAGE_START: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// A campaign in which a quarter of the seeds fail, on single-core workers.
#[derive(Clone, Copy, Debug)]
pub struct FleetCampaign {
    pub worker_count: u64,
    /// How long all store nodes are without power.
    pub outage: Duration,
    pub shrinks_failures: bool,
    /// Whether to measure a second campaign, which the team submits when the first has its verdicts.
    pub has_successor: bool,
}

pub(crate) async fn measure_verdict_time(world: &World, campaign: FleetCampaign) -> Duration {
    let machines: Vec<_> = (1..=world.store_count)
        .map(|store_id| Machine::start(world, store_id, None))
        .collect();
    let profile = WorkerProfile {
        job_counts: 1..=1,
        execution_millis: 100..=400,
        shrink_millis: 500..=5000,
        early_shrink_millis: 10_000..=50_000,
        recorded_costs: None,
    };
    let _workers: Vec<_> = (0..campaign.worker_count)
        .map(|_| start_worker(world, world.allocate_host(), profile.clone()))
        .collect();
    let team = Team::new(world, "team");
    let lose_power = async {
        sleep(OUTAGE_START).await;
        for machine in machines.iter().filter(|_| !campaign.outage.is_zero()) {
            machine.stop_node(DiskChange::PowerLoss, campaign.outage);
        }
    };
    let (verdict_time, ()) = tokio::join!(wait_for_verdicts(&team, "first", campaign), lose_power);
    match campaign.has_successor {
        true => wait_for_verdicts(&team, "second", campaign).await,
        false => verdict_time,
    }
}

/// Submits a campaign with a build of its own, and returns the time until its last verdict.
async fn wait_for_verdicts(team: &Team, name: &str, campaign: FleetCampaign) -> Duration {
    let client = &team.client;
    let build = client.upload_build(name.as_bytes()).await;
    let spec = CampaignSpec {
        seeds: SeedRange {
            first: Seed(0),
            count: campaign.worker_count * SEED_COUNT_PER_WORKER,
        },
        execution_count: 2,
        max_shrink_count: (!campaign.shrinks_failures).then_some(0),
        shrink_timeout_millis: None,
        ..team.draw_spec(name, build.expect("the client retries forever"))
    };
    submit_and_wait(team, &spec).await
}

/// Returns the time from the submission of `spec` until its last verdict.
pub(crate) async fn submit_and_wait(team: &Team, spec: &CampaignSpec) -> Duration {
    let client = &team.client;
    let mut result = client.submit_campaign(&spec.name, spec).await;
    loop {
        let status = result.expect("the client retries forever");
        if let Some(seconds) = status.verdict_seconds {
            return Duration::from_secs_f64(seconds);
        }
        result = client
            .wait_for_campaign(status.overview.id, POLL_INTERVAL)
            .await;
    }
}
