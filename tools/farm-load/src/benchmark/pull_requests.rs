//! Short campaigns of uneven teams beside a night of each team, in scaled time.

use std::time::{Duration, Instant};

use anyhow::Result;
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
}

/// The probability of a team is inverse to its position.
fn draw_team(clients: &[FarmClient]) -> &FarmClient {
    let index = (clients.len() as f64 + 1.0).powf(fastrand::f64()) as usize - 1;
    &clients[index.min(clients.len() - 1)]
}

/// Returns the times from the upload until the first result and until the end of the gate.
async fn run_pull_request(client: &FarmClient, time_scale: u32) -> Result<[Duration; 2]> {
    let exponent = fastrand::f64() + fastrand::f64() - 1.0;
    let cpu_seconds = MEDIAN_CPU_SECONDS * CPU_TIME_SPREAD.powf(exponent);
    let execution_seconds = MAX_EXECUTION_SECONDS.powf(fastrand::f64());
    let seed_count = (cpu_seconds / execution_seconds / 2.0).ceil() as u64;
    let execution_time = Duration::from_secs_f64(execution_seconds) / time_scale;
    let start = Instant::now();
    let build_name = fastrand::u128(..).to_string();
    let cost = Cost::Fixed(execution_time);
    let spec = create_release_spec(client, &build_name, seed_count, cost).await?;
    let campaign = submit_spec(client, &spec).await?;
    let poll_interval = Duration::from_millis(100);
    let count_results = async || {
        let status = client.wait_for_campaign(campaign, poll_interval).await?;
        anyhow::Ok(status.overview.counts.result_count)
    };
    while count_results().await? == 0 {}
    let first_result_time = start.elapsed();
    wait_for_all_seeds(client, campaign).await?;
    TaskQueue::run_with_queue(client, BuildKey::from(&spec), async |queue| {
        for _ in 0..GATE_ROUND_COUNT {
            try_join_all((0..GATE_TASK_COUNT).map(|_| queue.run_task(execution_time))).await?;
        }
        Ok(())
    })
    .await?;
    Ok([first_result_time, start.elapsed()].map(|time| time * time_scale))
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
    let run_after = async |delay| {
        sleep(delay).await;
        run_pull_request(draw_team(&clients), time_scale).await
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
    let (steady_times, burst_times, ()) = tokio::try_join!(
        try_join_all((0..count).map(|_| run_after(duration.mul_f64(fastrand::f64())))),
        try_join_all((0..arguments.burst_count).map(|_| run_after(duration / 2))),
        kill_leader,
    )?;
    for (group, times) in [("steady", steady_times), ("burst", burst_times)] {
        for (index, label) in ["first result", "complete"].iter().enumerate() {
            let durations = times.iter().map(|times| times[index]).collect();
            let description = describe_durations(durations);
            println!(
                "{} {group} pull requests, {label}: {description}",
                times.len()
            );
        }
    }
    Ok(())
}
