//! One benchmark in each file.

pub mod backlog;
pub mod failover;
pub mod fairness;
pub mod fleet_loss;
pub mod gates;
pub mod night;
pub mod pull_requests;
pub mod reconnect;
pub mod replacement;
pub mod retention;
pub mod throughput;
pub mod year;

use std::time::Duration;

use anyhow::Result;
use syncsim_farm::limits::MAX_SEED_COUNT;
use tokio::time::sleep;

use crate::campaign::submit_campaign;
use crate::cluster::Cluster;
use crate::fleet::Fleet;

/// Leases grow to their full size in this time.
const WARM_UP_TIME: Duration = Duration::from_secs(3);
const NIGHT_SEED_COUNT: u64 = 50_000;

async fn print_elections(cluster: &Cluster, first_term: u64) -> Result<()> {
    println!("elections: {}", cluster.get_term().await? - first_term);
    Ok(())
}

/// Starts workers that together offer `result_rate` results a second, with work for `duration`.
async fn start_load(
    cluster: &Cluster,
    worker_count: u64,
    result_rate: u64,
    duration: Duration,
) -> Result<Fleet> {
    let fleet = Fleet::start(
        cluster,
        worker_count,
        Duration::from_secs(worker_count) / result_rate as u32,
    )
    .await?;
    let seed_count = result_rate * (duration + WARM_UP_TIME).as_secs() / 2;
    for first_index in (0..seed_count).step_by(MAX_SEED_COUNT as usize) {
        submit_campaign(
            &cluster.client,
            (seed_count - first_index).min(MAX_SEED_COUNT),
        )
        .await?;
    }
    sleep(WARM_UP_TIME).await;
    Ok(fleet)
}
