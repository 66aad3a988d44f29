//! Short campaigns of uneven teams beside a night of each team, in scaled time.

use std::cmp::Reverse;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use syncsim_core::time::parse_duration;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::BuildKey;
use tokio::time::sleep;

use super::{NIGHT_SEED_COUNT, print_elections};
use crate::campaign::{create_release_spec, submit_spec, wait_for_all_seeds};
use crate::cluster::{Cluster, ClusterArguments};
use crate::cost::Cost;
use crate::fleet::Fleet;
use crate::statistics::describe_durations;
use crate::synthetic_backend::MachineProfile;
use crate::task_queue::TaskQueue;

const HOURLY_COUNT: f64 = 200.0;
const MEDIAN_CPU_SECONDS: f64 = 600.0;
/// The largest takes this many times the median, and the smallest this part of it.
const CPU_TIME_SPREAD: f64 = 6.0;
const MAX_EXECUTION_SECONDS: f64 = 15.0;
const BUILD_TIME: Duration = Duration::from_secs(15);
/// After its campaign, each runs this many rounds of this many tasks, as a gate does.
const GATE_ROUND_COUNT: usize = 2;
const GATE_TASK_COUNT: usize = 4;
/// The nights have this long to fill the fleet.
const NIGHT_START_TIME: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Before the scale.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(15);
/// This many of the slowest pull requests are listed with their phases.
const LISTED_REQUEST_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 2000)]
    worker_count: u64,
    #[arg(long, default_value_t = 50)]
    team_count: usize,
    /// Divides all durations but the farm's timeouts. The output is multiplied by it
    #[arg(long, default_value_t = 10)]
    time_scale: u32,
    /// For how long pull requests arrive at 200 an hour, before the scale
    #[arg(long, default_value = "15m", value_parser = parse_duration)]
    duration: Duration,
    /// This many more arrive at once in the middle, and the leader is killed
    #[arg(long, default_value_t = 30)]
    burst_count: usize,
    /// Gives the nights' seeds this duration before the scale, instead of those of Yjs
    #[arg(long, value_parser = parse_duration)]
    night_execution_time: Option<Duration>,
    /// Leaves the workers no memory for shared slots
    #[arg(long)]
    full_memory: bool,
    /// Draws the same pull requests as an earlier run
    #[arg(long)]
    random_seed: Option<u64>,
}

#[derive(Clone, Copy)]
struct PullRequest {
    team_index: usize,
    seed_count: u64,
    /// Before the scale, like `arrival_time`.
    execution_time: Duration,
    arrival_time: Duration,
}

impl PullRequest {
    fn draw_random(random: &mut fastrand::Rng, team_count: usize, arrival_time: Duration) -> Self {
        let cpu_seconds =
            MEDIAN_CPU_SECONDS * CPU_TIME_SPREAD.powf(random.f64() + random.f64() - 1.0);
        let execution_seconds = MAX_EXECUTION_SECONDS.powf(random.f64());
        // The probability of a team is inverse to its position.
        let team_index = (team_count as f64 + 1.0).powf(random.f64()) as usize - 1;
        Self {
            team_index: team_index.min(team_count - 1),
            seed_count: (cpu_seconds / execution_seconds / 2.0).ceil() as u64,
            execution_time: Duration::from_secs_f64(execution_seconds),
            arrival_time,
        }
    }
}

/// The times are from the start of the upload, and multiplied by the scale.
struct Measurement {
    request: PullRequest,
    first_result_time: Duration,
    verdict_time: Duration,
    total_time: Duration,
    /// The campaign's leases at intervals of [`SAMPLE_INTERVAL`], and the workers with its build.
    samples: Vec<(u64, u64)>,
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let request = self.request;
        write!(
            formatter,
            "team {} at {:.0?}, {} seeds of {:.1?}: first result {:.0?}, verdicts {:.0?}, complete \
             {:.0?}; leases/workers",
            request.team_index,
            request.arrival_time,
            request.seed_count,
            request.execution_time,
            self.first_result_time,
            self.verdict_time,
            self.total_time,
        )?;
        self.samples
            .iter()
            .try_for_each(|(lease_count, worker_count)| {
                write!(formatter, " {lease_count}/{worker_count}")
            })
    }
}

async fn run_pull_request(
    client: &FarmClient,
    request: PullRequest,
    time_scale: u32,
) -> Result<Measurement> {
    let execution_time = request.execution_time / time_scale;
    let start = Instant::now();
    let get_elapsed_time = || start.elapsed() * time_scale;
    let build_name = fastrand::u128(..).to_string();
    let cost = Cost::Fixed(execution_time);
    let spec = create_release_spec(client, &build_name, request.seed_count, cost).await?;
    let campaign = submit_spec(client, &spec).await?;
    let mut first_result_time = None;
    let mut samples = Vec::new();
    let first_result_time = loop {
        let status = client.wait_for_campaign(campaign, POLL_INTERVAL).await?;
        let scheduling = status.scheduling.unwrap_or_default();
        while SAMPLE_INTERVAL * (samples.len() as u32 + 1) <= get_elapsed_time() {
            samples.push((scheduling.lease_count, scheduling.ready_worker_count));
        }
        if status.overview.counts.result_count > 0 {
            first_result_time.get_or_insert_with(get_elapsed_time);
        }
        if status.overview.state.has_ended() {
            break first_result_time.context("the campaign has ended without a result")?;
        }
    };
    wait_for_all_seeds(client, campaign).await?;
    let verdict_time = get_elapsed_time();
    TaskQueue::run_with_queue(client, BuildKey::from(&spec), async |queue| {
        for _ in 0..GATE_ROUND_COUNT {
            try_join_all((0..GATE_TASK_COUNT).map(|_| queue.run_task(execution_time))).await?;
        }
        Ok(())
    })
    .await?;
    Ok(Measurement {
        request,
        first_result_time,
        verdict_time,
        total_time: get_elapsed_time(),
        samples,
    })
}

fn print_measurements(group: &str, mut measurements: Vec<Measurement>) {
    let count = measurements.len();
    let describe_times = |get_time: fn(&Measurement) -> Duration| {
        describe_durations(measurements.iter().map(get_time).collect())
    };
    println!(
        "{count} {group} pull requests, first result: {}",
        describe_times(|measurement| measurement.first_result_time)
    );
    println!(
        "{count} {group} pull requests, complete: {}",
        describe_times(|measurement| measurement.total_time)
    );
    measurements.sort_by_key(|measurement| Reverse(measurement.total_time));
    for measurement in measurements.iter().take(LISTED_REQUEST_COUNT) {
        println!("  {measurement}");
    }
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let mut cluster = Cluster::start(&arguments.cluster).await?;
    let clients = cluster.add_teams(arguments.team_count)?;
    let time_scale = arguments.time_scale;
    let profile = MachineProfile {
        build_time: BUILD_TIME / time_scale,
        is_memory_full: arguments.full_memory,
        ..MachineProfile::default()
    };
    let _fleet = Fleet::start_machines(&cluster, &[(arguments.worker_count, profile)]).await?;
    let first_term = cluster.get_term().await?;
    let night_cost = arguments
        .night_execution_time
        .map_or(Cost::Yjs { time_scale }, |time| {
            Cost::Fixed(time / time_scale)
        });
    let submit_night = async |(index, client)| {
        let build_name = format!("night {index}");
        let spec = create_release_spec(client, &build_name, NIGHT_SEED_COUNT, night_cost).await?;
        submit_spec(client, &spec).await
    };
    try_join_all(clients.iter().enumerate().map(submit_night)).await?;
    sleep(NIGHT_START_TIME / time_scale).await;

    let duration = arguments.duration / time_scale;
    let count = (arguments.duration.as_secs_f64() / 3600.0 * HOURLY_COUNT).ceil() as usize;
    let random_seed = arguments.random_seed.unwrap_or_else(|| fastrand::u64(..));
    println!("random seed: {random_seed}");
    let mut random = fastrand::Rng::with_seed(random_seed);
    let mut draw_request = |arrival_share: Option<f64>| {
        let arrival_share = arrival_share.unwrap_or_else(|| random.f64());
        let arrival_time = arguments.duration.mul_f64(arrival_share);
        PullRequest::draw_random(&mut random, clients.len(), arrival_time)
    };
    let burst = Vec::from_iter((0..arguments.burst_count).map(|_| draw_request(Some(0.5))));
    let steady = Vec::from_iter((0..count).map(|_| draw_request(None)));
    let run_on_arrival = async |request: PullRequest| {
        sleep(request.arrival_time / time_scale).await;
        run_pull_request(&clients[request.team_index], request, time_scale).await
    };
    let kill_leader = async {
        // The burst is then being uploaded, submitted and prepared.
        sleep(duration / 2 + profile.build_time / 10).await;
        print_elections(&cluster, first_term).await?;
        if arguments.burst_count > 0 {
            let leader = cluster.find_leader().await?;
            cluster.kill_node(leader);
        }
        anyhow::Ok(())
    };
    let (steady, burst, ()) = tokio::try_join!(
        try_join_all(steady.into_iter().map(run_on_arrival)),
        try_join_all(burst.into_iter().map(run_on_arrival)),
        kill_leader,
    )?;
    print_measurements("steady", steady);
    print_measurements("burst", burst);
    Ok(())
}
