//! The whole fleet is killed and replaced several times, each time before any execution has ended.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use syncsim_core::time::parse_duration;
use tokio::time::{sleep, timeout};

use crate::campaign::{submit_campaign, wait_for_all_seeds};
use crate::cluster::{Cluster, ClusterArguments};
use crate::fleet::Fleet;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The campaign has one execution for each
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    execution_time: Duration,
    #[arg(long, default_value_t = 10)]
    replacement_count: u32,
    /// How long the last fleet has for the campaign
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    timeout: Duration,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.cluster).await?;
    let client = &cluster.client;
    let worker_count = arguments.worker_count;
    let fleet = Fleet::start(&cluster, worker_count, arguments.execution_time).await?;
    let campaign = submit_campaign(client, worker_count.div_ceil(2)).await?;
    let mut lease_counts = Vec::new();
    for _ in 0..arguments.replacement_count {
        sleep(arguments.execution_time / 5).await;
        let status = client.get_farm_status().await?.fleet;
        lease_counts.push(status.lease_count);
        fleet.replace_workers()?;
        let expired_count = status.expired_lease_count + status.lease_count;
        while client.get_farm_status().await?.fleet.expired_lease_count < expired_count {
            sleep(POLL_INTERVAL).await;
        }
    }
    println!("leases before each replacement: {lease_counts:?}");
    let start = Instant::now();
    let result = timeout(arguments.timeout, wait_for_all_seeds(client, campaign)).await;
    let time = start.elapsed();
    let counts = client.get_campaign(campaign).await?.overview.counts;
    println!(
        "{time:.1?} after the last loss: {} passes, {} harness errors, {} pending seeds, {} failed \
         attempts",
        counts.pass_count, counts.harness_error_count, counts.pending_count, counts.attempt_count
    );
    ensure!(result.is_ok(), "the campaign has not ended");
    result?
}
