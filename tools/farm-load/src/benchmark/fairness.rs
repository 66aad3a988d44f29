//! Small campaigns of many teams, beside large campaigns and one team that floods the queue.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::MAX_SEED_COUNT;
use syncsim_farm::message::FarmError;
use tokio::time::sleep;

use crate::campaign::{create_spec, submit_spec, wait_for_all_seeds};
use crate::cluster::{Cluster, ClusterArguments};
use crate::fleet::Fleet;
use crate::statistics::describe_durations;

const SMALL_SEED_COUNT: u64 = 1000;
const FLOOD_SEED_COUNT: u64 = 100;
const LARGE_TEAM_COUNT: usize = 3;
const CONCURRENT_SUBMISSION_COUNT: usize = 200;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    #[arg(long, default_value = "200ms", value_parser = syncsim_core::time::parse_duration)]
    execution_time: Duration,
    /// The teams that each submit one campaign of 1,000 seeds, with its own build
    #[arg(long, default_value_t = 46)]
    small_team_count: usize,
    /// The campaigns that one other team submits at once
    #[arg(long, default_value_t = 2000)]
    flood_count: usize,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.cluster).await?;
    let _fleet = Fleet::start(&cluster, arguments.worker_count, arguments.execution_time).await?;
    for index in 0..LARGE_TEAM_COUNT {
        let name = format!("large-{index}");
        let client = cluster.add_team(&name)?;
        submit_spec(&client, &create_spec(&client, &name, MAX_SEED_COUNT).await?).await?;
    }
    sleep(super::WARM_UP_TIME).await;
    let run_small_team = async |index| {
        let name = format!("small-{index}");
        let client = cluster.add_team(&name)?;
        sleep(Duration::from_millis(fastrand::u64(..5000))).await;
        run_small_campaign(&client, &name).await
    };
    let (times, ()) = tokio::try_join!(
        try_join_all((0..arguments.small_team_count).map(run_small_team)),
        flood_queue(&cluster.client, arguments.flood_count),
    )?;
    for (index, label) in ["accepted", "first verdict", "complete"].iter().enumerate() {
        let durations = times.iter().map(|team_times| team_times[index]).collect();
        println!(
            "small campaigns, {label}: {}",
            describe_durations(durations)
        );
    }
    cluster.print_resource_use()
}

/// Returns the times until acceptance, the first verdict and completion.
async fn run_small_campaign(client: &FarmClient, build_name: &str) -> Result<[Duration; 3]> {
    let spec = create_spec(client, build_name, SMALL_SEED_COUNT).await?;
    let start = Instant::now();
    let campaign = submit_spec(client, &spec).await?;
    let acceptance_time = start.elapsed();
    while client
        .get_campaign(campaign)
        .await?
        .overview
        .counts
        .pass_count
        == 0
    {
        sleep(POLL_INTERVAL).await;
    }
    let first_verdict_time = start.elapsed();
    wait_for_all_seeds(client, campaign).await?;
    Ok([acceptance_time, first_verdict_time, start.elapsed()])
}

async fn flood_queue(client: &FarmClient, campaign_count: usize) -> Result<()> {
    let spec = create_spec(client, "flood", FLOOD_SEED_COUNT).await?;
    let submit = async |_| {
        let start = Instant::now();
        match submit_spec(client, &spec).await {
            Ok(campaign) => Ok((start.elapsed(), Some(campaign))),
            Err(ClientError::Farm(FarmError::Refused(_))) => Ok((start.elapsed(), None)),
            Err(error) => Err(error),
        }
    };
    let submissions = stream::iter(0..campaign_count).map(submit);
    let (latencies, campaigns): (Vec<_>, Vec<_>) = submissions
        .buffer_unordered(CONCURRENT_SUBMISSION_COUNT)
        .try_collect()
        .await?;
    let accepted: Vec<CampaignId> = campaigns.into_iter().flatten().collect();
    for &campaign in &accepted {
        wait_for_all_seeds(client, campaign).await?;
    }
    println!(
        "flood: {} of {campaign_count} accepted and complete; answered after {}",
        accepted.len(),
        describe_durations(latencies)
    );
    Ok(())
}
