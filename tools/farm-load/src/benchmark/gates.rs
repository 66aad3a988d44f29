//! Many task queues whose builds take long to prepare, on a fleet that is mostly idle.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use syncsim_core::time::parse_duration;
use syncsim_farm::message::BuildKey;
use tokio::time::sleep;

use super::{WARM_UP_TIME, print_elections};
use crate::campaign::create_spec;
use crate::cluster::{Cluster, ClusterArguments};
use crate::fleet::Fleet;
use crate::synthetic_backend::MachineProfile;
use crate::task_queue::TaskQueue;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, default_value_t = 1000)]
    worker_count: u64,
    #[arg(long, default_value = "300ms", value_parser = parse_duration)]
    execution_time: Duration,
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    build_time: Duration,
    /// Each has its own team and build
    #[arg(long, default_value_t = 50)]
    gate_count: usize,
    /// The tasks that each gate keeps pending. It adds one when another has ended
    #[arg(long, default_value_t = 4)]
    task_count: usize,
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    duration: Duration,
}

pub async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.cluster).await?;
    let clients = cluster.add_teams(arguments.gate_count)?;
    let profile = MachineProfile {
        build_time: arguments.build_time,
        ..MachineProfile::default()
    };
    let fleet = Fleet::start_machines(&cluster, &[(arguments.worker_count, profile)]).await?;
    let first_term = cluster.get_term().await?;
    let run_tasks = async |queue: &TaskQueue| -> Result<()> {
        loop {
            queue.run_task(arguments.execution_time).await?;
        }
    };
    let run_gate = async |(index, client)| {
        let spec = create_spec(client, &format!("gate {index}"), 1).await?;
        TaskQueue::run_with_queue(client, BuildKey::from(&spec), async |queue| {
            try_join_all((0..arguments.task_count).map(|_| run_tasks(queue))).await
        })
        .await
    };
    let task_count = arguments.gate_count * arguments.task_count;
    let offered_rate = task_count as f64 / arguments.execution_time.as_secs_f64();
    println!("offered: {offered_rate:.0} results/s");
    let measure = async {
        let preparation = sleep(arguments.build_time + WARM_UP_TIME);
        fleet.measure_during("start", preparation).await;
        fleet
            .measure_during("steady", sleep(arguments.duration))
            .await;
    };
    tokio::select! {
        result = try_join_all(clients.iter().enumerate().map(run_gate)) => drop(result?),
        () = measure => {}
    }
    print_elections(&cluster, first_term).await?;
    cluster.print_resource_use()
}
