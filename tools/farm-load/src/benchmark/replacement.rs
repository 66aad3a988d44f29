//! The time until saving resumes after a dead node of a stalled farm is replaced at a new address.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use super::start_load;
use crate::campaign::check_team;
use crate::cluster::{Cluster, ClusterArguments};
use crate::statistics::describe_durations;

/// Long enough for every retry delay to reach its maximum.
const OUTAGE_DURATION: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    /// The results a second that the workers can produce
    #[arg(long, default_value_t = 20_000)]
    result_rate: u64,
    /// How many nodes are replaced, one after another
    #[arg(long, default_value_t = 5)]
    round_count: u32,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    anyhow::ensure!(
        arguments.cluster.store_count > 1,
        "--store-count must be 3 or 5"
    );
    let mut cluster = Cluster::start(&arguments.cluster).await?;
    cluster.separate_authority()?;
    let work_duration = Duration::from_secs(20) * arguments.round_count;
    let fleet = start_load(
        &cluster,
        arguments.worker_count,
        arguments.result_rate,
        work_duration,
    )
    .await?;
    let mut catch_up_times = Vec::new();
    let mut resumption_times = Vec::new();
    for _ in 0..arguments.round_count {
        let dead_id = cluster.find_leader().await?;
        cluster.kill_node(dead_id);
        // The restarted nodes cannot recover, and the rest is no majority.
        let other_ids = cluster.list_node_ids().filter(|&id| id != dead_id);
        for id in other_ids.take(arguments.cluster.store_count as usize / 2) {
            cluster.kill_node(id);
            cluster.start_node(id)?;
        }
        sleep(OUTAGE_DURATION).await;
        cluster.replace_node(dead_id).await?;
        let start = Instant::now();
        cluster.start_node(dead_id)?;
        // This request tells the client of the new address.
        for id in cluster.list_node_ids() {
            _ = cluster.client.get_node_status(id).await;
        }
        cluster.wait_until_recovered(dead_id).await?;
        let catch_up_time = start.elapsed();
        catch_up_times.push(catch_up_time);
        resumption_times.push(fleet.wait_for_confirmation(start + catch_up_time).await);
        for id in cluster.list_node_ids() {
            cluster.wait_until_caught_up(id).await?;
        }
    }
    println!(
        "the replacement caught up after {}",
        describe_durations(catch_up_times)
    );
    println!(
        "saving resumed after a further {}",
        describe_durations(resumption_times)
    );
    check_team(&cluster.client, fleet.stop()).await
}
