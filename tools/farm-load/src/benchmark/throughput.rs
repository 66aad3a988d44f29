//! Durable results a second and commit latency, also during an upload.

use std::time::Duration;

use anyhow::Result;
use syncsim_farm::limits::MAX_SINGLE_BLOB_BUILD_BYTES;
use tokio::time::sleep;

use super::start_load;
use crate::campaign::check_team;
use crate::cluster::{Cluster, ClusterArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    /// The results a second that the workers can produce
    #[arg(long, default_value_t = 220_000)]
    result_rate: u64,
    #[arg(long, default_value = "15s", value_parser = syncsim_core::time::parse_duration)]
    duration: Duration,
    /// The size of an incompressible build that is uploaded afterwards
    #[arg(long, default_value_t = MAX_SINGLE_BLOB_BUILD_BYTES)]
    upload_bytes: u64,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.cluster).await?;
    let mut content = vec![0; arguments.upload_bytes as usize];
    fastrand::fill(&mut content);
    let work_duration = arguments.duration + Duration::from_secs(30);
    let fleet = start_load(
        &cluster,
        arguments.worker_count,
        arguments.result_rate,
        work_duration,
    )
    .await?;
    fleet
        .measure_during("steady", sleep(arguments.duration))
        .await;
    cluster.print_resource_use()?;
    fleet
        .measure_during("during the upload", cluster.client.upload_build(&content))
        .await?;
    check_team(&cluster.client, fleet.stop()).await
}
