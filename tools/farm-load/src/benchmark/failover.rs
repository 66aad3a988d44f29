//! The time until saving resumes after the loss of the leader or of all nodes.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use super::start_load;
use crate::campaign::check_team;
use crate::cluster::{Cluster, ClusterArguments};
use crate::statistics::describe_durations;

const PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    /// The results a second that the workers can produce
    #[arg(long, default_value_t = 20_000)]
    result_rate: u64,
    /// How often each fault is injected
    #[arg(long, default_value_t = 5)]
    round_count: u32,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    LeaderKilled,
    LeaderFrozen,
    /// Measured from their restart.
    AllNodesKilled,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let mut cluster = Cluster::start(&arguments.cluster).await?;
    let work_duration = Duration::from_secs(40) * arguments.round_count;
    let fleet = start_load(
        &cluster,
        arguments.worker_count,
        arguments.result_rate,
        work_duration,
    )
    .await?;
    for fault in [
        Fault::LeaderKilled,
        Fault::LeaderFrozen,
        Fault::AllNodesKilled,
    ] {
        let mut outages = Vec::new();
        for _ in 0..arguments.round_count {
            let leader = cluster.find_leader().await?;
            inject_fault(&mut cluster, fault).await?;
            outages.push(fleet.wait_for_confirmation(Instant::now()).await);
            if !matches!(fault, Fault::AllNodesKilled) {
                cluster.kill_node(leader);
                cluster.start_node(leader)?;
            }
            for id in cluster.list_node_ids() {
                cluster.wait_until_caught_up(id).await?;
            }
            sleep(PAUSE).await;
        }
        println!(
            "{fault:?}: saving resumed after {}",
            describe_durations(outages)
        );
    }
    check_team(&cluster.client, fleet.stop()).await
}

async fn inject_fault(cluster: &mut Cluster, fault: Fault) -> Result<()> {
    let leader = cluster.find_leader().await?;
    match fault {
        Fault::LeaderKilled => cluster.kill_node(leader),
        Fault::LeaderFrozen => cluster.get_process(leader)?.freeze()?,
        Fault::AllNodesKilled => {
            cluster.list_node_ids().for_each(|id| cluster.kill_node(id));
            sleep(PAUSE).await;
            cluster
                .list_node_ids()
                .try_for_each(|id| cluster.start_node(id))?;
        }
    }
    Ok(())
}
