//! One campaign on preemptible or slow machines, beside the least time that it could take.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use syncsim_core::time::parse_duration;
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use tokio::time::sleep;

use super::{NIGHT_SEED_COUNT, print_elections};
use crate::campaign::{create_release_spec, submit_spec, wait_for_all_seeds};
use crate::cluster::{Cluster, ClusterArguments};
use crate::cost::Cost;
use crate::fleet::Fleet;
use crate::synthetic_backend::MachineProfile;

const HOUR: Duration = Duration::from_secs(3600);
const HOURLY_PREEMPTED_SHARE: f64 = 0.1;
/// Once, this share of the fleet is preempted in this time, after half of the limit.
const BURST: (f64, Duration) = (0.3, Duration::from_secs(180));
/// The default `--drain-timeout`, for a notice of 30 s.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(25);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    #[arg(long, default_value_t = NIGHT_SEED_COUNT)]
    seed_count: u64,
    /// Divides the durations of seeds, notices and lifetimes, but not the farm's timeouts
    #[arg(long, default_value_t = 20)]
    time_scale: u32,
    /// Gives all seeds this duration, instead of those of Yjs
    #[arg(long, value_parser = parse_duration)]
    execution_time: Option<Duration>,
    /// Further workers, which do not count for the limit
    #[arg(long, default_value_t = 0)]
    slow_worker_count: u64,
    /// How many times as long they take
    #[arg(long, default_value_t = 10)]
    slowdown: u32,
    #[arg(long)]
    no_preemption: bool,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.cluster).await?;
    let client = &cluster.client;
    let time_scale = arguments.time_scale;
    let slow_profile = MachineProfile {
        slowdown: arguments.slowdown,
        ..MachineProfile::default()
    };
    let machines = [
        (arguments.worker_count, MachineProfile::default()),
        (arguments.slow_worker_count, slow_profile),
    ];
    let fleet = Fleet::start_machines(&cluster, &machines).await?;
    let cost = arguments
        .execution_time
        .map_or(Cost::Yjs { time_scale }, Cost::Fixed);
    let spec = create_release_spec(client, "night", arguments.seed_count, cost).await?;
    let durations = Vec::from_iter(spec.seeds.iter().map(|seed| cost.compute_duration(seed)));
    let limit = 2 * durations.iter().sum::<Duration>() / arguments.worker_count as u32;
    let longest = durations.into_iter().max().unwrap_or_default();
    let first_term = cluster.get_term().await?;

    let start = Instant::now();
    let campaign = submit_spec(client, &spec).await?;
    let count_workers = |share: f64| (share * arguments.worker_count as f64).ceil() as u32;
    let preempt_workers = async |count: u32, period: Duration| {
        let mut interval = tokio::time::interval(period / time_scale / count);
        interval.tick().await;
        for _ in 0..count {
            interval.tick().await;
            let notice = fastrand::bool().then_some(DRAIN_TIMEOUT / time_scale);
            fleet.preempt_worker(notice)?;
        }
        anyhow::Ok(())
    };
    let preempt_continuously = async || -> Result<()> {
        loop {
            preempt_workers(count_workers(HOURLY_PREEMPTED_SHARE), HOUR).await?;
        }
    };
    let preempt_burst = async {
        sleep(limit / 2).await;
        preempt_workers(count_workers(BURST.0), BURST.1).await
    };
    let preemptions = async { tokio::try_join!(preempt_continuously(), preempt_burst) };
    let predicted_ends = tokio::select! {
        result = list_predicted_ends(client, campaign) => result?,
        Err(error) = preemptions, if !arguments.no_preemption => return Err(error),
    };
    wait_for_all_seeds(client, campaign).await?;
    let status = client.get_campaign(campaign).await?;
    ensure!(status.total_seconds.is_some(), "the campaign has not ended");
    let time = Duration::from_secs_f64(status.total_seconds.unwrap_or_default());

    let fleet_status = client.get_farm_status().await?.fleet;
    println!(
        "{} expired and {} hedged leases, {} failed attempts",
        fleet_status.expired_lease_count,
        fleet_status.hedged_lease_count,
        status.overview.counts.attempt_count
    );
    print_prediction_errors(&predicted_ends, start + time / 10, start + time);
    print_elections(&cluster, first_term).await?;
    println!(
        "night: {time:.1?}, {:.3} times its limit of {limit:.1?}; 1.1 times the limit plus the \
         longest seed of {longest:.1?} is {:.1?}",
        time.div_duration_f64(limit),
        limit.mul_f64(1.1) + longest
    );
    Ok(())
}

/// Returns each time at which the farm stated a time left, with that time, until the campaign ends.
async fn list_predicted_ends(
    client: &FarmClient,
    campaign: CampaignId,
) -> Result<Vec<(Instant, f64)>> {
    let mut predictions = Vec::new();
    loop {
        let status = client.wait_for_campaign(campaign, STATUS_INTERVAL).await?;
        if status.overview.state.has_ended() {
            return Ok(predictions);
        }
        let seconds = status
            .scheduling
            .and_then(|status| status.remaining_seconds);
        predictions.extend(seconds.map(|seconds| (Instant::now(), seconds)));
    }
}

fn print_prediction_errors(predictions: &[(Instant, f64)], first: Instant, end: Instant) {
    // The last sample is as uncertain as the interval between samples.
    let period = first..end - STATUS_INTERVAL;
    let predictions = predictions.iter().filter(|(time, _)| period.contains(time));
    let mut ratios =
        Vec::from_iter(predictions.map(|&(time, seconds)| seconds / (end - time).as_secs_f64()));
    ratios.sort_by(f64::total_cmp);
    if let (Some(lowest), Some(highest)) = (ratios.first(), ratios.last()) {
        let close_count = ratios.iter().filter(|ratio| (0.5..=2.0).contains(*ratio));
        println!(
            "time left, after the first tenth: {lowest:.2} to {highest:.2} times the true one; {} \
             of {} within a factor of 2",
            close_count.count(),
            ratios.len()
        );
    }
}
