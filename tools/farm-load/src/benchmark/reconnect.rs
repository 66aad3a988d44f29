//! All workers drop their connections at once.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::start_load;
use crate::campaign::check_team;
use crate::cluster::{Cluster, ClusterArguments};

const PERIOD: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 10_000)]
    worker_count: u64,
    /// The results a second that the workers can produce
    #[arg(long, default_value_t = 50_000)]
    result_rate: u64,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.cluster).await?;
    let first_term = cluster.get_term().await?;
    let fleet = start_load(
        &cluster,
        arguments.worker_count,
        arguments.result_rate,
        12 * PERIOD,
    )
    .await?;
    fleet.measure_during("before", sleep(PERIOD)).await;
    fleet.drop_connections()?;
    fleet.measure_during("reconnecting", sleep(PERIOD)).await;
    fleet.measure_during("afterwards", sleep(PERIOD)).await;
    let status = cluster.client.get_farm_status().await?.fleet;
    let election_count = cluster.get_term().await? - first_term;
    println!(
        "{election_count} elections, {} workers, {} expired leases",
        status.worker_count, status.expired_lease_count
    );
    cluster.print_resource_use()?;
    check_team(&cluster.client, fleet.stop()).await
}
