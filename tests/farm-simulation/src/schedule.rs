//! Compares, in virtual time, the duration of a real stack's campaign with the least possible one.

use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::document::Document;
use syncsim_farm::id::SeedRange;
use syncsim_farm::message::CampaignSpec;
use tokio::time::sleep;

use crate::client::Team;
use crate::cluster::{DiskChange, Machine};
use crate::recorded_costs::RecordedCosts;
use crate::verdict_time::submit_and_wait;
use crate::worker::{WorkerProfile, start_worker};
use crate::world::World;

/// As many workers restart, one at a time, in the least possible duration of the campaign.
const WORKER_FAILURE_COUNT: u32 = 4;
const OUTAGE: Duration = Duration::from_secs(5);
const SHORT_CAMPAIGN_DELAY: Duration = Duration::from_secs(10);
const SHORT_SEED_COUNT: u64 = 100;

/// A campaign in which every seed passes twice.
#[derive(Clone)]
pub struct RecordedCampaign {
    pub costs: Arc<RecordedCosts>,
    pub seeds: SeedRange,
    pub worker_count: u64,
    pub job_count: u64,
    /// Without it, the scheduler cannot read the scenario, and starts the seeds in order.
    pub has_predictions: bool,
    /// Whether workers restart, and each store node loses power once.
    pub has_failures: bool,
    pub short_campaign: Option<ShortCampaign>,
}

/// Who submits 100 seeds of about 40 ms while the recorded campaign fills every slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ShortCampaign {
    SameTeam,
    OtherTeam,
}

#[derive(Clone, Copy, Debug)]
pub struct ScheduleReport {
    /// The larger of the CPU time a core and the longest execution.
    pub floor: Duration,
    pub verdict_time: Duration,
    pub short_verdict_time: Option<Duration>,
}

fn compute_floor(campaign: &RecordedCampaign) -> Duration {
    let durations = Vec::from_iter(
        campaign
            .seeds
            .iter()
            .map(|seed| campaign.costs.get_duration(seed)),
    );
    let core_count = (campaign.worker_count * campaign.job_count) as u32;
    let core_time = 2 * durations.iter().sum::<Duration>() / core_count;
    durations.into_iter().fold(core_time, Duration::max)
}

async fn create_spec(team: &Team, name: &str, seeds: SeedRange) -> CampaignSpec {
    let build = team.client.upload_build(name.as_bytes()).await;
    CampaignSpec {
        seeds,
        execution_count: 2,
        ..team.draw_spec(name, build.expect("the client retries forever"))
    }
}

pub(crate) async fn measure_schedule(world: &World, campaign: &RecordedCampaign) -> ScheduleReport {
    let machines: Vec<_> = (1..=world.store_count)
        .map(|store_id| Machine::start(world, store_id, None))
        .collect();
    let profile = WorkerProfile {
        job_counts: campaign.job_count..=campaign.job_count,
        execution_millis: 10..=70,
        shrink_millis: 0..=0,
        early_shrink_millis: 0..=0,
        recorded_costs: Some(campaign.costs.clone()),
    };
    let mut workers: Vec<_> = (0..campaign.worker_count)
        .map(|_| start_worker(world, world.allocate_host(), profile.clone()))
        .collect();
    let team = Team::new(world, "team");
    let mut spec = create_spec(&team, &campaign.costs.name, campaign.seeds).await;
    if campaign.has_predictions {
        spec.scenario = Document::from_value(&campaign.costs.scenario);
    }
    let floor = compute_floor(campaign);
    let inject_failures = async {
        for index in (0..WORKER_FAILURE_COUNT).filter(|_| campaign.has_failures) {
            sleep(floor / (WORKER_FAILURE_COUNT + 1)).await;
            let worker = &mut workers[world.random.draw_in(0..=campaign.worker_count - 1) as usize];
            worker.kill();
            *worker = start_worker(world, worker.get_host(), profile.clone());
            if let Some(machine) = machines.get(index as usize) {
                machine.stop_node(DiskChange::PowerLoss, OUTAGE);
            }
        }
    };
    let run_short_campaign = async {
        let team = match campaign.short_campaign? {
            ShortCampaign::SameTeam => Team::new(world, "team"),
            ShortCampaign::OtherTeam => Team::new(world, "other"),
        };
        sleep(SHORT_CAMPAIGN_DELAY).await;
        let seeds = SeedRange {
            first: Seed(0),
            count: SHORT_SEED_COUNT,
        };
        Some(submit_and_wait(&team, &create_spec(&team, "short", seeds).await).await)
    };
    let (verdict_time, short_verdict_time, ()) = tokio::join!(
        submit_and_wait(&team, &spec),
        run_short_campaign,
        inject_failures
    );
    ScheduleReport {
        floor,
        verdict_time,
        short_verdict_time,
    }
}
